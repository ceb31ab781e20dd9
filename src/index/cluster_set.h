// The clusters of an index, and the searches among their centers.
#pragma once

#include "index/cluster.h"
#include "index/coordinate_transform.h"
#include "kernel/linear_map.h"

namespace snapknn::index {

// A set of pairs of a query and a cluster.
class ClusterSelection {
 public:
  static constexpr size_t kQueriesPerWord = 64;

  ClusterSelection(size_t query_count, size_t cluster_count)
      : words_per_cluster_((query_count + kQueriesPerWord - 1) / kQueriesPerWord),
        words_(words_per_cluster_ * cluster_count) {}

  // Calls may run concurrently for queries in different words.
  void AddPair(size_t query, size_t cluster) {
    words_[cluster * words_per_cluster_ + query / kQueriesPerWord] |= uint64_t{1} << query % kQueriesPerWord;
  }
  void RemovePair(size_t query, size_t cluster) {
    words_[cluster * words_per_cluster_ + query / kQueriesPerWord] &=
        ~(uint64_t{1} << query % kQueriesPerWord);
  }
  size_t CountQueries(size_t cluster) const;
  std::vector<uint32_t> ListQueries(size_t cluster) const;

 private:
  size_t words_per_cluster_;
  std::vector<uint64_t> words_;
};

class ClusterSet {
 public:
  // The first cluster must accept any row.
  ClusterSet(kernel::PointShape shape, std::vector<Cluster> clusters);

  // The caller may change anything but the centers.
  std::span<Cluster> GetClusters() { return clusters_; }
  std::span<const Cluster> GetClusters() const { return clusters_; }
  // Adds `clusters`, and removes the empty ones among those that earlier calls have added.
  void AddClusters(std::vector<Cluster> clusters);

  // Returns for each point the cluster with the smallest max_distance that accepts it, and among those the
  // nearest.
  std::vector<uint32_t> AssignRows(std::span<const float> points) const;
  // Returns for each point the cluster with the nearest center, among those that have rows.
  std::vector<uint32_t> FindNearestClusters(std::span<const float> points) const;
  // Selects the pairs for which the cluster's bounding sphere leaves a hit possible.
  ClusterSelection SelectQueries(const QueryPoints& queries, ParallelRunner& runner) const;

 private:
  // Receives a point's index, and a value for each cluster that is at most their squared distance minus
  // `offset`.
  using DistanceVisitor = absl::FunctionRef<void(size_t index, const float* distances, float offset)>;

  void UpdateCenterDistances();
  float GetDistanceError() const { return 0x1p-22F * static_cast<float>(shape_.GetWidth() + 8); }
  void VisitCenterDistances(std::span<const float> points, DistanceVisitor visit) const;

  kernel::PointShape shape_;
  std::vector<Cluster> clusters_;
  size_t trained_cluster_count_;
  kernel::LinearMap center_distances_;
};

}  // namespace snapknn::index
