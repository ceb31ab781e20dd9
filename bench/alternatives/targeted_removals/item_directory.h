// A multimap from the rows of one item shard to the shards, or the users, that list each item.
#pragma once

#include <array>
#include <limits>
#include <vector>

#include "engine/rows/vector_growth.h"
#include "row_store/row_store.h"

namespace snapknn::alternatives {

// An item's values lie in a manifest of small blocks, newest first. The largest `Value` is reserved.
template <typename Value>
class ItemDirectory {
 public:
  void AddValue(row_store::RowId row, Value value) {
    engine::GrowVector(first_blocks_, size_t{row} + 1, kNoBlock);
    uint32_t& first_block = first_blocks_[row];
    if (first_block == kNoBlock || blocks_[first_block].values.back() != kNoValue)
      first_block = AllocateBlock(first_block);
    *std::ranges::find(blocks_[first_block].values, kNoValue) = value;
  }

  // Removes the values of `row`, and replaces the contents of `values` with them.
  void TakeValues(row_store::RowId row, std::vector<Value>& values) {
    values.clear();
    while (row < first_blocks_.size() && first_blocks_[row] != kNoBlock) {
      const uint32_t index = first_blocks_[row];
      Block& block = blocks_[index];
      values.insert(values.end(), block.values.begin(), std::ranges::find(block.values, kNoValue));
      first_blocks_[row] = std::exchange(block.next_block, std::exchange(first_free_block_, index));
    }
  }

 private:
  static constexpr uint32_t kNoBlock = UINT32_MAX;
  static constexpr Value kNoValue = std::numeric_limits<Value>::max();

  struct Block {
    std::array<Value, 6> values;
    uint32_t next_block = kNoBlock;
  };

  uint32_t AllocateBlock(uint32_t next_block) {
    if (first_free_block_ == kNoBlock) {
      first_free_block_ = blocks_.size();
      engine::GrowVector(blocks_, blocks_.size() + 1);
    }
    const uint32_t index = first_free_block_;
    first_free_block_ = std::exchange(blocks_[index].next_block, next_block);
    blocks_[index].values.fill(kNoValue);
    return index;
  }

  std::vector<uint32_t> first_blocks_;  // The index is the item's row.
  std::vector<Block> blocks_;
  uint32_t first_free_block_ = kNoBlock;
};

}  // namespace snapknn::alternatives
