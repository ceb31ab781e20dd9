// The item IDs that the users of one shard have excluded from their lists.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "engine/rows/size_class_store.h"
#include "protocol/delta.pb.h"

namespace snapknn::engine {

// A user's IDs are a *base* row, followed by *layers* with the IDs of later edits. An edit stores only its
// own IDs, and the versions of the committed round and of the newest snapshot are prefixes of the layers.
// ReclaimVersions merges the rows that no readable version separates. The class is not thread-safe.
class ExclusionShard {
 public:
  struct Version {
    uint64_t user_id = 0;
    uint32_t id_count = 0;
    uint32_t layer_count = 0;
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
  // A version of a committed round stays readable until ReclaimVersions.
  Version GetVersion(uint64_t user_id) const {
    return exclusion_count_ == 0 ? Version{user_id} : FindVersion(user_id, Stage::kOpen);
  }
  Version GetPublishedVersion(uint64_t user_id) const { return FindVersion(user_id, Stage::kPublished); }
  // Returns the current version of each user that has exclusions, by ascending ID.
  std::vector<Version> ListVersions() const;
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
  // Rewrites the rows of one user at a time, so it needs space for one further row.
  void ReclaimVersions();

 private:
  // A user's layers are in ascending order of this value, and at most one is kOpen.
  enum class Stage : uint8_t { kPublished, kCommitted, kOpen };

  // Moves the IDs of `row` to the end of the preceding IDs, of which the newest `id_count` then remain.
  struct Layer {
    SizedRow row;
    Stage stage = Stage::kPublished;
    bool has_repeated_ids = false;  // It is unset only if no preceding ID that remains is also in `row`.
    uint32_t row_id_count = 0;
    uint32_t id_count = 0;
  };
  using Layers = absl::InlinedVector<Layer, 1>;

  Version FindVersion(uint64_t user_id, Stage last_stage) const;
  // Returns an empty layer if the user has no base.
  Layer GetBase(uint64_t user_id) const;
  // Returns the IDs that result from applying `layers` to `base`.
  std::vector<uint64_t> ApplyLayers(const Layer& base, std::span<const Layer> layers) const;
  // Stores `ids` in the row of `layer`, or in a new row if their size class differs.
  void WriteIds(std::vector<uint64_t> ids, Layer& layer);
  // Replaces `first` with the combination of it and `later_layers`, and frees their rows.
  void MergeLayers(Layer& first, std::span<const Layer> later_layers);
  void ReclaimUser(uint64_t user_id);
  // `item_ids` are distinct and within the limit.
  Difference ApplyEdit(uint64_t user_id, bool clears, std::span<const uint64_t> item_ids);
  void UpdateCounts(uint32_t old_id_count, uint32_t new_id_count);

  uint32_t limit_;
  uint64_t exclusion_count_ = 0;
  std::array<size_t, 32> user_counts_by_log2_{};
  std::atomic<bool> has_lost_rows_ = false;
  SizeClassStore rows_;
  absl::flat_hash_map<uint64_t, Layer> bases_;
  absl::flat_hash_map<uint64_t, Layers> layers_;
  std::vector<uint64_t> open_user_ids_;       // These users have a kOpen layer.
  std::vector<uint64_t> mergeable_user_ids_;  // IDs may repeat.
  std::vector<std::string> encoded_edits_;
};

}  // namespace snapknn::engine
