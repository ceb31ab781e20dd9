#include "tools/benchmarking/bench_options.h"

#include <algorithm>
#include <cmath>

#include "tools/formats/array_file.h"

namespace snapknn::benchmarking {
namespace {

constexpr WorkloadSize kFullSize{.user_count = 300'000'000,
                                 .item_count = 2'000'000'000,
                                 .insert_count = 100'000,
                                 .user_update_count = 15'000,
                                 .exclusion_count = 12'000'000,  // This is one per lookup.
                                 .lookup_rate = 400'000};
constexpr std::chrono::duration<double> kFullSizeInterval{30};

uint64_t ScaleCount(uint64_t count, double scale) {
  return std::max<uint64_t>(1, std::llround(static_cast<double>(count) * scale));
}

}  // namespace

WorkloadSize ComputeWorkloadSize(const BenchOptions& options, std::chrono::milliseconds snapshot_interval) {
  workload::CheckOptionRange(options.is_slice ? "--slice" : "--scaled", options.scale, 1e-9, 1);
  WorkloadSize size{.user_count = ScaleCount(kFullSize.user_count, options.scale),
                    .item_count = ScaleCount(kFullSize.item_count, options.scale)};
  uint64_t max_user_count = kFullSize.user_count;
  uint64_t max_item_count = kFullSize.item_count;
  if (!options.items_file.empty()) {
    max_user_count = formats::ArrayFile(options.users_file).GetRowCount();
    max_item_count = formats::ArrayFile(options.items_file).GetRowCount();
    size.user_count = std::min(size.user_count, max_user_count);
    size.item_count = std::min(size.item_count, (max_item_count + 1) / 2);
  }
  size.user_count = options.user_count.value_or(size.user_count);
  size.item_count = options.item_count.value_or(size.item_count);
  workload::CheckOptionRange("--users", size.user_count, 1, max_user_count);
  workload::CheckOptionRange("--items", size.item_count, 1, max_item_count);

  const double interval_scale = snapshot_interval.count() > 0 ? snapshot_interval / kFullSizeInterval : 1;
  const double rate_scale = interval_scale * (options.is_slice ? 1 : options.scale);
  size.insert_count = options.insert_count.value_or(ScaleCount(kFullSize.insert_count, rate_scale));
  size.expiry_count = options.expiry_count.value_or(size.insert_count);
  size.user_update_count = options.user_update_count.value_or(
      std::min(ScaleCount(kFullSize.user_update_count, rate_scale), size.user_count));
  size.exclusion_count =
      options.exclusion_count.value_or(ScaleCount(kFullSize.exclusion_count, interval_scale * options.scale));
  size.consumer_count = options.consumer_count.value_or(size.user_count);
  size.lookup_rate = options.lookup_rate.value_or(kFullSize.lookup_rate * options.scale);
  workload::CheckOptionRange("--inserts", size.insert_count, 0, 1e8);
  workload::CheckOptionRange("--expiries", size.expiry_count, 0, size.item_count);
  workload::CheckOptionRange("--user-updates", size.user_update_count, 0, size.user_count);
  workload::CheckOptionRange("--consumers", size.consumer_count, 1, size.user_count);
  workload::CheckOptionRange("--exclusions", size.exclusion_count, 1, 1e8);
  workload::CheckOptionRange("--lookup-rate", size.lookup_rate, 0, 1e7);
  return size;
}

}  // namespace snapknn::benchmarking
