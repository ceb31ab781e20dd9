// The structured bindings in this file stop compiling when a structure gets a member that is not saved.
#include "index/index_image_codec.h"

#include <xxhash.h>

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

uint64_t HashOutput(ImageOutput& output) {
  return XXH3_64bits(output.GetBytes().data(), output.GetBytes().size());
}

void TransferSplit(auto& stream, auto& split) {
  auto& [axis, value] = split;
  stream.TransferValues(axis, value);
}

void TransferBlock(auto& stream, auto& block) {
  [[maybe_unused]] auto& [box, visible_columns, codes, tolerances, rows, errors] = block;
  stream.TransferValues(box, tolerances, rows, errors);
  stream.TransferArray(codes);
}

// The splits between cones exist from the tree's construction on.
void CreateChildren(TreeNode& node) {
  if (!node.IsLeaf()) return;
  node.children = {std::make_unique<TreeNode>(), std::make_unique<TreeNode>()};
  for (const auto& child : node.children) {
    child->parent = &node;
    child->cone = node.cone;
  }
}

void WriteTreeTop(const TreeNode& node, size_t subtree_row_count, IndexImageCodec::SubtreeAddress& address,
                  IndexImageCodec::Outline& outline, ImageOutput& output) {
  // A subtree may be replaced with an empty leaf, so it must not span several cones.
  const bool is_subtree =
      node.IsLeaf() || (node.row_count <= subtree_row_count && node.split.axis != kConeSplitAxis);
  output.TransferValues(is_subtree);
  if (is_subtree) return outline.subtrees.push_back(address);
  TransferSplit(output, node.split);
  for (const uint8_t side : {0, 1}) {
    address.path.push_back(side);
    WriteTreeTop(*node.children[side], subtree_row_count, address, outline, output);
    address.path.pop_back();
  }
}

void ReadTreeTop(CodeTree& tree, TreeNode& node, std::vector<IndexImageCodec::SubtreeTarget>& targets,
                 ImageInput& input) {
  if (input.TakeValue<bool>()) return targets.push_back({&tree, &node});
  TransferSplit(input, node.split);
  CreateChildren(node);
  for (const auto& child : node.children) ReadTreeTop(tree, *child, targets, input);
}

void WriteNode(const TreeNode& node, ImageOutput& output) {
  [[maybe_unused]] const auto& [box, row_count, parent, cone, is_stale, has_unsorted_leaf, split, children,
                                blocks, leaf_index, end_position, changed_row_count, wasted_pair_count] =
      node;
  output.TransferValues(node.IsLeaf());
  if (!node.IsLeaf()) {
    TransferSplit(output, split);
    for (const auto& child : children) WriteNode(*child, output);
    return;
  }
  YieldIfDue();
  output.TransferValues(box, end_position, changed_row_count, has_unsorted_leaf.load());
  for (const CodeBlock& block : blocks) {
    if (changed_row_count == 0 || std::ranges::count(block.rows, kNoRow) == 0) {
      TransferBlock(output, block);
      continue;
    }
    // An unused column may still have the codes of a deleted user.
    CodeBlock copy = block;
    for (size_t index = 0; index < copy.codes.size(); ++index) {
      if (block.rows[index % kernel::kBlockRowCount] == kNoRow) copy.codes[index] = 0;
    }
    TransferBlock(output, copy);
  }
}

// The nodes become stale, so that a refresh computes the boxes and the row counts of the inner ones.
void ReadNode(TreeNode& node, size_t word_count, RowLocator& locator,
              IndexImageCodec::BlockTranslator translate_block, ImageInput& input) {
  using kernel::kBlockRowCount;
  if (!input.TakeValue<bool>()) {
    TransferSplit(input, node.split);
    CreateChildren(node);
    for (const auto& child : node.children) ReadNode(*child, word_count, locator, translate_block, input);
    return;
  }
  YieldIfDue();
  input.TransferValues(node.box, node.end_position, node.changed_row_count);
  if (input.TakeValue<bool>()) node.MarkUnsorted();
  node.MarkStale();
  locator.RegisterLeaf(node);
  node.blocks.reserve((node.end_position + kBlockRowCount - 1) / kBlockRowCount);
  size_t omitted_count = 0;
  for (size_t position = 0; position < node.end_position; position += kBlockRowCount) {
    CodeBlock& block = node.blocks.emplace_back(word_count);
    TransferBlock(input, block);
    const auto saved_rows = block.rows;
    translate_block(block);
    for (size_t column = 0; column < kBlockRowCount; ++column) {
      if (block.rows[column] != kNoRow) {
        locator.SetLocation(block.rows[column], node, position + column);
        ++node.row_count;
      } else if (saved_rows[column] != kNoRow) {
        block.tolerances[column] = -kInfinity;
        ++omitted_count;
      }
    }
  }
  for (; omitted_count > 0; --omitted_count) node.RecordChange();
}

}  // namespace

void IndexImageCodec::TransferTransform(auto& stream, auto& transform) {
  auto& [space, kind, conditioning, shape, rounding_bound, item_length, user_constant, origin, scale,
         box_variances, rotation] = transform;
  auto& [axes] = conditioning;
  stream.TransferValues(space.dimension, space.metric, kind, shape, rounding_bound, item_length,
                        user_constant, scale, box_variances);
  stream.TransferVector(origin);
  stream.TransferVector(rotation);
  stream.TransferSize(axes);
  for (auto& [index, item_offset, item_factor, is_tag] : axes)
    stream.TransferValues(index, item_offset, item_factor, is_tag);
}

void IndexImageCodec::TransferCellEncoding(auto& stream, auto& cell) {
  [[maybe_unused]] auto& [center, max_distance, base_scale, reference_tolerance, has_sample,
                          is_rotation_tested, rotation, cones, suits_cones, trees, radius, max_tolerance,
                          row_count] = cell;
  bool has_rotation = rotation.has_value();
  stream.TransferVector(center);
  stream.TransferValues(max_distance, base_scale, reference_tolerance, has_rotation, suits_cones);
  std::vector<float> axes;
  if (cones) axes.assign(cones->GetAxes().begin(), cones->GetAxes().end());
  stream.TransferVector(axes);
  if constexpr (std::remove_reference_t<decltype(stream)>::kIsReading) {
    if (!axes.empty()) cones = std::make_shared<ConeSet>(center.size(), std::move(axes));
  }
  if (!has_rotation) return;
  if constexpr (std::remove_reference_t<decltype(stream)>::kIsReading) rotation = CellRotation();
  auto& [width, box_variances, input_factor, output_factor] = *rotation;
  stream.TransferValues(width, box_variances);
  stream.TransferVector(input_factor);
  stream.TransferVector(output_factor);
}

void IndexImageCodec::TransferStatistics(auto& stream, auto& statistics) {
  auto& [fitted_count, background_share, center_distance, inserted_count, drifted_count] = statistics;
  float distance = center_distance.value_or(-1);
  stream.TransferValues(fitted_count, background_share, distance, inserted_count, drifted_count);
  if constexpr (std::remove_reference_t<decltype(stream)>::kIsReading) {
    if (distance >= 0) center_distance = distance;
  }
}

uint64_t IndexImageCodec::HashTransform(const CoordinateTransform& transform) {
  ImageOutput output;
  TransferTransform(output, transform);
  return HashOutput(output);
}

uint64_t IndexImageCodec::HashCell(const Cell& cell) {
  ImageOutput output;
  TransferCellEncoding(output, cell);
  return HashOutput(output);
}

IndexImageCodec::Outline IndexImageCodec::WriteOutline(const CodeIndex& codes, size_t subtree_row_count,
                                                       ImageOutput& output) {
  output.TransferValues(codes.generation_ != nullptr);
  if (!codes.generation_) return {};
  TransferStatistics(output, codes.statistics_);
  TransferTransform(output, codes.generation_->GetTransform());
  Outline outline{HashTransform(codes.generation_->GetTransform())};
  const CellSet& cell_set = codes.generation_->GetCellSet();
  output.TransferValues(cell_set.GetTrainedCellCount());
  output.TransferSize(cell_set.GetCells());
  for (uint32_t index = 0; const Cell& cell : cell_set.GetCells()) {
    TransferCellEncoding(output, cell);
    output.TransferValues(cell.has_sample, cell.is_rotation_tested, cell.trees.size());
    SubtreeAddress address{index++, HashCell(cell)};
    for (const auto& [key, tree] : cell.trees) {
      [[maybe_unused]] const auto& [shape, limits, scale, variance_weights, locator, cones, max_errors,
                                    max_squared_code_length, root] = tree;
      output.TransferValues(key, scale, variance_weights);
      address.key = key;
      WriteTreeTop(root, subtree_row_count, address, outline, output);
    }
  }
  return outline;
}

std::vector<IndexImageCodec::SubtreeTarget> IndexImageCodec::ReadOutline(CodeIndex& codes,
                                                                         const RowTable& table,
                                                                         ImageInput& input) {
  codes.locator_->SetRowIdLimit(table.GetStore().GetRowIdLimit());
  if (!input.TakeValue<bool>()) return {};

  TransferStatistics(input, codes.statistics_);
  CoordinateTransform transform;
  TransferTransform(input, transform);
  const auto trained_cell_count = input.TakeValue<size_t>();
  std::vector<Cell> cells;
  input.TransferSize(cells);
  std::vector<SubtreeTarget> targets;
  for (Cell& cell : cells) {
    TransferCellEncoding(input, cell);
    input.TransferValues(cell.has_sample, cell.is_rotation_tested);
    for (auto tree_count = input.TakeValue<size_t>(); tree_count > 0; --tree_count) {
      const auto key = input.TakeValue<TreeKey>();
      const auto scale = input.TakeValue<float>();
      CodeTree& tree = cell.trees
                           .try_emplace(key, transform.GetShape(), codes.options_.kernel->row_limits, scale,
                                        input.TakeValue<RowFeatures>(), *codes.locator_, cell.GetCones(key))
                           .first->second;
      if (!tree.cones_) codes.locator_->UnregisterLeaf(tree.root_);
      for (uint32_t cone = 0; tree.cones_ && cone < tree.cones_->GetCount(); ++cone)
        codes.locator_->UnregisterLeaf(FindConeRoot(tree.root_, cone));
      ReadTreeTop(tree, tree.root_, targets, input);
    }
  }
  codes.generation_ = std::make_unique<CodeGeneration>(codes.options_, std::move(transform), std::move(cells),
                                                       codes.locator_);
  codes.generation_->cell_set_.SetTrainedCellCount(trained_cell_count);
  // The saved index may have removed rows, and the load may omit others.
  codes.has_removed_rows_since_fit_ = true;
  return targets;
}

size_t IndexImageCodec::WriteSubtrees(const CodeIndex& codes, const Outline& outline, size_t first,
                                      size_t min_bytes, ImageOutput& output) {
  std::span<const Cell> cells;
  if (codes.generation_ && HashTransform(codes.generation_->GetTransform()) == outline.transform_hash)
    cells = codes.generation_->GetCellSet().GetCells();
  size_t index = first;
  std::vector<uint64_t> cell_hashes(cells.size());
  for (; index < outline.subtrees.size() && output.GetBytes().size() < min_bytes; ++index) {
    const SubtreeAddress& address = outline.subtrees[index];
    const CodeTree* tree = nullptr;
    if (address.cell < cells.size() && cell_hashes[address.cell] == 0)
      cell_hashes[address.cell] = HashCell(cells[address.cell]);
    if (address.cell < cells.size() && cell_hashes[address.cell] == address.cell_hash) {
      const auto& trees = cells[address.cell].trees;
      if (const auto entry = trees.find(address.key); entry != trees.end()) tree = &entry->second;
    }
    const TreeNode* node = tree == nullptr ? nullptr : &tree->root_;
    for (const uint8_t side : address.path) node = node == nullptr ? nullptr : node->children[side].get();
    output.TransferValues(index);
    if (node == nullptr) {
      CountProbe("image_subtree_replaced");
      output.TransferValues(kernel::LevelValues(), 0.0F);
      WriteNode(TreeNode(), output);
    } else {
      output.TransferValues(tree->max_errors_, tree->max_squared_code_length_);
      WriteNode(*node, output);
    }
  }
  return index;
}

void IndexImageCodec::ReadSubtrees(const CodeIndex& codes, std::span<const SubtreeTarget> targets,
                                   BlockTranslator translate_block, ImageInput& input) {
  static Mutex bounds_mutex;
  while (!input.IsFinished()) {
    const auto [tree, node] = targets[input.TakeValue<size_t>()];
    kernel::CodeLengths lengths{};
    input.TransferValues(lengths.errors, lengths.squared_code_lengths.back());
    ReadNode(*node, tree->shape_.GetWordCount(), *codes.locator_, translate_block, input);
    const MutexLock lock(bounds_mutex);
    tree->ExtendBounds(lengths);
  }
}

void IndexImageCodec::FinishReading(CodeIndex& codes, RowTable& table, ParallelRunner& runner) {
  for (RowId row = 0; row < table.GetStore().GetRowIdLimit(); ++row) {
    if (!codes.locator_->IsIndexed(row) && table.NeedsCodes(row)) codes.new_rows_.push_back(row);
  }
  if (codes.generation_) codes.generation_->RefreshTrees(0, runner);
  codes.ApplyChanges(table, runner);
}

}  // namespace snapknn::index
