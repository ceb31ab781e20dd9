#include "tools/sizing/slice_measurement.h"

#include <cmath>
#include <ctime>

#include "engine/steps/search_batch.h"
#include "index/ball_index.h"
#include "index/selection.h"
#include "index/versioned_item_index.h"
#include "tools/sizing/node_workload.h"

namespace snapknn::sizing {
namespace {

using QueryKind = NodeWorkload::QueryKind;

constexpr size_t kMaxMeasuredRegionCount = 4;
// A larger batch costs about the same per row.
constexpr uint64_t kMaxBatchItemCount = 32'768;
constexpr uint64_t kMaxBatchUserCount = 16'384;
// Refills, and seeds that prove too small, cause a second pass over the index without bounds.
constexpr double kUnseededSearchFraction = 0.02;

void AddCost(JoinCost& total, JoinCost cost, double weight) {
  total.core_seconds += weight * cost.core_seconds;
  total.scanned_pair_count += weight * cost.scanned_pair_count;
}

// Returns the median CPU time of three runs, or that of one run if it is long enough to be stable.
JoinCost MeasureJoin(absl::FunctionRef<index::JoinResult()> join) {
  constexpr double kStableCoreSeconds = 30;
  std::vector<double> times;
  JoinCost cost;
  while (times.empty() || (times.size() < 3 && times.front() < kStableCoreSeconds)) {
    const std::clock_t start = std::clock();
    cost.scanned_pair_count = static_cast<double>(join().scanned_pair_count);
    times.push_back(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  cost.core_seconds = index::FindQuantile(times, 0.5);
  return cost;
}

// Measures one member of one region's group. Only one of its two indexes exists at a time.
class MemberMeter {
 public:
  MemberMeter(const NodeWorkload& workload, uint32_t region, ParallelRunner& runner)
      : workload_(workload),
        region_(region),
        list_length_(workload.GetOptions().ball_item_count),
        runner_(runner) {}

  // Returns the cost of `insert_count` new items, from one round's batch of at most `max_count`.
  JoinCost MeasureMatch(uint64_t insert_count, uint64_t max_count) const {
    if (insert_count == 0) return {};
    index::BallIndex balls(workload_.GetOptions().space);
    workload_.VisitBalls(region_, [&](const RowSet& rows) { balls.InsertBalls(rows.GetRows(), runner_); });
    const uint64_t batch_size = GetBatchSize(insert_count, std::min(max_count, kMaxBatchItemCount));
    const RowSet items = workload_.ReadNewItems(region_, batch_size);
    JoinCost cost;
    AddCost(cost, MeasureJoin([&] {
              return balls.MatchItems({items.ids, items.vectors}, {2 * list_length_, runner_});
            }),
            static_cast<double>(insert_count) / batch_size);
    return cost;
  }

  // Returns the cost of `update_count` changed users, and that of one user in the initial join.
  std::pair<JoinCost, JoinCost> MeasureSearches(uint64_t update_count, uint64_t max_count) const {
    index::VersionedItemIndex items(workload_.GetOptions().space);
    workload_.VisitItems(region_, [&](const RowSet& rows) {
      items.InsertItems({rows.ids, rows.vectors}, runner_);
      items.CommitRound();
    });
    const auto measure_search = [&](const RowSet& queries, uint32_t limit) {
      return MeasureJoin([&] { return items.SearchBalls(queries.GetRows(), {limit, runner_}); });
    };
    const auto read_queries = [&](size_t count, QueryKind kind) {
      return workload_.ReadQueries(region_, count, kind);
    };
    const uint32_t home_limit = engine::GetHomeLimit(list_length_, workload_.GetPlan().group_sizes[region_]);
    max_count = std::min(max_count, kMaxBatchUserCount);

    JoinCost update_cost;
    if (update_count > 0) {
      const uint64_t batch_size = GetBatchSize(update_count, max_count);
      const double batch_count = static_cast<double>(update_count) / batch_size;
      const size_t unseeded_count = std::llround(kUnseededSearchFraction * batch_size);
      AddCost(update_cost, measure_search(read_queries(batch_size, QueryKind::kAll), home_limit),
              batch_count);
      AddCost(update_cost,
              measure_search(RemoveBounds(read_queries(unseeded_count, QueryKind::kAll)), list_length_),
              batch_count);
    }
    JoinCost initial_cost;
    AddCost(initial_cost, measure_search(RemoveBounds(read_queries(max_count, QueryKind::kHome)), home_limit),
            1.0 / max_count);
    AddCost(initial_cost, measure_search(read_queries(max_count, QueryKind::kRemote), list_length_),
            1.0 / max_count);
    return {update_cost, initial_cost};
  }

 private:
  static uint64_t GetBatchSize(uint64_t snapshot_row_count, uint64_t max_count) {
    return std::min((snapshot_row_count - 1) / kRoundsPerSnapshot + 1, max_count);
  }

  const NodeWorkload& workload_;
  const uint32_t region_;
  const uint32_t list_length_;
  ParallelRunner& runner_;
};

}  // namespace

SliceMeasurement MeasureSlice(const VectorSupply& supply, const ClusterConfig& config,
                              const TargetLoad& target, double slice, ParallelRunner& runner) {
  SliceMeasurement result{.slice = slice,
                          .user_count = std::max<uint64_t>(1, std::llround(slice * target.user_count)),
                          .item_count = std::max<uint64_t>(1, std::llround(slice * target.item_count))};
  const NodeWorkload workload({.source = supply.CreateSource(result.item_count),
                               .space = supply.GetSpace(),
                               .user_count = result.user_count,
                               .item_count = result.item_count,
                               .ball_item_count = GetListLength(config),
                               .node_count = config.node_count,
                               .region_count = config.region_count},
                              runner);
  const std::vector<uint32_t>& group_sizes = workload.GetPlan().group_sizes;
  result.region_count = group_sizes.size();
  result.copies_per_ball = workload.GetPlan().copies_per_ball;

  // Evenly spaced regions represent all nodes.
  const size_t measured_count = std::min(group_sizes.size(), kMaxMeasuredRegionCount);
  std::vector<uint32_t> regions;
  double member_count = 0;
  for (size_t index = 0; index < measured_count; ++index)
    member_count += group_sizes[regions.emplace_back(index * group_sizes.size() / measured_count)];
  double busiest_seconds = 0;
  for (const uint32_t region : regions) {
    const MemberMeter meter(workload, region, runner);
    const JoinCost match = meter.MeasureMatch(target.insert_count, supply.GetNewItemCount());
    const auto [search, initial_search] =
        meter.MeasureSearches(target.user_update_count, supply.GetUserCount());
    const double node_count = config.node_count * (group_sizes[region] / member_count);
    AddCost(result.match, match, node_count);
    AddCost(result.search, search, node_count);
    AddCost(result.initial_search, initial_search, node_count);
    busiest_seconds = std::max(busiest_seconds, match.core_seconds + search.core_seconds);
  }
  if (busiest_seconds > 0)
    result.cpu_skew =
        busiest_seconds * config.node_count / (result.match.core_seconds + result.search.core_seconds);
  return result;
}

}  // namespace snapknn::sizing
