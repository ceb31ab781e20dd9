// The calls between nodes. The values are part of the peer protocol.
#pragma once

#include <cstdint>

namespace snapknn::rpc {

enum class Method : uint8_t {
  // Served by the coordinator.
  kHeartbeat = 1,     // HeartbeatRequest -> HeartbeatReply
  kCommitWrites = 2,  // CommitWritesRequest -> CommitWritesReply
  kGetChain = 3,      // ChainRequest -> Chain
  kTakeSnapshot = 4,  // SnapshotRequest -> SnapshotRecord
  kGetRecord = 5,     // RecordRequest -> SnapshotRecord
  kGetStatus = 6,     // Empty -> ClusterStatus
  kAdminister = 7,    // AdminRequest -> Empty
  // Served by every node.
  kRunStep = 16,         // StepRequest -> StepReply
  kDeliverParcels = 17,  // The epoch as a uint64, then Parcels after their uint32 sizes -> nothing
  kLookup = 18,          // Packed ListQuery values -> their lists (node/list_reader.h)
  kInspect = 19,         // InspectRequest -> InspectReply
  kWriteSegment = 20,    // A segment file -> nothing
  kReadSegment = 21,     // ReadSegmentRequest -> its bytes
  kCopySegment = 22,     // SegmentLocation -> Empty
  kRemoveSegments = 23,  // SegmentIds -> Empty
  kListSegments = 24,    // Empty -> Inventory
  kForwardStep = 25,     // ForwardStepRequest -> ForwardStepReply
};

}  // namespace snapknn::rpc
