// Has primaries replace the stored history of their shards, and commits the results. CompactionScheduler
// decides when.
#pragma once

#include "coordinator/segments/background_work.h"
#include "coordinator/state/step_caller.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

// The caller holds the current GC generation during each method. Each throws the first Error of its shards.
class HistoryRewriter {
 public:
  HistoryRewriter(Term& term, const ClusterState& state, rpc::Rpc& rpc, const StepCaller& steps,
                  BackgroundWork& work)
      : term_(term), state_(state), rpc_(rpc), steps_(steps), work_(work) {}

  // Makes durable and commits the checkpoints that the primaries took of `shards` after the current round.
  Task<> StoreCheckpoints(std::vector<uint32_t> shards);
  // Merges the deltas of `shards` at least up to `last_round`.
  Task<> CompactShards(std::vector<uint32_t> shards, uint64_t last_round);
  // Writes the next run of each of `shards`, which must have different primaries.
  Task<> WriteDeltaRuns(std::vector<uint32_t> shards);

 private:
  using ShardsByNode = std::vector<std::pair<rpc::NodeId, std::vector<uint32_t>>>;

  ShardsByNode GroupByPrimary(const std::vector<uint32_t>& shards) const;
  BackgroundWork::Output CreateOutput(uint32_t shard, uint64_t round, const pb::StepReply& reply) const;
  pb::CompactShardRequest BuildCompactionRequest(uint32_t shard, uint64_t last_round) const;
  Task<> CompactShard(uint32_t shard, uint64_t last_round, net::Destination destination,
                      std::stop_token stop);
  Task<BackgroundWork::Output> WriteRun(pb::DeltaRun run, std::stop_token stop);

  Term& term_;
  const ClusterState& state_;
  rpc::Rpc& rpc_;
  const StepCaller& steps_;
  BackgroundWork& work_;
};

}  // namespace snapknn::coordinator
