// The vectors from which clusters of several sizes are built.
#pragma once

#include <filesystem>
#include <memory>

#include "base/space.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn::sizing {

class VectorSupply {
 public:
  VectorSupply(workload::Distribution distribution, Space space, uint64_t seed);
  // The files determine the dimension. Their rows are reordered, so that every prefix is spread evenly over a
  // file, even a sorted one. Throws Error(kInvalid) if the files do not fit together.
  VectorSupply(const std::filesystem::path& users_file, const std::filesystem::path& items_file,
               Metric metric);

  Space GetSpace() const { return space_; }
  // These three methods return the distinct rows. A tenth of a file's items are held back as new ones.
  uint64_t GetUserCount() const { return user_count_; }
  uint64_t GetResidentItemCount() const { return item_count_ - GetNewItemCount(); }
  uint64_t GetNewItemCount() const { return item_count_ / 10; }

  // Returns the vectors of a cluster with `item_count` live items. Reading a zero vector under cosine throws
  // Error(kInvalid).
  std::shared_ptr<const workload::VectorSource> CreateSource(uint64_t item_count) const;

 private:
  Space space_;
  uint64_t user_count_ = UINT64_MAX;
  uint64_t item_count_ = UINT64_MAX;
  workload::SyntheticOptions synthetic_;
  std::shared_ptr<const workload::VectorSource> files_;
};

}  // namespace snapknn::sizing
