#include "cli/config_flags.h"

#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <array>
#include <charconv>
#include <limits>

#include "base/byte_size.h"
#include "base/error.h"
#include "protocol/tuning.h"

namespace snapknn::cli {
namespace {

constexpr std::string_view kGroup = "Cluster settings";

struct DurationUnit {
  std::string_view suffix;
  int64_t milliseconds;
};

constexpr std::array<DurationUnit, 5> kDurationUnits{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"m", 60'000}, {"s", 1'000}, {"ms", 1}}};

uint32_t ParseHotItemLimit(std::string_view text) {
  uint32_t limit = kAutomaticHotItemLimit;
  if (text == "auto" || absl::SimpleAtoi(std::string(text), &limit)) return limit;
  throw Error(ErrorCode::kInvalid, "limit is '{}', but must be auto or a decimal integer from 0 to {}", text,
              kAutomaticHotItemLimit - 1);
}

std::optional<ShardHash> ParseShardHashFlag(std::string_view text) { return ParseShardHash(text); }

template <uint64_t kMinBytes>
uint64_t ParseLimit(std::string_view text) {
  const uint64_t byte_count = ParseByteSize(text);
  if (byte_count >= kMinBytes) return byte_count;
  throw Error(ErrorCode::kInvalid, "size is '{}', but must be at least {}", text, FormatByteSize(kMinBytes));
}

}  // namespace

std::chrono::milliseconds ParseDuration(std::string_view text) {
  if (text == "0") return {};
  int64_t count = -1;
  const char* suffix_start = std::from_chars(text.begin(), text.end(), count).ptr;
  for (const DurationUnit& unit : kDurationUnits) {
    if (std::string_view(suffix_start, text.end()) == unit.suffix && count >= 0 &&
        count <= std::numeric_limits<int64_t>::max() / unit.milliseconds) {
      return std::chrono::milliseconds(count * unit.milliseconds);
    }
  }
  throw Error(ErrorCode::kInvalid,
              "duration is '{}', but must be 0 or an integer followed by ms, s, m, h or d, such as 30s",
              text);
}

std::string FormatDuration(std::chrono::milliseconds duration) {
  if (duration.count() == 0) return "0";
  const auto unit = std::ranges::find_if(kDurationUnits, [&](const DurationUnit& candidate) {
    return duration.count() % candidate.milliseconds == 0;
  });
  return fmt::format("{}{}", duration.count() / unit->milliseconds, unit->suffix);
}

CLI::Option* AddDurationFlag(CLI::App& app, const std::string& name, std::chrono::milliseconds& duration,
                             const std::string& description) {
  return AddParsedFlag(app, name, duration, ParseDuration, description)
      ->type_name("DURATION")
      ->default_str(FormatDuration(duration));
}

void AddLimitFlags(CLI::App& app, uint64_t& memory_limit_bytes, uint64_t& disk_limit_bytes) {
  AddParsedFlag(app, "--memory-limit", memory_limit_bytes, ParseLimit<kMinMemoryLimitBytes>,
                "Memory per node, such as 850MB or 100GiB (default: from the cgroup or the machine)")
      ->type_name("SIZE");
  AddParsedFlag(app, "--disk-limit", disk_limit_bytes, ParseLimit<kMinDiskLimitBytes>,
                "Disk space per node (default: from the file system)")
      ->type_name("SIZE");
}

void AddConfigFlags(CLI::App& app, ClusterConfig& config) {
  const auto add_integer = [&](const std::string& name, auto& value, const std::string& description) {
    return app.add_option(name, value, description)->capture_default_str();
  };
  for (CLI::Option* flag : {
           add_integer("--dimension", config.space.dimension, "Components per vector, 1 to 1024"),
           add_integer("--k", config.k, "Items per user's list, 1 to 256"),
           AddParsedFlag(app, "--metric", config.space.metric, ParseMetric, "l2, inner_product or cosine")
               ->default_str(std::string(GetMetricName(config.space.metric))),
           AddDurationFlag(app, "--window", config.window,
                           "Lifetime of an item without an expire time, such as 7d; 0: unlimited"),
           add_integer("--exclusion-limit", config.exclusion_limit,
                       "Newest excluded items that a user keeps"),
           AddDurationFlag(app, "--snapshot-interval", config.snapshot_interval,
                           "Time between snapshots; 0: only on KNN.SNAPSHOT"),
           AddDurationFlag(app, "--failure-timeout", config.failure_timeout,
                           "Silence after which a node is replaced"),
           AddDurationFlag(
               app, "--erase-timeout", config.erase_timeout,
               "Time within which running nodes erase a deleted user, once no readable snapshot has it"),
           add_integer("--shard-count", config.shard_count, "Hash shards; 0: derived from the node count"),
           AddParsedFlag(app, "--shard-hash", config.shard_hash, ParseShardHashFlag,
                         "crc16, which Redis Cluster clients need, or splitmix64 (default: that of the "
                         "cluster; crc16 for a new one of at most 16384 shards)")
               ->default_str(config.shard_hash ? std::string(GetShardHashName(*config.shard_hash)) : ""),
           add_integer("--region-count", config.region_count, "Spatial regions; 0: chosen by the planner"),
           AddParsedFlag(app, "--hot-item-limit", config.hot_item_limit, ParseHotItemLimit,
                         "Most items that every node may hold to absorb viral topics; 0: none; auto: from "
                         "the item count and the memory limit")
               ->type_name("COUNT")
               ->default_str(config.hot_item_limit == kAutomaticHotItemLimit
                                 ? "auto"
                                 : std::to_string(config.hot_item_limit)),
           add_integer("--reserve", config.reserve, "List entries kept beyond k; -1: max(16, 4.5 sqrt(k))"),
       }) {
    flag->group(std::string(kGroup));
  }
}

CLI::Option* AddModelFlag(CLI::App& app, std::string& model) {
  return app
      .add_option("--model", model,
                  "The name of the cluster's embedding model, which each request with vectors must give")
      ->type_name("NAME")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
}

std::vector<std::string> FormatConfigArguments(const ClusterConfig& config) {
  ClusterConfig defaults = config;
  CLI::App app;
  AddConfigFlags(app, defaults);
  std::vector<std::string> arguments;
  for (const CLI::Option* flag : app.get_options()) {
    if (flag->get_group() == kGroup && !flag->get_default_str().empty())
      arguments.push_back(flag->get_name() + "=" + flag->get_default_str());
  }
  if (!config.model.empty()) arguments.push_back("--model=" + config.model);
  return arguments;
}

}  // namespace snapknn::cli
