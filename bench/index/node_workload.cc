#include "node_workload.h"

#include <cmath>
#include <numeric>

#include "base/mutex.h"
#include "index/ball_index.h"
#include "index/selection.h"
#include "index/versioned_item_index.h"
#include "partition/planner.h"
#include "protocol/tuning.h"
#include "tools/formats/array_file.h"
#include "tools/workload/random_stream.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn {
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

index::BallSpan GetAllRows(const RowSet& rows) { return rows.GetRows(0, rows.ids.size()); }

}  // namespace

// Users and items by row index. The new items follow the resident ones.
class NodeWorkload::Data {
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
      new_item_count = 100'000;
      query_count = std::min<size_t>(15'000, user_count);
      source_ = workload::CreateSyntheticSource({.distribution = workload::ParseDistribution(options.data),
                                                 .dimension = space.dimension,
                                                 .window_item_count = item_count});
    }
  }

  // These return the rows first, first + stride, and so on, that are below `end`, with IDs from 0.
  RowSet ReadUsers(size_t first, size_t end, size_t stride = 1) const {
    return ReadRows(first, end, stride, [&](size_t row, std::span<float> vector) {
      if (source_) return source_->ReadUser(row, 0, vector);
      std::ranges::copy(users_->ReadVectors(row, 1), vector.begin());
    });
  }
  RowSet ReadItems(size_t first, size_t end, size_t stride = 1) const {
    return ReadRows(first, end, stride, [&](size_t row, std::span<float> vector) {
      if (source_) source_->ReadItem(row, vector);
      if (items_) std::ranges::copy(items_->ReadVectors(row, 1), vector.begin());
      if (length_spread_ == 0) return;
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
  RowSet ReadRows(size_t first, size_t end, size_t stride,
                  absl::FunctionRef<void(size_t, std::span<float>)> read_row) const {
    constexpr size_t kTaskCount = 64;
    const size_t count = (end - first + stride - 1) / stride;
    std::vector<float> vectors(count * space.dimension);
    runner_.RunTasks(kTaskCount, [&](size_t task) {
      for (size_t index = task * count / kTaskCount; index < (task + 1) * count / kTaskCount; ++index)
        read_row(first + index * stride, {&vectors[index * space.dimension], space.dimension});
    });
    RowSet rows{space.dimension, std::vector<uint64_t>(count), std::move(vectors),
                std::vector(count, kUnbounded)};
    std::iota(rows.ids.begin(), rows.ids.end(), 0);
    return rows;
  }

  float length_spread_;
  ParallelRunner& runner_;
  std::unique_ptr<workload::VectorSource> source_;
  std::optional<formats::ArrayFile> users_;
  std::optional<formats::ArrayFile> items_;
};

// Searching all items for every ball would be the initial join. Instead, a radius from a sample of the items
// is scaled by the median factor that gives kBallItemCount items of all.
class NodeWorkload::RadiusEstimator {
 public:
  RadiusEstimator(const Data& data, ParallelRunner& runner)
      : runner_(runner),
        origin_(data.space.metric == Metric::kL2 || data.has_uneven_scores ? 0 : -1),
        stride_(std::max<size_t>(1, data.item_count / kSampleSize)),
        index_(data.space) {
    const RowSet sample = data.ReadItems(0, data.item_count, stride_);
    index_.InsertItems({sample.ids, sample.vectors}, runner);
    RowSet users = data.ReadUsers(0, std::min<size_t>(data.user_count, 1024));
    EstimateBounds(users);
    std::vector<double> factors;
    for (size_t row = 0; std::vector<double> & distances : FindReferenceDistances(data, users)) {
      const double estimate = users.bounds[row++].distance;
      if (distances.size() < kReferenceRank) continue;
      std::ranges::sort(distances);
      factors.push_back((distances[kReferenceRank - 1] - origin_) / (estimate - origin_));
    }
    factor_ = index::FindQuantile(factors, 0.5);
  }

  void EstimateBounds(RowSet& users) const {
    for (const index::Hit& hit : index_.SearchBalls(GetAllRows(users), {GetSampleRank(), runner_}).hits)
      users.bounds[hit.user_id] = {origin_ + factor_ * (hit.neighbor.distance - origin_),
                                   hit.neighbor.item_id};
  }

 private:
  static constexpr size_t kSampleSize = 1 << 16;
  // The factor is measured on one item in this many.
  static constexpr size_t kReferenceStride = 10;
  static constexpr uint32_t kReferenceRank = kBallItemCount / kReferenceStride;

  // The sample's bound is larger than the true one, so that it can limit the reference search.
  uint32_t GetSampleRank() const { return std::max<uint32_t>(10, 2 * kBallItemCount / stride_); }

  // Returns for each user at least the best kReferenceRank distances inside its bound.
  std::vector<std::vector<double>> FindReferenceDistances(const Data& data, const RowSet& users) const {
    constexpr size_t kTaskRowCount = kSampleSize * kReferenceStride;
    ParallelRunner serial_runner;
    index::BallIndex balls(data.space);
    balls.InsertBalls(GetAllRows(users), serial_runner);
    std::vector<std::vector<double>> distances(users.ids.size());
    Mutex mutex;
    runner_.RunTasks((data.item_count - 1) / kTaskRowCount + 1, [&](size_t task) {
      const RowSet items = data.ReadItems(
          task * kTaskRowCount, std::min(data.item_count, (task + 1) * kTaskRowCount), kReferenceStride);
      const index::JoinResult result =
          balls.MatchItems({items.ids, items.vectors}, {kReferenceRank, serial_runner});
      const MutexLock lock(mutex);
      for (const index::Hit& hit : result.hits) distances[hit.user_id].push_back(hit.neighbor.distance);
    });
    return distances;
  }

  ParallelRunner& runner_;
  double origin_;
  size_t stride_;
  index::VersionedItemIndex index_;
  double factor_ = 1;
};

index::BallSpan RowSet::GetRows(size_t first, size_t count) const {
  return {std::span(ids).subspan(first, count),
          std::span(vectors).subspan(first * dimension, count * dimension),
          std::span(bounds).subspan(first, count)};
}

NodeWorkload::NodeWorkload(const NodeWorkloadOptions& options, ParallelRunner& runner)
    : runner_(runner),
      node_count_(options.node_count),
      data_(std::make_unique<Data>(options, runner)),
      estimator_(std::make_unique<RadiusEstimator>(*data_, runner)) {
  const Data& data = *data_;
  const partition::SampleSizes sizes = partition::GetSampleSizes(data.space, node_count_);
  RowSet ball_sample = data.ReadUsers(0, std::min(data.user_count, sizes.ball_count));
  estimator_->EstimateBounds(ball_sample);
  partition::PlannerOutput plan = partition::CreatePlan(
      {.space = data.space,
       .node_count = node_count_,
       .region_count = options.region_count,
       .item_count = data.item_count,
       .user_count = data.user_count,
       .item_sample =
           data.ReadItems(0, data.item_count, data.item_count / (sizes.item_count + 1) + 1).vectors,
       .ball_sample = GetAllRows(ball_sample)},
      runner);
  region_ = options.region % plan.group_sizes.size();
  group_size_ = plan.group_sizes[region_];
  regions_.emplace(std::move(plan.regions));
}

NodeWorkload::~NodeWorkload() = default;

Space NodeWorkload::GetSpace() const { return data_->space; }

double NodeWorkload::GetMatchPairCount() const {
  return static_cast<double>(data_->new_item_count * data_->user_count) / node_count_;
}

double NodeWorkload::GetSearchPairCount() const {
  return static_cast<double>(data_->query_count * data_->item_count) / node_count_;
}

RowSet NodeWorkload::ReadRegionItems(size_t first, size_t end, size_t stride, uint64_t first_id) const {
  const RowSet items = data_->ReadItems(first, end, stride);
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; const uint32_t region : regions_->LocateItems(items.vectors, runner_)) {
    if (region == region_) indices.push_back(index);
    ++index;
  }
  return SelectRows(items, indices, first_id);
}

void NodeWorkload::VisitItems(BatchVisitor visit) const {
  const size_t step = kBatchRowCount * group_size_;
  for (size_t first = 0, next_id = 0; first < data_->item_count; first += step) {
    const RowSet items =
        ReadRegionItems(first, std::min(data_->item_count, first + step), group_size_, next_id);
    next_id += items.ids.size();
    visit(items);
  }
}

void NodeWorkload::VisitBalls(BatchVisitor visit) const {
  const size_t step = kBatchRowCount * group_size_;
  for (size_t first = 0, next_id = 0; first < data_->user_count; first += step) {
    RowSet users = data_->ReadUsers(first, std::min(data_->user_count, first + step), group_size_);
    estimator_->EstimateBounds(users);
    const RowSet balls =
        SelectRows(users, regions_->FindCrossingBalls(GetAllRows(users), runner_)[region_], next_id);
    next_id += balls.ids.size();
    visit(balls);
  }
}

RowSet NodeWorkload::ReadNewItems() const {
  return ReadRegionItems(data_->item_count, data_->item_count + data_->new_item_count, 1, data_->item_count);
}

RowSet NodeWorkload::ReadQueries(size_t count, bool is_home) const {
  RowSet users = data_->ReadUsers(0, count);
  estimator_->EstimateBounds(users);
  const std::vector<uint32_t> home_regions = regions_->FindHomeRegions(users.vectors, runner_);
  std::vector<uint32_t> indices = regions_->FindCrossingBalls(GetAllRows(users), runner_)[region_];
  std::erase_if(indices, [&](uint32_t index) { return (home_regions[index] == region_) != is_home; });
  return SelectRows(users, indices, 0);
}

RowSet NodeWorkload::ReadHomeQueries() const { return ReadQueries(data_->query_count, true); }

RowSet NodeWorkload::ReadRemoteQueries() const { return ReadQueries(data_->query_count, false); }

RowSet NodeWorkload::ReadInitialQueries() const {
  const size_t round_size = size_t{Tuning().searches_per_round} * std::max(node_count_, 4U);
  RowSet queries = ReadQueries(std::min(data_->user_count, round_size), true);
  std::ranges::fill(queries.bounds, kUnbounded);
  return queries;
}

}  // namespace snapknn
