// Follows the state that each snapshot must have, samples its lists, and verifies the samples.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <random>
#include <vector>

#include "base/parallel.h"
#include "protocol/cluster_config.h"
#include "tools/benchmarking/bench_options.h"
#include "tools/benchmarking/sample.h"

namespace snapknn::benchmarking {

// What one snapshot did to the lists. The shares are estimated from a uniform sample of users.
struct SampleStatistics {
  double changed_user_share = 0;
  double lost_neighbor_user_share = 0;
  double viral_user_share = 0;  // Users that list a viral item.
  double mean_last_score = 0;
  size_t user_count = 0;          // In the verified sample.
  size_t changed_user_count = 0;  // Of those, the ones chosen because the snapshot must change their lists.
};

// Reads `snapshot`, or by default the newest one. Throws Error(kInvalid) if a user is absent.
std::vector<client::UserList> ReadLists(client::Client& client, std::span<const uint64_t> user_ids,
                                        std::optional<uint64_t> snapshot = std::nullopt);

// Starts with the loaded state. Throws Error(kInvalid) when the cluster contradicts the expected state.
class SnapshotChecker {
 public:
  SnapshotChecker(const Dataset& dataset, const BenchOptions& options, const WorkloadSize& size,
                  const ClusterConfig& config, ParallelRunner& runner);

  void ApplyChange(const Change& change);
  // Makes `record` the current snapshot, which must contain exactly the applied changes. Compares its counts.
  void AdvanceSnapshot(const pb::SnapshotRecord& record);

  // Reads the lists of the current snapshot, for users of whom half are uniform and half are changed by it.
  // Returns nothing if newer snapshots have displaced it. With a sample directory, it stores the sample at
  // once, so that a run that fails later keeps it.
  std::optional<SampleStatistics> TakeSample(client::Client& client, const Change& change);

  // Verifies the samples since the previous call that are not stored. It is separate from TakeSample, so that
  // its CPU time does not disturb a measurement. Throws if none was taken.
  void FinishSamples();

 private:
  UserUpdate GetUser(uint64_t user_id) const;
  std::vector<float> ReadUsers(std::span<const uint64_t> user_ids) const;
  std::vector<uint64_t> ListUsers(uint64_t first_index, uint64_t count) const;
  bool HasLostNeighbor(const client::UserList& list) const;
  SampleStatistics EstimateShares(client::Client& client, std::span<const uint64_t> user_ids) const;
  std::vector<uint64_t> SelectChangedUsers(client::Client& client, std::span<const uint64_t> user_ids,
                                           std::span<const ItemInsert> inserts) const;

  const Dataset& dataset_;
  ClusterConfig config_;
  std::filesystem::path sample_directory_;
  size_t sample_size_;
  ParallelRunner& runner_;
  std::mt19937_64 random_;

  uint64_t snapshot_ = 0;
  LiveItems items_;
  std::vector<UserVersion> user_versions_;  // These are the loaded users, which are never deleted.
  absl::flat_hash_map<uint64_t, UserVersion> added_users_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> excluded_item_ids_;  // Each user's oldest is first.
  size_t sample_count_ = 0;                                                 // Since FinishSamples.
  std::vector<Sample> pending_samples_;
};

}  // namespace snapknn::benchmarking
