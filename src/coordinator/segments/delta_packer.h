// Bounds the number of segments: it has the old deltas of each shard, which share small segments with those
// of other shards, packed into a delta run of large segments (journal/design/delta-runs.md).
#pragma once

#include "coordinator/capacity/capacity.h"
#include "coordinator/segments/background_work.h"
#include "rpc/rpc.h"

namespace snapknn::coordinator {

// Returns for how many rounds the deltas of `shard` stay unpacked. The shards' limits differ by up to a
// quarter, so that they do not all become due at once.
uint64_t GetMaxUnpackedAge(const Tuning& tuning, const rpc::Topology& topology, uint32_t shard);

// Returns the next run of `shard` without its segments, or nothing if none is due.
std::optional<pb::DeltaRun> PlanDeltaRun(const ClusterState& state, const Tuning& tuning, uint32_t shard);

class DeltaPacker {
 public:
  DeltaPacker(Term& term, const ClusterState& state, const Capacity& capacity, rpc::Rpc& rpc,
              BackgroundWork& work)
      : term_(term), state_(state), capacity_(capacity), rpc_(rpc), work_(work) {}

  void RecordRound() { may_have_due_runs_ = true; }
  bool IsPacking() const { return is_packing_; }
  // Returns the shards that the caller must now pass to WriteRuns: each primary's with the oldest due delta.
  std::vector<uint32_t> ChooseShards();
  Task<> WriteRuns(std::vector<uint32_t> shards);

 private:
  Task<BackgroundWork::Output> WriteRun(pb::DeltaRun run, std::stop_token stop);

  Term& term_;
  const ClusterState& state_;
  const Capacity& capacity_;
  rpc::Rpc& rpc_;
  BackgroundWork& work_;
  // A run becomes due only in a round. After a failure, the next attempt also waits for one.
  bool may_have_due_runs_ = false;
  bool is_packing_ = false;
};

}  // namespace snapknn::coordinator
