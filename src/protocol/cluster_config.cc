#include "protocol/cluster_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace snapknn {
namespace {

constexpr size_t kMaxModelBytes = 128;

std::string EscapeModel(std::string_view model) {
  return absl::CEscape(std::string(model.substr(0, kMaxModelBytes + 1)));
}

void RequireRange(std::string_view name, int64_t value, int64_t minimum, int64_t maximum) {
  if (value < minimum || value > maximum) {
    throw Error(ErrorCode::kInvalid, "{} is {}, but must be from {} to {}", name, value, minimum, maximum);
  }
}

}  // namespace

void ValidateConfig(const ClusterConfig& config) {
  constexpr int64_t kMaxDurationMs = int64_t{100} * 365 * 24 * 3600 * 1000;
  RequireRange("dimension", config.space.dimension, 1, kMaxDimension);
  RequireRange("k", config.k, 1, kMaxK);
  RequireRange("window in ms", config.window.count(), 0, kMaxDurationMs);
  RequireRange("exclusion limit", config.exclusion_limit, 1, 1 << 20);
  RequireRange("erase timeout in ms", config.erase_timeout.count(), 1000, kMaxDurationMs);
  RequireRange("node count", config.node_count, 1, 4096);
  RequireRange("shard count", config.shard_count, 0, 32'768);
  if (config.shard_hash == ShardHash::kCrc16)
    RequireRange("shard count with --shard-hash crc16", config.shard_count, 0, kHashSlotCount);
  RequireRange("snapshot interval in ms", config.snapshot_interval.count(), 0, kMaxDurationMs);
  RequireRange("failure timeout in ms", config.failure_timeout.count(), 100, 600'000);
  RequireRange("region count", config.region_count, 0, 4096);
  RequireRange("reserve", config.reserve, -1, 1024);
  if (config.model.size() > kMaxModelBytes || !std::ranges::all_of(config.model, absl::ascii_isprint)) {
    throw Error(ErrorCode::kInvalid, "model is '{}', but must be at most {} printable ASCII characters",
                EscapeModel(config.model), kMaxModelBytes);
  }
}

std::optional<Error> FindModelError(std::string_view parameter, std::optional<std::string_view> model,
                                    std::string_view cluster_model) {
  if (cluster_model.empty() ? !model : model == cluster_model) return std::nullopt;
  return Error(ErrorCode::kInvalid, "{} is {}, but the cluster has {}", parameter,
               model ? fmt::format("'{}'", EscapeModel(*model)) : "missing",
               cluster_model.empty() ? "no model" : fmt::format("the model '{}'", cluster_model));
}

void RequireModelSupport(const ClusterConfig& config, uint32_t cluster_version) {
  constexpr uint32_t kFirstVersionWithModel = 8;
  if (config.model.empty() || cluster_version >= kFirstVersionWithModel) return;
  throw Error(ErrorCode::kInvalid,
              "--model is '{}', but the cluster has version {}, and so no model: only a cluster that release "
              "0.7.0 or later has created can have one",
              config.model, cluster_version);
}

uint64_t GetHotItemLimit(const ClusterConfig& config, uint64_t item_count, size_t live_node_count) {
  constexpr uint64_t kMinLimit = 250'000;
  constexpr size_t kMinItemsPerHotItem = 200;
  if (config.hot_item_limit != kAutomaticHotItemLimit) return config.hot_item_limit;
  return std::max(kMinLimit, item_count / std::max(kMinItemsPerHotItem, live_node_count));
}

// A list's length is about Poisson distributed. The default reserve is 3.5 standard deviations or more, which
// makes refills about 1% of the searches (journal/design/performance.md).
uint32_t GetListLength(const ClusterConfig& config) {
  const auto default_reserve = static_cast<int32_t>(std::max(16.0, std::ceil(4.5 * std::sqrt(config.k))));
  return config.k + (config.reserve < 0 ? default_reserve : config.reserve);
}

}  // namespace snapknn
