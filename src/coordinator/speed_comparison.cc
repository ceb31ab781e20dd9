#include "coordinator/speed_comparison.h"

#include <fmt/core.h>

#include <algorithm>

namespace snapknn::coordinator {
namespace {

constexpr size_t kMinSampleCount = 3;
constexpr int kMaxDurationRatio = 6;
// A busy node exceeds the median node's use of the CPU or the network by this ratio, and the matching
// minimum.
constexpr double kMinBusyRatio = 1.5;
constexpr double kMinBusyCpuShare = 0.25;
constexpr double kMinBusyBytesPerSecond = 8e6;
constexpr double kMinBlockedSeconds = 1;

template <typename Getter>
auto GetMedian(std::vector<SpeedSample> samples, Getter get_value) {
  const auto median = samples.begin() + (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(samples, median, {}, get_value);
  return std::invoke(get_value, *median);
}

double GetCpuShare(const SpeedSample& sample) { return sample.load.cpu_share(); }
double GetByteRate(const SpeedSample& sample) { return sample.load.bytes_per_second(); }

}  // namespace

std::vector<Speed> CompareSpeeds(std::span<const SpeedSample> samples, double median_disk_seconds) {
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
  const Duration max_duration = std::max(kMaxNormalDuration, kMaxDurationRatio * median_duration);
  const double busy_cpu_share = std::max(kMinBusyCpuShare, kMinBusyRatio * GetMedian(completed, GetCpuShare));
  const double busy_byte_rate =
      std::max(kMinBusyBytesPerSecond, kMinBusyRatio * GetMedian(completed, GetByteRate));
  const bool are_disks_fast = kMaxDurationRatio * median_disk_seconds <= kMaxNormalDiskSeconds;
  std::ranges::transform(samples, speeds, speeds.begin(), [&](const SpeedSample& sample, Speed speed) {
    if (sample.test_duration == 0s) return speed;
    if (sample.test_duration <= kMaxNormalDuration && are_disks_fast &&
        sample.load.blocked_seconds() >= kMinBlockedSeconds)
      return Speed::kBlocked;
    if (sample.test_duration <= max_duration) return sample.error.empty() ? Speed::kNormal : Speed::kUnknown;
    const bool is_busy = GetCpuShare(sample) >= busy_cpu_share || GetByteRate(sample) >= busy_byte_rate;
    return is_busy ? Speed::kUnknown : Speed::kSlow;
  });
  return speeds;
}

std::string DescribeFault(Speed speed, const SpeedSample& sample) {
  if (speed == Speed::kUnreachable) return "its peers cannot reach it: " + sample.error;
  if (speed == Speed::kBlocked)
    return "its compute threads are blocked, as by a disk that does not complete reads";
  if (speed != Speed::kSlow) return "";
  return fmt::format("{}{}", kSlowNodeFault,
                     sample.error.empty() ? "" : ", or they cannot reach it: " + sample.error);
}

std::string FindDiskFault(const pb::NodeLoad& load, double median_disk_seconds) {
  const pb::DiskTest& test = load.disk_test();
  if (!test.error().empty()) return "its disk fails reads: " + test.error();
  if (test.seconds() <= std::max(kMaxNormalDiskSeconds, kMaxDurationRatio * median_disk_seconds) ||
      load.disk_bytes_per_second() >= kMinBusyBytesPerSecond)
    return "";
  return fmt::format(
      "its disk is hung or slow: a small write takes {:.1f} s or longer, and {:.3f} s on the median node",
      test.seconds(), median_disk_seconds);
}

}  // namespace snapknn::coordinator
