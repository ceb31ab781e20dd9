// What one node of a cluster holds, and what it receives in one snapshot, under the planner's regions.
#pragma once

#include <memory>
#include <string>

#include "index/join.h"
#include "partition/region_map.h"

namespace snapknn {

constexpr uint32_t kBallItemCount = 100;

// The IDs are consecutive. Items have no bounds.
struct RowSet {
  index::BallSpan GetRows(size_t first, size_t count) const;

  uint32_t dimension = 0;
  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Neighbor> bounds;
};

struct NodeWorkloadOptions {
  std::string data;     // A distribution, or a directory with users.npy and items.npy.
  Space space;          // Files have their own dimension.
  double slice = 0.01;  // Of 300 million users and 2 billion items. Files are used whole.
  uint32_t node_count = 16;
  uint32_t region_count = 0;  // 0 lets the planner choose.
  uint32_t region = 0;
  double length_spread = 0;  // The standard deviation of the logarithm of an item's length.
};

// The resident rows are generated in batches, so that only the indexes hold all of them.
class NodeWorkload {
 public:
  using BatchVisitor = absl::FunctionRef<void(const RowSet&)>;

  NodeWorkload(const NodeWorkloadOptions& options, ParallelRunner& runner);
  ~NodeWorkload();

  Space GetSpace() const;
  uint32_t GetGroupSize() const { return group_size_; }
  // These two methods return the node's equal share of the cluster's unpruned pairs.
  double GetMatchPairCount() const;
  double GetSearchPairCount() const;

  // The IDs of both kinds of rows start at 0.
  void VisitItems(BatchVisitor visit) const;
  void VisitBalls(BatchVisitor visit) const;

  RowSet ReadNewItems() const;
  // Returns the changed users of one snapshot whose home is the node's region, with the bounds that their
  // searches will end with.
  RowSet ReadHomeQueries() const;
  // Returns the other changed users whose balls cross the node's region.
  RowSet ReadRemoteQueries() const;
  // Returns as many unbounded home queries as several rounds of the initial join have.
  RowSet ReadInitialQueries() const;

 private:
  class Data;
  class RadiusEstimator;

  RowSet ReadRegionItems(size_t first, size_t end, size_t stride, uint64_t first_id) const;
  RowSet ReadQueries(size_t count, bool is_home) const;

  ParallelRunner& runner_;
  const uint32_t node_count_;
  std::unique_ptr<const Data> data_;
  std::unique_ptr<const RadiusEstimator> estimator_;
  std::optional<partition::RegionMap> regions_;
  uint32_t region_;
  uint32_t group_size_;
};

}  // namespace snapknn
