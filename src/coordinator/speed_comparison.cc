#include "coordinator/speed_comparison.h"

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

template <typename Getter>
auto GetMedian(std::vector<SpeedSample> samples, Getter get_value) {
  const auto median = samples.begin() + (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(samples, median, {}, get_value);
  return std::invoke(get_value, *median);
}

double GetCpuShare(const SpeedSample& sample) { return sample.load.cpu_share(); }
double GetByteRate(const SpeedSample& sample) { return sample.load.bytes_per_second(); }

}  // namespace

std::vector<Speed> CompareSpeeds(std::span<const SpeedSample> samples) {
  std::vector<Speed> speeds(samples.size(), Speed::kUnknown);
  std::vector<SpeedSample> completed(samples.begin(), samples.end());
  std::erase_if(completed, [](const SpeedSample& sample) { return sample.test_duration == 0s; });
  if (completed.size() < kMinSampleCount) return speeds;

  const Duration median_duration = GetMedian(completed, &SpeedSample::test_duration);
  const Duration max_duration = std::max(kMaxNormalDuration, kMaxDurationRatio * median_duration);
  const double busy_cpu_share = std::max(kMinBusyCpuShare, kMinBusyRatio * GetMedian(completed, GetCpuShare));
  const double busy_byte_rate =
      std::max(kMinBusyBytesPerSecond, kMinBusyRatio * GetMedian(completed, GetByteRate));
  std::ranges::transform(samples, speeds.begin(), [&](const SpeedSample& sample) {
    if (sample.test_duration == 0s) return Speed::kUnknown;
    if (sample.test_duration <= max_duration) return Speed::kNormal;
    const bool is_busy = GetCpuShare(sample) >= busy_cpu_share || GetByteRate(sample) >= busy_byte_rate;
    return is_busy ? Speed::kUnknown : Speed::kSlow;
  });
  return speeds;
}

}  // namespace snapknn::coordinator
