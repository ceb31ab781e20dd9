// The calls between nodes. The values are part of the peer protocol, and a new one needs an entry in
// Release::method_versions.
#pragma once

#include <cstdint>

namespace snapknn::rpc {

enum class Method : uint8_t {
  // Served by the coordinator.
  kHeartbeat = 1,       // HeartbeatRequest -> HeartbeatReply
  kCommitWrites = 2,    // CommitBatchRequest -> CommitBatchReply
  kGetManifest = 3,     // ManifestRequest -> RecoveryManifest
  kTakeSnapshot = 4,    // SnapshotRequest -> SnapshotRecord
  kGetRecord = 5,       // RecordRequest -> SnapshotRecord
  kGetStatus = 6,       // Empty -> ClusterStatus
  kAdminister = 7,      // AdminRequest -> Empty
  kAdmitWrites = 8,     // RowCounts -> Empty
  kGetOffsets = 9,      // OffsetsRequest -> Offsets
  kLocateChanges = 10,  // ChangesRequest -> SegmentLocation
  kPinSnapshot = 14,    // PinRequest -> Empty
  kGetHistory = 66,     // HistoryRequest -> SnapshotHistory
  // Served by every node.
  kRunStep = 16,                 // StepRequest -> StepReply
  kDeliverRows = 17,             // A message of engine/rows/exchange.h -> nothing
  kLookup = 18,                  // Packed ListQuery values -> their lists (node/lookup/list_reader.h)
  kInspect = 19,                 // InspectRequest -> InspectReply
  kWriteSegment = 20,            // A segment file -> nothing
  kReadSegment = 21,             // ReadSegmentRequest -> its bytes
  kCopySegment = 22,             // SegmentLocation -> Empty
  kRemoveSegments = 23,          // RemoveSegmentsRequest -> Empty
  kListSegments = 24,            // InventoryRequest -> Inventory
  kForwardStep = 25,             // ForwardStepRequest -> ForwardStepReply
  kAnnounceTerm = 26,            // TermAnnouncement -> Empty
  kTimeSpeedTests = 27,          // TimeSpeedTestsRequest -> TimeSpeedTestsReply
  kRunSpeedTest = 28,            // Any bytes -> the same bytes and a hash
  kReadSearchSubjects = 29,      // SearchSubjectsRequest -> SearchSubjectsReply
  kSearchItems = 30,             // SearchItemsRequest -> SearchItemsReply
  kPing = 31,                    // Empty -> Empty
  kRecordCommit = 32,            // metadata::RecordCommitRequest -> nothing
  kRunLossTests = 35,            // LossTestsRequest -> LossTestsReply
  kPersistRevision = 39,         // Revision -> Empty
  kWriteBackgroundSegment = 40,  // Like kWriteSegment, but yields to it
  kReadBackgroundSegment = 41,   // Like kReadSegment, but yields to it
  kCompactShard = 42,            // CompactShardRequest -> RewrittenSegments
  kObservePublication = 90,      // Publication -> Empty
  kWriteDeltaRun = 47,           // DeltaRunRequest -> RewrittenSegments
  kCheckRunning = 65,            // Empty -> Empty, or kTryAgain from a node that is stopping
  kGetMemberReport = 130,        // Nothing -> packed values (node/lookup/member_surveyor.h)
};

}  // namespace snapknn::rpc
