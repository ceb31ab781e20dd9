// Encodes stored rows and appends them to the trees of their cells, on all threads.
#pragma once

#include "index/cell_set.h"

namespace snapknn::index {

class RowInserter {
 public:
  RowInserter(const RowTable& table, const CoordinateTransform& transform, const kernel::FilterKernel& kernel,
              CellSet& cell_set, RowLocator& locator)
      : table_(table), transform_(transform), kernel_(kernel), cell_set_(cell_set), locator_(locator) {}

  // Returns the median distance between the rows and their centers. The trees then need
  // CodeTree::RefreshNodes. Throws Error(kStorage) before it changes anything.
  float InsertBatch(std::span<const RowId> rows, ParallelRunner& runner);

 private:
  struct EncodedRow {
    TreeRow row;
    CodeTree* tree;
    TreeNode* leaf;
    uint32_t leaf_index;
    uint32_t cone;
  };
  // A row whose tree does not exist yet, or whose tree's bounds do not cover it.
  struct DeferredRow {
    size_t index;
    Cell* cell;
    TreeKey key;
    kernel::CodeLengths lengths;
  };

  uint32_t* GetCodes(size_t index) { return &codes_[index * transform_.GetShape().GetWordCount()]; }
  // Encodes `rows`, which start at index `first` of the batch. Calls may run concurrently.
  std::vector<DeferredRow> EncodeRows(std::span<const RowId> rows, size_t first);
  // Chooses the cones of the encoded rows at `indices`, which belong to the background cell.
  void AssignCones(std::span<const size_t> indices);
  void AssignDeferredRow(const DeferredRow& row);
  void AssignLeaf(size_t index, CodeTree& tree);
  void AppendRows(ParallelRunner& runner);

  const RowTable& table_;
  const CoordinateTransform& transform_;
  const kernel::FilterKernel& kernel_;
  CellSet& cell_set_;
  RowLocator& locator_;
  // These arrays describe the rows of the batch.
  AlignedVector<EncodedRow> encoded_rows_;
  std::vector<float> distances_;
  AlignedVector<uint32_t> codes_;
};

}  // namespace snapknn::index
