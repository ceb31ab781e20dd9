#include "coordinator/health/speed_comparison.h"

#include <fmt/core.h>

#include <algorithm>

namespace snapknn::coordinator {
namespace {

constexpr size_t kMinSampleCount = 3;
// A busy link exceeds the rate of the median node by this ratio. A busy link or disk also exceeds the
// minimum.
constexpr double kMinBusyRatio = 1.5;
constexpr double kMinBusyBytesPerSecond = 8e6;
// A process that gets this share of its threads cannot be kMaxPeerRatio times slower than any peer for
// lack of CPU time. Its speed test can, because its other threads and the kernel's work for it outrank that
// test.
constexpr double kMinBusyCpuFraction = 1.0 / kMaxPeerRatio;
// Heartbeats that take longer point to the link, and only a much higher share then explains a long test.
constexpr double kMaxNormalRoundTripSeconds = 0.25;
constexpr double kMinSaturatedCpuFraction = 0.5;

template <typename Range, typename Getter>
auto GetMedian(const Range& elements, Getter get_value) {
  std::vector values(elements.begin(), elements.end());
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median, {}, get_value);
  return std::invoke(get_value, *median);
}

// A slow link or disk is saturated too, but at a rate far below the one that its peers have reached.
double GetMinBusyByteRate(double median_peak_bytes_per_second) {
  return std::max(kMinBusyBytesPerSecond, median_peak_bytes_per_second / kMaxPeerRatio);
}

}  // namespace

pb::NodeLoad GetMedianLoad(std::span<const pb::NodeLoad* const> loads) {
  pb::NodeLoad median;
  median.set_round_trip_seconds(GetMedian(loads, &pb::NodeLoad::round_trip_seconds));
  median.set_loop_delay_share(GetMedian(loads, &pb::NodeLoad::loop_delay_share));
  median.set_bytes_per_second(GetMedian(loads, &pb::NodeLoad::bytes_per_second));
  median.set_peak_bytes_per_second(GetMedian(loads, &pb::NodeLoad::peak_bytes_per_second));
  median.set_peak_disk_bytes_per_second(GetMedian(loads, &pb::NodeLoad::peak_disk_bytes_per_second));
  median.mutable_disk_test()->set_seconds(
      GetMedian(loads, [](const pb::NodeLoad* load) { return load->disk_test().seconds(); }));
  return median;
}

bool IsLinkBusy(const pb::NodeLoad& load, const pb::NodeLoad& median_load) {
  return load.bytes_per_second() >= std::max(GetMinBusyByteRate(median_load.peak_bytes_per_second()),
                                             kMinBusyRatio * median_load.bytes_per_second());
}

bool IsBusy(const pb::NodeLoad& load, const pb::NodeLoad& median_load) {
  // The coordinator's own heartbeats stay local, so its link shows in those of the median node.
  const bool is_link_slow =
      std::max(load.round_trip_seconds(), median_load.round_trip_seconds()) > kMaxNormalRoundTripSeconds;
  return load.cpu_share() >= (is_link_slow ? kMinSaturatedCpuFraction : kMinBusyCpuFraction) ||
         IsLinkBusy(load, median_load);
}

bool IsLoopDelayed(const pb::NodeLoad& load) { return load.loop_delay_share() > kMaxNormalLoopDelayFraction; }

std::vector<Speed> CompareSpeeds(std::span<const SpeedSample> samples, const pb::NodeLoad& median_load) {
  std::vector<Speed> speeds(samples.size(), Speed::kUnknown);
  std::vector<SpeedSample> completed(samples.begin(), samples.end());
  std::erase_if(completed, [](const SpeedSample& sample) { return sample.test_duration == 0s; });
  // One of the tests is that of the node that timed them.
  const bool has_remote_success = std::ranges::count(completed, "", &SpeedSample::error) > 1;
  for (size_t index = 0; index < samples.size(); ++index) {
    if (samples[index].test_duration == 0s && has_remote_success) speeds[index] = Speed::kUnreachable;
  }
  if (completed.size() < kMinSampleCount) return speeds;

  const Duration median_duration = GetMedian(completed, &SpeedSample::test_duration);
  const Duration max_duration = std::max(kMaxNormalDuration, kMaxPeerRatio * median_duration);
  const bool are_disks_fast = kMaxPeerRatio * median_load.disk_test().seconds() <= kMaxNormalDiskSeconds;
  std::ranges::transform(samples, speeds, speeds.begin(), [&](const SpeedSample& sample, Speed speed) {
    if (sample.test_duration == 0s) return speed;
    if (sample.test_duration <= kMaxNormalDuration && are_disks_fast && sample.load.blocked_seconds() > 0)
      return Speed::kBlocked;
    if (sample.test_duration <= max_duration) return sample.error.empty() ? Speed::kNormal : Speed::kUnknown;
    return IsBusy(sample.load, median_load) ? Speed::kUnknown : Speed::kSlow;
  });
  return speeds;
}

pb::NodeFault DescribeFault(Speed speed, const SpeedSample& sample) {
  if (speed == Speed::kUnreachable) return CreateFault("its peers cannot reach it: " + sample.error);
  if (speed == Speed::kBlocked)
    return CreateFault("its compute threads are blocked, as by a disk that does not complete reads");
  if (speed != Speed::kSlow) return {};
  return CreateFault(fmt::format("its CPU or network is far slower than its peers'{} (a test takes {:.2f} s "
                                 "while it uses {:.0f}% of its threads)",
                                 sample.error.empty() ? "" : ", or they cannot reach it: " + sample.error,
                                 sample.test_duration / 1.0s, 100 * sample.load.cpu_share()),
                     pb::NodeFault::SLOWNESS);
}

pb::NodeFault FindDiskFault(const pb::NodeLoad& load, const pb::NodeLoad& median_load) {
  const double median_seconds = median_load.disk_test().seconds();
  const pb::DiskTest& test = load.disk_test();
  if (!test.error().empty()) return CreateFault("its disk fails reads: " + test.error());
  // The test includes several waits for the CPU.
  const double max_seconds = kMaxNormalDiskSeconds * (IsLoopDelayed(load) ? kMaxPeerRatio : 1);
  if (test.seconds() <= std::max(max_seconds, kMaxPeerRatio * median_seconds) ||
      load.disk_bytes_per_second() >= GetMinBusyByteRate(median_load.peak_disk_bytes_per_second()))
    return {};
  return CreateFault(
      fmt::format(
          "its disk is hung or slow: a small write takes {:.1f} s or longer, and {:.3f} s on the median node",
          test.seconds(), median_seconds),
      load.disk_bytes_per_second() >= kMinBusyBytesPerSecond ? pb::NodeFault::SLOWNESS
                                                             : pb::NodeFault::FAILURE);
}

}  // namespace snapknn::coordinator
