#include "engine/steps/partition_indexes.h"

namespace snapknn::engine {

PartitionIndexes::PartitionIndexes(Space space, const ShardMap& shard_map, row_store::RowCache& cache,
                                   const IndexTuning& tuning)
    : shard_map_(shard_map),
      item_digests_(shard_map.GetShardCount()),
      ball_digests_(shard_map.GetShardCount()),
      items_(space, cache, tuning, std::bind_front(&PartitionIndexes::RecordItemChange, this)),
      balls_(space, cache, tuning, items_, std::bind_front(&PartitionIndexes::RecordBallChange, this)) {}

void PartitionIndexes::AtomicDigest::ReplaceRows(RowDigest removed, RowDigest added) {
  if (removed == added) return;
  row_count.fetch_add(added.row_count - removed.row_count, std::memory_order_relaxed);
  checksum.fetch_add(added.checksum - removed.checksum, std::memory_order_relaxed);
}

void PartitionIndexes::RecordItemChange(uint64_t id, index::ViewSet old_views, index::ViewSet views,
                                        index::RowChecksum checksum) {
  RowDigest removed;
  RowDigest added;
  removed.AddItem(id, old_views & ~views, checksum);
  added.AddItem(id, views & ~old_views, checksum);
  item_digests_[GetShard(id)].ReplaceRows(removed, added);
}

void PartitionIndexes::RecordBallChange(uint64_t id, index::ViewSet old_views, index::ViewSet views,
                                        index::RowChecksum checksum) {
  RowDigest removed;
  RowDigest added;
  if (old_views != 0) removed.AddBall(id, checksum);
  if (views != 0) added.AddBall(id, checksum);
  ball_digests_[GetShard(id)].ReplaceRows(removed, added);
}

RowDigest PartitionIndexes::GetDigest(uint32_t shard) const {
  return {item_digests_[shard].row_count + ball_digests_[shard].row_count,
          item_digests_[shard].checksum + ball_digests_[shard].checksum};
}

void PartitionIndexes::RemoveItemsIf(ShardPredicate predicate, ParallelRunner& runner) {
  items_.RemoveItemsIf([&](uint64_t id) { return predicate(GetShard(id)); }, runner);
}

void PartitionIndexes::RemoveBallsIf(ShardPredicate predicate, ParallelRunner& runner) {
  balls_.RemoveBallsIf([&](uint64_t id) { return predicate(GetShard(id)); }, runner);
}

bool PartitionIndexes::DropRows(ShardPredicate predicate, size_t max_count, ParallelRunner& runner) {
  const auto is_dropped = [&](uint64_t id) { return predicate(GetShard(id)); };
  // The balls go first, because they may belong to deleted users.
  ball_pass_ = balls_.RemoveBallsIf(is_dropped, runner, ball_pass_, max_count);
  if (!ball_pass_.is_finished) return false;
  item_pass_ = items_.RemoveItemsIf(is_dropped, runner, item_pass_, max_count);
  return item_pass_.is_finished;
}

void PartitionIndexes::MoveRows(PartitionIndexes& target, size_t max_count, ParallelRunner& runner) {
  // A ball with a filter reads the labels of the items, so these go first.
  if (items_.HasRows()) {
    items_.ExtractItems(
        max_count, [&](std::span<const index::NewEntry> items) { target.items_.AppendItems(items, runner); },
        runner);
    target.items_.IndexItems(runner);
  } else {
    balls_.ExtractBalls(
        max_count, [&](const index::BallSpan& balls) { target.balls_.AppendBalls({&balls, 1}, runner); });
    target.balls_.IndexBalls(runner);
  }
}

}  // namespace snapknn::engine
