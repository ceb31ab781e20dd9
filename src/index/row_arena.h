// The vectors of an index, in dense slots that do not move when the index rearranges its cells.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/aligned_vector.h"

namespace snapknn::index {

class RowArena {
 public:
  struct Record {
    uint64_t id;
    uint32_t cell;
    uint32_t row;
  };

  explicit RowArena(uint32_t dimension) : dimension_(dimension) {}

  size_t GetSize() const { return records_.size(); }
  std::optional<uint32_t> FindSlot(uint64_t id) const;
  const Record& GetRecord(uint32_t slot) const { return records_[slot]; }
  const float* GetVector(uint32_t slot) const {
    return chunks_[slot / kChunkRowCount].data() + slot % kChunkRowCount * dimension_;
  }
  void PrefetchRow(uint32_t slot) const {
    PrefetchFloats(GetVector(slot), dimension_);
    __builtin_prefetch(&records_[slot]);
  }

  // Calls for different slots may run concurrently.
  void SetLocation(uint32_t slot, uint32_t cell, uint32_t row) {
    records_[slot].cell = cell;
    records_[slot].row = row;
  }

  // The rows get the slots from GetSize() on. No ID may be present already.
  void AppendRows(std::span<const uint64_t> ids, std::span<const float> vectors);
  // Moves the last row to `slot`.
  void RemoveRow(uint32_t slot);

 private:
  // Chunks let the arena grow and shrink without copying or spare capacity.
  static constexpr size_t kChunkRowCount = 8192;

  size_t dimension_;
  std::vector<AlignedVector<float>> chunks_;
  std::vector<Record> records_;
  absl::flat_hash_map<uint64_t, uint32_t> slots_;
};

}  // namespace snapknn::index
