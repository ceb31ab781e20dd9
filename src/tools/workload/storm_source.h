// Adds the geometry of the storms to any source, synthetic or real.
#pragma once

#include <memory>
#include <vector>

#include "tools/workload/vector_source.h"

namespace snapknn::workload {

// Distances are multiples of the length of the viral point.
struct StormOptions {
  uint64_t seed = 1;
  uint64_t viral_point_row = 0;  // The item with this row is the viral point.
  // The share of the users that are fans; a viral storm has 1/15. A fan is closer to the viral point than
  // to almost every ordinary item, so the viral items are inside its ball at any scale.
  double fan_share = 0;
  double fan_distance = 0.1;
  // The distance of a viral item from the viral point; 0 makes them all identical.
  double viral_distance = 1e-3;
  // The share of the viral items that are exact copies of the viral point.
  double viral_duplicate_share = 0;
  // The share of the users that point in a uniform direction, away from all topics. Their balls cross most
  // regions.
  double sparse_share = 0;
};

// With the default options, users and items equal those of `base`. The viral point is one of its items.
class StormSource : public VectorSource {
 public:
  // Throws Error(kInvalid) for an option out of range.
  StormSource(std::shared_ptr<const VectorSource> base, const StormOptions& options);

  uint32_t GetDimension() const override { return base_->GetDimension(); }
  void ReadItem(uint64_t row, std::span<float> vector) const override { base_->ReadItem(row, vector); }
  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override;
  uint32_t GetItemTopic(uint64_t row) const override { return base_->GetItemTopic(row); }

  // These two read the vector that a user has in that role, whether or not the user has the role.
  void ReadFan(uint64_t row, uint64_t version, std::span<float> vector) const;
  void ReadSparseUser(uint64_t row, uint64_t version, std::span<float> vector) const;

  // Viral items have row indices of their own. Topic 0 is at the viral point. Any other topic is half as far
  // from it as a fan, so it is inside the fans' balls too.
  void ReadViralItem(uint64_t row, std::span<float> vector, uint32_t topic = 0) const;

  bool IsFan(uint64_t user_row) const { return DrawRole(user_row) < options_.fan_share; }
  bool IsSparseUser(uint64_t user_row) const { return DrawRole(user_row) >= 1 - options_.sparse_share; }

 private:
  double DrawRole(uint64_t user_row) const;

  std::shared_ptr<const VectorSource> base_;
  StormOptions options_;
  std::vector<float> viral_point_;
  float length_;  // Of the viral point.
};

}  // namespace snapknn::workload
