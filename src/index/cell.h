// A cluster of an index's rows, in blocks of nearby rows that are encoded for the filter.
#pragma once

#include <atomic>

#include "index/frame.h"
#include "index/row_arena.h"
#include "kernel/quantize.h"

namespace snapknn::index {

// What a cell needs from its store.
struct CellContext {
  const Frame& frame;
  RowKind kind;
  const kernel::FilterKernel& kernel;
  RowArena& arena;
  uint32_t cell_index;
};

// A removed row leaves a hole, and new rows go to the end, so the blocks get emptier and wider until the cell
// sorts all its rows again.
class Cell {
 public:
  static constexpr uint32_t kHole = UINT32_MAX;

  struct Ball {
    Neighbor bound;
    ToleranceTerms terms;
  };
  struct Block {
    uint64_t live_rows;
    kernel::BoundingBox box;
    kernel::CodeBounds bounds;
  };
  // A row that is not in a block. Items have no bound.
  struct NewRow {
    uint32_t slot;
    Neighbor bound;
  };

  explicit Cell(kernel::PointShape shape) : level_count_(shape.level_count), center_(shape.GetWidth()) {}

  size_t GetSize() const { return size_; }
  const std::vector<float>& GetCenter() const { return center_; }
  // No row's point is farther from the center.
  float GetRadius() const { return radius_; }
  // The median scale of the blocks.
  float GetTypicalScale() const { return typical_scale_; }

  // These have an entry for each row of each block, holes included.
  std::span<const uint32_t> GetSlots() const { return slots_; }
  std::span<const Ball> GetBalls() const { return balls_; }  // If the rows are users.
  // That of a hole is -infinity. A ball's is for an item length of 1.
  std::span<const float> GetTolerances() const { return tolerances_; }
  float GetMaxTolerance() const { return max_tolerance_; }

  std::span<const Block> GetBlocks() const { return blocks_; }
  // Returns [group][kBlockRowCount].
  const uint32_t* GetCodes(size_t block) const {
    return &codes_[block * center_.size() * kernel::kBlockRowCount / kernel::kGroupWidth];
  }
  const float* GetSquaredLengths(size_t block, size_t level) const {
    return &squared_lengths_[(block * level_count_ + level) * kernel::kBlockRowCount];
  }

  // Appends the rows from `first_row` on.
  void ListRows(size_t first_row, std::vector<NewRow>& rows) const;
  void RemoveRow(size_t row);
  void SetSlot(size_t row, uint32_t slot) { slots_[row] = slot; }
  // May run concurrently with other const methods.
  void CountProbes(size_t probe_count) const {
    std::atomic_ref(slow_pair_count_)
        .fetch_add(probe_count * (added_row_count_ + removed_row_count_), std::memory_order_relaxed);
  }
  // Whether holes and unsorted rows slow the scans enough to pay for a sort.
  bool NeedsSort(uint32_t cell_index, size_t new_row_count) const;
  // Also sorts the cell, which moves its center, if NeedsSort or `rows` is empty.
  void AddRows(const CellContext& context, std::vector<NewRow> rows);

 private:
  void EncodeRows(const CellContext& context, size_t first_block, std::span<const NewRow> rows);
  void UpdateExtents();

  size_t level_count_;
  size_t size_ = 0;
  // Since the last sort.
  size_t added_row_count_ = 0;
  size_t removed_row_count_ = 0;
  mutable size_t slow_pair_count_ = 0;  // Of a probe and a hole or an unsorted row.
  size_t end_row_ = 0;                  // Only padding follows.
  std::vector<float> center_;
  float radius_ = 0;
  float typical_scale_ = 0;
  float max_tolerance_ = 0;
  std::vector<uint32_t> slots_;
  std::vector<Ball> balls_;
  AlignedVector<float> tolerances_;
  std::vector<Block> blocks_;
  AlignedVector<uint32_t> codes_;
  AlignedVector<float> squared_lengths_;  // Of each level's prefix of the residuals.
};

}  // namespace snapknn::index
