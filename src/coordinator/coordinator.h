// One term of the elected coordinator: it orders the writes, drives the rounds and replaces failed nodes.
#pragma once

#include "coordinator/recovery.h"
#include "coordinator/retention.h"
#include "coordinator/round.h"
#include "coordinator/status.h"

namespace snapknn::coordinator {

struct CoordinatorDependencies {
  Runtime& runtime;
  rpc::Rpc& rpc;
  storage::SegmentClient& segment_client;
  metadata::MetadataStore& metadata;
  ClusterConfig config;
  Tuning tuning;
  storage::RevisionFile& revision_file;
};

// Methods run on the event loop. Callers keep a shared_ptr for the duration of a call.
class Coordinator : public std::enable_shared_from_this<Coordinator> {
 public:
  // `head` is the value that this node's election wrote.
  Coordinator(const CoordinatorDependencies& dependencies, std::string head);

  // Returns when the term has ended. Throws Error(kInvalid) if the configuration contradicts the cluster's.
  Task<> RunTerm(Duration previous_failure_timeout);
  Task<> ResignTerm();

  // The methods below serve the calls of rpc/method.h. Error(kTryAgain) means that nothing was changed.
  pb::HeartbeatReply HandleHeartbeat(const pb::HeartbeatRequest& request);
  Task<pb::CommitWritesReply> CommitWrites(pb::CommitWritesRequest request);
  Task<pb::Chain> GetChain(pb::ChainRequest request);
  Task<pb::SnapshotRecord> TakeCutoff(pb::SnapshotRequest request);
  Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request);
  Task<pb::ClusterStatus> GetStatus(pb::Empty request);
  Task<pb::Empty> RunAdminAction(pb::AdminRequest request);

 private:
  Task<> LoadState();
  void StopWork();
  void RequireLease() const;
  void RequireAuthority() const;
  void SpawnWork(std::function<Task<>()> work);

  Task<> MonitorNodes();
  Task<> RunEpochs();
  Task<> DriveEpochs();
  void StartBackgroundWork();
  Task<> DriveRounds();
  Task<> RunRound();
  Task<> FinishRound(double garbage_bytes);
  Task<> TrimMetadata();
  Duration GetMoveTimeLimit() const;
  // Returns when the next round should start; Duration::max() if there is nothing to do.
  Duration GetNextRoundTime() const;

  metadata::MetadataStore& metadata_;
  rpc::Rpc& rpc_;
  storage::SegmentClient& segment_client_;
  ClusterState state_;
  MetadataSession session_;
  Term term_;
  PhaseTracker phases_{term_.GetRuntime()};
  CoordinatorContext context_{term_, state_, phases_, rpc_, segment_client_};
  AnyPart<CoordinatorContext, Term, ClusterState, PhaseTracker, rpc::Rpc, storage::SegmentClient, Membership,
          StepCaller, Sequencer, SnapshotSchedule, Retention, Replanner>
  GetParts() {
    return {{context_, term_, state_, phases_, rpc_, segment_client_, membership_, steps_, sequencer_,
             schedule_, retention_, replanner_}};
  }
  Membership membership_{term_, state_, phases_};
  StepCaller steps_{term_, state_, rpc_};
  Sequencer sequencer_ = CreatePart<Sequencer>(GetParts());
  SnapshotSchedule schedule_ = CreatePart<SnapshotSchedule>(GetParts());
  SegmentRepair repair_{term_, state_, phases_, membership_, rpc_};
  Retention retention_ = CreatePart<Retention>(GetParts());
  Replanner replanner_{term_, state_, membership_, steps_, segment_client_};
  Recovery recovery_{term_, state_, phases_, rpc_, membership_, steps_, repair_, replanner_};
  RoundRunner rounds_ = CreatePart<RoundRunner>(GetParts());
  StatusReporter status_{term_, state_, phases_, membership_, steps_, repair_, recovery_};

  bool is_loaded_ = false;
  // A majority of the nodes has found the metadata consistent with what it saw before.
  bool is_confirmed_ = false;
  std::string rollback_report_;
  Duration last_round_time_{};
  Duration segment_epoch_time_{};
};

}  // namespace snapknn::coordinator
