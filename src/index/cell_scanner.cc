#include "index/cell_scanner.h"

#include <bit>
#include <numeric>

#include "base/scheduling.h"

namespace snapknn::index {
namespace {

// The points of this many probes stay in the caches from their sorting until their encoding.
constexpr size_t kSortedProbeCount = 6144;

// A chunk has one scale, so it ends before a probe that needs this many times that of its first.
constexpr float kMaxScaleRatio = 4;
constexpr size_t kSampleProbeCount = 48;
constexpr size_t kMaxPrefetchGroupCount = 16;
// Survivors are scored in batches, so that their vectors' cache misses overlap.
constexpr size_t kSurvivorBatchSize = 32;

// Scales within a quarter of an octave share a class.
uint32_t GetScaleClass(float scale) { return std::bit_cast<uint32_t>(scale) >> 21; }

size_t DivideEvenly(size_t count, size_t max_part_size) {
  const size_t part_count = (count + max_part_size - 1) / max_part_size;
  return (count + part_count - 1) / part_count;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void SubtractRows(const float* __restrict left,
                                                                       const float* __restrict right,
                                                                       size_t count,
                                                                       float* __restrict differences) {
#pragma clang loop vectorize(enable)
  for (size_t index = 0; index < count; ++index) differences[index] = left[index] - right[index];
}

}  // namespace

CellScanner::CellScanner(const CellStore& store, const Probes& probes, std::stop_token stop)
    : store_(store),
      kernel_(store.GetKernel()),
      shape_(store.GetFrame().GetShape()),
      probes_(probes),
      stop_(std::move(stop)),
      planner_(shape_),
      // An odd number of cache lines spreads a probe's columns over the cache's sets.
      stride_(RoundUp(std::min(kernel::kMaxListSize, probes.tolerances.size()), 2 * kernel::kListPadding) +
              kernel::kListPadding),
      codes_(stride_ * shape_.GetWidth() / kernel::kGroupWidth),
      squared_lengths_(stride_ * shape_.level_count),
      tolerances_(stride_),
      thresholds_(stride_ * shape_.level_count),
      list_(stride_),
      masks_(stride_) {}

uint64_t CellScanner::ScanCell(const Cell& cell, std::span<const float> row_tolerances,
                               std::span<const uint32_t> probes, PairVisitor visit) {
  cell.CountProbes(probes.size());
  cell_ = &cell;
  row_tolerances_ = row_tolerances;
  const size_t block_count = cell.GetBlocks().size();
  uint64_t pair_count = 0;
  while (!probes.empty() && cell.GetSize() > 0 && !stop_.stop_requested()) {
    SortProbesByScale(probes.first(DivideEvenly(probes.size(), kSortedProbeCount)));
    probes = probes.subspan(sorted_probes_.size());
    for (size_t first = 0, end = 0; first < sorted_probes_.size(); first = end) {
      const size_t max_end = first + DivideEvenly(sorted_probes_.size() - first, kernel::kMaxListSize);
      float scale = 0;
      for (; end < max_end && sorted_scales_[end] <= kMaxScaleRatio * sorted_scales_[first]; ++end)
        scale = std::max(scale, sorted_scales_[end]);
      EncodeChunk(std::span(sorted_probes_).subspan(first, end - first), scale);
      for (size_t block = 0; block < block_count; ++block) {
        CountIterationAndYield();
        if (block + 2 < block_count) PrefetchBlock(block + 2);
        pair_count += ScanBlock(block, visit);
      }
      ScoreSurvivors(visit);
    }
  }
  return pair_count;
}

void CellScanner::SortProbesByScale(std::span<const uint32_t> probes) {
  scales_.resize(probes.size());
  kernel::MeasureScales({shape_, probes_.points.data(), probes, cell_->GetCenter().data()},
                        kernel_.probe_limits, scales_.data());
  // Codes much finer than the rows' gain nothing.
  const float min_scale = cell_->GetTypicalScale() / 2;
  uint32_t min_class = UINT32_MAX;
  uint32_t max_class = 0;
  for (float& scale : scales_) {
    scale = std::max(scale, min_scale);
    min_class = std::min(min_class, GetScaleClass(scale));
    max_class = std::max(max_class, GetScaleClass(scale));
  }
  absl::InlinedVector<uint32_t, 32> offsets(max_class - min_class + 1);
  for (const float scale : scales_) ++offsets[GetScaleClass(scale) - min_class];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  sorted_probes_.resize(probes.size());
  sorted_scales_.resize(probes.size());
  for (size_t index = 0; index < probes.size(); ++index) {
    const uint32_t offset = offsets[GetScaleClass(scales_[index]) - min_class]++;
    sorted_probes_[offset] = probes[index];
    sorted_scales_[offset] = scales_[index];
  }
}

void CellScanner::EncodeChunk(std::span<const uint32_t> probes, float scale) {
  chunk_ = probes;
  bounds_ = kernel::QuantizeResiduals(
      {shape_, probes_.points.data(), probes, cell_->GetCenter().data()}, scale, kernel::kProbeCodeOffset,
      1 - store_.GetFrame().GetRoundingBound(), {stride_, codes_.data(), squared_lengths_.data()});
  for (size_t index = 0; index < probes.size(); ++index)
    tolerances_[index] = probes_.tolerances[probes[index]];
  for (size_t level = 0; level < shape_.level_count; ++level) {
    SubtractRows(&squared_lengths_[level * stride_], tolerances_.data(),
                 RoundUp(probes.size(), kernel::kListPadding), &thresholds_[level * stride_]);
  }
}

void CellScanner::PrefetchBlock(size_t block) const {
  // The filters that the last block needed.
  const auto& levels = planner_.GetCascade().levels;
  size_t level = 0;
  for (size_t stage = 0; stage < std::min(stage_count_, levels.size() + 1); ++stage) {
    level = stage < levels.size() ? levels[stage] : shape_.level_count - 1;
    PrefetchFloats(cell_->GetSquaredLengths(block, level), kernel::kBlockRowCount);
  }
  PrefetchFloats(cell_->GetCodes(block),
                 std::min(shape_.GetGroupCount(level), kMaxPrefetchGroupCount) * kernel::kBlockRowCount);
}

uint64_t CellScanner::ScanBlock(size_t block, PairVisitor visit) {
  const uint64_t live_rows = cell_->GetBlocks()[block].live_rows;
  if (live_rows == 0) return 0;
  if (planner_.CountProbes(chunk_.size())) SampleFilters(block);
  const Cascade& cascade = planner_.GetCascade();
  size_t count = chunk_.size();
  if (cascade.tests_box) {
    count = SelectProbes(block);
  } else {
    std::iota(list_.begin(), list_.begin() + count, 0);
  }
  const uint64_t pair_count = count * std::popcount(live_rows);
  for (stage_count_ = 0; stage_count_ < cascade.levels.size() && count > 0; ++stage_count_)
    count = kernel_.filter_probes(CreateCodeTest(block, cascade.levels[stage_count_]), list_.data(), count);
  if (count == 0) return pair_count;

  ++stage_count_;
  kernel_.find_rows(CreateCodeTest(block, shape_.level_count - 1), list_.data(), count, masks_.data());
  AddSurvivors(block, count);
  if (survivors_.size() >= kSurvivorBatchSize) ScoreSurvivors(visit);
  return pair_count;
}

size_t CellScanner::SelectProbes(size_t block) {
  return kernel_.select_probes(
      {codes_.data(), tolerances_.data(), stride_, cell_->GetCenter().data(), bounds_.scale,
       &cell_->GetBlocks()[block].box, &row_tolerances_[block * kernel::kBlockRowCount]},
      chunk_.size(), list_.data());
}

kernel::CodeTest CellScanner::CreateCodeTest(size_t block, size_t level) const {
  const kernel::CodeBounds& row_bounds = cell_->GetBlocks()[block].bounds;
  return {.probe_codes = codes_.data(),
          .probe_thresholds = &thresholds_[level * stride_],
          .probe_stride = stride_,
          .row_codes = cell_->GetCodes(block),
          .row_tolerances = &row_tolerances_[block * kernel::kBlockRowCount],
          .row_squared_lengths = cell_->GetSquaredLengths(block, level),
          .group_count = shape_.GetGroupCount(level),
          .scale = 2 * bounds_.scale * row_bounds.scale,
          .margin = bounds_.errors[level] * row_bounds.lengths[level] +
                    (bounds_.lengths[level] + bounds_.errors[level]) * row_bounds.errors[level]};
}

void CellScanner::SampleFilters(size_t block) {
  const size_t box_count = SelectProbes(block);
  CascadePlanner::Sample sample{static_cast<float>(box_count) / static_cast<float>(chunk_.size())};
  const size_t sample_size = std::min(box_count, kSampleProbeCount);
  for (size_t index = 0; index < sample_size; ++index) list_[index] = list_[index * box_count / sample_size];
  for (size_t level = 0, count = sample_size; level < shape_.level_count && count > 0; ++level) {
    count = kernel_.filter_probes(CreateCodeTest(block, level), list_.data(), count);
    sample.level_shares[level] =
        sample.box_share * static_cast<float>(count) / static_cast<float>(sample_size);
  }
  planner_.AddSample(sample);
}

// The codes are in the cache and the rows' vectors are not, so each pair first gets a test in which only the
// row is quantized.
void CellScanner::AddSurvivors(size_t block, size_t count) {
  const auto& [live_rows, box, row_bounds] = cell_->GetBlocks()[block];
  const size_t width = shape_.GetWidth();
  const size_t level = shape_.level_count - 1;
  const float error =
      row_bounds.errors[level] * row_bounds.scale + 0x1p-22F * bounds_.lengths[level] * bounds_.scale;
  const float factor = 1 - store_.GetFrame().GetRoundingBound();
  const auto get_point = [&](size_t index) { return &probes_.points[chunk_[list_[index]] * width]; };
  size_t size = survivors_.size();
  for (size_t index = 0; index < count; ++index) {
    size += std::popcount(masks_[index] &= live_rows);
    if (masks_[index] != 0) PrefetchFloats(get_point(index), width);
  }
  const size_t first = survivors_.size();
  survivors_.resize(size);
  size = first;
  for (size_t index = 0; index < count; ++index) {
    for (uint64_t bits = masks_[index]; bits != 0; bits &= bits - 1) {
      const size_t column = std::countr_zero(bits);
      const auto row = static_cast<uint32_t>(block * kernel::kBlockRowCount + column);
      const float squared_distance =
          kernel::MeasureCodeDistance(width, get_point(index), cell_->GetCenter().data(),
                                      cell_->GetCodes(block) + column, row_bounds.scale);
      const float reach = std::sqrt(std::max(tolerances_[list_[index]] + row_tolerances_[row], 0.0F)) + error;
      __builtin_prefetch(&cell_->GetSlots()[row]);
      survivors_[size] = {row, list_[index]};
      size += squared_distance * factor <= reach * reach ? 1 : 0;
    }
  }
  survivors_.resize(size);
}

void CellScanner::ScoreSurvivors(PairVisitor visit) {
  constexpr size_t kPrefetchDistance = 8;
  const Space space = store_.GetSpace();
  const RowArena& arena = store_.GetArena();
  const std::span<const uint32_t> slots = cell_->GetSlots();
  const auto get_probe_vector = [&](Survivor survivor) {
    return &probes_.vectors[size_t{chunk_[survivor.probe]} * space.dimension];
  };
  for (size_t index = 0, prefetched_count = 0; index < survivors_.size(); ++index) {
    for (; prefetched_count < std::min(survivors_.size(), index + kPrefetchDistance); ++prefetched_count) {
      const uint32_t row = survivors_[prefetched_count].row;
      arena.PrefetchRow(slots[row]);
      if (!cell_->GetBalls().empty()) __builtin_prefetch(&cell_->GetBalls()[row]);
      PrefetchFloats(get_probe_vector(survivors_[prefetched_count]), space.dimension);
    }
    CountIterationAndYield();
    const Survivor survivor = survivors_[index];
    const uint32_t probe = chunk_[survivor.probe];
    // The canonical distance is symmetric.
    visit(probe, survivor.row,
          ComputeDistance(space, get_probe_vector(survivor), arena.GetVector(slots[survivor.row])));
    const float tolerance = probes_.tolerances[probe];
    if (tolerance == tolerances_[survivor.probe]) continue;
    tolerances_[survivor.probe] = tolerance;
    for (size_t offset = survivor.probe; offset < thresholds_.size(); offset += stride_)
      thresholds_[offset] = squared_lengths_[offset] - tolerance;
  }
  survivors_.clear();
}

}  // namespace snapknn::index
