#include "index/cell_scanner.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

using kernel::kBlockRowCount;
using kernel::kStripCount;
using kernel::QueryList;

// The points of this many queries stay in the caches from their sorting until their encoding.
constexpr size_t kSortedQueryCount = 2 * kernel::kMaxListSize;
// A chunk has one scale, so it ends before a query that needs this many times the scale of its first.
constexpr float kMaxScaleRatio = 4;
// The sink gets the pairs of this many queries at a time, so that lowered tolerances take effect soon.
constexpr size_t kEstimatedQueryCount = 64;
constexpr size_t kMaxPairCount = kEstimatedQueryCount * kernel::kStripRowCount;

// The less slack a query has in a cone, the shorter the prefix that rejects it. These bounds of the classes
// are in units of ConeChunk::GetSlackUnit.
constexpr std::array kMinSlacks = {0.0F, 0.14F, 0.25F};

// Scales within a quarter of an octave share a class.
uint32_t GetScaleClass(float scale) { return std::bit_cast<uint32_t>(scale) >> 21; }

// A sink empties the balls that need no further candidates. This many queries pay for a test of that.
constexpr size_t kMinEmptyTestQueryCount = 256;

bool AreBallsEmpty(uint64_t columns, const float* tolerances) {
  while (columns != 0 && tolerances[std::countr_zero(columns)] == CoordinateTransform::kEmptyTolerance)
    columns &= columns - 1;
  return columns == 0;
}

size_t DivideEvenly(size_t count, size_t max_part_size) {
  const size_t part_count = (count + max_part_size - 1) / max_part_size;
  return (count + part_count - 1) / part_count;
}

}  // namespace

CellScanner::CellScanner(const CodeGeneration& codes, const QueryPoints& batch, View view,
                         CandidateSink& sink, std::stop_token stop)
    : kernel_(codes.GetKernel()),
      tuning_(codes.GetTuning()),
      shape_(codes.GetTransform().GetShape()),
      batch_(batch),
      view_(view),
      sink_(sink),
      stop_(std::move(stop)),
      main_planner_(shape_, kernel_, tuning_),
      sample_planner_(shape_, kernel_, tuning_),
      cone_planner_(shape_, kernel_, tuning_),
      chunk_(codes.GetTransform(), kernel_, batch),
      tag_tester_(sink.CreateTagTester()),
      block_list_(chunk_.GetCapacity()),
      strip_lists_(kStripCount * chunk_.GetCapacity()),
      candidates_(kMaxPairCount) {}

void CellScanner::ScanSubtrees(const Cell& cell, std::span<const uint32_t> queries,
                               std::span<const Subtree> subtrees) {
  const absl::Cleanup release_tiles = [&] {
    if (kernel_.release_tiles != nullptr) kernel_.release_tiles();
  };
  cell_ = &cell;
  while (!queries.empty() && !stop_.stop_requested()) {
    const size_t count = DivideEvenly(queries.size(), kSortedQueryCount);
    SortQueriesByScale(cell, queries.first(count));
    queries = queries.subspan(count);
    for (size_t first = 0, end = 0; first < sorted_queries_.size(); first = end) {
      const size_t max_end = first + DivideEvenly(sorted_queries_.size() - first, kernel::kMaxListSize);
      float scale = 0;
      for (; end < max_end && sorted_scales_[end] <= kMaxScaleRatio * sorted_scales_[first]; ++end)
        scale = std::max(scale, sorted_scales_[end]);
      chunk_.EncodeQueries(cell, std::span(sorted_queries_).subspan(first, end - first), scale);
      if (tag_tester_) tag_tester_->SelectQueries(chunk_.GetBatchIndices());
      ScanChunk(subtrees);
    }
  }
}

void CellScanner::SortQueriesByScale(const Cell& cell, std::span<const uint32_t> queries) {
  constexpr size_t kPrefetchDistance = 8;
  const size_t width = shape_.GetWidth();
  const float row_tolerance = batch_.row_tolerance_factor * cell.max_tolerance;
  uint32_t min_class = UINT32_MAX;
  uint32_t max_class = 0;
  unsorted_queries_.clear();
  ResidualBuffer buffer;
  for (size_t index = 0; index < queries.size(); ++index) {
    CountIterationAndYield();
    PrefetchFloats(&batch_.points[queries[std::min(index + kPrefetchDistance, queries.size() - 1)] * width],
                   width);
    const uint32_t query = queries[index];
    const kernel::ResidualExtent extent = kernel::MeasureResidual(
        cell.ComputeResidual(shape_, &batch_.points[query * width], buffer), kernel_.query_limits);
    const float reach = cell.radius + std::sqrt(std::max(batch_.LoadTolerance(query) + row_tolerance, 0.0F));
    if (extent.length > 1.001F * reach) continue;
    // Codes much finer than the rows' gain nothing.
    const float scale = std::max(extent.min_scale, cell.base_scale / 2);
    unsorted_queries_.push_back({scale, query});
    min_class = std::min(min_class, GetScaleClass(scale));
    max_class = std::max(max_class, GetScaleClass(scale));
  }
  sorted_queries_.resize(unsorted_queries_.size());
  sorted_scales_.resize(unsorted_queries_.size());
  if (unsorted_queries_.empty()) return;
  absl::InlinedVector<uint32_t, 32> offsets(max_class - min_class + 1);
  for (const auto [scale, query] : unsorted_queries_) ++offsets[GetScaleClass(scale) - min_class];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const auto [scale, query] : unsorted_queries_) {
    const uint32_t offset = offsets[GetScaleClass(scale) - min_class]++;
    sorted_queries_[offset] = query;
    sorted_scales_[offset] = scale;
  }
}

void CellScanner::ScanChunk(std::span<const Subtree> subtrees) {
  const size_t count = chunk_.GetBatchIndices().size();
  tree_ = nullptr;
  cone_chunk_.reset();
  for (const auto& [tree, node, is_sample] : subtrees) {
    planner_ = is_sample ? &sample_planner_ : &main_planner_;
    if (std::exchange(tree_, tree) != tree) chunk_.SelectTree(*tree);
    // Other threads may have lowered the tolerances.
    for (size_t query = 0; query < count; ++query) chunk_.RefreshTolerance(query);
    std::iota(block_list_.begin(), block_list_.begin() + count, 0);
    is_in_cone_ = false;
    ScanCones(*node, GatherColumns(count, 0));
  }
}

void CellScanner::ScanCones(const TreeNode& node, kernel::BoxTest test) {
  if (node.row_count == 0 || stop_.stop_requested()) return;
  if (node.split.axis == kConeSplitAxis) {
    for (const auto& child : node.children) ScanCones(*child, test);
    return;
  }
  if (node.cone != kNoCone) {
    is_in_cone_ = true;
    planner_ = &cone_planner_;
    if (!cone_chunk_) cone_chunk_.emplace(*cell_, shape_, batch_, chunk_.GetBatchIndices());
    cone_chunk_->SelectCone(node.cone);
    for (size_t axis = 0; axis < kernel::kConeWidth; ++axis)
      test.cone_coordinates[axis] = cone_chunk_->GetCoordinates(axis);
    test.cone_factor = cone_chunk_->GetConeFactor();
  }
  ScanNode(node, test, 1);
}

kernel::BoxTest CellScanner::GatherColumns(size_t count, size_t depth) {
  if (depth == columns_.size()) {
    const AlignedVector<uint32_t> column(chunk_.GetCapacity(), 0);
    const AlignedVector<float> float_column(column.size(), 0);
    columns_.push_back({column, float_column, {column, column}, {float_column, float_column}});
  }
  auto& [indices, tolerances, codes, cone_coordinates] = columns_[depth];
  for (size_t index = 0; index < count; ++index) {
    const uint32_t query = indices[index] = block_list_[index];
    tolerances[index] = chunk_.GetTolerance(query);
    for (size_t word = 0; word < kernel::kBoxWordCount; ++word)
      codes[word][index] = chunk_.GetUnsignedWord(query, word);
  }
  kernel::BoxTest test{indices.data(), tolerances.data(), {codes[0].data(), codes[1].data()},
                       count,          chunk_.GetScale(), batch_.row_tolerance_factor};
  if (!is_in_cone_) return test;
  for (size_t axis = 0; axis < kernel::kConeWidth; ++axis) {
    const float* source = cone_chunk_->GetCoordinates(axis);
    for (size_t index = 0; index < count; ++index) cone_coordinates[axis][index] = source[indices[index]];
    test.cone_coordinates[axis] = cone_coordinates[axis].data();
  }
  test.cone_factor = cone_chunk_->GetConeFactor();
  return test;
}

void CellScanner::ScanNode(const TreeNode& node, kernel::BoxTest test, size_t depth) {
  if (node.row_count == 0 || stop_.stop_requested()) return;
  const size_t count = kernel_.filter_by_box(test, node.box, block_list_.data());
  if (count == 0) return;
  // Gathering a query costs as much as several box tests. In a leaf it also picks up the latest tolerances.
  if (node.IsLeaf() || 2 * count < test.query_count) test = GatherColumns(count, depth++);
  if (node.IsLeaf()) return ScanLeaf(node, test);
  for (const auto& child : node.children) ScanNode(*child, test, depth);
}

void CellScanner::ScanLeaf(const TreeNode& leaf, const kernel::BoxTest& test) {
  constexpr size_t kPrefetchDistance = 2;
  leaf.RecordScan(test.query_count);
  skipped_box_count_ = 0;
  if (is_in_cone_) cone_chunk_->SelectLeaf(leaf.box, tree_->GetScale(), GetErrorUnit(shape_));
  for (const CodeBlock& block : leaf.blocks) PrefetchFloats(&block, 2 * sizeof(block.box) / sizeof(float));
  // Few queries reach only some of the blocks, and the others should not be prefetched.
  absl::InlinedVector<const CodeBlock*, RowLocator::kMaxLeafSize / kBlockRowCount> blocks;
  for (const CodeBlock& block : leaf.blocks) {
    if (block.visible_columns[view_] == 0) continue;
    if (test.query_count > kernel::kListPadding ||
        kernel_.filter_by_box(test, block.box, block_list_.data()) > 0)
      blocks.push_back(&block);
  }
  for (size_t index = 0, prefetched_count = 0; index < blocks.size(); ++index) {
    CountIterationAndYield();
    while (prefetched_count < std::min(blocks.size(), index + kPrefetchDistance + 1))
      prefetcher_.SelectBlock(*blocks[prefetched_count++]);
    if (test.query_count >= kMinEmptyTestQueryCount &&
        AreBallsEmpty(blocks[index]->visible_columns[view_], sink_.GetRowTolerances(*blocks[index])))
      continue;
    const std::span<const PlannedList> lists = SelectBlockQueries(*blocks[index], test);
    if (!lists.empty()) prefetcher_.RecordUse(ScanBlock(*blocks[index], lists));
  }
}

std::span<const CellScanner::PlannedList> CellScanner::SelectBlockQueries(const CodeBlock& block,
                                                                          const kernel::BoxTest& test) {
  // If a box has rejected none of many queries, the next ones are unlikely to pay for their tests.
  constexpr size_t kMinQueryCount = 256;
  constexpr size_t kSkippedBoxCount = 7;
  planned_lists_.clear();
  // A tile product costs the same for any prefix.
  if (is_in_cone_ && test.query_count >= tuning_.min_classified_query_count &&
      kernel_.filter_block_by_tiles == nullptr) {
    ClassifyBlockQueries(block, test);
    return planned_lists_;
  }
  size_t count = test.query_count;
  if (skipped_box_count_ > 0) {
    --skipped_box_count_;
  } else {
    count = kernel_.filter_by_box(test, block.box, block_list_.data());
    if (count == test.query_count && count >= kMinQueryCount) skipped_box_count_ = kSkippedBoxCount;
  }
  if (count > 0) planned_lists_.push_back({{block_list_.data(), count}, planner_});
  return planned_lists_;
}

void CellScanner::ClassifyBlockQueries(const CodeBlock& block, const kernel::BoxTest& test) {
  constexpr size_t kClassCount = kMinSlacks.size();
  if (slack_planners_.empty()) {
    CountProbe("queries_classified_by_slack");
    slack_planners_.assign(kClassCount, {shape_, kernel_, tuning_});
    slack_lists_.resize(kClassCount * chunk_.GetCapacity());
  }
  float min_slacks[kClassCount];
  QueryList lists[kClassCount];
  for (size_t index = 0; index < kClassCount; ++index) {
    min_slacks[index] = kMinSlacks[index] * cone_chunk_->GetSlackUnit();
    lists[index].indices = &slack_lists_[index * chunk_.GetCapacity()];
  }
  kernel_.classify_by_box(test, block.box, min_slacks, kClassCount, lists);
  for (size_t index = 0; index < kClassCount; ++index) {
    if (lists[index].size > 0) planned_lists_.push_back({lists[index], &slack_planners_[index]});
  }
}

BlockFilter CellScanner::FilterBlock(const CodeBlock& block, PlannedList list, float extra_reach,
                                     std::span<QueryList, kStripCount> strip_lists) {
  const auto [queries, planner] = list;
  scanned_pair_count_ += queries.size * std::popcount(block.visible_columns[view_]);
  if (planner->CountQueries(queries.size)) {
    const kernel::LevelValues pass_rates = SamplePassRates(block, queries, extra_reach, false);
    planner->AddSample(pass_rates, is_in_cone_
                                       ? std::optional(SamplePassRates(block, queries, extra_reach, true))
                                       : std::nullopt);
  }
  const BlockFilter filter = planner->ChooseFilter(queries.size);
  const size_t level = planner->GetCascade(filter).front();
  const float* tolerances = sink_.GetRowTolerances(block);
  std::array<QueryList, kStripCount> lists;
  for (size_t strip = 0; strip < kStripCount; ++strip)
    lists[strip].indices = strip_lists[strip].indices + strip_lists[strip].size;
  prefetcher_.PrefetchWords(4);
  if (filter == BlockFilter::kTiles) {
    kernel_.filter_block_by_tiles(chunk_.CreateStripTest(block, tolerances, extra_reach, level), queries,
                                  lists.data());
  } else {
    kernel::CodeTest test = is_in_cone_ && chunk_.IsSparseList(queries.size, level)
                                ? chunk_.CreateSparseBlockTest(block, tolerances, extra_reach, level)
                                : chunk_.CreateBlockTest(block, tolerances, extra_reach, level);
    if (filter == BlockFilter::kTailBound) test = cone_chunk_->AddTailBound(test, block);
    kernel_.filter_block(test, queries, lists.data());
  }
  for (size_t strip = 0; strip < kStripCount; ++strip) strip_lists[strip].size += lists[strip].size;
  return filter;
}

size_t CellScanner::ScanBlock(const CodeBlock& block, std::span<const PlannedList> planned_lists) {
  const float extra_reach = chunk_.ComputeExtraReach(block.box);
  std::array<QueryList, kStripCount> lists;
  for (size_t strip = 0; strip < kStripCount; ++strip)
    lists[strip] = {&strip_lists_[strip * chunk_.GetCapacity()], 0};
  BlockFilter filter = BlockFilter::kPlain;
  for (const PlannedList& list : planned_lists) filter = FilterBlock(block, list, extra_reach, lists);
  // The remaining queries continue together, in the cascade of the hardest ones.
  const Cascade& cascade = planned_lists.back().planner->GetCascade(filter);
  const float* tolerances = sink_.GetRowTolerances(block);
  if (tag_tester_) {
    tag_tester_->SelectBlock(block);
    for (size_t strip = 0; strip < kStripCount; ++strip) tag_tester_->FilterQueries(strip, lists[strip]);
  }
  for (size_t stage = 1;; ++stage) {
    if (std::ranges::none_of(lists, &QueryList::size))
      return filter == BlockFilter::kTailBound ? shape_.GetWordCount()
                                               : shape_.GetWordCount(cascade[stage - 1]);
    if (stage == cascade.size()) break;
    const kernel::CodeTest test = chunk_.CreateStripTest(block, tolerances, extra_reach, cascade[stage]);
    for (size_t strip = 0; strip < kStripCount; ++strip) {
      prefetcher_.PrefetchWords(2);
      if (lists[strip].size > 0) kernel_.filter_strip(test, strip, lists[strip]);
    }
  }
  for (size_t strip = 0; strip < kStripCount; ++strip) {
    const auto [indices, size] = lists[strip];
    for (size_t first = 0; first < size; first += kEstimatedQueryCount)
      SendCandidates(block, strip, {indices + first, std::min(kEstimatedQueryCount, size - first)});
  }
  return shape_.GetWordCount();
}

kernel::LevelValues CellScanner::SamplePassRates(const CodeBlock& block, QueryList list, float extra_reach,
                                                 bool has_tail_bound) {
  constexpr size_t kSampleQueryCount = 24;
  const size_t sample_size = std::min(list.size, kSampleQueryCount);
  const float* tolerances = sink_.GetRowTolerances(block);
  std::array<uint32_t, kSampleQueryCount + kernel::kListPadding> indices = {};
  for (size_t index = 0; index < sample_size; ++index)
    indices[index] = list.indices[index * list.size / sample_size];
  std::array<decltype(indices), kStripCount> strip_indices;
  std::array<QueryList, kStripCount> samples;
  for (size_t strip = 0; strip < kStripCount; ++strip)
    samples[strip] = {(strip_indices[strip] = indices).data(), sample_size};
  kernel::LevelValues pass_rates = {};
  for (size_t level = 0; level < shape_.level_count && std::ranges::any_of(samples, &QueryList::size);
       ++level) {
    kernel::CodeTest test = chunk_.CreateStripTest(block, tolerances, extra_reach, level);
    if (has_tail_bound) test = cone_chunk_->AddTailBound(test, block, {indices.data(), sample_size});
    for (size_t strip = 0; strip < kStripCount; ++strip) {
      if (samples[strip].size > 0) kernel_.filter_strip(test, strip, samples[strip]);
      pass_rates[level] +=
          static_cast<float>(samples[strip].size) / static_cast<float>(kStripCount * sample_size);
    }
  }
  return pass_rates;
}

void CellScanner::SendCandidates(const CodeBlock& block, size_t strip, QueryList list) {
  CountIterationAndYield();
  uint32_t pairs[kMaxPairCount + kernel::kListPadding];
  float values[kMaxPairCount + kernel::kListPadding];
  const float* tolerances = sink_.GetRowTolerances(block);
  // The extra reach is computed again, because it depends on tolerances that the sink may have lowered.
  size_t pair_count = kernel_.estimate_pairs(
      chunk_.CreateStripTest(block, tolerances, chunk_.ComputeExtraReach(block.box), shape_.level_count - 1),
      chunk_.GetFineCodes(), strip, list, {pairs, values});
  if (tag_tester_) pair_count = tag_tester_->FilterPairs({pairs, values}, pair_count);
  const ToleranceEstimator estimator = chunk_.GetEstimator();
  size_t count = 0;
  for (size_t index = 0; index < pair_count; ++index) {
    const uint32_t query = pairs[index] / kBlockRowCount;
    const uint32_t column = pairs[index] % kBlockRowCount;
    const ToleranceEstimate estimate =
        estimator.EstimateTolerance(chunk_.GetSquaredLength(query), values[index],
                                    batch_.row_tolerance_factor * tolerances[column], block.errors[column]);
    candidates_[count] = {chunk_.GetBatchIndices()[query], column, estimate};
    count +=
        block.visible_columns[view_] >> column & (estimate.lower_bound <= chunk_.GetTolerance(query) ? 1 : 0);
  }
  if (count == 0) return;
  sink_.AddCandidates(block, std::span(candidates_).first(count));
  for (const uint32_t query : std::span(list.indices, list.size)) chunk_.RefreshTolerance(query);
}

}  // namespace snapknn::index
