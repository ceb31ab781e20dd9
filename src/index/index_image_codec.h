// Converts the structures of a CodeIndex to the bytes of an image, and back. The image has an outline, with
// the transform, the cells and the tops of their trees, and the subtrees below it.
#pragma once

#include "index/code_index.h"
#include "index/image_bytes.h"

namespace snapknn::index {

class IndexImageCodec {
 public:
  // Names a subtree of the outline. The index may change before the subtree is written.
  struct SubtreeAddress {
    uint32_t cell;
    uint64_t cell_hash;  // Of what the codes depend on.
    TreeKey key;
    std::vector<uint8_t> path;  // Of the children's indices.
  };
  struct Outline {
    uint64_t transform_hash = 0;
    std::vector<SubtreeAddress> subtrees;
  };
  // A subtree of a loaded outline. It is an empty leaf until it is read.
  struct SubtreeTarget {
    CodeTree* tree;
    TreeNode* node;
  };
  // Translates the saved row IDs of a block, and sets the views of its columns. A row that it replaces with
  // kNoRow is omitted.
  using BlockTranslator = absl::FunctionRef<void(CodeBlock&)>;

  // Covers the newest generation, but not the sampled queries, which may be the vectors of deleted users. A
  // subtree has at most `subtree_row_count` rows or one leaf.
  static Outline WriteOutline(const CodeIndex& codes, size_t subtree_row_count, ImageOutput& output);
  // Writes the subtrees from `first` on until `output` has `min_bytes`, and returns the index after the last
  // one. A subtree whose address has become invalid is written without rows.
  static size_t WriteSubtrees(const CodeIndex& codes, const Outline& outline, size_t first, size_t min_bytes,
                              ImageOutput& output);

  // `codes` must be empty, and `table` must have all of its rows.
  static std::vector<SubtreeTarget> ReadOutline(CodeIndex& codes, const RowTable& table, ImageInput& input);
  // Calls may run concurrently.
  static void ReadSubtrees(const CodeIndex& codes, std::span<const SubtreeTarget> targets,
                           BlockTranslator translate_block, ImageInput& input);
  // Makes `codes` consistent. The rows that no subtree had are new rows, which await IndexNewRows.
  static void FinishReading(CodeIndex& codes, RowTable& table, ParallelRunner& runner);

 private:
  static void TransferTransform(auto& stream, auto& transform);
  static void TransferCellEncoding(auto& stream, auto& cell);
  static void TransferStatistics(auto& stream, auto& statistics);
  static uint64_t HashTransform(const CoordinateTransform& transform);
  static uint64_t HashCell(const Cell& cell);
};

}  // namespace snapknn::index
