// Maps the IDs of a benchmark to vectors.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/change.h"
#include "tools/workload/storm_source.h"

namespace snapknn::benchmarking {

// The const methods are thread-safe. Vectors are row-major.
class Dataset {
 public:
  // Files determine their own dimension. Their item rows repeat after the last one.
  Dataset(const BenchOptions& options, const WorkloadSize& size, uint32_t dimension);

  uint32_t GetDimension() const { return base_->GetDimension(); }
  const workload::StormSource& GetStormSource() const { return *storm_; }

  std::vector<float> ReadItems(std::span<const uint64_t> item_ids) const;
  std::vector<float> ReadUsers(std::span<const UserUpdate> users) const;

  // Makes the topics drift strongly from item `first_row` on. No such row may have been read.
  void StartDrift(uint64_t first_row);

 private:
  const workload::VectorSource* base_;  // Owned by storm_.
  std::unique_ptr<const workload::StormSource> storm_;
  std::unique_ptr<const workload::VectorSource> drifting_;
  uint64_t first_drifting_row_ = UINT64_MAX;
};

}  // namespace snapknn::benchmarking
