// Creates the description of why a node is quarantined.
#pragma once

#include <string>

#include "protocol/peer.pb.h"

namespace snapknn::coordinator {

// `cause` completes the sentence "The node is quarantined, because ...". An empty one means no fault.
inline pb::NodeFault CreateFault(std::string cause, pb::NodeFault::Kind kind = pb::NodeFault::FAILURE) {
  pb::NodeFault fault;
  fault.set_cause(std::move(cause));
  fault.set_kind(kind);
  return fault;
}

}  // namespace snapknn::coordinator
