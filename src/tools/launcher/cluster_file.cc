#include "tools/launcher/cluster_file.h"

#include <absl/strings/str_join.h>

#include <boost/json.hpp>
#include <fstream>

#include "base/error.h"
#include "tools/formats/output_file.h"

namespace snapknn::launcher {
namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 1;
constexpr std::string_view kFileName = "cluster.json";

// Each Visit function lists the fields once, for both reading and writing.
void VisitEntry(auto& entry, const auto& visit) {
  visit("name", entry.name);
  visit("role", entry.role);
  visit("pid", entry.id.pid);
  visit("data_directory", entry.data_directory);
  visit("endpoint", entry.endpoint);
  visit("http_endpoint", entry.http_endpoint);
  visit("peer_endpoint", entry.peer_endpoint);
  visit("log_file", entry.log_file);
  visit("start_id", entry.id.start_id);
}

void VisitSettings(auto& cluster, const auto& visit) {
  visit("node_count", cluster.node_count);
  visit("threads_per_node", cluster.threads_per_node);
  visit("settings", cluster.settings);
  visit("tls_ca_file", cluster.tls_ca_file);
  visit("password_file", cluster.password_file);
}

auto CreateReader(const json::value& object) {
  return [&object]<typename T>(std::string_view name, T& field) {
    const json::value* value = object.as_object().if_contains(name);
    if (value == nullptr) throw Error(ErrorCode::kInvalid, "field '{}' is missing", name);
    field = json::value_to<T>(*value);
  };
}

auto CreateWriter(json::object& object) {
  return [&object](std::string_view name, const auto& field) { object[name] = json::value_from(field); };
}

}  // namespace

std::vector<std::string> ClusterFile::ListEndpoints(std::string_view role) const {
  std::vector<std::string> endpoints;
  for (const ProcessEntry& entry : processes) {
    if (entry.role == role) endpoints.push_back(entry.endpoint);
  }
  return endpoints;
}

std::optional<ClusterFile> ReadClusterFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    std::ifstream stream(path);
    const json::value root = json::parse(std::string(std::istreambuf_iterator<char>(stream), {}));
    int version = 0;
    CreateReader(root)("version", version);
    if (version != kFormatVersion) {
      throw Error(ErrorCode::kInvalid, "version is {}, but must be {}", version, kFormatVersion);
    }
    ClusterFile cluster;
    VisitSettings(cluster, CreateReader(root));
    for (const json::value& entry : root.at("processes").as_array()) {
      VisitEntry(cluster.processes.emplace_back(), CreateReader(entry));
    }
    return cluster;
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalid, "cannot read {}: {}", path.string(), error.what());
  }
}

void WriteClusterFile(const std::filesystem::path& directory, const ClusterFile& cluster) {
  json::object settings{{"version", kFormatVersion}};
  VisitSettings(cluster, CreateWriter(settings));
  std::string header = json::serialize(settings);
  header.pop_back();  // The object continues with one line per process.

  std::vector<std::string> lines;
  for (const ProcessEntry& entry : cluster.processes) {
    json::object object;
    VisitEntry(entry, CreateWriter(object));
    if (entry.id.pid != 0) lines.push_back(json::serialize(object));
  }
  formats::OutputFile file(directory / kFileName);
  file.AppendBytes(fmt::format("{},\n\"processes\":[\n  {}\n]}}\n", header, absl::StrJoin(lines, ",\n  ")));
  file.Commit();
}

}  // namespace snapknn::launcher
