// Maps the IDs of a benchmark to vectors.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "bench/bench_options.h"
#include "bench/change.h"
#include "workload/storm_source.h"

namespace snapknn {

// The const methods are thread-safe. Vectors are row-major.
class Dataset {
 public:
  // Files determine their own dimension. Their item rows repeat after the last one.
  Dataset(const BenchOptions& options, const WorkloadSize& size, uint32_t dimension);

  uint32_t GetDimension() const { return base_->GetDimension(); }
  const StormSource& GetStormSource() const { return *storm_; }

  std::vector<float> ReadItems(std::span<const uint64_t> item_ids) const;
  std::vector<float> ReadUsers(std::span<const UserUpdate> users) const;

  // Makes the topics drift strongly from item `first_row` on. No such row may have been read.
  void StartDrift(uint64_t first_row);

 private:
  const VectorSource* base_;  // Owned by storm_.
  std::unique_ptr<const StormSource> storm_;
  std::unique_ptr<const VectorSource> drifting_;
  uint64_t first_drifting_row_ = UINT64_MAX;
};

}  // namespace snapknn
