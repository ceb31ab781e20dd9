#include "node/load_meter.h"

#include <cmath>

namespace snapknn::node {

void LoadMeter::RecordCounters(Duration now, double cpu_seconds_per_thread, uint64_t transferred_bytes) {
  if (counters_ && now > counters_->time) {
    const double seconds = (now - counters_->time) / 1.0s;
    const double weight = 1 - std::exp(-seconds);
    const double cpu_share = (cpu_seconds_per_thread - counters_->cpu_seconds_per_thread) / seconds;
    const double byte_rate = static_cast<double>(transferred_bytes - counters_->transferred_bytes) / seconds;
    load_.set_cpu_share(std::lerp(load_.cpu_share(), cpu_share, weight));
    load_.set_bytes_per_second(std::lerp(load_.bytes_per_second(), byte_rate, weight));
  }
  counters_ = {now, cpu_seconds_per_thread, transferred_bytes};
}

void LoadMeter::RecordRoundTrip(Duration duration) {
  constexpr double kWeight = 0.25;
  load_.set_round_trip_seconds(std::lerp(load_.round_trip_seconds(), duration / 1.0s, kWeight));
}

}  // namespace snapknn::node
