// Maps the IDs of a benchmark to vectors.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/change.h"
#include "tools/workload/storm_source.h"

namespace snapknn::benchmarking {

// These settings determine the vector of every item ID and of every user version.
struct DatasetSettings {
  uint64_t seed = 0;
  workload::Distribution distribution = workload::Distribution::kOverlapping;
  // Files replace the distribution and determine the dimension. Their item rows repeat after the last one.
  std::filesystem::path users_file;
  std::filesystem::path items_file;
  uint32_t dimension = 0;
  uint64_t window_item_count = 0;
  uint64_t first_drifting_row = UINT64_MAX;
  uint64_t first_one_hot_row = UINT64_MAX;
  FilterWorkload filters = FilterWorkload::kNone;

  bool operator==(const DatasetSettings&) const = default;
};

// The const methods are thread-safe. Vectors are row-major.
class Dataset {
 public:
  // The two shares select the users that the storm source names as fans and as sparse users.
  explicit Dataset(DatasetSettings settings, double fan_share = 0, double sparse_share = 0);
  Dataset(const BenchOptions& options, const WorkloadSize& size, uint32_t dimension);

  const DatasetSettings& GetSettings() const { return settings_; }
  uint32_t GetDimension() const { return base_->GetDimension(); }
  const workload::StormSource& GetStormSource() const { return communities_.front(); }
  LabelSource GetLabelSource() const { return {settings_.filters, settings_.seed}; }

  std::vector<float> ReadItems(std::span<const uint64_t> item_ids) const;
  std::vector<float> ReadUsers(std::span<const UserUpdate> users) const;

  // These two change the items from `first_row` on, none of which may have been read.
  void StartDrift(uint64_t first_row);
  void StartOneHotItems(uint64_t first_row);

 private:
  void ReadItem(uint64_t item_id, std::span<float> vector) const;
  void ReadUser(UserUpdate user, std::span<float> vector) const;

  DatasetSettings settings_;
  std::shared_ptr<const workload::VectorSource> base_;
  std::unique_ptr<const workload::VectorSource> drifting_;
  std::vector<workload::StormSource> communities_;
};

}  // namespace snapknn::benchmarking
