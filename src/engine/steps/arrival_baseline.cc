#include "engine/steps/arrival_baseline.h"

#include "base/hash.h"
#include "index/selection.h"

namespace snapknn::engine {
namespace {

// Returns the row-major vectors of up to `count` random items of the node's primaries.
std::vector<float> SampleStoredItems(const StepContext& context, size_t count) {
  std::vector<float> vectors;
  for (size_t index = 0; index < count; ++index) {
    const ItemShard& items = *context.primaries[index % context.primaries.size()]->items;
    if (items.GetItemCount() == 0) continue;
    const auto row = static_cast<row_store::RowId>(MixBits(index) % items.GetRowLimit());
    if (items.GetItem(row).is_live)
      std::ranges::copy(items.ReadVectors({&row, 1}), std::back_inserter(vectors));
  }
  return vectors;
}

struct Quartiles {
  Quartiles(std::span<const float> vectors, size_t dimension, size_t axis) {
    std::vector<float> values;
    for (size_t offset = axis; offset < vectors.size(); offset += dimension)
      values.push_back(vectors[offset]);
    lower = index::FindQuantile(values, 0.25);
    upper = index::FindQuantile(values, 0.75);
  }

  double lower;
  double upper;
};

}  // namespace

void ArrivalBaseline::AddItems(const StepContext& context, const index::BallIndex& balls,
                               const ItemRows& items, double min_share) {
  new_items_.CopyRows(items.GetSpan());
  if (new_items_.GetSize() < kSampleSize) return;
  if (const std::optional<double> share = MeasureHotShare(context, balls, min_share))
    previous_hot_share_ = std::exchange(hot_share_, share).value_or(HUGE_VAL);
  new_items_ = {};
}

std::optional<double> ArrivalBaseline::MeasureHotShare(const StepContext& context,
                                                       const index::BallIndex& balls,
                                                       double min_share) const {
  // This keeps the hot items below 1% of all (journal/design/hot-items-under-recency.md).
  constexpr double kMedianFactor = 8;
  constexpr size_t kMinStoredItemCount = 16;
  std::vector<uint32_t> ball_counts = balls.CountBalls(ViewItems(new_items_), balls.GetSize());
  const double hot_share = kMedianFactor * index::FindQuantile(ball_counts, 0.5) / balls.GetSize();
  if (hot_share <= min_share) return 0;

  const size_t dimension = context.space.dimension;
  const std::vector<float> stored_vectors = SampleStoredItems(context, 2 * kSampleSize);
  if (stored_vectors.size() < kMinStoredItemCount * dimension) return std::nullopt;
  size_t wide_axis_count = 0;
  size_t narrow_axis_count = 0;
  bool has_time_axis = false;
  for (size_t axis = 0; axis < dimension; ++axis) {
    const Quartiles stored(stored_vectors, dimension, axis);
    const Quartiles arrived(new_items_.vectors, dimension, axis);
    has_time_axis |= arrived.lower > stored.upper || arrived.upper < stored.lower;
    if (stored.lower == stored.upper) continue;
    ++(2 * (arrived.upper - arrived.lower) >= stored.upper - stored.lower ? wide_axis_count
                                                                          : narrow_axis_count);
  }
  if (wide_axis_count < narrow_axis_count) return std::nullopt;
  return has_time_axis ? hot_share : 0;
}

}  // namespace snapknn::engine
