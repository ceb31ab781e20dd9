// The totals of the log entries that are committed and that no round has processed.
#pragma once

#include "protocol/metadata.pb.h"

namespace snapknn::coordinator {

struct Backlog {
  // Adds `entry` if `sign` is 1, and removes it if `sign` is -1.
  void CountEntry(const pb::LogEntry& entry, int64_t sign) {
    entry_count += sign;
    // An entry without a segment only skips positions.
    if (entry.has_segment()) request_count += sign * entry.request_count();
    byte_count += sign * entry.segment().size();
    item_count += sign * entry.item_count();
    removal_count += sign * entry.removal_count();
    user_count += sign * entry.user_count();
    exclusion_count += sign * entry.exclusion_count();
    label_bytes += sign * entry.label_bytes();
  }

  uint64_t entry_count = 0;
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  uint64_t item_count = 0;
  uint64_t removal_count = 0;
  uint64_t user_count = 0;
  uint64_t exclusion_count = 0;
  uint64_t label_bytes = 0;  // Of labels and filters.
};

}  // namespace snapknn::coordinator
