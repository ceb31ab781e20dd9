#include "index/join_history.h"

#include <algorithm>

namespace snapknn::index {

void JoinHistory::RecordQueries(size_t query_count, absl::FunctionRef<const float*(size_t)> get_vector) {
  if (space_.metric != Metric::kInnerProduct) return;
  // The sample spans several joins, so that a single unusual one does not decide a fit.
  const size_t count = std::min(query_count, AxisStatistics::kSampleSize / 4);
  const MutexLock lock(mutex_);
  for (size_t index = 0; index < count; ++index) {
    const size_t offset = recorded_count_++ % AxisStatistics::kSampleSize * space_.dimension;
    if (offset == vectors_.size()) vectors_.resize(offset + space_.dimension);
    std::copy_n(get_vector(index * query_count / count), space_.dimension, &vectors_[offset]);
  }
}

bool JoinHistory::NeedsQueries() const {
  const MutexLock lock(mutex_);
  return space_.metric == Metric::kInnerProduct && vectors_.empty();
}

std::vector<float> JoinHistory::GetQuerySample() const {
  const MutexLock lock(mutex_);
  return vectors_;
}

}  // namespace snapknn::index
