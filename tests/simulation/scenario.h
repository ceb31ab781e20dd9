// What a seed decides before its simulation starts.
#pragma once

#include <set>
#include <string>

#include "protocol/cluster_config.h"
#include "protocol/tuning.h"
#include "simulation/random.h"

namespace snapknn::simulation {

enum class Distribution : uint8_t {
  kClusters,     // Separated topics, so that regions prune.
  kIsotropic,    // Nothing prunes.
  kLattice,      // Small integers, so that ties are common.
  kUnevenNorms,  // Clusters whose norms span six orders of magnitude.
  kLargeOffset,  // Clusters far from the origin.
  kOneHot,       // Unit vectors on the axes, so that nearly all scores tie.
};

enum class Fault : uint8_t {
  kKill,
  kKillAtFaultPoint,
  kPowerLoss,
  kPowerLossEverywhere,
  kGracefulStop,
  kPause,
  kSlowMachine,
  kSteadilySlowMachine,
  kPartition,
  kOneWayPartition,
  kCutLinks,
  kFlakyNetwork,
  kRedirectedAddress,
  kDuplicateAddress,
  kEmptyDisk,
  kOldDisk,
  kCorruptFiles,
  kFullDisk,
  kFailingDisk,
  kFailingScratchFile,
  kHungDisk,
  kSlowDisk,
  kUnreadableDisk,
  kUnreachableNode,
  kForeignDirectory,
  kEmptyDirectoriesEverywhere,
  kWrongWallClock,
  kMetadataOutage,
  kFlakyMetadata,
  kUpgrade,
  kAddNode,
  kDrainNode,
  kReplan,
};
constexpr size_t kFaultCount = static_cast<size_t>(Fault::kReplan) + 1;

std::string_view GetFaultName(Fault fault);

struct Scenario {
  ClusterConfig config;
  Tuning tuning;
  size_t failure_domain_count;
  Duration max_network_latency;
  Duration background_job_delay{};  // With it, rounds and faults happen during the loads of shards.
  Duration max_job_duration;
  uint64_t max_cache_bytes =
      UINT64_MAX;  // Each node's cache budget varies between 0 and this, unless it is unlimited.
  size_t cache_chunk_bytes = 4096;

  Distribution distribution;
  size_t user_id_count;  // The workload draws from this many IDs.
  size_t item_id_count;
  bool has_explicit_cutoff_times;  // Every snapshot request sets a time on a clock that is a day behind.
  bool has_bursts;
  bool has_mass_expiry;
  bool has_exports;
  bool has_exclusions;
  bool has_item_updates;
  bool starts_with_previous_release = false;  // Fault::kUpgrade then activates the newest cluster version.
  bool has_labels = false;
  bool has_sources;
  bool has_searches;
  bool has_change_readers;
  bool has_interval_changes;
  bool has_read_fences = false;
  Duration mean_write_gap;

  std::set<Fault> faults;  // Each seed enables a subset, so that no fault always hides another.
  Duration mean_fault_gap;
  Duration fault_phase_duration;
  bool has_erasure_phase;
  bool has_long_idle_phase;  // Outlasts the request tokens and the exported snapshots.
  bool has_metadata_rollback;
  bool has_slow_rounds_phase;  // A steady load meets rounds with a large fixed cost.
};

Scenario DrawScenario(Random& random);
std::string DescribeScenario(const Scenario& scenario);

}  // namespace snapknn::simulation
