// The parameters of a benchmark. docs/benchmarks.md describes the method.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/benchmarking/label_workload.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn::benchmarking {

// One of `count` equal parts of the items, the users or the lookups. Several machines can send one each.
struct Part {
  uint32_t index = 0;
  uint32_t count = 1;
};

enum class RowKind : uint8_t { kItems, kUsers };

struct BenchOptions {
  uint64_t seed = 1;
  workload::Distribution distribution = workload::Distribution::kOverlapping;
  std::filesystem::path users_file;  // Both or neither. They replace `distribution`.
  std::filesystem::path items_file;
  FilterWorkload filters = FilterWorkload::kNone;

  // The user and item counts are `scale` times the full size. So are the change rates, except in a slice.
  double scale = 0.001;
  bool is_slice = false;
  // Each of these overrides one field of WorkloadSize.
  std::optional<uint64_t> user_count, item_count, insert_count, expiry_count, user_update_count,
      exclusion_count, consumer_count;
  std::optional<double> lookup_rate;

  std::vector<std::string> scenarios{"steady"};
  uint32_t snapshot_count = 10;  // Of a steady, sparse or sustained stage.
  uint32_t warmup_snapshot_count = 2;
  // With scheduled snapshots, a storm is sent this long before its cutoff, or half an interval if that is
  // less.
  std::chrono::milliseconds storm_lead_time{1000};
  bool uses_expire_times = false;
  uint64_t viral_item_count = 50'000;
  uint32_t viral_topic_count = 168;  // A window of 7 days holds this many hourly topics.
  uint64_t hot_item_limit = 0;       // This is the local cluster's limit, if a flag sets one.
  uint64_t identical_user_count = 100'000;
  // The load already has the fans and the sparse users, and they stay. This is off so that a steady scenario
  // has neither. Turn it on where searching the fans again for each scenario takes too long.
  bool keeps_roles = false;
  double fan_share = 1.0 / 15;
  double sparse_share = 0.075;
  double edge_share = 0.001;
  double zipf_exponent = 1;
  bool has_lookup_scores = false;

  Part part;                           // Of `loaded_rows` if that is set, and otherwise of the lookups.
  std::optional<RowKind> loaded_rows;  // If set, the run only writes its part of these.
  std::chrono::milliseconds lookup_duration{0};  // If positive, the run only sends lookups for this long.
  bool resumes = false;                          // The cluster already holds the load.
  std::vector<std::string> earlier_scenarios;    // These have run on that cluster, in whole or in part.

  uint32_t sample_size = 1000;  // 0 disables verification.
  uint32_t verify_period = 1;   // The first snapshot of a stage and the last of a scenario are verified too.
  std::filesystem::path sample_directory;  // If set, the samples are stored there and not verified.
  uint32_t thread_count = 8;               // For writing and for brute force.
  // Cross-checks network_bytes. Off, because the kernel also counts all other programs; turn it on in a
  // network namespace of its own (journal/design/measurements.md).
  bool counts_loopback = false;
};

struct WorkloadSize {
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  // Per snapshot.
  uint64_t insert_count = 0;
  uint64_t expiry_count = 0;
  uint64_t user_update_count = 0;
  uint64_t exclusion_count = 0;  // Only the scenario in which users consume items has exclusions.
  uint64_t consumer_count = 0;   // The users with the lowest IDs consume.
  double lookup_rate = 0;        // Per second.
};

// Applies the scale and the overrides. The change rates are per `snapshot_interval`, or per 30 s if it is 0.
// Throws Error(kInvalid) for a value outside its limits.
WorkloadSize ComputeWorkloadSize(const BenchOptions& options, std::chrono::milliseconds snapshot_interval);

}  // namespace snapknn::benchmarking
