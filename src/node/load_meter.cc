#include "node/load_meter.h"

#include <algorithm>
#include <cmath>

namespace snapknn::node {
namespace {

// A compute job that uses a smaller share of one core is blocked. A few dozen disk reads per second exceed
// it.
constexpr double kMinProgressCpuFraction = 0.001;

}  // namespace

void LoadMeter::RecordCounters(Duration now, const ResourceUsage& usage, uint64_t network_bytes) {
  if (counters_ && now > counters_->time) {
    const ResourceUsage& previous = counters_->usage;
    const double seconds = (now - counters_->time) / 1.0s;
    const auto average_rate = [&](double average, auto increase, double window_seconds) {
      return std::lerp(average, static_cast<double>(increase) / seconds,
                       1 - std::exp(-seconds / window_seconds));
    };
    const double cpu_seconds = usage.cpu_seconds - previous.cpu_seconds;
    load_.set_cpu_share(average_rate(load_.cpu_share(), cpu_seconds / compute_thread_count_, 1));
    load_.set_loop_delay_share(
        average_rate(load_.loop_delay_share(), (usage.loop_delay_time - previous.loop_delay_time) / 1.0s, 3));
    load_.set_bytes_per_second(
        average_rate(load_.bytes_per_second(), network_bytes - counters_->network_bytes, 1));
    load_.set_peak_bytes_per_second(std::max(load_.peak_bytes_per_second(), load_.bytes_per_second()));
    const uint64_t disk_bytes = usage.disk_transfer_bytes - previous.disk_transfer_bytes;
    // The window is short, because a disk that hangs at full speed counts as busy until this average falls.
    load_.set_disk_bytes_per_second(average_rate(load_.disk_bytes_per_second(), disk_bytes, 0.5));
    // This window is long, because the page cache accepts a burst of writes faster than the disk could.
    sustained_disk_bytes_per_second_ = average_rate(sustained_disk_bytes_per_second_, disk_bytes, 10);
    load_.set_peak_disk_bytes_per_second(
        std::max(load_.peak_disk_bytes_per_second(), sustained_disk_bytes_per_second_));

    const bool is_blocked =
        previous.compute_job_count > 0 && usage.compute_job_count > 0 &&
        usage.compute_cpu_seconds - previous.compute_cpu_seconds < kMinProgressCpuFraction * seconds;
    load_.set_blocked_seconds(is_blocked ? load_.blocked_seconds() + seconds : 0);
  }
  counters_ = {now, usage, network_bytes};
}

void LoadMeter::RecordRoundTrip(Duration duration) {
  constexpr double kWeight = 0.25;
  load_.set_round_trip_seconds(std::lerp(load_.round_trip_seconds(), duration / 1.0s, kWeight));
}

}  // namespace snapknn::node
