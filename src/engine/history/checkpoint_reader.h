// Encodes a checkpoint of a primary shard in small parts, between which later rounds may run.
#pragma once

#include "engine/history/pending_segment.h"
#include "engine/shard/shard.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

inline size_t GetCheckpointSegmentBytes(const Tuning& tuning) {
  return std::min<size_t>(tuning.delta_bytes, 8 << 20);
}

// The shard keeps its old versions for as long as the reader exists. Every method, including the constructor
// and the destructor, needs exclusive access to the shard.
class CheckpointReader {
 public:
  // Captures the state of `shard` after `round`, which must be its newest round and committed.
  CheckpointReader(Shard& shard, uint64_t round);
  CheckpointReader(const CheckpointReader&) = delete;
  CheckpointReader& operator=(const CheckpointReader&) = delete;
  ~CheckpointReader() { shard_.has_checkpoint_reader = false; }

  bool IsFinished() const;
  // Returns the next segment, of about `segment_bytes` at most. Only the last one may be empty. Together the
  // segments turn an empty shard into the captured one.
  PendingSegment ReadSegment(size_t segment_bytes);

 private:
  std::string ReadItems(size_t max_bytes);

  Shard& shard_;
  const uint64_t round_;
  const size_t slot_count_;
  Slot next_slot_ = 0;
  std::vector<row_store::RowId> item_rows_;
  std::vector<ItemState> item_states_;
  size_t next_item_ = 0;
  std::vector<ExclusionShard::Version> exclusions_;
};

}  // namespace snapknn::engine
