#include "tools/launcher/cluster_layout.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/system_limits.h"
#include "metadata/supervisor/supervisor_config.h"
#include "net/tls.h"
#include "protocol/cluster_config.h"
#include "tools/launcher/certificates.h"
#include "tools/launcher/port_allocator.h"
#include "tools/launcher/resource_shares.h"

namespace snapknn::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultNodeCount = 3;
constexpr uint32_t kMetadataMemberCount = 3;
constexpr size_t kEndpointsPerProcess = 3;
constexpr const char* kShardHashFlag = "--shard-hash";
constexpr std::array<std::string_view, 8> kFixedSettings{"--model",           "--dimension", "--k",
                                                         "--metric",          "--window",    "--shard-count",
                                                         "--exclusion-limit", kShardHashFlag};
constexpr const char* kFailureTimeoutFlag = "--failure-timeout";
constexpr const char* kMemoryLimitFlag = "--memory-limit";
constexpr const char* kDiskLimitFlag = "--disk-limit";

// A process that shares a core with many others may not be scheduled for seconds, so default timeouts grow.
uint32_t GetTimeoutFactor(uint32_t node_count) {
  constexpr uint32_t kNodesPerCore = 4;
  constexpr uint32_t kMaxFactor = 10;
  return std::clamp(node_count / (kNodesPerCore * CountUsableCores()), 1U, kMaxFactor);
}

std::map<std::string, std::string> ParseSettings(const std::vector<std::string>& arguments) {
  std::map<std::string, std::string> settings;
  for (const std::string& argument : arguments)
    settings.insert(absl::StrSplit(argument, absl::MaxSplits('=', 1)));
  return settings;
}

std::string FormatLimit(uint64_t byte_count) { return fmt::format("{}B", byte_count); }

std::map<std::string, std::string> GetGivenSettings(const LaunchOptions& options) {
  std::map<std::string, std::string> settings = ParseSettings(options.config_arguments);
  if (options.memory_limit_bytes != 0) settings[kMemoryLimitFlag] = FormatLimit(options.memory_limit_bytes);
  if (options.disk_limit_bytes != 0) settings[kDiskLimitFlag] = FormatLimit(options.disk_limit_bytes);
  return settings;
}

uint32_t GetThreadsPerNode(const ClusterFile& cluster) {
  if (cluster.threads_per_node != 0) return cluster.threads_per_node;
  return std::max(CountUsableCores() / cluster.node_count, 1U);
}

ClusterFile CreateSettings(const LaunchOptions& options) {
  ClusterFile cluster{.node_count = options.node_count != 0 ? options.node_count : kDefaultNodeCount,
                      .threads_per_node = options.threads_per_node,
                      .settings = GetGivenSettings(options)};
  const auto failure_timeout = ClusterConfig().failure_timeout * GetTimeoutFactor(cluster.node_count);
  cluster.settings.emplace(kFailureTimeoutFlag, fmt::format("{}s", failure_timeout / 1s));
  cluster.settings.merge(ParseSettings(options.default_config_arguments));
  const auto shard_count = cluster.settings.find("--shard-count");
  cluster.settings.emplace(kShardHashFlag,
                           GetShardHashName(GetDefaultShardHash(
                               shard_count == cluster.settings.end() ? 0 : std::stoul(shard_count->second))));
  return cluster;
}

ClusterFile UpdateSettings(const fs::path& directory, const LaunchOptions& options, ClusterFile cluster) {
  const bool is_running = std::ranges::any_of(cluster.processes, [](const ProcessEntry& entry) {
    return entry.role == kNodeRole && GetProcessState(entry.id) != ProcessState::kExited;
  });
  const auto require_change = [&](std::string_view flag, const auto& value, const auto& old_value) {
    const bool is_fixed = std::ranges::count(kFixedSettings, flag) > 0;
    if (value == old_value || (!is_fixed && !is_running)) return;
    throw Error(
        ErrorCode::kInvalid, "{} is {}, but the cluster in {} has {}: {}", flag, value, directory.string(),
        old_value,
        is_fixed ? "it is fixed when a cluster is created" : "run `snapknn cluster down` to change it");
  };
  // A cluster of an earlier version lacks the newer settings.
  cluster.settings.merge(ParseSettings(options.default_config_arguments));
  for (const auto& [flag, value] : GetGivenSettings(options)) {
    // Release 0.6 has only this hash, and would refuse the flag after a rollback.
    if (flag == kShardHashFlag && !cluster.settings.contains(flag)) {
      require_change(flag, value, GetShardHashName(ShardHash::kSplitMix64));
      continue;
    }
    require_change(flag, value, cluster.settings.contains(flag) ? cluster.settings[flag] : "none");
    cluster.settings[flag] = value;
  }
  if (options.threads_per_node != 0) {
    require_change("--threads-per-node", options.threads_per_node, GetThreadsPerNode(cluster));
    cluster.threads_per_node = options.threads_per_node;
  }
  if (options.node_count != 0 && options.node_count < cluster.node_count) {
    throw Error(ErrorCode::kInvalid, "--nodes is {}, but the cluster in {} has {}: the count can only grow",
                options.node_count, directory.string(), cluster.node_count);
  }
  cluster.node_count = std::max(cluster.node_count, options.node_count);
  if (options.is_secure && cluster.tls_ca_file.empty()) {
    throw Error(ErrorCode::kInvalid, "--secure is given, but the cluster in {} was created without it",
                directory.string());
  }
  return cluster;
}

// The paths follow the directory, which may have been moved or copied since the last start.
void AssignPaths(const fs::path& directory, bool is_secure, ClusterFile& cluster) {
  for (ProcessEntry& entry : cluster.processes) {
    const fs::path data_directory = directory / entry.name;
    if (entry.data_directory != data_directory && GetProcessState(entry.id) != ProcessState::kExited) {
      throw Error(ErrorCode::kInvalid,
                  "{} was moved or copied while {} is running in {}: stop that cluster first",
                  directory.string(), entry.name, entry.data_directory);
    }
    entry.data_directory = data_directory;
    entry.log_file = directory / "logs" / (entry.name + ".log");
  }
  if (!is_secure) return;
  cluster.tls_ca_file = directory / "security" / net::kAuthorityFileName;
  cluster.password_file = GetPasswordFile(GetSecurityDirectory(cluster), "admin");
}

void AddMissingProcesses(ClusterFile& cluster) {
  const size_t old_count = cluster.processes.size();
  for (const auto& [role, count] :
       {std::pair(kMetadataRole, kMetadataMemberCount), std::pair(kNodeRole, cluster.node_count)}) {
    for (size_t index = cluster.ListEndpoints(role).size(); index < count; ++index) {
      cluster.processes.push_back({.name = fmt::format("{}-{}", role, index), .role = std::string(role)});
    }
  }
  const std::span added = std::span(cluster.processes).subspan(old_count);
  std::set<std::string> old_endpoints;  // Those of a stopped process are free.
  for (const ProcessEntry& entry : std::span(cluster.processes).first(old_count))
    old_endpoints.insert({entry.endpoint, entry.peer_endpoint, entry.http_endpoint});
  const std::vector<std::string> endpoints =
      AllocateEndpoints(kEndpointsPerProcess * added.size(), old_endpoints);
  for (auto next = endpoints.begin(); ProcessEntry & entry : added) {
    entry.endpoint = *next++;
    entry.peer_endpoint = *next++;
    entry.http_endpoint = *next++;
  }
}

}  // namespace

ClusterFile PlanCluster(const fs::path& directory, const LaunchOptions& options,
                        const std::optional<ClusterFile>& existing) {
  ClusterFile cluster = existing ? UpdateSettings(directory, options, *existing) : CreateSettings(options);
  AddMissingProcesses(cluster);
  AssignPaths(directory, options.is_secure || !cluster.tls_ca_file.empty(), cluster);
  return cluster;
}

std::vector<std::string> CreateProcessArguments(const ClusterFile& cluster, const ProcessEntry& entry) {
  std::vector<std::string> arguments{entry.role};
  const auto add_flag = [&](std::string_view flag, const auto& value) {
    arguments.push_back(fmt::format("{}={}", flag, value));
  };
  add_flag("--data-directory", entry.data_directory);
  add_flag("--listen", entry.endpoint);
  add_flag("--peer-listen", entry.peer_endpoint);
  const bool is_secure = !cluster.tls_ca_file.empty();
  const fs::path tls_directory = GetHostDirectory(GetSecurityDirectory(cluster), kLocalHost);
  if (is_secure) add_flag("--tls-directory", tls_directory.string());

  if (entry.role == kMetadataRole) {
    std::vector<std::string> members;
    for (const ProcessEntry& member : cluster.processes) {
      if (member.role == kMetadataRole) members.push_back(member.http_endpoint);
    }
    const auto election_timeout =
        metadata::SupervisorConfig().election_timeout * GetTimeoutFactor(cluster.node_count);
    add_flag("--supervisor-listen", entry.http_endpoint);
    add_flag("--members", absl::StrJoin(members, ","));
    add_flag("--election-timeout", fmt::format("{}ms", election_timeout.count()));
    return arguments;
  }
  add_flag("--http-listen", entry.http_endpoint);
  add_flag("--name", entry.name);
  add_flag("--failure-domain", entry.name);
  add_flag("--metadata", absl::StrJoin(cluster.ListEndpoints(kMetadataRole), ","));
  add_flag("--nodes", cluster.node_count);
  add_flag("--threads", GetThreadsPerNode(cluster));
  if (is_secure) add_flag("--credentials-file", (tls_directory / kCredentialsFileName).string());
  for (const auto& [flag, value] : cluster.settings) add_flag(flag, value);
  if (!cluster.settings.contains(kMemoryLimitFlag))
    add_flag(kMemoryLimitFlag, FormatLimit(GetMemoryUtilization(cluster)));
  if (!cluster.settings.contains(kDiskLimitFlag))
    add_flag(kDiskLimitFlag, FormatLimit(GetDiskUtilization(cluster, entry)));
  return arguments;
}

fs::path GetSecurityDirectory(const ClusterFile& cluster) {
  return fs::path(cluster.tls_ca_file).parent_path();
}

}  // namespace snapknn::launcher
