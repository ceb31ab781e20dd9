// Admits writes no faster than rounds finish them, so that a bulk write cannot delay the snapshots.
//
// The pacer converts rows to seconds of round time at measured rates, and keeps the unfinished work to a few
// seconds. Item writes and user writes wait in separate queues, and each kind has a reserved share. Removals
// never wait (journal/pacing.md).
#pragma once

#include <array>
#include <list>

#include "coordinator/backlog.h"
#include "coordinator/cluster_state.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

class WritePacer {
 public:
  // The rows that one round processed, and the time that each kind took.
  struct RoundSample {
    uint64_t item_count = 0;
    uint64_t search_count = 0;
    Duration match_time{};
    Duration search_time{};
    Duration total_time{};
  };

  // `changed` must be notified when `state` or `backlog` changes, when `stop` is requested, and several times
  // per second.
  WritePacer(Runtime& runtime, const ClusterConfig& config, const ClusterState& state, const Backlog& backlog,
             Signal& changed, std::stop_token stop)
      : runtime_(runtime),
        config_(config),
        state_(state),
        backlog_(backlog),
        changed_(changed),
        stop_(std::move(stop)) {}

  // Waits until `rows` fit into the budget, and reserves their share. Throws Error(kBusy) after
  // kMaxAdmissionWait.
  Task<> AdmitWrites(pb::RowCounts rows);
  // Ends the reservation of rows that the sequencer has committed or refused.
  void ReleaseRows(const pb::RowCounts& rows);

  // Returns the rows that one node may write without calling AdmitWrites.
  pb::RowCounts GetAllowance() const;
  // Returns the rows that one request should hold at most, or zeros if writes are not paced.
  pb::RowCounts GetRequestLimit() const;

  // Returns whether a round should start now, to make room for further writes.
  bool IsRoundDue() const;
  // Starts to count the time that passes as finished work, until the next round is committed.
  void BeginRound();
  // Updates the costs in `head`, where the next coordinator finds them too.
  static void RecordRound(const RoundSample& sample, pb::Head& head);

 private:
  enum Kind : uint8_t { kItems, kUsers };
  using Work = std::array<double, 2>;  // Seconds, by Kind.

  bool IsActive() const;
  bool HasWaiters() const { return !queues_[kItems].empty() || !queues_[kUsers].empty(); }
  Work GetSecondsPerRow() const;
  Work EstimateWork(const pb::RowCounts& rows) const;
  pb::RowCounts CountRows(double seconds) const;
  pb::RowCounts GetCommittedRows() const;
  Work GetAdmittedWork() const;
  // Returns the admitted work, less what the running round should have finished by now.
  Work GetRemainingWork() const;
  bool CanAdmit(Kind kind, const pb::RowCounts& rows) const;

  Runtime& runtime_;
  const ClusterConfig& config_;
  const ClusterState& state_;
  const Backlog& backlog_;
  Signal& changed_;
  const std::stop_token stop_;
  std::array<std::list<Signal>, 2> queues_;  // By Kind. A signal is notified when it becomes the first.
  // Admitted rows that have not reached the sequencer. They expire, because their node may have failed.
  pb::RowCounts reserved_rows_;
  Duration reservation_end_{};
  // These describe the newest round that has begun.
  uint64_t round_number_ = 0;
  Duration round_start_time_{};
  Work round_work_{};
};

}  // namespace snapknn::coordinator
