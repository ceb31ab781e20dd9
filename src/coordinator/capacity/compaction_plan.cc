#include "coordinator/capacity/compaction_plan.h"

#include <algorithm>

#include "coordinator/state/shard_history.h"
#include "engine/shard/size_estimates.h"

namespace snapknn::coordinator {
namespace {

double SumSegmentBytes(const google::protobuf::RepeatedPtrField<pb::Segment>& segments, int first_index = 0) {
  double byte_count = 0;
  for (int index = first_index; index < segments.size(); ++index) byte_count += segments[index].size();
  return byte_count;
}

// Tracks which segments a sequence of compactions makes obsolete.
class SegmentSharing {
 public:
  SegmentSharing(const ClusterState& state, uint64_t last_round) : shards_(state.topology->GetShardCount()) {
    const uint64_t retained_round = state.head.retained_round();
    std::vector<uint64_t> replaced_rounds;
    for (uint32_t shard = 0; shard < shards_.size(); ++shard) {
      const ShardHistory history(state, shard);
      replaced_rounds.push_back(history.GetReplacedRound(retained_round));
      if (const pb::Checkpoint* checkpoint = history.FindCheckpoint(retained_round))
        AddSegment(SumSegmentBytes(checkpoint->segments()), {shard});
    }
    for (const auto& [key, run] : state.delta_runs.rows) {
      if (run.last_round() <= last_round) AddSegment(SumSegmentBytes(run.segments()), {run.shard()});
    }
    for (const auto& [round, record] : state.rounds.rows) {
      if (round > last_round) break;
      for (const pb::RoundRecord::Deltas& deltas : record.deltas()) {
        std::vector<uint32_t> shards;
        for (const uint32_t shard : deltas.shards()) {
          if (replaced_rounds[shard] < round) shards.push_back(shard);
        }
        AddSegment(deltas.segment().size(), std::move(shards));
      }
    }
  }

  // The shards of a segment have equal parts of it.
  double GetShardBytes(uint32_t shard) const { return shards_[shard].byte_count; }

  // The shard with the highest priority goes next. If none shares a segment with a compacted one, that is the
  // largest, such as one of the last few that keep the segments of an interrupted sequence.
  std::pair<double, double> GetPriority(uint32_t shard) const {
    return {shards_[shard].shared_bytes, shards_[shard].byte_count};
  }

  // Returns the size of the segments that no shard needs once `shard` is compacted.
  double ReleaseSegments(uint32_t shard) {
    double freed_bytes = 0;
    for (const size_t index : shards_[shard].segment_indices) {
      Segment& segment = segments_[index];
      if (segment.release_count == 0) {
        for (const uint32_t other : segment.shards)
          shards_[other].shared_bytes += segment.byte_count / segment.shards.size();
      }
      if (++segment.release_count == segment.shards.size()) freed_bytes += segment.byte_count;
    }
    return freed_bytes;
  }

 private:
  struct Segment {
    double byte_count;
    std::vector<uint32_t> shards;
    size_t release_count = 0;
  };
  struct ShardSegments {
    std::vector<size_t> segment_indices;
    double byte_count = 0;
    double shared_bytes = 0;  // The part of byte_count in segments that a compacted shard has released.
  };

  void AddSegment(double byte_count, std::vector<uint32_t> shards) {
    for (const uint32_t shard : shards) {
      shards_[shard].segment_indices.push_back(segments_.size());
      shards_[shard].byte_count += byte_count / shards.size();
    }
    segments_.push_back({byte_count, std::move(shards)});
  }

  std::vector<Segment> segments_;
  std::vector<ShardSegments> shards_;
};

}  // namespace

double SumPendingCheckpointBytes(const ClusterState& state, uint64_t base_round) {
  double byte_count = 0;
  for (const auto& [key, checkpoint] : state.checkpoints.rows) {
    if (checkpoint.round() > base_round) byte_count += SumSegmentBytes(checkpoint.segments());
  }
  return byte_count;
}

double EstimateCompactedBytes(const ClusterConfig& config, const ClusterState& state, uint64_t base_round) {
  pb::Head base;
  const auto& snapshots = state.snapshots.rows;
  for (auto row = std::make_reverse_iterator(snapshots.upper_bound(state.head.published_snapshot()));
       row != snapshots.rend() && !base.has_totals(); ++row) {
    if (row->second.round().number() <= base_round) *base.mutable_totals() = row->second.record();
  }
  double byte_count = engine::EstimateCheckpointBytes(config, base);
  for (const auto& [key, checkpoint] : state.checkpoints.rows) {
    const auto later_count =
        std::ranges::count_if(checkpoint.delta_rounds(), [&](uint64_t round) { return round > base_round; });
    byte_count += SumSegmentBytes(checkpoint.segments(), checkpoint.segments_size() - later_count);
  }
  const auto& runs = state.delta_runs.rows;
  for (uint32_t shard = 0; !runs.empty() && shard < state.topology->GetShardCount(); ++shard) {
    for (auto row = runs.upper_bound(GetShardKey(shard, base_round));
         row != runs.end() && row->second.shard() == shard; ++row) {
      byte_count += SumSegmentBytes(row->second.segments());
    }
  }
  for (auto row = state.rounds.rows.upper_bound(base_round); row != state.rounds.rows.end(); ++row) {
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) byte_count += deltas.segment().size();
  }
  return std::clamp(state.GetShardSegmentBytes() - SumPendingCheckpointBytes(state, base_round), 0.0,
                    byte_count);
}

std::vector<uint32_t> PlanCompactions(const ClusterState& state, std::vector<uint32_t> candidates,
                                      const CompactionLimits& limits) {
  SegmentSharing sharing(state, limits.last_round);
  std::vector<uint32_t> batch;
  size_t safe_count = 0;
  double written_bytes = 0;
  double freed_bytes = 0;
  for (size_t count = 1; !candidates.empty(); ++count) {
    const auto next =
        std::ranges::max_element(candidates, {}, std::bind_front(&SegmentSharing::GetPriority, &sharing));
    const uint32_t shard = *next;
    candidates.erase(next);
    written_bytes += std::min(limits.shard_bytes, sharing.GetShardBytes(shard));
    if (written_bytes - freed_bytes > limits.free_bytes) break;
    // A batch frees nothing before its end, and the nodes report their usage with a delay.
    const bool is_in_batch =
        count == 1 || (count <= limits.max_shard_count && written_bytes <= limits.free_bytes / 2);
    if (is_in_batch) batch.push_back(shard);
    freed_bytes += sharing.ReleaseSegments(shard);
    // The byte absorbs the rounding errors of the shards' parts.
    if (written_bytes > freed_bytes + 1 && !candidates.empty()) continue;
    safe_count = count;
    if (!is_in_batch) break;
  }
  batch.resize(std::min(batch.size(), safe_count));
  return batch;
}

}  // namespace snapknn::coordinator
