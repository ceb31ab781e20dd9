// Removes the vectors of deleted users from all segments within config.erase_timeout.
//
// Checkpoints alone give no such bound: a large shard rarely needs one, and without further snapshots the
// segments before one are never deleted. So twice per timeout, a pass finds the vectors that no readable
// snapshot needs, and replaces each segment that holds any by a copy in which they are zeros
// (journal/erasure.md).
#pragma once

#include "coordinator/membership.h"
#include "coordinator/retention.h"
#include "protocol/write.pb.h"

namespace snapknn::coordinator {

class Erasure {
 public:
  Erasure(Term& term, ClusterState& state, const PhaseTracker& phases, rpc::Rpc& rpc,
          const Membership& membership, const Retention& retention)
      : term_(term),
        state_(state),
        phases_(phases),
        rpc_(rpc),
        membership_(membership),
        retention_(retention) {}

  // Runs the passes beside the rounds, until the term ends.
  Task<> RunPasses();

 private:
  // A segment with vectors to erase. It belongs to `round`'s deltas, or to `shard`'s checkpoint of `round`.
  struct Target {
    pb::Segment segment;
    uint64_t round = 0;
    uint32_t shard = 0;
    std::vector<pb::ErasableSection> sections = {};
  };
  using Targets = std::map<storage::SegmentId, Target>;

  Task<> RunPass();
  // Returns the snapshots that a lookup or an export can still read, oldest first.
  std::vector<const pb::StoredSnapshot*> ListReadableSnapshots() const;
  Task<> EraseVectors();
  // Adds the erasable byte ranges of `shard` to `targets`, and their number to `range_count`.
  Task<> FindTargets(uint32_t shard, Targets& targets, size_t& range_count);
  Task<> RewriteSegment(const Target& target);
  void ReplaceSegment(Transaction& transaction, const Target& target, const pb::StoredSegment& replacement);

  Term& term_;
  ClusterState& state_;
  const PhaseTracker& phases_;
  rpc::Rpc& rpc_;
  const Membership& membership_;
  const Retention& retention_;
  // The newest round and the retained round when the last complete pass of this term started.
  std::pair<uint64_t, uint64_t> erased_rounds_;
};

}  // namespace snapknn::coordinator
