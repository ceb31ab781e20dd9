#include "index/item_index.h"

#include <algorithm>

#include "base/error.h"

namespace snapknn {

const float* ItemIndex::FindVector(uint64_t id) const {
  const auto row = rows_.find(id);
  return row == rows_.end() ? nullptr : &vectors_[row->second * space_.dimension];
}

void ItemIndex::InsertItems(ItemSpan items, ParallelRunner&) {
  for (const uint64_t id : items.ids) {
    SNAPKNN_CHECK(rows_.emplace(id, ids_.size()).second);
    ids_.push_back(id);
  }
  vectors_.insert(vectors_.end(), items.vectors.begin(), items.vectors.end());
}

void ItemIndex::RemoveItems(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) {
    if (!rows_.contains(id)) continue;
    const size_t row = rows_[id];
    std::copy(vectors_.end() - space_.dimension, vectors_.end(), &vectors_[row * space_.dimension]);
    rows_[ids_[row] = ids_.back()] = row;
    rows_.erase(id);
    ids_.pop_back();
    vectors_.resize(ids_.size() * space_.dimension);
  }
}

void ItemIndex::RemoveItemsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  std::vector<uint64_t> ids;
  std::ranges::copy_if(ids_, std::back_inserter(ids), predicate);
  RemoveItems(ids);
}

JoinResult ItemIndex::SearchBalls(BallSpan balls, const JoinOptions& options) const {
  JoinResult result{.scanned_pair_count = balls.ids.size() * ids_.size()};
  for (size_t user = 0; user < balls.ids.size(); ++user) {
    std::vector<Neighbor> neighbors;
    for (size_t row = 0; row < ids_.size(); ++row) {
      const Neighbor neighbor{
          ComputeDistance(space_, &balls.vectors[user * space_.dimension], &vectors_[row * space_.dimension]),
          ids_[row]};
      if (neighbor <= balls.bounds[user]) neighbors.push_back(neighbor);
    }
    std::ranges::sort(neighbors);
    neighbors.resize(std::min<size_t>(neighbors.size(), options.limit));
    for (const Neighbor& neighbor : neighbors) result.hits.push_back({balls.ids[user], neighbor});
  }
  return result;
}

}  // namespace snapknn
