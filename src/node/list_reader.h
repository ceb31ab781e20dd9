// Reads a sequence of lists from this node's shards.
#pragma once

#include "engine/engine.h"
#include "node/service.h"

namespace snapknn {

enum class ListOutcome : uint8_t { kAbsent, kPresent, kGone, kUnavailable };

// One requested list. Also its wire format, whose reply is a ListOutcome, a uint16 entry count, the IDs and
// the scores.
struct [[gnu::packed]] ListQuery {
  uint64_t user_id;
  uint64_t round_number;
  uint64_t round_epoch;
  uint16_t count;
  bool with_scores;
};

// A list costs three dependent cache misses. The reader overlaps those of several queries. It is valid only
// within one handler of the event loop.
class ListReader {
 public:
  static constexpr size_t kWindowSize = 16;

  ListReader(Engine& engine, Metric metric, std::span<const ListQuery> queries);

  // Answers the next query. Changes `entry` only for kAbsent and kPresent.
  ListOutcome ReadNextList(LookupEntry& entry);

 private:
  void StartWindow();
  void PrefetchUser(size_t index, UserShard::PrefetchStage stage) const;

  Engine& engine_;
  const Metric metric_;
  std::span<const ListQuery> queries_;  // After the window.
  std::span<const ListQuery> window_;
  size_t next_index_ = 0;                             // In the window.
  std::array<const UserShard*, kWindowSize> shards_;  // Of the current window. Null: unavailable.
};

}  // namespace snapknn
