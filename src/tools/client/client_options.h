// How a client reaches a cluster.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/api.pb.h"
#include "tools/client/cluster_identity.h"

namespace snapknn::client {

struct ClientOptions {
  std::vector<std::string> endpoints;  // HOST:PORT of any nodes of one cluster. An IPv6 host is in brackets.
  std::string password;                // If it is empty, the client sends no AUTH.
  std::string tls_ca_file;             // This is the cluster's ca.pem. If it is empty, TLS is off.
  std::string tls_authority;  // The contents of such a file. If it is not empty, it replaces the file.
  std::string model;  // If it is not empty, the cluster must have it, and writes and vector searches name it.
  bool checks_cluster_id = true;               // The check needs a password on a secured cluster.
  std::optional<pb::WriteRequest::Load> load;  // The LOAD clause of every write.

  // The limit on one attempt, after which the client fails over to the next endpoint.
  std::chrono::milliseconds request_timeout{30'000};
  // If nonzero, an attempt also fails once the node's machine has acknowledged nothing for this long. It is
  // off because a node that stops reading under backpressure would then look like a lost one.
  std::chrono::milliseconds silence_timeout{0};
  // How long after its first failure a call is still retried.
  std::chrono::milliseconds retry_timeout{120'000};
  // Whether a write that gets BUSY is retried beyond retry_timeout while a join or a replan advances.
  bool waits_for_join = true;
  // How long after an attempt that may have been applied a write is still retried. The cluster remembers a
  // request token for 600 s, so a later retry could apply the write twice.
  std::chrono::milliseconds unknown_write_retry_timeout{500'000};
  // No command is sent after this time. It is for a write that an earlier process may have sent.
  std::chrono::system_clock::time_point resend_deadline = std::chrono::system_clock::time_point::max();
  // If set, it receives a message, at most once per call, when a call has been failing for several seconds.
  std::function<void(const std::string&)> report_retries;

  // Copies of the options share this object, so all of their connections must reach the same cluster.
  std::shared_ptr<ClusterIdentity> identity = std::make_shared<ClusterIdentity>();
};

}  // namespace snapknn::client
