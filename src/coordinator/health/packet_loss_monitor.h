// Reports a node whose link keeps losing packets. Such a node passes any single ping or speed test by
// chance, but each round has enough messages to wait for several retransmissions.
#pragma once

#include "coordinator/health/link_tester.h"
#include "coordinator/health/quarantine_policy.h"

namespace snapknn::coordinator {

class PacketLossMonitor {
 public:
  PacketLossMonitor(const Term& term, const Membership& membership, QuarantinePolicy& policy, rpc::Rpc& rpc,
                    LinkTester& links, const pb::NodeLoad& median_load)
      : term_(term),
        membership_(membership),
        policy_(policy),
        rpc_(rpc),
        links_(links),
        median_load_(median_load) {}

  // Tests both ends of the coordinator's connection with the most retransmissions, until the term ends.
  Task<> RunTests();

 private:
  struct Peer {
    pb::Member process;
    uint64_t retransmission_count;  // Since the previous call of RankPeers.
  };

  // Returns the other live nodes, with the most retransmissions first and otherwise in random order.
  std::vector<Peer> RankPeers();
  Task<> TestNode(pb::Member process, std::vector<pb::Member> peers);

  const Term& term_;
  const Membership& membership_;
  QuarantinePolicy& policy_;
  rpc::Rpc& rpc_;
  LinkTester& links_;
  const pb::NodeLoad& median_load_;
  std::map<uint64_t, uint64_t> retransmission_totals_;  // By the incarnation of each peer.
};

}  // namespace snapknn::coordinator
