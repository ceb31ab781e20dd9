// What the write path knows of the other writes of a connection. server/resp/write_pipeline.h has the rule.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <span>

#include "base/runtime.h"

namespace snapknn::node {

// A write, the failures of a connection, or the writes of a batch count as having all keys beyond this many.
constexpr size_t kMaxPipelineKeyCount = 100'000;

// Failed writes of one connection whose replies the client may not have read.
struct PipelineFailures {
  bool IsEmpty() const { return first_sequence == UINT64_MAX; }

  uint64_t first_sequence = UINT64_MAX;
  Duration first_time{};
  absl::flat_hash_set<uint64_t> keys;
  bool has_all_keys = false;
  // Of the first failed write that has one, and of the newest ones.
  std::optional<std::pair<uint64_t, uint64_t>> first_sequence_and_fingerprint;
  std::deque<uint64_t> fingerprints;
};

struct PipelinedWrite {
  // Returns whether an earlier write with a common key has failed.
  bool FollowsFailure() const {
    return FollowsFailureOf(failures.get()) || FollowsFailureOf(earlier_failures.get());
  }
  bool FollowsFailureOf(const PipelineFailures* set) const {
    if (set == nullptr || set->first_sequence >= sequence) return false;
    if (has_all_keys) return set->has_all_keys || !set->keys.empty();
    return std::ranges::any_of(keys,
                               [&](uint64_t key) { return set->has_all_keys || set->keys.contains(key); });
  }

  uint64_t sequence = 0;
  std::optional<uint64_t> fingerprint;    // A retry has the same one.
  absl::InlinedVector<uint64_t, 2> keys;  // The hashes of its IDs and of its SOURCE.
  bool has_all_keys = false;              // Its IDs are too many, or unknown.
  // Those since the client last had all replies and paused, and those before.
  std::shared_ptr<PipelineFailures> failures;
  std::shared_ptr<const PipelineFailures> earlier_failures;
};

// Returns for each write of a batch whether an earlier one of its connection may have a common key. A write
// is given with its connection's ID, and may be null.
std::vector<bool> FindDependentWrites(std::span<const std::pair<uint64_t, const PipelinedWrite*>> writes);

}  // namespace snapknn::node
