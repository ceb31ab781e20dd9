#include "index/cell.h"

#include "base/scheduling.h"
#include "index/block_order.h"
#include "index/kmeans.h"

namespace snapknn::index {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

kernel::BoundingBox MeasureBox(const kernel::Residuals& residuals) {
  kernel::BoundingBox box;
  std::ranges::fill(box.lower, kInfinity);
  std::ranges::fill(box.upper, -kInfinity);
  for (const uint32_t index : residuals.indices) {
    const float* point = residuals.points + index * residuals.shape.GetWidth();
    for (size_t axis = 0; axis < kernel::kBoxWidth; ++axis) {
      box.lower[axis] = std::min(box.lower[axis], point[axis]);
      box.upper[axis] = std::max(box.upper[axis], point[axis]);
    }
  }
  return box;
}

}  // namespace

void Cell::ListRows(size_t first_row, std::vector<NewRow>& rows) const {
  for (size_t row = first_row; row < end_row_; ++row) {
    if (slots_[row] != kHole) rows.push_back({slots_[row], balls_.empty() ? Neighbor{} : balls_[row].bound});
  }
}

void Cell::RemoveRow(size_t row) {
  --size_;
  ++removed_row_count_;
  slots_[row] = kHole;
  blocks_[row / kernel::kBlockRowCount].live_rows &= ~(uint64_t{1} << row % kernel::kBlockRowCount);
  tolerances_[row] = -kInfinity;
}

bool Cell::NeedsSort(uint32_t cell_index, size_t new_row_count) const {
  constexpr double kSlowPairsPerSortedRow = 8'000;  // Equal in cost.
  constexpr double kMaxChangedShare = 0.75;
  constexpr double kMaxGrowth = 0.2;
  // The thresholds vary, so that the cells do not all sort in the same round.
  const double size = static_cast<double>(size_) * (0.7 + 0.6 * std::fmod(cell_index * 0.618, 1.0));
  const auto added_count = static_cast<double>(added_row_count_ + new_row_count);
  const double changed_count = added_count + removed_row_count_;
  // A load has no probes yet, but the initial join follows it.
  return slow_pair_count_ > kSlowPairsPerSortedRow * size || changed_count > kMaxChangedShare * size ||
         added_count - removed_row_count_ > kMaxGrowth * size;
}

void Cell::AddRows(const CellContext& context, std::vector<NewRow> rows) {
  const size_t first_block =
      rows.empty() || NeedsSort(context.cell_index, rows.size()) ? 0 : end_row_ / kernel::kBlockRowCount;
  added_row_count_ += rows.size();
  if (first_block == 0) added_row_count_ = removed_row_count_ = slow_pair_count_ = 0;
  size_ += rows.size();
  ListRows(first_block * kernel::kBlockRowCount, rows);

  const size_t row_count =
      RoundUp(end_row_ = first_block * kernel::kBlockRowCount + rows.size(), kernel::kBlockRowCount);
  ResizeTightly(slots_, row_count);
  ResizeTightly(balls_, context.kind == RowKind::kUser ? row_count : 0);
  ResizeTightly(tolerances_, row_count);
  ResizeTightly(blocks_, row_count / kernel::kBlockRowCount);
  ResizeTightly(codes_, row_count * center_.size() / kernel::kGroupWidth);
  ResizeTightly(squared_lengths_, row_count * level_count_);
  std::fill(slots_.begin() + end_row_, slots_.end(), kHole);
  std::fill(tolerances_.begin() + end_row_, tolerances_.end(), -kInfinity);
  if (first_block == 0) max_tolerance_ = 0;
  if (!rows.empty()) EncodeRows(context, first_block, rows);
  UpdateExtents();
}

void Cell::EncodeRows(const CellContext& context, size_t first_block, std::span<const NewRow> rows) {
  constexpr size_t kPrefetchDistance = 16;
  const Frame& frame = context.frame;
  const size_t width = center_.size();
  const auto point_buffer = std::make_unique_for_overwrite<float[]>(rows.size() * width);
  const std::span<float> points(point_buffer.get(), rows.size() * width);
  std::vector<ToleranceTerms> terms(rows.size());
  std::vector<double> tolerances(rows.size());
  const auto get_vector = [&](size_t index) { return context.arena.GetVector(rows[index].slot); };
  frame.MapRows(context.kind, rows.size(), get_vector, frame.GetItemLength(), points.data(), terms.data());
  for (size_t index = 0; index < rows.size(); ++index)
    tolerances[index] = frame.ComputeTolerance(terms[index], rows[index].bound.distance);
  // With a median, a burst that dominates the cell is quantized around itself.
  if (first_block == 0) center_ = EstimateMedian(width, points, 63);
  const std::vector<uint32_t> order = OrderRowsIntoBlocks(width, points, tolerances);

  for (size_t index = 0; index < order.size(); ++index) {
    const size_t row = first_block * kernel::kBlockRowCount + index;
    const NewRow& source = rows[order[index]];
    slots_[row] = source.slot;
    __builtin_prefetch(
        &context.arena.GetRecord(rows[order[std::min(index + kPrefetchDistance, order.size() - 1)]].slot));
    context.arena.SetLocation(source.slot, context.cell_index, row);
    if (context.kind == RowKind::kUser) balls_[row] = {source.bound, terms[order[index]]};
    tolerances_[row] = static_cast<float>(tolerances[order[index]]);
    max_tolerance_ = std::max(max_tolerance_, tolerances_[row]);
  }

  for (size_t index = first_block; index < blocks_.size(); ++index) {
    YieldIfDue();
    // The last row is repeated as padding.
    const size_t first = (index - first_block) * kernel::kBlockRowCount;
    const size_t count = std::min(kernel::kBlockRowCount, order.size() - first);
    std::array<uint32_t, kernel::kBlockRowCount> members;
    members.fill(order.back());
    std::copy_n(&order[first], count, members.begin());
    const kernel::Residuals residuals{frame.GetShape(), points.data(), members, center_.data()};
    std::array<float, kernel::kBlockRowCount> scales;
    kernel::MeasureScales(residuals, context.kernel.row_limits, scales.data());
    Block& block = blocks_[index];
    block.live_rows = UINT64_MAX >> (kernel::kBlockRowCount - count);
    block.bounds =
        kernel::QuantizeResiduals(residuals, std::ranges::max(scales), 0, 1 - frame.GetRoundingBound(),
                                  {kernel::kBlockRowCount, const_cast<uint32_t*>(GetCodes(index)),
                                   const_cast<float*>(GetSquaredLengths(index, 0))});
    block.box = MeasureBox(residuals);
  }
}

void Cell::UpdateExtents() {
  radius_ = 0;
  std::vector<float> scales;
  for (const Block& block : blocks_) {
    radius_ = std::max(radius_, block.bounds.lengths[level_count_ - 1] * block.bounds.scale);
    scales.push_back(block.bounds.scale);
  }
  std::ranges::nth_element(scales, scales.begin() + scales.size() / 2);
  typical_scale_ = scales.empty() ? 0 : scales[scales.size() / 2];
}

}  // namespace snapknn::index
