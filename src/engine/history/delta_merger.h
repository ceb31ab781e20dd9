// Merges the deltas of one shard, so that their size depends on the shard's readable versions and not on the
// number of rounds between them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/history/checkpoint_reader.h"
#include "engine/history/pending_segment.h"
#include "engine/history/shard_loader.h"

namespace snapknn::engine {

// A version is the shard after a readable round, or after the last merged one. A user gets at most one edit
// per version. For each version in order, the caller calls AddUsers until it returns true, then adds the
// items and the exclusions, and then calls EndVersion.
class DeltaMerger {
 public:
  // `rounds` has the ascending rounds of the versions. A merged delta is closed once it has `segment_bytes`.
  DeltaMerger(const UserShard& users, std::vector<uint64_t> rounds, uint32_t shard, uint32_t k,
              size_t segment_bytes)
      : users_(users), rounds_(std::move(rounds)), shard_(shard), k_(k), segment_bytes_(segment_bytes) {}

  // `users` must be readable from the previous version up to the one of this index, and hold no later round.
  size_t GetLastRequiredVersion() const { return IsTruncated(version_) ? rounds_.size() - 1 : version_; }

  // Adds users until a delta is closed. Returns whether the version has no further user.
  bool AddUsers();
  // Adds the next items and exclusions of the first version. The shard of `reader` must have no users.
  void AddCheckpointPart(CheckpointReader& reader);
  // For a later version, all deltas since the previous one go to ScanDelta, and then all go to AddDelta.
  void ScanDelta(const LoadedDelta& delta);
  void AddDelta(const LoadedDelta& delta);
  void EndVersion();

  // Returns the merged deltas that were closed since the last call, in order.
  std::vector<PendingSegment> TakeSegments() { return std::exchange(segments_, {}); }

 private:
  struct UserCopy {
    UserState state = UserState::kAbsent;
    std::string vector;
    NeighborList list;
    index::TagView filter = {};

    friend bool operator==(const UserCopy&, const UserCopy&) = default;
  };

  // The two versions before the last one omit the reserve entries that no later version has. Only lookups and
  // exports read those versions, and both stop after k entries.
  bool IsTruncated(size_t version) const {
    return version + 1 < rounds_.size() && version + 3 >= rounds_.size();
  }
  UserCopy ReadStoredUser(uint64_t user_id, size_t version) const;
  void AddUser(uint64_t user_id);
  bool WasUserPresent(uint64_t user_id) const;
  void CloseSegment();

  const UserShard& users_;
  const std::vector<uint64_t> rounds_;
  const uint32_t shard_;
  const uint32_t k_;
  const size_t segment_bytes_;

  size_t version_ = 0;
  Slot next_slot_ = 0;
  // Counts the edits that clear exclusions, which AddDelta has yet to reach. It has only users that are
  // absent in the previous version, whose edits up to the last such one have no effect.
  absl::flat_hash_map<uint64_t, uint32_t> clear_counts_;

  std::string user_edits_;
  std::string exclusion_edits_;
  std::vector<ItemChanges> item_changes_;
  size_t primary_bytes_ = 0;
  std::vector<PendingSegment> segments_;
};

}  // namespace snapknn::engine
