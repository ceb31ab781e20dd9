// Produces the changes of a sliding window over a dataset.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/change.h"
#include "tools/benchmarking/dataset.h"

namespace snapknn::benchmarking {

// Visits every user once per `user_count` steps, in a scattered order.
constexpr uint64_t GetScatteredUser(uint64_t index, uint64_t user_count) {
  constexpr uint64_t kPrimeStride = 2'654'435'761;  // Larger than any user count.
  return index % user_count * kPrimeStride % user_count;
}

// Starts after the load of the first `size.item_count` items and `size.user_count` users. Time is logical: it
// advances by 1 ms with each row that leaves the window, so any number of the oldest items can expire by
// time.
class ChangeGenerator {
 public:
  ChangeGenerator(Dataset& dataset, const BenchOptions& options, const WorkloadSize& size,
                  int64_t start_time_ms);

  int64_t GetTime() const { return start_time_ms_ + static_cast<int64_t>(oldest_row_); }
  ItemInsert CreateInsert(uint64_t row) const;

  // Expires the oldest items, inserts the next ones, and updates the users that have waited longest.
  Change SlideWindow(uint64_t insert_count, uint64_t expiry_count, uint64_t user_update_count);

  // Expires the older half of each of a few topics.
  Change ExpireTopics(uint64_t expiry_count);

  // `id_bit` is kViralIdBit or kDuplicateIdBit. Without `lifetime_ms`, the items expire like ordinary ones.
  Change InsertViralItems(uint64_t count, uint64_t id_bit, std::optional<int64_t> lifetime_ms = std::nullopt);
  Change ExpireViralItems(uint64_t remaining_count);

  // Gives the users that `has_role` selects their storm vectors, or restores their ordinary ones.
  Change SetStormRole(bool (workload::StormSource::*has_role)(uint64_t) const, bool is_enabled);

  void StartDrift() { dataset_.StartDrift(next_row_); }

 private:
  Dataset& dataset_;
  bool uses_expire_times_;
  int64_t start_time_ms_;
  uint64_t oldest_row_ = 0;
  uint64_t next_row_;
  absl::flat_hash_set<uint64_t> expired_rows_;  // Those at or after oldest_row_.
  std::vector<ItemInsert> viral_items_;         // The live ones.
  uint64_t next_viral_row_ = 0;
  std::vector<UserVersion> user_versions_;
  uint64_t user_update_count_ = 0;
};

}  // namespace snapknn::benchmarking
