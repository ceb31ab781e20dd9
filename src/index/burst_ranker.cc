#include "index/burst_ranker.h"

#include <numeric>

#include "index/aligned_vector.h"

namespace snapknn::index {
namespace {

constexpr uint32_t kMaxCountedSortSize = 512;

// Writes the indices of `distances` in ascending order, except among those that differ by less than a
// millionth of their range. It counts the smaller values, which needs no unpredictable branch.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void PresortDistances(const double* distances,
                                                                                  uint32_t count,
                                                                                  uint32_t* order) {
  using Keys [[gnu::vector_size(64)]] = int32_t;
  constexpr uint32_t kKeysPerVector = sizeof(Keys) / sizeof(int32_t);
  double low = distances[0];
  double high = distances[0];
  for (uint32_t index = 0; index < count; ++index) {
    low = std::min(low, distances[index]);
    high = std::max(high, distances[index]);
  }
  const double factor = (1 << 21) / std::max(high - low, 1e-200);
  // The low bits make the keys distinct.
  int32_t keys[kMaxCountedSortSize + kKeysPerVector];
  for (uint32_t index = 0; index < count; ++index)
    keys[index] = static_cast<int32_t>((distances[index] - low) * factor) * kMaxCountedSortSize + index;
  std::fill_n(keys + count, kKeysPerVector, 0);
  for (uint32_t first = 0; first < count; first += kKeysPerVector) {
    Keys own_keys;
    __builtin_memcpy(&own_keys, keys + first, sizeof(Keys));
    Keys ranks{};
    for (uint32_t index = 0; index < count; ++index) ranks -= keys[index] < own_keys;
    for (uint32_t lane = 0; lane < std::min(kKeysPerVector, count - first); ++lane)
      order[ranks[lane]] = first + lane;
  }
}

}  // namespace

void BurstRanker::SortDistances() {
  order_.resize(distances_.size());
  std::iota(order_.begin(), order_.end(), 0);
  if (order_.size() <= kMaxCountedSortSize) PresortDistances(distances_.data(), order_.size(), order_.data());
  const auto get_distance = [&](uint32_t index) { return distances_[index]; };
  if (!std::ranges::is_sorted(order_, {}, get_distance)) std::ranges::sort(order_, {}, get_distance);
}

void BurstRanker::AddHits(const ItemQuery& query, std::span<const uint32_t> vector_indices,
                          std::vector<Neighbor>& hits) {
  constexpr size_t kPrefetchDistance = 12;
  const size_t count = vector_indices.size();
  if (count == 0) return;
  vectors_.resize(count);
  ids_.resize(count);
  distances_.resize(count);
  for (size_t index = 0; index < count; ++index) {
    vectors_[index] = items_.GetVectors()[vector_indices[index]];
    ids_[index] = items_.GetIds(vector_indices[index]);
  }
  for (size_t index = 0; index < count + kPrefetchDistance; ++index) {
    if (index < count) {
      PrefetchFloats(vectors_[index], space_.dimension);
      __builtin_prefetch(vectors_[index] + space_.dimension - 1);
      __builtin_prefetch(ids_[index].data());
    }
    if (index < kPrefetchDistance) continue;
    const size_t scored_index = index - kPrefetchDistance;
    distances_[scored_index] = ComputeDistance(space_, query.vector, vectors_[scored_index]);
  }
  SortDistances();

  const Neighbor bound = GetHitBound(query, hits);
  bool has_ties = false;
  new_hits_.clear();
  for (const uint32_t index : order_) {
    const double distance = distances_[index];
    const bool is_tie = !new_hits_.empty() && new_hits_.back().distance == distance;
    if (new_hits_.size() >= query.limit && !is_tie) break;
    has_ties |= is_tie;
    const size_t max_size = new_hits_.size() + query.limit;
    for (const uint64_t id : ids_[index]) {
      if (new_hits_.size() == max_size || Neighbor{distance, id} > bound) break;
      if (!query.ExcludesItem(id)) new_hits_.push_back({distance, id});
    }
  }
  if (has_ties) std::ranges::sort(new_hits_);
  if (!hits.empty()) {
    merged_hits_.clear();
    std::ranges::set_union(hits, new_hits_, std::back_inserter(merged_hits_));
    new_hits_.swap(merged_hits_);
  }
  hits.assign(new_hits_.begin(), new_hits_.begin() + std::min<size_t>(new_hits_.size(), query.limit));
}

}  // namespace snapknn::index
