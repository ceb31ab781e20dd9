// The settings that all nodes of a cluster share.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/shard_map.h"
#include "base/space.h"

namespace snapknn {

constexpr uint32_t kMaxDimension = 1024;
constexpr uint32_t kMaxK = 256;
constexpr size_t kMaxRequestBytes = 64 << 20;
constexpr size_t kMaxTokenBytes = 128;
constexpr size_t kMaxLookupUsers = 10'000;
constexpr size_t kMaxLookupReplyBytes = 16 << 20;
constexpr uint32_t kAutomaticHotItemLimit = UINT32_MAX;

struct ClusterConfig {
  // Fixed when the cluster is created. A node that is started with other values exits with an error.
  Space space;
  uint32_t k = 50;
  std::chrono::milliseconds window{0};  // 0: items without an expire time never expire.
  uint32_t exclusion_limit = 4096;      // A user keeps this many of its newest excluded item IDs.
  // Unset: that of an existing cluster, or GetDefaultShardHash for a new one.
  std::optional<ShardHash> shard_hash;
  std::string model;  // If it is not empty, each request with vectors must name it.

  // Used when the cluster is created, which waits for `node_count` nodes.
  uint32_t node_count = 1;
  uint32_t shard_count = 0;  // 0: derived from node_count.

  // The values of the node that is the coordinator apply.
  std::chrono::milliseconds snapshot_interval{30'000};  // 0: only on request.
  std::chrono::milliseconds failure_timeout{3'000};     // A node that is silent this long is replaced.
  // A deleted user's vector leaves every file within this time after no readable snapshot contains the user.
  std::chrono::milliseconds erase_timeout = std::chrono::hours(24);
  // 0: chosen by the planner, whose choice follows the data. A fixed count serves only to measure the
  // fan-out of other plans, or to test them (journal/design/partitioning.md).
  uint32_t region_count = 0;
  // The most items that every node may hold to absorb viral topics. 0 disables the mechanism.
  uint32_t hot_item_limit = kAutomaticHotItemLimit;
  // Entries that a search fetches beyond k. Negative: GetListLength chooses.
  int32_t reserve = -1;
};

// Throws Error(kInvalid) for a value outside its limits.
void ValidateConfig(const ClusterConfig& config);

// Returns the error for a request that names `model`, or none, on a cluster that has `cluster_model`.
// `parameter` is the caller's term for the name, such as "MODEL".
std::optional<Error> FindModelError(std::string_view parameter, std::optional<std::string_view> model,
                                    std::string_view cluster_model);

// Throws Error(kInvalid) if `config` has a model, which the nodes of `cluster_version` would not enforce.
void RequireModelSupport(const ClusterConfig& config, uint32_t cluster_version);

// Returns config.hot_item_limit, or if that is automatic, a limit that grows with a node's share of the
// items.
uint64_t GetHotItemLimit(const ClusterConfig& config, uint64_t item_count, size_t live_node_count);

// Returns k plus the reserve.
uint32_t GetListLength(const ClusterConfig& config);

}  // namespace snapknn
