#include "tools/launcher/readiness.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <array>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/use_future.hpp>
#include <deque>
#include <fstream>

#include "base/hash_slot.h"
#include "metadata/supervisor/supervisor_client.h"
#include "net/tls.h"
#include "protocol/read_setting.h"
#include "tools/client/client.h"
#include "tools/launcher/certificates.h"
#include "tools/launcher/cluster_layout.h"

namespace snapknn::launcher {
namespace {

namespace asio = boost::asio;

constexpr std::chrono::milliseconds kProbeTimeout = 2s;
constexpr size_t kLogTailLineCount = 8;

client::ClientOptions GetNodeClientOptions(const ClusterFile& cluster, const ProcessEntry& entry) {
  client::ClientOptions options = GetClientOptions(cluster);
  options.endpoints = {entry.endpoint};
  options.request_timeout = kProbeTimeout;
  options.retry_timeout = {};
  return options;
}

void ProbeNode(const ClusterFile& cluster, const ProcessEntry& entry) {
  client::Client client(GetNodeClientOptions(cluster, entry));
  const uint64_t snapshot = client.GetRecord().snapshot();
  const std::array<uint64_t, 1> user_ids{0};
  try {
    client.GetLists(user_ids);
  } catch (const Error& error) {
    // Only the fence's own refusal shows that the node is ready. Any other error may be one of the start.
    const auto refusal = FindReadRefusal(GetReadSetting(client.GetStatus()), GetIdSlot(user_ids[0]));
    if (!refusal || !absl::StrContains(error.what(), refusal->what())) throw;
    client.GetLists(user_ids, snapshot);
  }
}

void ProbeMetadataMember(const ClusterFile& cluster, const ProcessEntry& entry) {
  std::optional<asio::ssl::context> tls;
  if (!cluster.tls_ca_file.empty()) {
    tls = net::CreateMutualTlsContext(GetHostDirectory(GetSecurityDirectory(cluster), kLocalHost));
  }
  asio::io_context context;
  metadata::HttpConnection connection(context.get_executor(), net::ParseAddress(entry.http_endpoint),
                                      tls ? &*tls : nullptr);
  auto outcome =
      asio::co_spawn(context, metadata::RequireServingMember(connection, kProbeTimeout), asio::use_future);
  context.run();
  outcome.get();
}

}  // namespace

std::optional<std::string> ProbeProcess(const ClusterFile& cluster, const ProcessEntry& entry) {
  try {
    (entry.role == kNodeRole ? ProbeNode : ProbeMetadataMember)(cluster, entry);
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

bool IsNodeDrained(const ClusterFile& cluster, const ProcessEntry& entry) {
  if (entry.role != kNodeRole) return false;
  try {
    const pb::ClusterStatus status = client::Client(GetNodeClientOptions(cluster, entry)).GetStatus();
    return std::ranges::count(status.drained_nodes(), entry.name) > 0;
  } catch (const Error&) {
    return false;
  }
}

std::string ReadLogTail(const ProcessEntry& entry, uint64_t offset) {
  std::ifstream log(entry.log_file);
  log.seekg(offset);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return lines.empty() ? "  (no output)" : absl::StrJoin(lines, "\n");
}

}  // namespace snapknn::launcher
