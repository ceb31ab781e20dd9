// One term of the elected coordinator: it orders the writes, drives the rounds and replaces failed nodes.
#pragma once

#include "coordinator/recovery.h"
#include "coordinator/retention.h"
#include "coordinator/round.h"

namespace snapknn::coordinator {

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
  Task<> DriveEpochs();
  Task<> DriveRounds();
  Task<> FinishRound(double garbage_bytes);
  Task<> TrimMetadata();
  Duration GetMoveTimeLimit() const;
  // Returns when the next round should start; Duration::max() if there is nothing to do.
  Duration GetNextRoundTime() const;

  CoordinatorContext context_;
  Membership membership_{context_};
  StepCaller steps_{context_};
  Sequencer sequencer_{context_};
  SnapshotSchedule schedule_{context_, membership_};
  SegmentRepair repair_{context_, membership_};
  Retention retention_{context_, steps_};
  Replanner replanner_{context_, membership_, steps_};
  Recovery recovery_{context_, membership_, steps_, repair_, replanner_};
  RoundRunner rounds_{context_, membership_, steps_, sequencer_, schedule_, replanner_};

  bool is_loaded_ = false;
  // A majority of the nodes has found the metadata consistent with what it saw before.
  bool is_confirmed_ = false;
  std::string rollback_report_;
  Duration last_round_time_{};
  Duration segment_epoch_time_{};
};

}  // namespace snapknn::coordinator
