// Verifies the keys of a running etcd by their checksums, and compares them with those of the other members.
//
// Raft replicates requests, and each member evaluates them alone. So nothing in etcd notices a member whose
// database has diverged.
#pragma once

#include "metadata/etcd_client.h"
#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata {

struct VerificationOptions {
  bool is_learner = false;         // A learner answers no linearizable read, so it may lag.
  bool compares_all_keys = false;  // Otherwise only the heads are compared, whose checksums cover the rows.
  EtcdCallOptions call_options;
};

// Reads every key of `own_etcd`, and compares one revision with each of `peers`. Throws Error if `own_etcd`
// does not answer. `tls` may be null.
Task<VerificationResult> VerifyReplica(Runtime& runtime, EtcdClient& own_etcd, std::vector<MemberState> peers,
                                       boost::asio::ssl::context* tls, VerificationOptions options);

// Returns whether a call to etcd's JSON gateway is one that VerifyReplica makes to a peer.
// Nodes make no such call.
bool IsComparisonRead(std::string_view path, std::string_view body);

}  // namespace snapknn::metadata
