#include "index/burst_sort.h"

#include <algorithm>

namespace snapknn::index {
namespace {

constexpr uint32_t kMaxCountedSortSize = 512;

// Sorts `hits`, except among those whose distances differ by less than a millionth of their range. It counts
// the smaller values, which needs no unpredictable branch.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] void PresortHits(Neighbor* hits, uint32_t count) {
  using Keys [[gnu::vector_size(128)]] = int32_t;
  constexpr uint32_t kKeysPerVector = sizeof(Keys) / sizeof(int32_t);
  Neighbor copies[kMaxCountedSortSize];
  double low = hits[0].distance;
  double high = low;
  for (uint32_t index = 0; index < count; ++index) {
    copies[index] = hits[index];
    low = std::min(low, hits[index].distance);
    high = std::max(high, hits[index].distance);
  }
  const double factor = (1 << 21) / std::max(high - low, 1e-200);
  // The low bits make the keys distinct.
  int32_t keys[kMaxCountedSortSize + kKeysPerVector];
  for (uint32_t index = 0; index < count; ++index)
    keys[index] = static_cast<int32_t>((copies[index].distance - low) * factor) * kMaxCountedSortSize + index;
  std::fill_n(keys + count, kKeysPerVector, 0);
  int32_t ranks[kMaxCountedSortSize + kKeysPerVector];
  for (uint32_t first = 0; first < count; first += kKeysPerVector) {
    Keys own_keys;
    __builtin_memcpy(&own_keys, keys + first, sizeof(Keys));
    Keys own_ranks{};
    for (uint32_t index = 0; index < count; ++index) own_ranks -= keys[index] < own_keys;
    __builtin_memcpy(ranks + first, &own_ranks, sizeof(Keys));
  }
  for (uint32_t index = 0; index < count; ++index) hits[ranks[index]] = copies[index];
}

}  // namespace

void SortBurstHits(std::span<Neighbor> hits) {
  if (hits.size() > 1 && hits.size() <= kMaxCountedSortSize) PresortHits(hits.data(), hits.size());
  if (!std::ranges::is_sorted(hits)) std::ranges::sort(hits);
}

}  // namespace snapknn::index
