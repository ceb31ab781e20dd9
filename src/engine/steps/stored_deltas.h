// The user deltas of a burst do not travel to a shard's backup as rows. The backup is a holder of their
// segments and reads them there, which saves one of three transfers (journal/design/burst-deltas.md).
#pragma once

#include "engine/steps/node_round.h"

namespace snapknn::engine {

// Returns whether the backup of `shard` gets the user deltas of `changes` from their segments. Each backup
// then needs segments of its own, so smaller deltas and those of frequent rounds are sent as rows.
bool ReadsStoredDeltas(const rpc::Topology& topology, uint32_t shard, const UserShard::Changes& changes,
                       size_t segment_bytes);

// Applies the StoredUserDelta rows of a round to the backups, in pages.
class StoredDeltaReader {
 public:
  explicit StoredDeltaReader(Inbox& inbox);

  bool HasDeltas() const { return !deltas_.empty(); }
  // Reads about `page_bytes`, and at least one delta. Throws like SegmentClient::ReadSegment.
  Task<> ReadPage(Runtime& runtime, segments::SegmentClient& client, size_t page_bytes, std::stop_token stop);
  // Edits the users of the backups with that page, as part of the open round.
  void ApplyPage(Shards& shards, ParallelRunner& runner);

 private:
  struct Delta {
    uint32_t shard;
    uint64_t byte_count;
    pb::SegmentLocation location;
    std::string bytes = {};
  };

  // The key is a row's ID and its shard, so a shard's deltas are in their order.
  std::map<std::pair<uint64_t, uint32_t>, Delta> deltas_;
  std::vector<Delta> page_;
};

}  // namespace snapknn::engine
