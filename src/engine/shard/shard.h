// A node's copy of a shard.
#pragma once

#include "engine/rows/partition_page.h"
#include "engine/shard/change_encoder.h"
#include "engine/shard/exclusion_shard.h"
#include "engine/shard/item_shard.h"
#include "engine/shard/region_hints.h"
#include "engine/shard/user_shard.h"
#include "protocol/cluster_config.h"

namespace snapknn::engine {

// A backup has the users. Once it is a *standby*, it also has the primary state: the items and the
// exclusions.
struct Shard {
  bool HasPrimaryState() const { return items != nullptr; }
  bool IsPrimary() const { return HasPrimaryState() && !is_backup; }
  bool IsStandby() const { return HasPrimaryState() && is_backup; }
  // Returns whether the scratch file has failed for this copy, which must then be dropped. Thread-safe.
  bool HasLostRows() const;

  // These two methods create empty parts.
  void CreateUsers(row_store::RowCache& cache, const ClusterConfig& config, uint64_t oldest_round);
  void CreatePrimaryState(row_store::RowCache& cache, const ClusterConfig& config);

  // Returns the IDs, the vectors, the balls and the filters of ready users.
  BallRows ReadBalls(std::span<const Slot> slots) const;

  // Returns the memory of the user's search in units of a plain one. A search also carries its exclusions and
  // its filter.
  size_t GetSearchWeight(Slot slot) const;
  // Returns how many leading users of `slots` have about the search weight `limit`. The count is positive
  // unless `slots` is empty or `limit` is 0.
  size_t CountSearchableSlots(std::span<const Slot> slots, size_t limit) const;

  // Returns the bytes of list edits that the open round may still start.
  size_t GetRemainingQuotaBytes(const ListPolicy& policy) const {
    if (policy.delta_quota_bytes == 0) return SIZE_MAX;
    const size_t quota_bytes = policy.delta_quota_bytes * users->CountPresentUsers();
    return quota_bytes - std::min(quota_bytes, users->GetMeteredDeltaBytes());
  }

  // Notes that the newest snapshot contains every committed change.
  void MarkPublished();
  // Frees the versions that no snapshot from `oldest_round` on contains, unless a checkpoint reads them.
  void ReclaimVersions(uint64_t oldest_round);

  uint32_t index = 0;
  // A lookup that waits for the disk shares this pointer, so the shard may be dropped meanwhile.
  std::shared_ptr<UserShard> users;
  std::unique_ptr<ItemShard> items;
  std::unique_ptr<ExclusionShard> exclusions;
  // Only a primary keeps these hints. Their indices are item rows and user slots.
  RegionHints item_regions;
  RegionHints ball_regions;
  // These users may need a longer list (steps/consumer_reserves.h). The slots are only a hint.
  std::vector<Slot> postponed_extensions;
  PageCursor page_cursor;
  ChangeEncoder change_encoder;
  bool has_checkpoint_reader = false;
  bool is_backup = false;
};

}  // namespace snapknn::engine
