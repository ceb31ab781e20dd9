#include "index/code_index.h"

#include <numeric>

#include "base/hash.h"
#include "base/probe.h"
#include "base/scheduling.h"
#include "index/row_inserter.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

using RebuildPolicy = CodeTree::RebuildPolicy;

// Drops the empty trees and recomputes the fields that summarize the others.
void SummarizeTrees(Cluster& cluster) {
  std::erase_if(cluster.trees, [](const auto& entry) { return entry.second.GetRoot().row_count == 0; });
  cluster.radius = 0;
  cluster.max_tolerance = -kInfinity;
  cluster.row_count = 0;
  for (const auto& [key, tree] : cluster.trees) {
    cluster.radius =
        std::max(cluster.radius, (tree.GetMaxCodeLength() + tree.GetMaxErrors().back()) * tree.GetScale());
    cluster.max_tolerance = std::max(cluster.max_tolerance, tree.GetRoot().box.max_tolerance);
    cluster.row_count += tree.GetRoot().row_count;
  }
}

}  // namespace

ClusterOptions CodeIndex::GetClusterOptions() const {
  return {kernel::PointShape::FitDimension(space_.dimension), kernel_->row_limits, kind_ == RowKind::kItem};
}

void CodeIndex::ApplyChanges(RowTable& table) {
  const std::vector<RowId> rows = table.TakeChangedRows();
  if (table.GetStore().GetRowCount() == 0) model_.reset();
  if (model_) model_->locator.SetRowIdLimit(table.GetStore().GetRowIdLimit());
  bool has_removed_rows = false;
  for (const RowId row : rows) {
    CountIterationAndYield();
    if (!model_ || !model_->locator.IsIndexed(row)) {
      if (table.IsLive(row)) new_rows_.push_back(row);
    } else if (table.IsLive(row)) {
      model_->locator.SetViews(row, table.GetViews(row));
    } else {
      model_->locator.RemoveRow(row);
      has_removed_rows = true;
    }
  }
  if (!has_removed_rows) return;
  ParallelRunner serial_runner;
  RebuildNodes(RebuildPolicy::kRequired, serial_runner);
  dense_samples_.clear();
}

void CodeIndex::IndexNewRows(const RowTable& table, ParallelRunner& runner) {
  constexpr float kMaxDistanceGrowth = 1.12F;
  constexpr size_t kMaxDenseNestingDepth = 4;
  std::vector<RowId> rows = std::exchange(new_rows_, {});
  if (!std::ranges::is_sorted(rows)) std::ranges::sort(rows);
  rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  std::erase_if(rows, [&](RowId row) { return !table.IsLive(row); });
  if (rows.empty()) return;

  const size_t row_count = table.GetStore().GetRowCount();
  if (model_) model_->inserted_row_count += rows.size();
  const bool needs_fit = NeedsFit(row_count);
  if (needs_fit) {
    rows.resize(table.GetStore().GetRowIdLimit());
    std::iota(rows.begin(), rows.end(), 0);
    std::erase_if(rows, [&](RowId row) { return !table.IsLive(row); });
    FitModel(table, rows, runner);
    model_->fitted_row_count = row_count;
    model_->fitted_distance = InsertRows(table, rows, runner);
    model_->fitted_background_share =
        static_cast<double>(GetClusterSet().GetClusters().front().row_count) / row_count;
  } else if (InsertRows(table, rows, runner) > kMaxDistanceGrowth * model_->fitted_distance) {
    model_->drifted_row_count += rows.size();
  }
  for (size_t depth = 0; depth <= kMaxDenseNestingDepth; ++depth) {
    RebuildNodes(needs_fit ? RebuildPolicy::kChanged : RebuildPolicy::kUseful, runner);
    if (depth == kMaxDenseNestingDepth || (rows = CreateDenseClusters(table)).empty()) break;
    InsertRows(table, rows, runner);
  }
  dense_samples_.clear();
}

bool CodeIndex::NeedsFit(size_t row_count) const {
  // From this size on, the training sample no longer grows with the index, so growth alone needs no new fit.
  constexpr size_t kFullSampleRowCount = 400'000;
  constexpr size_t kMaxTurnoverCount = 8;
  constexpr size_t kRowsPerOutlier = 16;
  constexpr size_t kMinOutlierCount = 16384;
  if (!model_) return true;
  const Model& model = *model_;
  if (model.fitted_row_count < kFullSampleRowCount && row_count >= 2 * model.fitted_row_count) return true;
  if (model.inserted_row_count >= kMaxTurnoverCount * row_count) return true;
  const double outlier_count =
      GetClusterSet().GetClusters().front().row_count - model.fitted_background_share * row_count;
  const size_t max_outlier_count = kMinOutlierCount + row_count / kRowsPerOutlier;
  if (outlier_count > max_outlier_count) return model.inserted_row_count > row_count / kRowsPerOutlier;
  return 2 * model.inserted_row_count >= row_count &&
         (3 * row_count < model.fitted_row_count || 2 * model.drifted_row_count >= row_count);
}

void CodeIndex::FitModel(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner) {
  // The old codes are freed first, so that a fit needs little more memory than the index.
  model_.reset();
  std::vector<RowId> sampled_rows(GetTrainingSampleSize(rows.size()));
  for (size_t index = 0; index < sampled_rows.size(); ++index)
    sampled_rows[index] = rows[index * rows.size() / sampled_rows.size()];
  std::optional<StoredRows> sample(std::in_place, table, sampled_rows, space_, kind_);
  CoordinateTransform transform(space_, kind_, sample->vectors, sample->bound_distances, rows.size());
  const RowPoints points = std::exchange(sample, std::nullopt)->MapRows(transform);
  ClusterSet cluster_set(transform.GetShape(),
                         TrainClusters(points, rows.size(), GetClusterOptions(), runner));
  model_.reset(new Model{.transform = std::move(transform), .cluster_set = std::move(cluster_set)});
  model_->locator.SetRowIdLimit(table.GetStore().GetRowIdLimit());
}

float CodeIndex::InsertRows(const RowTable& table, std::span<const RowId> rows, ParallelRunner& runner) {
  constexpr size_t kRunRowCount = 256;
  constexpr size_t kMinBatchRowCount = 32768;
  constexpr size_t kMaxBatchCount = 256;
  constexpr size_t kRotatedRowsPerInsertedRow = 4;
  // The first batch decides the upper splits of new trees, so each batch consists of random runs of the rows.
  // A run is one sequential read if the rows are spilled.
  std::vector<size_t> runs((rows.size() + kRunRowCount - 1) / kRunRowCount);
  std::iota(runs.begin(), runs.end(), 0);
  std::ranges::sort(runs, {}, MixBits);
  RowInserter inserter(table, GetTransform(), *kernel_, model_->cluster_set, model_->locator);
  std::vector<RowId> batch;
  std::vector<float> distances;
  for (const size_t run : runs) {
    const auto first = rows.begin() + run * kRunRowCount;
    batch.insert(batch.end(), first, first + std::min<size_t>(kRunRowCount, rows.end() - first));
    if (batch.size() < std::max(kMinBatchRowCount, rows.size() / kMaxBatchCount) && run != runs.back())
      continue;
    distances.push_back(inserter.InsertBatch(batch, runner));
    RebuildNodes(RebuildPolicy::kRequired, runner);
    // The budget spreads the work if many clusters become large at once.
    batch = RotateClusters(table, kRotatedRowsPerInsertedRow * batch.size(), runner);
    if (batch.empty()) continue;
    inserter.InsertBatch(batch, runner);
    RebuildNodes(RebuildPolicy::kRequired, runner);
    batch.clear();
  }
  return FindQuantile(distances, 0.5);
}

std::vector<RowId> CodeIndex::RotateClusters(const RowTable& table, size_t row_budget,
                                             ParallelRunner& runner) {
  const size_t min_row_count =
      tuning_.min_rows_per_component * ClusterRotation::GetComponentCount(GetTransform().GetPointWidth());
  std::vector<Cluster*> clusters;
  size_t row_count = 0;
  // The background cluster gets the queries of all clusters, which the global components suit best.
  for (Cluster& cluster : model_->cluster_set.GetClusters().subspan(1)) {
    if (cluster.is_rotation_tested || cluster.row_count < min_row_count || row_count >= row_budget) continue;
    cluster.is_rotation_tested = true;
    clusters.push_back(&cluster);
    row_count += cluster.row_count;
  }
  std::vector<std::vector<RowId>> cluster_rows(clusters.size());
  std::vector<std::optional<Cluster>> replacements(clusters.size());
  runner.RunTasks(clusters.size(), [&](size_t index) {
    for (const auto& [key, tree] : clusters[index]->trees) tree.ListRows(cluster_rows[index]);
    std::vector<RowId> sample = cluster_rows[index];
    const auto end = sample.begin() + std::min(sample.size(), ClusterRotation::kSampleSize);
    std::ranges::partial_sort(sample, end, {}, MixBits);
    replacements[index] = CreateRotatedCluster(
        *clusters[index], StoredRows(table, {sample.begin(), end}, space_, kind_).MapRows(GetTransform()),
        GetClusterOptions());
  });
  std::vector<RowId> rows;
  for (size_t index = 0; index < clusters.size(); ++index) {
    if (!replacements[index]) continue;
    CountProbe("cluster_rotated");
    rows.insert(rows.end(), cluster_rows[index].begin(), cluster_rows[index].end());
    *clusters[index] = std::move(*replacements[index]);
  }
  std::ranges::sort(rows);
  return rows;
}

void CodeIndex::RebuildNodes(RebuildPolicy policy, ParallelRunner& runner) {
  struct Task {
    size_t cluster;
    CodeTree* tree;
    TreeNode* node;
    std::vector<std::vector<RowId>> dense_samples;
  };
  const std::span<Cluster> clusters = model_->cluster_set.GetClusters();
  std::vector<Task> tasks;
  for (size_t cluster = 0; cluster < clusters.size(); ++cluster) {
    for (auto& [key, tree] : clusters[cluster].trees) {
      for (TreeNode* node : tree.RefreshNodes(policy)) tasks.push_back({cluster, &tree, node});
    }
  }
  runner.RunTasks(tasks.size(), [&](size_t index) {
    tasks[index].dense_samples = tasks[index].tree->RebuildNode(*tasks[index].node);
  });
  for (Task& task : tasks) {
    for (std::vector<RowId>& rows : task.dense_samples)
      dense_samples_.push_back({task.cluster, task.tree->GetScale(), std::move(rows)});
  }
  for (Cluster& cluster : clusters) {
    SummarizeTrees(cluster);
    // A sample that starts late is too small, which only makes the guesses larger.
    cluster.has_sample |= kind_ == RowKind::kItem && cluster.row_count >= kMinSampledClusterSize;
  }
}

std::vector<RowId> CodeIndex::CreateDenseClusters(const RowTable& table) {
  // Every query is compared with every center, so their number is limited.
  constexpr size_t kMaxClusterCount = 4096;
  constexpr float kMinScaleRatio = 4;
  const ClusterOptions options = GetClusterOptions();
  const std::span<const Cluster> clusters = GetClusterSet().GetClusters();
  const size_t used_count =
      std::ranges::count_if(clusters, [](const Cluster& cluster) { return cluster.row_count > 0; });
  std::vector<Cluster> new_clusters;
  std::vector<RowId> rows;
  for (const DenseSample& sample : std::exchange(dense_samples_, {})) {
    if (used_count + new_clusters.size() >= kMaxClusterCount) break;
    const Cluster& source = clusters[sample.cluster];
    Cluster cluster =
        CreateDenseCluster(StoredRows(table, sample.rows, space_, kind_).MapRows(GetTransform()), options);
    const auto contains_center = [&](const Cluster& other) {
      return kernel::MeasureResidual({options.shape, cluster.center.data(), other.center.data()},
                                     options.limits)
                 .length <= other.max_distance;
    };
    if (kMinScaleRatio * cluster.base_scale > sample.scale || cluster.max_distance >= source.max_distance ||
        std::ranges::any_of(new_clusters, contains_center))
      continue;
    ResidualBuffer buffer;
    const kernel::Residual residual = source.ComputeResidual(options.shape, cluster.center.data(), buffer);
    const size_t first = rows.size();
    for (const auto& [key, tree] : source.trees) tree.ListRowsNear(residual, cluster.max_distance, rows);
    for (const RowId row : std::span(rows).subspan(first)) model_->locator.RemoveRow(row);
    new_clusters.push_back(std::move(cluster));
  }
  if (!new_clusters.empty()) model_->cluster_set.AddClusters(std::move(new_clusters));
  std::ranges::sort(rows);
  return rows;
}

}  // namespace snapknn::index
