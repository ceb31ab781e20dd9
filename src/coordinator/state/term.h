// The time during which one node is the coordinator. All of the coordinator's work ends with its term.
#pragma once

#include "coordinator/state/gc_holds.h"
#include "coordinator/state/metadata_session.h"
#include "protocol/cluster_config.h"
#include "protocol/tuning.h"

namespace snapknn::coordinator {

// A const Term gives the time and the settings. Only a mutable one can commit, notify or stop.
class Term {
 public:
  Term(Runtime& runtime, const ClusterConfig& config, const Tuning& tuning, MetadataSession& session)
      : runtime_(runtime),
        config_(config),
        own_tuning_(tuning),
        tuning_(tuning),
        session_(session),
        changed_(runtime),
        slicer_(runtime) {}

  Runtime& GetRuntime() const { return runtime_; }
  const ClusterConfig& GetConfig() const { return config_; }
  const Tuning& GetTuning() const { return tuning_; }
  // Makes GetTuning suit a node of `memory_limit_bytes` too, in place of any earlier one. 0: no such node.
  void SetPeerMemoryLimit(uint64_t memory_limit_bytes) {
    tuning_ = LimitTuningForPeer(own_tuning_, memory_limit_bytes);
  }
  Duration GetTime() const { return runtime_.GetMonotonicTime(); }

  // Throws an Error with `code` if the node that made the call may have stopped waiting for it.
  void CheckDeadline(const pb::CallFence& fence, ErrorCode code) const {
    if (const Duration delay = GetTime() - Duration(fence.deadline_ns()); delay > 0s)
      throw Error(code, "the request reached its turn at the coordinator {} ms after its deadline",
                  delay / 1ms);
  }

  bool IsStopped() const { return stop_.stop_requested() || session_.IsClosed(); }
  // Returns whether no other coordinator can have been elected yet.
  bool HasLease() const { return !IsStopped() && session_.HasLease(); }
  std::stop_token GetStopToken() const { return stop_.get_token(); }
  void RequestStop() {
    stop_.request_stop();
    changed_.NotifyAll();
  }

  // The signal is notified after a commit, after a stop, after any other event that may create work, and at
  // least twice per heartbeat interval.
  Signal& GetChangeSignal() { return changed_; }

  TimeSlicer& GetTimeSlicer() { return slicer_; }
  GcHolds& GetGcHolds() { return gc_holds_; }

  // Behaves like MetadataSession::CommitTransaction, and also throws Error(kTryAgain) after RequestStop.
  Task<> CommitTransaction(std::function<void(Transaction&)> build) {
    if (IsStopped()) throw Error(ErrorCode::kTryAgain, "the coordinator has changed");
    co_await session_.CommitTransaction(std::move(build));
    changed_.NotifyAll();
  }

  // See MetadataSession.
  Task<> WaitForStoredRevision(ErrorCode code) { return session_.WaitForStoredRevision(code); }
  bool IsPendingCutoffStored() { return session_.IsPendingCutoffStored(); }

 private:
  Runtime& runtime_;
  const ClusterConfig config_;
  const Tuning own_tuning_;
  Tuning tuning_;
  MetadataSession& session_;
  std::stop_source stop_;
  Signal changed_;
  TimeSlicer slicer_;
  GcHolds gc_holds_;
};

}  // namespace snapknn::coordinator
