// Calls a step on the nodes of one relay group, so that the coordinator of P nodes makes about sqrt(P) calls.
#pragma once

#include "protocol/peer.pb.h"
#include "rpc/rpc.h"

namespace snapknn::rpc {

// Serves Method::kForwardStep.
class StepForwarder {
 public:
  StepForwarder(Runtime& runtime, Rpc& rpc);

 private:
  // Returns at the first failed call, and cancels the others.
  Task<pb::ForwardStepReply> ForwardStep(pb::ForwardStepRequest request);

  Runtime& runtime_;
  Rpc& rpc_;
  // A step has no timeout, so a request of a later epoch cancels the calls that still wait for a paused node.
  uint64_t epoch_ = 0;
  std::stop_source epoch_stop_;
};

}  // namespace snapknn::rpc
