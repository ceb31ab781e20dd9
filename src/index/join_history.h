// What an index remembers of its joins, so that its next fit suits its queries.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/mutex.h"
#include "index/axis_conditioning.h"

namespace snapknn::index {

// Thread-safe.
class JoinHistory {
 public:
  // A cost is in units of one scanned pair.
  static constexpr uint64_t kCostPerRead = 200;

  explicit JoinHistory(Space space) : space_(space) {}

  // Replaces the oldest sampled queries with some of these. Only kInnerProduct needs a sample.
  void RecordQueries(size_t query_count, absl::FunctionRef<const float*(size_t query)> get_vector);
  void RecordQueries(std::span<const float> vectors) {
    RecordQueries(vectors.size() / space_.dimension,
                  [&](size_t query) { return &vectors[query * space_.dimension]; });
  }
  // Returns whether a fit needs a sample of the queries, and none has been recorded.
  bool NeedsQueries() const;
  // Returns row-major vectors.
  std::vector<float> GetQuerySample() const;

  void RecordCost(uint64_t scanned_pair_count, uint64_t read_vector_count) {
    cost_ += scanned_pair_count + kCostPerRead * read_vector_count;
    read_vector_count_ += read_vector_count;
  }
  uint64_t GetCost() const { return cost_; }
  void ResetCost() { cost_ = 0; }
  // Returns the number of vectors that were read since the last call.
  uint64_t TakeReadVectorCount() { return read_vector_count_.exchange(0); }

 private:
  const Space space_;
  std::atomic<uint64_t> cost_ = 0;
  std::atomic<uint64_t> read_vector_count_ = 0;
  mutable Mutex mutex_;
  std::vector<float> vectors_ ABSL_GUARDED_BY(mutex_);
  size_t recorded_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace snapknn::index
