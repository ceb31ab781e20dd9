#include "tools/workload/storm_source.h"

#include <algorithm>

#include "tools/workload/random_stream.h"

namespace snapknn::workload {

StormSource::StormSource(std::shared_ptr<const VectorSource> base, const StormOptions& options)
    : base_(std::move(base)), options_(options), viral_point_(base_->GetDimension()) {
  CheckOptionRange("dimension", GetDimension(), 1, kMaxWorkloadDimension);
  CheckOptionRange("fan_share", options.fan_share, 0, 1);
  CheckOptionRange("sparse_share", options.sparse_share, 0, 1 - options.fan_share);
  CheckOptionRange("fan_distance", options.fan_distance, 0, 1);
  CheckOptionRange("viral_distance", options.viral_distance, 0, 1);
  CheckOptionRange("viral_duplicate_share", options.viral_duplicate_share, 0, 1);
  base_->ReadItem(options.viral_point_row, viral_point_);
  length_ = MapVector(viral_point_).norm();
}

void StormSource::ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const {
  if (IsFan(row)) {
    ReadFan(row, version, vector);
  } else if (IsSparseUser(row)) {
    ReadSparseUser(row, version, vector);
  } else {
    base_->ReadUser(row, version, vector);
  }
}

void StormSource::ReadFan(uint64_t row, uint64_t version, std::span<float> vector) const {
  std::ranges::copy(viral_point_, vector.begin());
  RandomStream(options_.seed, StreamKind::kStormUser, row, version)
      .AddNoise(options_.fan_distance * length_, vector);
  ScaleToLength(length_, vector);
}

void StormSource::ReadSparseUser(uint64_t row, uint64_t version, std::span<float> vector) const {
  RandomStream(options_.seed, StreamKind::kStormUser, row, version).DrawNormals(vector);
  ScaleToLength(length_, vector);
}

void StormSource::ReadViralItem(uint64_t row, std::span<float> vector, uint32_t topic) const {
  std::ranges::copy(viral_point_, vector.begin());
  if (topic != 0) {
    RandomStream(options_.seed, StreamKind::kViralItem, 0, topic)
        .AddNoise(options_.fan_distance / 2 * length_, vector);
  }
  RandomStream random(options_.seed, StreamKind::kViralItem, row);
  if (random.DrawUniform() >= options_.viral_duplicate_share) {
    random.AddNoise(options_.viral_distance * length_, vector);
  }
}

double StormSource::DrawRole(uint64_t user_row) const {
  return RandomStream(options_.seed, StreamKind::kStormRole, user_row).DrawUniform();
}

}  // namespace snapknn::workload
