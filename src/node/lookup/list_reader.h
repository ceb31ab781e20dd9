// Reads a sequence of lists from this node's shards.
#pragma once

#include "engine/engine.h"
#include "node/service.h"

namespace snapknn::node {

enum class ListOutcome : uint8_t {
  kAbsent,
  kPresent,
  kGone,
  kUnavailable,
  kWouldBlock,  // The list is spilled or being edited. ReadBlockedLists can read it.
};

// One requested list. Also its wire format, whose reply is a ListOutcome, a uint16 entry count, the IDs and
// the scores.
struct [[gnu::packed]] ListQuery {
  size_t GetMaxReplyBytes() const {
    const size_t entry_bytes = sizeof(uint64_t) + (with_scores ? sizeof(double) : 0);
    return sizeof(ListOutcome) + sizeof(uint16_t) + count * entry_bytes;
  }

  uint64_t user_id;
  uint64_t round_number;
  uint64_t round_epoch;
  uint16_t count;
  bool with_scores;
};

// `ids` and `scores` are packed arrays, which are valid only during the call.
using ListVisitor =
    absl::FunctionRef<void(ListOutcome outcome, std::string_view ids, std::string_view scores)>;

// Appends the wire format of one list to `reply`.
void AppendListReply(std::string& reply, ListOutcome outcome, std::string_view ids, std::string_view scores);

// Returns the size of the largest reply to `queries`, which are packed ListQuery values.
uint64_t EstimateListReplyBytes(std::string_view queries);

// Calls `visit` once per query, in order, and never waits for the disk. `visit` runs under the shards' locks,
// so it must not read a list.
void ReadLists(engine::Engine& engine, Metric metric, std::span<const ListQuery> queries, ListVisitor visit);

// Reads the lists on the lookup pool, and returns their wire format. No outcome is kWouldBlock.
Task<std::string> ReadBlockedLists(Runtime& runtime, engine::Engine& engine, Metric metric,
                                   std::vector<ListQuery> queries);

}  // namespace snapknn::node
