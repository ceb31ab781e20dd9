#include "index/row_arena.h"

#include <algorithm>

#include "base/error.h"

namespace snapknn::index {

std::optional<uint32_t> RowArena::FindSlot(uint64_t id) const {
  const auto found = slots_.find(id);
  return found == slots_.end() ? std::nullopt : std::optional(found->second);
}

void RowArena::AppendRows(std::span<const uint64_t> ids, std::span<const float> vectors) {
  constexpr size_t kPrefetchDistance = 8;
  const size_t first_slot = GetSize();
  ResizeTightly(records_, first_slot + ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    slots_.prefetch(ids[std::min(index + kPrefetchDistance, ids.size() - 1)]);
    records_[first_slot + index].id = ids[index];
    slots_.emplace(ids[index], first_slot + index);
  }
  SNAPKNN_CHECK(slots_.size() == records_.size());

  const size_t chunk_size = kChunkRowCount * dimension_;
  while (!vectors.empty()) {
    if (chunks_.empty() || chunks_.back().size() == chunk_size) chunks_.emplace_back();
    AlignedVector<float>& chunk = chunks_.back();
    const size_t count = std::min(vectors.size(), chunk_size - chunk.size());
    if (chunk.size() + count > chunk.capacity())
      chunk.reserve(std::min(chunk_size, GetSize() * dimension_ * 2));
    chunk.insert(chunk.end(), vectors.begin(), vectors.begin() + count);
    vectors = vectors.subspan(count);
  }
}

void RowArena::RemoveRow(uint32_t slot) {
  AlignedVector<float>& last_chunk = chunks_.back();
  slots_.erase(records_[slot].id);
  if (slot + 1 < GetSize()) {
    records_[slot] = records_.back();
    slots_.at(records_[slot].id) = slot;
    std::copy(last_chunk.end() - dimension_, last_chunk.end(), const_cast<float*>(GetVector(slot)));
  }
  records_.pop_back();
  last_chunk.resize(last_chunk.size() - dimension_);
  if (last_chunk.empty()) chunks_.pop_back();
}

}  // namespace snapknn::index
