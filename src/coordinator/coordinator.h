// One term of the elected coordinator: it orders the writes, drives the rounds and replaces failed nodes.
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/health/down_node_prober.h"
#include "coordinator/health/reachability_monitor.h"
#include "coordinator/membership/read_fence.h"
#include "coordinator/membership/switch_participant.h"
#include "coordinator/membership/term_announcer.h"
#include "coordinator/rounds/epoch_starter.h"
#include "coordinator/rounds/round_driver.h"
#include "coordinator/segments/compaction_scheduler.h"
#include "coordinator/segments/retention_policy.h"
#include "coordinator/state/upgrade_gate.h"
#include "coordinator/status.h"

namespace snapknn::coordinator {

struct CoordinatorDependencies {
  Runtime& runtime;
  rpc::Rpc& rpc;
  segments::SegmentClient& segment_client;
  metadata::MetadataStore& metadata;
  ClusterConfig config;
  Tuning tuning;
  segments::RevisionFile& revision_file;
  SwitchProbe switch_probe;
};

// Methods run on the event loop. Callers keep a shared_ptr for the duration of a call.
class Coordinator : public std::enable_shared_from_this<Coordinator> {
 public:
  // `head` is the value that this node's election wrote.
  Coordinator(const CoordinatorDependencies& dependencies, std::string head, const PreviousTerm& previous);

  // Returns when the term has ended. Throws Error(kInvalid) if the configuration contradicts the cluster's.
  Task<> RunTerm();
  // Ends the term, and lets a candidate take over without waiting for a timeout.
  Task<> ResignTerm();
  // Resigns while the nodes hold their calls for the next coordinator. Returns whether a node will succeed
  // it.
  Task<bool> HandOverTerm();
  // Returns the fault of this node for which it has ended the term, if any. The next coordinator must learn
  // it.
  const pb::NodeFault& GetOwnFault() const { return own_fault_; }

  // The methods below serve the calls of rpc/method.h. Error(kTryAgain) means that nothing was changed.
  pb::HeartbeatReply HandleHeartbeat(const pb::HeartbeatRequest& request);
  Task<pb::CommitBatchReply> CommitWrites(pb::CommitBatchRequest request);
  Task<pb::Empty> AdmitWrites(pb::RowCounts rows);
  Task<pb::Empty> PinSnapshot(pb::PinRequest request);
  Task<pb::Offsets> GetOffsets(pb::OffsetsRequest request);
  Task<pb::SegmentLocation> LocateChanges(pb::ChangesRequest request);
  Task<pb::RecoveryManifest> GetManifest(pb::ManifestRequest request);
  Task<pb::SnapshotRecord> TakeCutoff(pb::SnapshotRequest request);
  Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request);
  Task<pb::SnapshotHistory> GetHistory(pb::HistoryRequest request);
  Task<pb::ClusterStatus> GetStatus(pb::Empty request);
  Task<pb::Empty> RunAdminAction(pb::AdminRequest request);

 private:
  Task<> LoadState();
  // Waits until the calling task is the only owner of this object.
  Task<> FreeState();
  Task<> AdvanceCounters(pb::AdminRequest::Advance advance);
  // A refusal is Error(kTryAgain) while a node is about to join, since that node may remove its cause.
  Task<> DrainNode(std::string name, uint32_t min_copy_count);
  // Throws unless the node's data and settings fit this cluster.
  void CheckHeartbeat(const pb::HeartbeatRequest& request);
  void StopWork();
  void RequireLease() const;
  void RequireAuthority() const;
  bool HasAuthority() const;
  void SpawnWork(std::function<Task<>()> work);

  Task<> RenewLeases();
  // Spares the next coordinator the wait for the longer read leases of earlier terms, once those have ended.
  Task<> ExpireInheritedLeases();
  Task<> MonitorNodes();
  Task<> RunEpochs();
  // Starts the work that needs a placement and runs beside the epochs.
  void StartBackgroundWork();

  metadata::MetadataStore& metadata_;
  rpc::Rpc& rpc_;
  segments::SegmentClient& segment_client_;
  ClusterState state_;
  MetadataSession session_;
  Term term_;
  UpgradeGate upgrade_gate_{term_};
  PhaseTracker phases_{term_.GetRuntime()};
  Membership membership_;
  StepCaller steps_{term_, state_, phases_, rpc_};
  Capacity capacity_{term_.GetConfig(), state_,
                     [this] { capacity_.RecordUsage(term_.GetTime(), membership_.ListLiveUsage()); }};
  SnapshotSchedule schedule_{term_, state_, membership_};
  Sequencer sequencer_{term_, state_, capacity_, schedule_, segment_client_};
  SegmentRepair repair_{term_, state_, phases_, membership_, rpc_};
  RetentionPolicy retention_{term_, state_, capacity_};
  BackgroundWork background_{term_, state_};
  RoundSpaceGate space_gate_{term_, state_, sequencer_.GetBacklog(), capacity_};
  CompactionScheduler compactions_{term_,       state_, membership_, capacity_,  retention_,
                                   space_gate_, rpc_,   steps_,      background_};
  Replanner replanner_{term_, state_, membership_, capacity_, steps_, segment_client_};
  QuarantinePolicy quarantines_{
      term_.GetConfig().failure_timeout, membership_,
      [this](const pb::Member& process) { return recovery_.GetEvictionCosts().EstimateCost(process); }};
  HealthMonitor health_{term_, state_, phases_, steps_, membership_, quarantines_, rpc_};
  ReachabilityMonitor reachability_{term_, membership_, quarantines_, rpc_};
  DomainPolicy domains_{term_.GetConfig(), state_, sequencer_.GetBacklog(), capacity_,
                        membership_.GetRecords()};
  EpochStarter recovery_{term_,   state_,     phases_, rpc_,     membership_, steps_,
                         repair_, replanner_, health_, domains_, capacity_};
  RoundRunner rounds_{term_,      state_,    phases_,    membership_,     steps_,
                      sequencer_, schedule_, replanner_, segment_client_, capacity_};
  RoundDriver driver_{
      term_,        state_,     phases_,    steps_,      sequencer_,
      schedule_,    capacity_,  retention_, background_, space_gate_,
      compactions_, replanner_, recovery_,  rounds_,     std::bind_front(&Coordinator::SpawnWork, this)};
  DownNodeProber down_nodes_{term_, state_, membership_, rpc_};
  StatusReporter status_{term_, state_, phases_, membership_, steps_, repair_, recovery_, down_nodes_};
  ReadFence read_fence_{term_, state_, membership_, rpc_};
  SwitchParticipant switches_;
  TermAnnouncer announcer_{term_.GetRuntime(), state_, membership_, rpc_};

  bool is_loaded_ = false;
  bool is_handing_over_ = false;
  pb::NodeFault own_fault_;
  // A majority of the nodes has found the metadata consistent with what it saw before.
  bool is_confirmed_ = false;
  std::string rollback_report_;
};

}  // namespace snapknn::coordinator
