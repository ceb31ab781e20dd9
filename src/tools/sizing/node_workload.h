// What one node of a cluster holds, and what it receives in one snapshot, under the planner's regions.
#pragma once

#include <memory>
#include <optional>

#include "index/join.h"
#include "partition/planner.h"
#include "tools/workload/vector_source.h"

namespace snapknn::sizing {

// The IDs are consecutive. Items have no bounds.
struct RowSet {
  index::BallSpan GetRows(size_t first, size_t count) const;
  index::BallSpan GetRows() const { return GetRows(0, ids.size()); }

  uint32_t dimension = 0;
  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Neighbor> bounds;
};

struct NodeWorkloadOptions {
  std::shared_ptr<const workload::VectorSource> source;
  Space space;
  size_t user_count = 0;
  size_t item_count = 0;  // The new items follow these resident ones in `source`.
  uint32_t ball_item_count = 100;
  uint32_t node_count = 16;
  uint32_t region_count = 0;  // 0 lets the planner choose.
};

// The resident rows are generated in batches, so that only the indexes hold all of them. A method that takes
// a `region` returns the rows of one member of that region's group.
class NodeWorkload {
 public:
  using BatchVisitor = absl::FunctionRef<void(const RowSet&)>;
  // A user's home is the region that contains its vector. A remote user's ball only crosses the region.
  enum class QueryKind : uint8_t { kHome, kRemote, kAll };

  NodeWorkload(NodeWorkloadOptions options, ParallelRunner& runner);
  ~NodeWorkload();

  const NodeWorkloadOptions& GetOptions() const { return options_; }
  const partition::PlannerOutput& GetPlan() const { return *plan_; }

  // The IDs of both kinds of rows start at 0.
  void VisitItems(uint32_t region, BatchVisitor visit) const;
  void VisitBalls(uint32_t region, BatchVisitor visit) const;

  // Returns those of `count` new items that lie in the region.
  RowSet ReadNewItems(uint32_t region, size_t count) const;
  // Returns those of the first `count` users that are searched in the region, with the bounds that their
  // searches will end with.
  RowSet ReadQueries(uint32_t region, size_t count, QueryKind kind) const;

 private:
  class RadiusEstimator;

  RowSet ReadRegionItems(uint32_t region, size_t first, size_t end, size_t stride, uint64_t first_id) const;

  const NodeWorkloadOptions options_;
  ParallelRunner& runner_;
  std::unique_ptr<const RadiusEstimator> estimator_;
  std::optional<partition::PlannerOutput> plan_;
};

// Returns `queries` without their bounds.
RowSet RemoveBounds(RowSet queries);

}  // namespace snapknn::sizing
