// The settings of `snapknn metadata`.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "net/address.h"

namespace snapknn::metadata {

constexpr size_t kMaxMemberCount = 7;

struct SupervisorConfig {
  std::filesystem::path data_directory;
  // The ports differ from those of the etcd.service that Debian's package starts.
  net::Address client_address{"127.0.0.1", 7379};      // etcd's listener for the nodes and supervisors.
  net::Address peer_address{"127.0.0.1", 7380};        // etcd's listener for the other members.
  net::Address supervisor_address{"127.0.0.1", 7381};  // The supervisor's listener for the other supervisors.
  std::string advertise_host;                          // Empty: the host of each listener.
  std::vector<std::string> members;                    // The advertised addresses of all supervisors.
  std::filesystem::path tls_directory;                 // Empty: no TLS.
  bool is_insecure = false;                            // Allows listeners beyond loopback without TLS.

  // A follower campaigns after one to two times this. The supervisor's own timeouts are multiples of it.
  std::chrono::milliseconds election_timeout{600};
  // etcd keeps old revisions for one to two times this, which must exceed the duration of a ReadAll.
  std::chrono::milliseconds history_retention{60'000};
  // etcd holds about this many log entries in memory, and a recovery copies them.
  uint32_t snapshot_entry_count = 10'000;
};

// Returns HOST:PORT at which others reach `listen_address`.
std::string GetAdvertisedAddress(const SupervisorConfig& config, const net::Address& listen_address);

// Returns the URL at which the other members reach this member's etcd.
std::string GetPeerUrl(const SupervisorConfig& config);

// Throws Error(kInvalid), naming the flag.
void ValidateSupervisorConfig(const SupervisorConfig& config);

}  // namespace snapknn::metadata
