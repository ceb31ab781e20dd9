// Produces the changes of a sliding window over a dataset.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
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
  UserUpdate GetUser(uint64_t user_id) const { return {user_id, user_versions_[user_id]}; }

  // Expires the oldest items, inserts the next ones, and updates the users that have waited longest.
  Change SlideWindow(uint64_t insert_count, uint64_t expiry_count, uint64_t user_update_count);

  // Expires the older half of each of a few topics.
  Change ExpireTopics(uint64_t expiry_count);

  // `id_prefix` holds the items' prefix and topic. Without `lifetime_ms`, they expire like ordinary items.
  Change InsertViralItems(uint64_t count, uint64_t id_prefix,
                          std::optional<int64_t> lifetime_ms = std::nullopt);
  Change ExpireNewestViralItems(uint64_t remaining_count);
  Change ExpireOldestViralItems(uint64_t remaining_count);

  // Gives `kind` to the loaded users that `is_selected` accepts. The other users of that kind become
  // ordinary.
  Change SetUserKind(UserKind kind, absl::FunctionRef<bool(uint64_t)> is_selected);
  // Gives a new vector to the loaded users that `is_selected` accepts.
  Change UpdateUsers(absl::FunctionRef<bool(uint64_t)> is_selected);
  // Writes every loaded user with the vector that it already has.
  Change RewriteUsers() const;
  // Added users get no updates, and their IDs are not used again.
  Change AddUsers(uint64_t count, UserKind kind);
  Change DeleteAddedUsers();

  void StartDrift() { dataset_.StartDrift(next_row_); }
  void StartOneHotItems() { dataset_.StartOneHotItems(next_row_); }

 private:
  Dataset& dataset_;
  bool uses_expire_times_;
  int64_t start_time_ms_;
  uint64_t oldest_row_ = 0;
  uint64_t next_row_;
  absl::flat_hash_set<uint64_t> expired_rows_;  // These rows are at or after oldest_row_.
  std::deque<ItemInsert> viral_items_;          // These items are live, and the oldest is first.
  uint64_t next_viral_row_ = 0;
  std::vector<UserVersion> user_versions_;
  uint64_t user_update_count_ = 0;
  uint64_t next_user_id_;
  std::vector<uint64_t> added_user_ids_;
};

}  // namespace snapknn::benchmarking
