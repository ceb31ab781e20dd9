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
template size_t AppendMissingItems(RegionPartitions&, std::span<const RowBatch<index::ItemVersion>>,
                                   ParallelRunner&);

void RegionPartitions::SetRoles(std::span<const Role> roles) {
  std::vector<bool> has_outdated_balls(partitions_.size());
  for (uint32_t shard = 0; shard < partitions_.size(); ++shard) {
    auto& [role, content] = partitions_[shard];
    if (std::exchange(role, roles[shard]) != roles[shard]) StopImage();
    const bool is_current = content == Content::kPartial || content == Content::kComplete;
    if (role == Role::kNone && is_current) {
      content = Content::kStale;
      installed_pages_.RemoveShard(shard);
      for (const auto& indexes : indexes_) indexes->RestartDrop();
    } else if (role != Role::kNone && !is_current) {
      content = Content::kPartial;
      has_outdated_balls[shard] = CountBalls(shard) > 0;
    }
  }
  if (std::ranges::count(has_outdated_balls, true) == 0) return;
  CountProbe("stale_partition_reloaded");
  ParallelRunner runner;
  for (const auto& indexes : indexes_)
    indexes->RemoveBallsIf([&](uint32_t shard) -> bool { return has_outdated_balls[shard]; }, runner);
}

void RegionPartitions::MarkComplete(uint32_t shard) {
  partitions_[shard].content = Content::kComplete;
  installed_pages_.RemoveShard(shard);
}

RowDigest RegionPartitions::GetDigest(uint32_t shard) const {
  RowDigest digest;
  for (const auto& indexes : indexes_) {
    digest.row_count += indexes->GetDigest(shard).row_count;
    digest.checksum += indexes->GetDigest(shard).checksum;
  }
  return digest;
}

void RegionPartitions::ClearPartitions(std::span<const uint32_t> shards, ParallelRunner& runner) {
  for (const uint32_t shard : shards) installed_pages_.RemoveShard(shard);
  const auto is_cleared = [&](uint32_t shard) { return std::ranges::binary_search(shards, shard); };
  for (const auto& indexes : indexes_) {
    if (std::ranges::all_of(shards, [&](uint32_t shard) { return indexes->GetDigest(shard) == RowDigest(); }))
      continue;
    indexes->RemoveBallsIf(is_cleared, runner);
    indexes->RemoveItemsIf(is_cleared, runner);
  }
}

void RegionPartitions::AdoptPartitions(RegionPartitions source, std::span<const uint32_t> shards,
                                       ParallelRunner& runner) {
  StopImage();
  ball_fit_time_.reset();
  ClearPartitions(shards, runner);
  for (const uint32_t shard : shards) MarkComplete(shard);
  std::erase_if(indexes_, [](const auto& indexes) { return indexes->IsEmpty(); });
  // The largest indexes are the first, so that the fewest rows move. The pages of a transfer may have left
  // unindexed rows in the former ones.
  const bool is_largest = indexes_.empty() || source.CountRows() > indexes_.front()->CountRows();
  if (is_largest && !indexes_.empty()) IndexRows(0, runner);
  indexes_.insert(is_largest ? indexes_.begin() : indexes_.end(), std::move(source.indexes_.front()));
}

void RegionPartitions::MergeRows(size_t max_count, ParallelRunner& runner) {
  indexes_.back()->MoveRows(*indexes_.front(), max_count, runner);
  if (!indexes_.back()->IsEmpty()) return;
  CountProbe("adopted_index_merged");
  indexes_.pop_back();
}

void RegionPartitions::StartImage(size_t section_bytes, bool refits_balls) {
  StopImage();
  image_writer_ =
      std::make_unique<index::IndexImageWriter>(GetItems(), GetBalls(), section_bytes, refits_balls);
}

bool RegionPartitions::ContainsVersion(uint64_t id, index::ItemVersion version) const {
  return std::ranges::any_of(
      indexes_, [&](const auto& indexes) { return indexes->GetItems().ContainsVersion(id, version); });
}

bool RegionPartitions::ContainsBall(uint64_t id) const {
  return std::ranges::any_of(indexes_,
                             [&](const auto& indexes) { return indexes->GetBalls().ContainsBall(id); });
}

size_t RegionPartitions::CountRows() const {
  size_t count = 0;
  for (const auto& indexes : indexes_) count += indexes->CountRows();
  return count;
}

uint64_t RegionPartitions::CountBalls(uint32_t shard) const {
  uint64_t count = 0;
  for (const auto& indexes : indexes_) count += indexes->CountBalls(shard);
  return count;
}

std::vector<uint32_t> RegionPartitions::ListOwnedShards() const {
  std::vector<uint32_t> shards;
  for (uint32_t shard = 0; shard < partitions_.size(); ++shard) {
    if (partitions_[shard].role == Role::kOwner) shards.push_back(shard);
  }
  return shards;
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
  for (uint32_t shard = 0; shard < partitions_.size(); ++shard)
    count += partitions_[shard].role == Role::kOwner ? CountBalls(shard) : 0;
  return count;
}

uint64_t RegionPartitions::EstimateOwnedItems() const {
  const size_t loaded_count =
      partitions_.size() - std::ranges::count(partitions_, Content::kEmpty, &Partition::content);
  size_t item_count = 0;
  for (const auto& indexes : indexes_) item_count += indexes->GetItems().GetSize();
  return item_count * std::ranges::count(partitions_, Role::kOwner, &Partition::role) /
         std::max<size_t>(loaded_count, 1);
}

void RegionPartitions::RemoveItems(std::span<const uint64_t> ids) {
  std::vector<uint64_t> possible_ids;
  std::ranges::copy_if(ids, std::back_inserter(possible_ids),
                       [&](uint64_t id) { return GetPartition(id).content != Content::kEmpty; });
  for (const auto& indexes : indexes_) indexes->GetItems().RemoveItems(possible_ids);
}

void RegionPartitions::RemoveBalls(std::span<const uint64_t> ids) {
  for (const auto& indexes : indexes_) {
    std::vector<uint64_t> present_ids;
    for (const uint64_t id : ids) {
      CountIterationAndYield();
      if (indexes->CountBalls(GetShard(id)) > 0 && indexes->GetBalls().ContainsBall(id))
        present_ids.push_back(id);
    }
    indexes->GetBalls().RemoveBalls(present_ids);
  }
}

void RegionPartitions::CommitRound() {
  for (const auto& indexes : indexes_) indexes->GetItems().CommitRound();
}

void RegionPartitions::AbortRound() {
  for (const auto& indexes : indexes_) indexes->GetItems().AbortRound();
}

void RegionPartitions::PublishItems(ParallelRunner& runner) {
  for (const auto& indexes : indexes_) indexes->GetItems().PublishItems(runner);
}

void RegionPartitions::SampleBallQueries() {
  // The balls of an initial join are fitted before any item is matched.
  if (GetBalls().GetSize() > 0 && GetBalls().NeedsQueries())
    GetBalls().RecordQueries(GetItems().SampleVectors());
}

void RegionPartitions::IndexBalls(ParallelRunner& runner) {
  SampleBallQueries();
  GetBalls().IndexBalls(runner);
}

void RegionPartitions::IndexRows(size_t upcoming_count, ParallelRunner& runner) {
  const double ratio =
      static_cast<double>(upcoming_count) / std::max<size_t>(indexes_.front()->CountRows(), 1);
  SampleBallQueries();
  runner.RunTasks(2, [&](size_t task) {
    task == 0 ? GetItems().IndexPage(ratio * GetItems().GetSize(), runner)
              : GetBalls().IndexPage(ratio * GetBalls().GetSize(), runner);
  });
}

void RegionPartitions::InsertPage(std::span<const RowBatch<index::ItemVersion>> items,
                                  std::span<const RowBatch<Neighbor>> balls,
                                  std::optional<double> upcoming_ratio, ParallelRunner& runner) {
  // Each index is fitted before its first join, and the rows of the other resemble its queries.
  for (const auto& batch : items) GetBalls().RecordQueries(batch.vectors);
  for (const auto& batch : balls) GetItems().RecordQueries(batch.vectors);
  const auto insert_items = [&] {
    const size_t item_count = AppendMissingItems(*this, items, runner);
    if (upcoming_ratio) GetItems().IndexPage(*upcoming_ratio * item_count, runner);
  };
  const auto insert_balls = [&] {
    const auto missing_rows = FindMissingRows(
        balls, runner, [&](const auto& batch, uint32_t row) { return ContainsBall(batch.ids[row]); });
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
    if (upcoming_ratio) GetBalls().IndexPage(*upcoming_ratio * ball_count, runner);
  };
  // A ball with a filter reads the labels of the items.
  if (std::ranges::any_of(balls, [](const auto& batch) { return !batch.tags.empty(); })) {
    insert_items();
    return insert_balls();
  }
  // Each index has short serial sections, during which the threads work on the other one.
  runner.RunTasks(2, [&](size_t task) { task == 0 ? insert_items() : insert_balls(); });
}

void RegionPartitions::DropStaleRows(size_t max_count, ParallelRunner& runner) {
  const auto is_stale = [&](uint32_t shard) { return partitions_[shard].content == Content::kStale; };
  for (const auto& indexes : indexes_) {
    if (!indexes->DropRows(is_stale, max_count, runner)) return;
  }
  for (Partition& partition : partitions_) {
    if (partition.content == Content::kStale) partition.content = Content::kEmpty;
  }
}

}  // namespace snapknn::engine
