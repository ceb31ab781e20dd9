#include "node/write/burst_detector.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/hash.h"

namespace snapknn::node {
namespace {

constexpr size_t kMaxSampledItemCount = 256;
constexpr size_t kRecentItemCount = 16;
constexpr size_t kPastItemCount = 16;
constexpr Duration kPastItemPeriod = 10s;
// Two items of a burst are at most a sixth as far apart as two typical items.
constexpr double kMaxGapRatio = 1.0 / 36;

}  // namespace

double BurstDetector::MeasureGap(const Vector& first, const Vector& second) const {
  if (space_.metric == Metric::kCosine) return 2 + 2 * ComputeDistance(space_, first.data(), second.data());
  return ComputeDistance({space_.dimension, Metric::kL2}, first.data(), second.data());
}

double BurstDetector::MeasureTypicalGap(const Vector& vector, Duration now) const {
  std::vector<double> gaps;
  for (const PastItem& item : past_items_) {
    if (now >= item.arrival_time + kPastItemPeriod) gaps.push_back(MeasureGap(vector, item.vector));
  }
  if (gaps.empty()) return space_.metric == Metric::kCosine ? 1 : MeasureGap(vector, Vector(vector.size()));
  std::ranges::sort(gaps);
  return gaps[gaps.size() / 2];
}

bool BurstDetector::AddItem(const Vector& vector, Duration now) {
  if (!std::isfinite(MeasureGap(vector, vector))) return false;
  if (past_items_.empty() || now >= past_items_.back().arrival_time + kPastItemPeriod) {
    if (past_items_.size() == kPastItemCount) past_items_.pop_front();
    past_items_.push_back({vector, now});
  }
  const double max_gap = kMaxGapRatio * MeasureTypicalGap(vector, now);
  if (std::ranges::any_of(recent_vectors_,
                          [&](const Vector& other) { return MeasureGap(vector, other) <= max_gap; }))
    return true;
  if (recent_vectors_.size() == kRecentItemCount) recent_vectors_.pop_front();
  recent_vectors_.push_back(vector);
  return false;
}

uint64_t BurstDetector::CountBurstItems(std::string_view vectors, Duration now) {
  const size_t row_bytes = space_.dimension * sizeof(float);
  const size_t row_count = vectors.size() / row_bytes;
  if (row_count == 0) return 0;
  const size_t sample_size = std::min(row_count, kMaxSampledItemCount);
  Vector vector(space_.dimension);
  uint64_t burst_count = 0;
  for (size_t index = 0; index < sample_size; ++index) {
    // One row represents each range. Its offset varies, in case the rows of several sources alternate.
    const size_t first_row = index * row_count / sample_size;
    const size_t range_size = (index + 1) * row_count / sample_size - first_row;
    std::memcpy(vector.data(), &vectors[(first_row + MixBits(index) % range_size) * row_bytes], row_bytes);
    if (AddItem(vector, now)) burst_count += range_size;
  }
  return burst_count;
}

}  // namespace snapknn::node
