#include "metadata/supervisor/supervisor_config.h"

#include <absl/strings/str_join.h>

#include <boost/asio/ip/address.hpp>
#include <set>

#include "base/error.h"
#include "base/runtime.h"

namespace snapknn::metadata {
namespace {

constexpr std::chrono::milliseconds kMinElectionTimeout = 100ms;
constexpr std::chrono::milliseconds kMaxElectionTimeout = 50s;  // etcd's limit.

void ValidateListener(const SupervisorConfig& config, std::string_view flag, const net::Address& address) {
  boost::system::error_code error;
  boost::asio::ip::make_address(address.host, error);
  if (error || address.port == 0) {
    throw Error(ErrorCode::kInvalid, "{} is {}, but must be an IP address with a port other than 0", flag,
                net::FormatAddress(address));
  }
  if (!config.is_insecure) {
    net::RequireSecureListener(flag, address, config.tls_directory.empty() ? "--tls-directory" : "");
  }
  if (net::IsWildcardHost(address.host) && config.advertise_host.empty()) {
    throw Error(ErrorCode::kInvalid, "{} is {}, which other machines cannot connect to: add --advertise-host",
                flag, net::FormatAddress(address));
  }
}

void ValidateMembers(const SupervisorConfig& config) {
  const std::set<std::string> members(config.members.begin(), config.members.end());
  const std::string text = absl::StrJoin(config.members, ",");
  for (const std::string& member : members) net::ParseAddress(member);
  if (members.size() != config.members.size() || members.size() % 2 == 0 ||
      members.size() > kMaxMemberCount) {
    throw Error(ErrorCode::kInvalid, "--members is '{}', but must list 1, 3, 5 or 7 distinct addresses",
                text);
  }
  if (const std::string own = GetAdvertisedAddress(config, config.supervisor_address);
      !members.contains(own)) {
    throw Error(ErrorCode::kInvalid,
                "--members is '{}', but must include this member's address {} (from --advertise-host and "
                "--supervisor-listen)",
                text, own);
  }
}

}  // namespace

std::string GetAdvertisedAddress(const SupervisorConfig& config, const net::Address& listen_address) {
  return net::FormatAddress(
      {config.advertise_host.empty() ? listen_address.host : config.advertise_host, listen_address.port});
}

std::string GetPeerUrl(const SupervisorConfig& config) {
  return "https://" + GetAdvertisedAddress(config, config.peer_address);
}

void ValidateSupervisorConfig(const SupervisorConfig& config) {
  ValidateListener(config, "--listen", config.client_address);
  ValidateListener(config, "--peer-listen", config.peer_address);
  ValidateListener(config, "--supervisor-listen", config.supervisor_address);
  ValidateMembers(config);
  if (config.election_timeout < kMinElectionTimeout || config.election_timeout > kMaxElectionTimeout) {
    throw Error(ErrorCode::kInvalid, "--election-timeout is {}ms, but must be {}ms to {}ms",
                config.election_timeout.count(), kMinElectionTimeout.count(), kMaxElectionTimeout.count());
  }
  if (config.history_retention < 1s) {
    throw Error(ErrorCode::kInvalid, "--history-retention is {}ms, but must be at least 1s",
                config.history_retention.count());
  }
  if (config.snapshot_entry_count == 0) {
    throw Error(ErrorCode::kInvalid, "--snapshot-entry-count is 0, but must be at least 1");
  }
}

}  // namespace snapknn::metadata
