#include "tools/sizing/node_workload.h"

#include <Eigen/Core>
#include <cmath>
#include <numeric>

#include "base/mutex.h"
#include "index/ball_index.h"
#include "index/selection.h"
#include "index/versioned_item_index.h"

namespace snapknn::sizing {
namespace {

constexpr size_t kBatchRowCount = 1 << 20;

// Returns the rows at `indices`, with IDs from `first_id`.
RowSet SelectRows(const RowSet& input, std::span<const uint32_t> indices, uint64_t first_id) {
  RowSet output{input.dimension};
  output.vectors.reserve(indices.size() * input.dimension);
  for (const uint32_t index : indices) {
    const index::BallSpan row = input.GetRows(index, 1);
    output.ids.push_back(first_id + output.ids.size());
    output.vectors.insert(output.vectors.end(), row.vectors.begin(), row.vectors.end());
    output.bounds.push_back(row.bounds.front());
  }
  return output;
}

// Returns the rows first, first + stride, and so on, that are below `end`, with IDs from 0.
RowSet ReadRows(uint32_t dimension, size_t first, size_t end, size_t stride, ParallelRunner& runner,
                absl::FunctionRef<void(size_t, std::span<float>)> read_row) {
  constexpr size_t kTaskRowCount = 1024;
  const size_t count = (end - first + stride - 1) / stride;
  std::vector<float> vectors(count * dimension);
  runner.VisitRanges(count, kTaskRowCount, [&](size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; ++index)
      read_row(first + index * stride, {&vectors[index * dimension], dimension});
  });
  RowSet rows{dimension, std::vector<uint64_t>(count), std::move(vectors), std::vector(count, kUnbounded)};
  std::iota(rows.ids.begin(), rows.ids.end(), 0);
  return rows;
}

RowSet ReadUsers(const workload::VectorSource& source, size_t first, size_t end, size_t stride,
                 ParallelRunner& runner) {
  return ReadRows(source.GetDimension(), first, end, stride, runner,
                  [&](size_t row, std::span<float> vector) { source.ReadUser(row, 0, vector); });
}

RowSet ReadItems(const workload::VectorSource& source, size_t first, size_t end, size_t stride,
                 ParallelRunner& runner) {
  return ReadRows(source.GetDimension(), first, end, stride, runner,
                  [&](size_t row, std::span<float> vector) { source.ReadItem(row, vector); });
}

bool HasUnitLengths(const RowSet& rows) {
  const auto vectors = Eigen::MatrixXf::Map(rows.vectors.data(), rows.dimension, std::ssize(rows.ids));
  return ((vectors.colwise().norm().array() - 1).abs() < 0.01F).all();
}

}  // namespace

// Searching all items for every ball would be the initial join. Instead, a radius from a sample of the items
// is scaled by the median factor that gives `ball_item_count` items of all.
class NodeWorkload::RadiusEstimator {
 public:
  RadiusEstimator(const NodeWorkloadOptions& options, ParallelRunner& runner)
      : options_(options),
        runner_(runner),
        stride_(std::max<size_t>(1, options.item_count / kSampleSize)),
        reference_stride_(std::max(1U, options.ball_item_count / kMinRank)),
        reference_rank_(options.ball_item_count / reference_stride_),
        index_(options.space) {
    const RowSet sample = ReadItems(*options.source, 0, options.item_count, stride_, runner);
    index_.InsertItems({sample.ids, sample.vectors}, runner);
    RowSet users = ReadUsers(*options.source, 0, std::min<size_t>(options.user_count, 1024), 1, runner);
    const Metric metric = options.space.metric;
    if (metric == Metric::kCosine ||
        (metric == Metric::kInnerProduct && HasUnitLengths(sample) && HasUnitLengths(users)))
      origin_ = -1;
    EstimateBounds(users);
    std::vector<double> factors;
    for (size_t row = 0; std::vector<double> & distances : FindReferenceDistances(users)) {
      const double estimate = users.bounds[row++].distance;
      if (distances.size() < reference_rank_ || estimate == origin_) continue;
      std::ranges::sort(distances);
      factors.push_back((distances[reference_rank_ - 1] - origin_) / (estimate - origin_));
    }
    if (!factors.empty()) factor_ = index::FindQuantile(factors, 0.5);
  }

  void EstimateBounds(RowSet& users) const {
    for (const index::Hit& hit : index_.SearchBalls(users.GetRows(), {GetSampleRank(), runner_}).hits)
      users.bounds[hit.user_id] = {origin_ + factor_ * (hit.neighbor.distance - origin_),
                                   hit.neighbor.item_id};
  }

 private:
  static constexpr size_t kSampleSize = 1 << 16;
  // A lower rank gives too noisy a distance.
  static constexpr uint32_t kMinRank = 10;

  // The sample's bound is larger than the true one, so that it can limit the reference search.
  uint32_t GetSampleRank() const {
    return std::max<uint32_t>(kMinRank, 2 * options_.ball_item_count / stride_);
  }

  // Returns for each user at least the best `reference_rank_` distances inside its bound.
  std::vector<std::vector<double>> FindReferenceDistances(const RowSet& users) const {
    const size_t task_row_count = kSampleSize * reference_stride_;
    ParallelRunner serial_runner;
    index::BallIndex balls(options_.space);
    balls.InsertBalls(users.GetRows(), serial_runner);
    std::vector<std::vector<double>> distances(users.ids.size());
    Mutex mutex;
    runner_.RunTasks((options_.item_count - 1) / task_row_count + 1, [&](size_t task) {
      const RowSet items = ReadItems(*options_.source, task * task_row_count,
                                     std::min(options_.item_count, (task + 1) * task_row_count),
                                     reference_stride_, serial_runner);
      const index::JoinResult result =
          balls.MatchItems({items.ids, items.vectors}, {reference_rank_, serial_runner});
      const MutexLock lock(mutex);
      for (const index::Hit& hit : result.hits) distances[hit.user_id].push_back(hit.neighbor.distance);
    });
    return distances;
  }

  const NodeWorkloadOptions& options_;
  ParallelRunner& runner_;
  size_t stride_;
  uint32_t reference_stride_;  // The factor is measured on one item in this many.
  uint32_t reference_rank_;
  double origin_ = 0;  // The factor scales the differences from this distance.
  index::VersionedItemIndex index_;
  double factor_ = 1;
};

index::BallSpan RowSet::GetRows(size_t first, size_t count) const {
  return {std::span(ids).subspan(first, count),
          std::span(vectors).subspan(first * dimension, count * dimension),
          std::span(bounds).subspan(first, count)};
}

NodeWorkload::NodeWorkload(NodeWorkloadOptions options, ParallelRunner& runner)
    : options_(std::move(options)),
      runner_(runner),
      estimator_(std::make_unique<RadiusEstimator>(options_, runner)) {
  const partition::SampleSizes sizes = partition::GetSampleSizes(options_.space, options_.node_count);
  RowSet ball_sample =
      ReadUsers(*options_.source, 0, std::min(options_.user_count, sizes.ball_count), 1, runner);
  estimator_->EstimateBounds(ball_sample);
  const RowSet item_sample = ReadItems(*options_.source, 0, options_.item_count,
                                       options_.item_count / (sizes.item_count + 1) + 1, runner);
  plan_ = partition::CreatePlan({.space = options_.space,
                                 .node_count = options_.node_count,
                                 .region_count = options_.region_count,
                                 .item_count = options_.item_count,
                                 .user_count = options_.user_count,
                                 .item_sample = item_sample.vectors,
                                 .ball_sample = ball_sample.GetRows()},
                                runner);
}

NodeWorkload::~NodeWorkload() = default;

RowSet NodeWorkload::ReadRegionItems(uint32_t region, size_t first, size_t end, size_t stride,
                                     uint64_t first_id) const {
  const RowSet items = ReadItems(*options_.source, first, end, stride, runner_);
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; const uint32_t item_region : plan_->regions.LocateItems(items.vectors, runner_)) {
    if (item_region == region) indices.push_back(index);
    ++index;
  }
  return SelectRows(items, indices, first_id);
}

void NodeWorkload::VisitItems(uint32_t region, BatchVisitor visit) const {
  const size_t group_size = plan_->group_sizes[region];
  const size_t step = kBatchRowCount * group_size;
  for (size_t first = 0, next_id = 0; first < options_.item_count; first += step) {
    const RowSet items =
        ReadRegionItems(region, first, std::min(options_.item_count, first + step), group_size, next_id);
    next_id += items.ids.size();
    visit(items);
  }
}

void NodeWorkload::VisitBalls(uint32_t region, BatchVisitor visit) const {
  const size_t group_size = plan_->group_sizes[region];
  const size_t step = kBatchRowCount * group_size;
  for (size_t first = 0, next_id = 0; first < options_.user_count; first += step) {
    RowSet users =
        ReadUsers(*options_.source, first, std::min(options_.user_count, first + step), group_size, runner_);
    estimator_->EstimateBounds(users);
    const RowSet balls =
        SelectRows(users, plan_->regions.FindCrossingBalls(users.GetRows(), runner_)[region], next_id);
    next_id += balls.ids.size();
    visit(balls);
  }
}

RowSet NodeWorkload::ReadNewItems(uint32_t region, size_t count) const {
  return ReadRegionItems(region, options_.item_count, options_.item_count + count, 1, options_.item_count);
}

RowSet NodeWorkload::ReadQueries(uint32_t region, size_t count, QueryKind kind) const {
  RowSet users = ReadUsers(*options_.source, 0, count, 1, runner_);
  estimator_->EstimateBounds(users);
  const std::vector<uint32_t> home_regions = plan_->regions.FindHomeRegions(users.vectors, runner_);
  std::vector<uint32_t> indices = plan_->regions.FindCrossingBalls(users.GetRows(), runner_)[region];
  if (kind != QueryKind::kAll)
    std::erase_if(indices, [&](uint32_t index) {
      return (home_regions[index] == region) != (kind == QueryKind::kHome);
    });
  return SelectRows(users, indices, 0);
}

RowSet RemoveBounds(RowSet queries) {
  std::ranges::fill(queries.bounds, kUnbounded);
  return queries;
}

}  // namespace snapknn::sizing
