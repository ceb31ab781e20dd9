#include "engine/steps/region_partitions.h"

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// Returns the rows of each batch for which is_present(batch, row) is false.
template <typename Attribute>
std::vector<std::vector<uint32_t>> FindMissingRows(std::span<const RowBatch<Attribute>> batches,
                                                   ParallelRunner& runner, const auto& is_present) {
  std::vector<std::vector<uint32_t>> rows(batches.size());
  runner.RunTasks(batches.size(), [&](size_t index) {
    const RowBatch<Attribute>& batch = batches[index];
    for (uint32_t row = 0; row < batch.GetSize(); ++row) {
      CountIterationAndYield();
      if (!is_present(batch, row)) rows[index].push_back(row);
    }
    if (rows[index].size() < batch.GetSize()) CountProbe("page_row_present");
  });
  return rows;
}

}  // namespace

template <typename ItemIndex>
size_t AppendMissingItems(ItemIndex& items, std::span<const RowBatch<index::ItemVersion>> batches,
                          ParallelRunner& runner) {
  const auto missing_rows = FindMissingRows(batches, runner, [&](const auto& batch, uint32_t row) {
    return items.ContainsVersion(batch.ids[row], batch.attributes[row]);
  });
  std::vector<index::NewEntry> entries;
  for (size_t index = 0; const RowBatch<index::ItemVersion>& batch : batches) {
    for (const uint32_t row : missing_rows[index++])
      entries.push_back(index::CreateItemEntry(batch.ids[row], batch.GetVector(row).data(),
                                               batch.attributes[row], batch.GetTag(row)));
  }
  if (!entries.empty()) items.AppendItems(entries, runner);
  return entries.size();
}

template size_t AppendMissingItems(index::VersionedItemIndex&, std::span<const RowBatch<index::ItemVersion>>,
                                   ParallelRunner&);
template size_t AppendMissingItems(index::CategorizedItemIndex&,
                                   std::span<const RowBatch<index::ItemVersion>>, ParallelRunner&);

void RegionPartitions::SetRoles(std::span<const Role> roles) {
  std::vector<bool> has_outdated_balls(partitions_.size());
  for (uint32_t shard = 0; shard < partitions_.size(); ++shard) {
    auto& [role, content, ball_count] = partitions_[shard];
    role = roles[shard];
    const bool is_current = content == Content::kPartial || content == Content::kComplete;
    if (role == Role::kNone && is_current) {
      content = Content::kStale;
      item_pass_ = ball_pass_ = {};
    } else if (role != Role::kNone && !is_current) {
      content = Content::kPartial;
      has_outdated_balls[shard] = ball_count > 0;
    }
  }
  if (std::ranges::count(has_outdated_balls, true) == 0) return;
  CountProbe("stale_partition_reloaded");
  ParallelRunner runner;
  RemoveBallsIf([&](uint32_t shard) -> bool { return has_outdated_balls[shard]; }, {}, SIZE_MAX, runner);
}

std::vector<RowDigest> RegionPartitions::ComputeDigests() const {
  std::vector<RowDigest> digests(partitions_.size());
  items_.VisitEntries([&](uint64_t id, index::ViewSet views, index::RowChecksum checksum) {
    digests[GetShard(id)].AddItem(id, views, checksum);
  });
  balls_.VisitEntries([&](uint64_t id, index::ViewSet, index::RowChecksum checksum) {
    digests[GetShard(id)].AddBall(id, checksum);
  });
  return digests;
}

void RegionPartitions::ClearPartitions(std::span<const uint32_t> shards, ParallelRunner& runner) {
  const auto is_cleared = [&](uint32_t shard) { return std::ranges::binary_search(shards, shard); };
  RemoveBallsIf(is_cleared, {}, SIZE_MAX, runner);
  items_.RemoveItemsIf([&](uint64_t id) { return is_cleared(GetShard(id)); }, runner);
}

bool RegionPartitions::HasOwnedPartition() const {
  return std::ranges::count(partitions_, Role::kOwner, &Partition::role) > 0;
}

bool RegionPartitions::HasHiddenRows() const {
  return HasStaleRows() || std::ranges::count(partitions_, Role::kIncoming, &Partition::role) > 0;
}

bool RegionPartitions::HasStaleRows() const {
  return std::ranges::count(partitions_, Content::kStale, &Partition::content) > 0;
}

uint64_t RegionPartitions::CountOwnedBalls() const {
  uint64_t count = 0;
  for (const Partition& partition : partitions_)
    count += partition.role == Role::kOwner ? partition.ball_count : 0;
  return count;
}

uint64_t RegionPartitions::EstimateOwnedItems() const {
  const size_t loaded_count =
      partitions_.size() - std::ranges::count(partitions_, Content::kEmpty, &Partition::content);
  return items_.GetSize() * std::ranges::count(partitions_, Role::kOwner, &Partition::role) /
         std::max<size_t>(loaded_count, 1);
}

void RegionPartitions::RemoveItems(std::span<const uint64_t> ids) {
  std::vector<uint64_t> possible_ids;
  std::ranges::copy_if(ids, std::back_inserter(possible_ids),
                       [&](uint64_t id) { return GetPartition(id).content != Content::kEmpty; });
  items_.RemoveItems(possible_ids);
}

void RegionPartitions::RemoveBalls(std::span<const uint64_t> ids) {
  std::vector<uint64_t> present_ids;
  for (const uint64_t id : ids) {
    CountIterationAndYield();
    if (GetPartition(id).ball_count == 0 || !balls_.ContainsBall(id)) continue;
    --partitions_[GetShard(id)].ball_count;
    present_ids.push_back(id);
  }
  balls_.RemoveBalls(present_ids);
}

void RegionPartitions::AppendBalls(std::span<const index::BallSpan> batches, ParallelRunner& runner) {
  for (const index::BallSpan& batch : batches) {
    for (const uint64_t id : batch.ids) ++partitions_[GetShard(id)].ball_count;
  }
  balls_.AppendBalls(batches, runner);
}

void RegionPartitions::IndexBalls(ParallelRunner& runner) {
  // The balls of an initial join are fitted before any item is matched.
  if (balls_.GetSize() > 0 && balls_.NeedsQueries()) balls_.RecordQueries(items_.SampleVectors());
  balls_.IndexBalls(runner);
}

void RegionPartitions::InsertPage(std::span<const RowBatch<index::ItemVersion>> items,
                                  std::span<const RowBatch<Neighbor>> balls, double upcoming_ratio,
                                  ParallelRunner& runner) {
  // Each index is fitted before its first join, and the rows of the other resemble its queries.
  for (const auto& batch : items) balls_.RecordQueries(batch.vectors);
  for (const auto& batch : balls) items_.RecordQueries(batch.vectors);
  const auto insert_items = [&] {
    items_.IndexPage(upcoming_ratio * AppendMissingItems(items_, items, runner), runner);
  };
  const auto insert_balls = [&] {
    const auto missing_rows = FindMissingRows(
        balls, runner, [&](const auto& batch, uint32_t row) { return balls_.ContainsBall(batch.ids[row]); });
    std::vector<BallRows> copies(balls.size());
    std::vector<index::BallSpan> batches;
    size_t ball_count = 0;
    for (size_t index = 0; index < balls.size(); ++index) {
      const bool is_whole = missing_rows[index].size() == balls[index].GetSize();
      if (!is_whole) copies[index] = SelectRows<Neighbor>(balls[index], missing_rows[index]);
      batches.push_back(is_whole ? ViewBalls(balls[index]) : ViewBalls(copies[index]));
      ball_count += missing_rows[index].size();
    }
    AppendBalls(batches, runner);
    balls_.IndexPage(upcoming_ratio * ball_count, runner);
  };
  // A ball with a filter reads the labels of the items.
  if (std::ranges::any_of(balls, [](const auto& batch) { return !batch.tags.empty(); })) {
    insert_items();
    return insert_balls();
  }
  // Each index has short serial sections, during which the threads work on the other one.
  runner.RunTasks(2, [&](size_t task) { task == 0 ? insert_items() : insert_balls(); });
}

index::ErasePass RegionPartitions::RemoveBallsIf(absl::FunctionRef<bool(uint32_t)> predicate,
                                                 index::ErasePass pass, size_t max_count,
                                                 ParallelRunner& runner) {
  const auto take_ball = [&](uint64_t id) {
    const uint32_t shard = GetShard(id);
    const bool is_removed = predicate(shard);
    partitions_[shard].ball_count -= is_removed ? 1 : 0;
    return is_removed;
  };
  return balls_.RemoveBallsIf(take_ball, runner, pass, max_count);
}

void RegionPartitions::DropStaleRows(size_t max_count, ParallelRunner& runner) {
  const auto is_stale = [&](uint32_t shard) { return partitions_[shard].content == Content::kStale; };
  // The balls go first, because they may belong to deleted users.
  ball_pass_ = RemoveBallsIf(is_stale, ball_pass_, max_count, runner);
  if (!ball_pass_.is_finished) return;
  item_pass_ = items_.RemoveItemsIf([&](uint64_t id) { return is_stale(GetShard(id)); }, runner, item_pass_,
                                    max_count);
  if (!item_pass_.is_finished) return;
  for (Partition& partition : partitions_) {
    if (partition.content == Content::kStale) partition.content = Content::kEmpty;
  }
}

}  // namespace snapknn::engine
