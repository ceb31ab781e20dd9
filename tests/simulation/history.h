// Everything that the client has been told, checked against the promises of the API. The Record methods check
// order at once. Contents are checked later, because they depend on writes whose outcome is still unknown.
// Every method throws Violation.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/offset_history.h"
#include "simulation/reference.h"

namespace snapknn::simulation {

// What the client knew when it sent a request.
struct Knowledge {
  uint64_t snapshot = 0;  // The newest that any node has reported.
  uint64_t acknowledged_position = 0;
  uint64_t cutoff_position = 0;
  int64_t unix_time_ms = 0;
};

class History {
 public:
  History(const Scheduler& scheduler, const Scenario& scenario)
      : scheduler_(scheduler), scenario_(scenario) {}

  Knowledge GetKnowledge() const;
  bool HasRecord(uint64_t snapshot) const { return records_.contains(snapshot); }
  const std::map<uint64_t, pb::WriteRequest>& GetWrites() const { return writes_; }
  OffsetHistory& GetOffsets() { return offsets_; }

  // `before` precedes every attempt that may have been applied. `order` is set if there was only one.
  void RecordWrite(const pb::WriteRequest& request, uint64_t position, const Knowledge& before,
                   const CallOrder* order);
  // Records a write of one user, whose ID no other write has, that may be applied now, later or never.
  void RecordUncertainWrite(const pb::WriteRequest& request);
  void RecordSnapshot(const pb::SnapshotRecord& record);
  // Records a reply that names `snapshot`, which bounds the later lookups on the same node.
  void RecordReportedSnapshot(const CallOrder& order, uint64_t snapshot);
  // `record` claims to be the first snapshot that contains `position`.
  void RecordFirstSnapshot(uint64_t position, const pb::SnapshotRecord& record);
  void RecordLookup(const node::LookupRequest& request, const Knowledge& before,
                    Reply<node::LookupReply> reply);
  void RecordSearch(const node::SearchRequest& request, const Knowledge& before, node::LookupReply reply);
  void RecordExportedOffsets(uint64_t snapshot, std::map<std::string, uint64_t> offsets);
  void RecordChanges(uint64_t snapshot, uint32_t shard, const ShardMap& shard_map,
                     std::vector<uint64_t> user_ids);
  void RecordExport(const pb::ExportRequest& request, const ShardMap& shard_map, pb::ExportReply reply);
  // Requires that `reply` shows `snapshot`: no write may follow that snapshot's cutoff.
  void RecordInspection(uint64_t snapshot, const pb::InspectRequest& request, pb::InspectReply reply);

  // Replays the acknowledged writes and compares every reply of a recorded snapshot with brute force.
  void CheckContents() const;

 private:
  struct Observation {
    Duration time;
    std::function<void(const Reference&, const pb::SnapshotRecord&)> check;
  };

  struct OrderedLookup {
    node::LookupRequest::Mode mode;
    CallOrder order;
    uint64_t snapshot;
  };

  void AddObservation(uint64_t snapshot,
                      std::function<void(const Reference&, const pb::SnapshotRecord&)> check);
  void CheckLookupOrder(const OrderedLookup& lookup);
  // `query` lacks the user's vector and exclusions, which this method adds.
  void CheckUserList(const Reference& reference, uint64_t user_id, Query query,
                     const node::LookupEntry& entry, bool has_scores) const;
  std::map<uint64_t, NeighborList> ComputeShardLists(const Reference& reference, uint32_t shard,
                                                     const ShardMap& shard_map) const;
  void CheckSearch(const Reference& reference, const node::SearchRequest& request,
                   const node::LookupEntry& entry) const;
  void CheckExport(const Reference& reference, const pb::ExportRequest& request, const ShardMap& shard_map,
                   const pb::ExportReply& reply) const;
  // `record` is of the first recorded snapshot that contains the write at `position`.
  void CheckWindow(uint64_t position, const pb::SnapshotRecord& record) const;
  void CheckRecord(const Reference& reference, const Reference::ItemChanges& changes,
                   const pb::SnapshotRecord& record) const;

  const Scheduler& scheduler_;
  const Scenario& scenario_;
  Knowledge knowledge_;
  OffsetHistory offsets_;
  std::map<uint64_t, pb::WriteRequest> writes_;       // By position.
  std::map<uint64_t, int64_t> acknowledgment_times_;  // Unix milliseconds by position.
  std::map<uint64_t, int64_t> send_times_;            // Likewise.
  std::map<std::string, uint64_t> token_positions_;
  std::map<uint64_t, std::map<uint64_t, uint64_t>> ordered_positions_;  // By incarnation and start_index.
  std::map<uint64_t, std::vector<OrderedLookup>> ordered_lookups_;      // By incarnation.
  std::map<uint64_t, std::vector<float>> uncertain_users_;
  std::map<uint64_t, pb::SnapshotRecord> records_;
  std::multimap<uint64_t, Observation> observations_;  // By snapshot.
};

}  // namespace snapknn::simulation
