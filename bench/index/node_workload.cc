#include "node_workload.h"

#include <cmath>
#include <fstream>
#include <numeric>

#include "index/versioned_item_index.h"
#include "partition/planner.h"
#include "tools/formats/array_file.h"
#include "tools/workload/random_stream.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn {
namespace {

constexpr size_t kBatchRowCount = 1 << 16;
constexpr size_t kItemStride = 4;  // Reference searches use one item in this many.
constexpr size_t kRadiusSampleSize = 200'000;
constexpr size_t kInitialUserCount = 1 << 17;

// Users and items by row index. The new items follow the resident ones.
class Data {
 public:
  Data(const NodeWorkloadOptions& options, ParallelRunner& runner)
      : length_spread_(options.length_spread), runner_(runner) {
    space = options.space;
    has_uneven_scores =
        space.metric == Metric::kInnerProduct && (options.data == "uneven" || length_spread_ > 0);
    if (std::filesystem::is_directory(options.data)) {
      users_.emplace(std::filesystem::path(options.data) / "users.npy");
      items_.emplace(std::filesystem::path(options.data) / "items.npy");
      space.dimension = items_->GetColumnCount();
      user_count = users_->GetRowCount();
      new_item_count = items_->GetRowCount() / 10;
      item_count = items_->GetRowCount() - new_item_count;
      query_count = user_count / 10;
    } else {
      user_count = 3e8 * options.slice;
      item_count = 2e9 * options.slice;
      new_item_count = item_count / 200;
      query_count = user_count / 200;
      source_ = workload::CreateSyntheticSource({.distribution = workload::ParseDistribution(options.data),
                                                 .dimension = space.dimension,
                                                 .window_item_count = item_count});
    }
  }

  // These return the rows first, first + stride, and so on, that are below `end`.
  std::vector<float> ReadUsers(size_t first, size_t end, size_t stride = 1) const {
    return ReadRows(first, end, stride, [&](size_t row, std::span<float> vector) {
      if (source_) return source_->ReadUser(row, 0, vector);
      std::ranges::copy(users_->ReadVectors(row, 1), vector.begin());
    });
  }
  std::vector<float> ReadItems(size_t first, size_t end, size_t stride = 1) const {
    return ReadRows(first, end, stride, [&](size_t row, std::span<float> vector) {
      if (source_) source_->ReadItem(row, vector);
      if (items_) std::ranges::copy(items_->ReadVectors(row, 1), vector.begin());
      float normal = 0;
      workload::RandomStream(0, workload::StreamKind::kItem, row).DrawNormals({&normal, 1});
      workload::MapVector(vector) *= std::exp(length_spread_ * normal);
    });
  }

  Space space;
  bool has_uneven_scores;  // The best score is not near 1.
  size_t user_count;
  size_t item_count;
  size_t new_item_count;
  size_t query_count;

 private:
  std::vector<float> ReadRows(size_t first, size_t end, size_t stride,
                              absl::FunctionRef<void(size_t, std::span<float>)> read_row) const {
    constexpr size_t kTaskCount = 64;
    const size_t count = (end - first + stride - 1) / stride;
    std::vector<float> vectors(count * space.dimension);
    runner_.RunTasks(kTaskCount, [&](size_t task) {
      for (size_t index = task * count / kTaskCount; index < (task + 1) * count / kTaskCount; ++index)
        read_row(first + index * stride, {&vectors[index * space.dimension], space.dimension});
    });
    return vectors;
  }

  float length_spread_;
  ParallelRunner& runner_;
  std::unique_ptr<workload::VectorSource> source_;
  std::optional<formats::ArrayFile> users_;
  std::optional<formats::ArrayFile> items_;
};

RowSet CreateRows(Space space, std::vector<float> vectors) {
  const size_t count = vectors.size() / space.dimension;
  RowSet rows{std::vector<uint64_t>(count), std::move(vectors), std::vector(count, kUnbounded)};
  std::iota(rows.ids.begin(), rows.ids.end(), 0);
  return rows;
}

void CopyRow(Space space, const RowSet& input, size_t row, RowSet& output) {
  const index::BallSpan copied = input.GetRows(row, 1, space.dimension);
  output.ids.push_back(output.ids.size());
  output.vectors.insert(output.vectors.end(), copied.vectors.begin(), copied.vectors.end());
  output.bounds.push_back(copied.bounds.front());
}

void CopyLabeledRows(Space space, const RowSet& input, std::span<const uint32_t> labels, uint32_t label,
                     RowSet& output) {
  for (size_t row = 0; row < labels.size(); ++row) {
    if (labels[row] == label) CopyRow(space, input, row, output);
  }
}

index::VersionedItemIndex IndexItems(Space space, const RowSet& items, ParallelRunner& runner) {
  index::VersionedItemIndex index(space);
  index.InsertItems({items.ids, items.vectors}, runner);
  return index;
}

void SetBounds(const index::VersionedItemIndex& index, uint32_t rank, RowSet& users, ParallelRunner& runner) {
  for (const index::Hit& hit :
       index.SearchBalls({users.ids, users.vectors, users.bounds}, {rank, runner}).hits)
    users.bounds[hit.user_id] = hit.neighbor;
}

// Searching all items for every ball would be the initial join. Instead, a radius from a sample of the items
// is scaled by the median factor that gives kBallItemCount items of all.
class RadiusEstimator {
 public:
  RadiusEstimator(const Data& data, const RowSet& reference_items, ParallelRunner& runner)
      : origin_(data.space.metric == Metric::kL2 || data.has_uneven_scores ? 0 : -1),
        stride_(std::max<size_t>(1, data.item_count / kRadiusSampleSize)),
        index_(IndexItems(data.space, CreateRows(data.space, data.ReadItems(0, data.item_count, stride_)),
                          runner)) {
    if (stride_ == 1) return;
    RowSet exact = CreateRows(data.space, data.ReadUsers(0, 1024));
    RowSet estimated = exact;
    SetBounds(IndexItems(data.space, reference_items, runner), kBallItemCount / kItemStride, exact, runner);
    EstimateBounds(estimated, runner);
    std::vector<double> factors;
    for (const uint64_t row : exact.ids)
      factors.push_back((exact.bounds[row].distance - origin_) / (estimated.bounds[row].distance - origin_));
    std::ranges::sort(factors);
    factor_ = factors[factors.size() / 2];
  }

  void EstimateBounds(RowSet& users, ParallelRunner& runner) const {
    SetBounds(index_, stride_ == 1 ? kBallItemCount : 10, users, runner);
    for (Neighbor& bound : users.bounds) bound.distance = origin_ + factor_ * (bound.distance - origin_);
  }

 private:
  double origin_;
  size_t stride_;
  index::VersionedItemIndex index_;
  double factor_ = 1;
};

void VisitArrays(auto& workload, const auto& visit) {
  for (auto* rows : {&workload.items, &workload.balls, &workload.new_items, &workload.home_queries,
                     &workload.remote_queries, &workload.initial_queries}) {
    visit(rows->ids);
    visit(rows->vectors);
    visit(rows->bounds);
  }
}

}  // namespace

index::BallSpan RowSet::GetRows(size_t first, size_t count, uint32_t dimension) const {
  return {std::span(ids).subspan(first, count),
          std::span(vectors).subspan(first * dimension, count * dimension),
          std::span(bounds).subspan(first, count)};
}

NodeWorkload CreateNodeWorkload(const NodeWorkloadOptions& options, ParallelRunner& runner) {
  const Data data(options, runner);
  const Space space = data.space;
  const RowSet reference_items = CreateRows(space, data.ReadItems(0, data.item_count, kItemStride));
  const RadiusEstimator estimator(data, reference_items, runner);

  const partition::SampleSizes sizes = partition::GetSampleSizes(space, options.node_count);
  RowSet ball_sample = CreateRows(space, data.ReadUsers(0, std::min(data.user_count, sizes.ball_count)));
  estimator.EstimateBounds(ball_sample, runner);
  const partition::PlannerOutput plan = partition::CreatePlan(
      {.space = space,
       .node_count = options.node_count,
       .region_count = options.region_count,
       .item_count = data.item_count,
       .user_count = data.user_count,
       .item_sample = data.ReadItems(0, data.item_count, data.item_count / (sizes.item_count + 1) + 1),
       .ball_sample = {ball_sample.ids, ball_sample.vectors, ball_sample.bounds}},
      runner);
  const uint32_t region = options.region % plan.group_sizes.size();
  const uint32_t group_size = plan.group_sizes[region];
  const double item_share = static_cast<double>(data.item_count) / options.node_count;
  NodeWorkload workload{
      .shape = {space, group_size,
                static_cast<double>(data.new_item_count * data.user_count) / options.node_count,
                data.query_count * item_share}};

  const auto add_items = [&](size_t first, size_t end, size_t stride, RowSet& output) {
    const RowSet items = CreateRows(space, data.ReadItems(first, end, stride));
    CopyLabeledRows(space, items, plan.regions.LocateItems(items.vectors, runner), region, output);
  };
  for (size_t first = 0; first < data.item_count; first += kBatchRowCount * group_size)
    add_items(first, std::min(data.item_count, first + kBatchRowCount * group_size), group_size,
              workload.items);
  add_items(data.item_count, data.item_count + data.new_item_count, 1, workload.new_items);

  RowSet balls = CreateRows(space, data.ReadUsers(0, data.user_count, group_size));
  estimator.EstimateBounds(balls, runner);
  const auto crossing_balls =
      plan.regions.FindCrossingBalls({balls.ids, balls.vectors, balls.bounds}, runner);
  for (const uint32_t row : crossing_balls[region]) CopyRow(space, balls, row, workload.balls);

  const RowSet users = CreateRows(space, data.ReadUsers(0, std::min(data.user_count, kInitialUserCount)));
  const std::vector<uint32_t> home_regions = plan.regions.FindHomeRegions(users.vectors, runner);
  const auto query_regions = std::span(home_regions).first(std::min(home_regions.size(), data.query_count));
  CopyLabeledRows(space, users, home_regions, region, workload.initial_queries);
  CopyLabeledRows(space, users, query_regions, region, workload.home_queries);
  const std::vector<uint32_t> item_regions = plan.regions.LocateItems(reference_items.vectors, runner);
  for (uint32_t home = 0; home < plan.group_sizes.size(); ++home) {
    if (home == region) continue;
    RowSet items;
    RowSet queries;
    CopyLabeledRows(space, reference_items, item_regions, home, items);
    CopyLabeledRows(space, users, query_regions, home, queries);
    SetBounds(IndexItems(space, items, runner), kBallItemCount / kItemStride, queries, runner);
    const auto crossing =
        plan.regions.FindCrossingBalls({queries.ids, queries.vectors, queries.bounds}, runner);
    for (const uint32_t row : crossing[region]) CopyRow(space, queries, row, workload.remote_queries);
  }
  return workload;
}

void WriteNodeWorkload(const NodeWorkload& workload, const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.write(reinterpret_cast<const char*>(&workload.shape), sizeof(workload.shape));
  VisitArrays(workload, [&](const auto& values) {
    const size_t count = values.size();
    file.write(reinterpret_cast<const char*>(&count), sizeof(count));
    file.write(reinterpret_cast<const char*>(values.data()), std::span(values).size_bytes());
  });
}

NodeWorkload ReadNodeWorkload(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  NodeWorkload workload;
  file.read(reinterpret_cast<char*>(&workload.shape), sizeof(workload.shape));
  VisitArrays(workload, [&](auto& values) {
    size_t count = 0;
    file.read(reinterpret_cast<char*>(&count), sizeof(count));
    values.resize(count);
    file.read(reinterpret_cast<char*>(values.data()), std::span(values).size_bytes());
  });
  return workload;
}

}  // namespace snapknn
