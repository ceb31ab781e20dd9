// Creates the description of why a node is quarantined.
#pragma once

#include <string>

#include "base/runtime.h"
#include "protocol/peer.pb.h"

namespace snapknn::coordinator {

// A fault must last this long to count.
inline Duration GetMinFaultDuration(Duration failure_timeout) { return failure_timeout * 2 / 3; }

// `cause` completes the sentence "The node is quarantined, because ...". An empty one means no fault.
inline pb::NodeFault CreateFault(std::string cause, pb::NodeFault::Kind kind = pb::NodeFault::FAILURE) {
  pb::NodeFault fault;
  fault.set_cause(std::move(cause));
  fault.set_kind(kind);
  return fault;
}

}  // namespace snapknn::coordinator
