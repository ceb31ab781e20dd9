// DIR/cluster.json: the settings and processes of a local cluster.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/launcher/process.h"

namespace snapknn::launcher {

constexpr std::string_view kNodeRole = "node";
constexpr std::string_view kMetadataRole = "metadata";

struct ProcessEntry {
  std::string name;
  std::string role;
  ProcessId id;
  std::string data_directory;
  std::string log_file;
  std::string endpoint;  // RESP for a node, etcd's client listener for a metadata member.
  std::string peer_endpoint;
  std::string http_endpoint;  // For a metadata member, its supervisor's listener.
};

struct ClusterFile {
  uint32_t node_count = 0;
  uint32_t threads_per_node = 0;                // 0: the cores are divided among the nodes.
  std::map<std::string, std::string> settings;  // Flags of every node, such as "--k" with "50".
  std::string tls_ca_file;                      // Empty unless the cluster is secured.
  std::string password_file;                    // The admin password of a secured cluster.
  std::vector<ProcessEntry> processes;

  // Returns the `endpoint` of every process with `role`.
  std::vector<std::string> ListEndpoints(std::string_view role = kNodeRole) const;
};

// Returns nothing if the file does not exist. Throws Error(kInvalid) if it is malformed.
std::optional<ClusterFile> ReadClusterFile(const std::filesystem::path& directory);

// Replaces the file atomically. Omits the processes that have never been started.
void WriteClusterFile(const std::filesystem::path& directory, const ClusterFile& cluster);

}  // namespace snapknn::launcher
