// Has nodes ping each other, to find those that reach the coordinator but not all of their peers.
#pragma once

#include "coordinator/membership/node_fault.h"
#include "coordinator/state/failure_scores.h"
#include "protocol/control.pb.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

class LinkTester {
 public:
  struct LossLimits {
    uint32_t max_ping_count;
    size_t min_lossy_link_count;
  };

  static constexpr size_t kLossTestPeerCount = 2;
  // Admission is stricter than quarantine, so that a node near the threshold does not alternate.
  static constexpr LossLimits kQuarantineLossLimits{100, kLossTestPeerCount};
  static constexpr LossLimits kProbationLossLimits{100, 1};
  static constexpr LossLimits kArrivalLossLimits{20, 1};

  LinkTester(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop)
      : runtime_(runtime), rpc_(rpc), stop_(std::move(stop)) {}

  // Tests both directions between `process` and each of `peers`. The result has no cause if all pings
  // succeed.
  Task<pb::NodeFault> FindLinkFault(pb::Member process, std::vector<pb::Member> peers);

  // Has kLossTestPeerCount `peers` ping `process` and each other. The result has a cause if `process` loses
  // far more packets than they do. It has none if there are fewer peers.
  Task<pb::NodeFault> FindPacketLoss(pb::Member process, std::vector<pb::Member> peers, LossLimits limits);
  // Returns the result of FindPacketLoss for the `replies` of the peers that have answered.
  static pb::NodeFault EvaluateLossTests(std::span<const pb::LossTestsReply> replies, LossLimits limits);

  // Has both ends of `link` ping every live node. Each end then names one side of the partition, and the
  // result is the smaller side. If only the source's ping fails, every node pings the destination, which
  // names the source's side. The result is empty unless both ends answer and two pings confirm the cut.
  Task<std::vector<rpc::NodeId>> FindSmallerSide(const rpc::Topology& topology, FailedLink link);

 private:
  // Returns the error of each ping, which is empty after a success. Throws if `source` does not answer.
  Task<std::vector<std::string>> RunPings(const pb::Member& source, std::span<const pb::Member> destinations);
  // The same for pings from each of `sources`. One that does not answer the coordinator has no error.
  Task<std::vector<std::string>> RunInboundPings(std::span<const pb::Member> sources,
                                                 const pb::Member& destination);

  Runtime& runtime_;
  rpc::Rpc& rpc_;
  std::stop_token stop_;
};

}  // namespace snapknn::coordinator
