// The item IDs that the users of one shard have excluded from their lists.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "engine/rows/size_class_store.h"
#include "protocol/delta.pb.h"

namespace snapknn::engine {

// Only the primary has this state. A user's IDs are one row, oldest first. A change writes a new row, so the
// versions of the committed round and of the newest snapshot stay readable. The class is not thread-safe.
class ExclusionShard {
 public:
  struct Version {
    SizedRow row;
    uint32_t id_count = 0;
  };
  // These are the item IDs that an edit adds to a user's exclusions and drops from them, in any order.
  struct Difference {
    std::vector<uint64_t> added_ids;
    std::vector<uint64_t> dropped_ids;
  };

  // A user keeps its newest `limit` distinct IDs.
  ExclusionShard(row_store::RowCache& cache, uint32_t limit) : limit_(limit), rows_(cache, &has_lost_rows_) {}

  bool HasLostRows() const { return has_lost_rows_; }
  uint64_t GetExclusionCount() const { return exclusion_count_; }
  // Element i counts the users that have from 2^i to 2^(i + 1) - 1 exclusions.
  std::span<const size_t> GetUserCountsByLog2() const { return user_counts_by_log2_; }
  Version GetVersion(uint64_t user_id) const {
    if (versions_.empty()) return {};
    const auto found = versions_.find(user_id);
    return found == versions_.end() ? Version() : found->second;
  }
  Version GetPublishedVersion(uint64_t user_id) const;
  // Returns the current version of each user that has exclusions. They stay readable until ReclaimVersions.
  std::vector<std::pair<uint64_t, Version>> ListVersions() const;
  // Returns the IDs, oldest first.
  std::vector<uint64_t> ReadIds(Version version) const;
  std::vector<uint64_t> ReadSortedIds(uint64_t user_id) const;

  // Drops all of the user's exclusions if `clears` is set, and then excludes `item_ids` in order. Also
  // records the edit in the round's deltas.
  Difference ExcludeItems(uint64_t user_id, bool clears, std::span<const uint64_t> item_ids);
  // Returns the round's edits as serialized pb::PrimaryDelta messages of about `delta_bytes` at most.
  std::vector<std::string> TakeDeltas(size_t delta_bytes);
  void ApplyDelta(const pb::PrimaryDelta& delta);
  // Returns a serialized pb::PrimaryDelta with one edit. Such messages may be concatenated.
  static std::string EncodeEdit(uint64_t user_id, bool clears, std::span<const uint64_t> item_ids);

  void CommitRound();
  void AbortRound();
  // Notes that the newest snapshot contains all committed edits.
  void MarkPublished();
  void ReclaimVersions();

 private:
  // `item_ids` are distinct and within the limit.
  Difference ApplyEdit(uint64_t user_id, bool clears, std::span<const uint64_t> item_ids);
  void SetVersion(uint64_t user_id, Version version);

  uint32_t limit_;
  uint64_t exclusion_count_ = 0;
  std::array<size_t, 32> user_counts_by_log2_{};
  std::atomic<bool> has_lost_rows_ = false;
  SizeClassStore rows_;
  absl::flat_hash_map<uint64_t, Version> versions_;
  // These maps have the users that changed since the last commit, and between the newest snapshot and it.
  absl::btree_map<uint64_t, Version> committed_versions_;
  absl::btree_map<uint64_t, Version> published_versions_;
  std::vector<SizedRow> unused_rows_;
  std::vector<std::string> encoded_edits_;
};

}  // namespace snapknn::engine
