// Converts between net::Destination and the messages that name a process.
#pragma once

#include "net/identity.h"
#include "protocol/peer.pb.h"
#include "protocol/release.h"

namespace snapknn::rpc {

// No process answers for a member that is down, because its incarnation is 0.
inline net::Destination GetDestination(const pb::Member& member) {
  return {member.peer_address(), member.name(), member.incarnation()};
}

inline net::Destination GetCoordinatorDestination(const pb::Head& head) {
  return {head.coordinator_address(), head.coordinator_name(), head.coordinator_incarnation()};
}

inline net::Destination DecodeDestination(const pb::Destination& message) {
  return {message.address(), message.name(), message.incarnation()};
}

inline pb::Destination EncodeDestination(const net::Destination& destination) {
  pb::Destination message;
  message.set_address(destination.address);
  message.set_name(destination.name);
  message.set_incarnation(destination.incarnation);
  return message;
}

inline VersionRange GetSupportedVersions(const pb::Member& process) {
  return {process.min_cluster_version(), process.max_cluster_version()};
}

}  // namespace snapknn::rpc
