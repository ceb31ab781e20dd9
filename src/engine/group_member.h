// A node's spatial state: the balls and items of its partitions, and the hot items. All of it is derived from
// the shards and can be rebuilt from them.
#pragma once

#include "engine/staged_item_index.h"
#include "engine/step_context.h"
#include "index/ball_index.h"

namespace snapknn::engine {

class GroupMember {
 public:
  explicit GroupMember(Space space) : space_(space), hot_items_(space) {}

  const index::ItemIndex& GetHotItems() const { return hot_items_.GetIndex(); }

  // Drops the partitions that `self` no longer owns, and lists in `reply` those that it owns but lacks.
  void ApplyTopology(const rpc::Topology& topology, rpc::NodeId self, ParallelRunner& runner,
                     pb::StepReply& reply);
  void InstallPartitions(StepContext& context, const pb::StepRequest::InstallPartitions& request);

  // Applies the round's item changes to the indexes and sends each hit to its user's primary.
  void MatchItems(StepContext& context, std::span<const uint64_t> removed_ids, const ItemRows& new_hot_items,
                  bool is_rejoin);
  void AnswerQueries(StepContext& context) const;

  // Holds the round's ball changes until the commit. Returns the number of balls after them.
  uint64_t StageBalls(StepContext& context);
  void CommitRound(ParallelRunner& runner);
  void AbortRound(ParallelRunner& runner);

 private:
  using RegionKey = std::pair<uint64_t, uint32_t>;  // Plan ID and region.

  struct Region {
    explicit Region(Space space) : items(space), balls(space) {}

    StagedItemIndex items;
    index::BallIndex balls;
    std::vector<bool> is_owned;      // By shard.
    std::vector<bool> is_installed;  // By shard.
    std::vector<uint64_t> removed_ball_ids;
    BallRows new_balls;
  };

  template <typename Attribute>
  static std::map<RegionKey, Rows<Attribute>> TakeRowsByRegion(StepContext& context, pb::Parcel::Kind kind);
  void IndexPartitions(ParallelRunner& runner);

  Space space_;
  std::map<RegionKey, Region> regions_;
  StagedItemIndex hot_items_;
  bool has_hot_items_ = false;
};

}  // namespace snapknn::engine
