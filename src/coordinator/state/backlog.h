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
    if (entry.item_count() > 0) item_label_bytes += sign * entry.label_bytes();
    updated_item_count += sign * entry.updated_item_count();
    unfiltered_user_count += sign * entry.unfiltered_user_count();
  }

  uint64_t entry_count = 0;
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  uint64_t item_count = 0;
  uint64_t removal_count = 0;
  uint64_t user_count = 0;
  uint64_t exclusion_count = 0;
  uint64_t label_bytes = 0;       // Of labels and filters.
  uint64_t item_label_bytes = 0;  // The part of label_bytes in entries that have items.
  // The parts of item_count and user_count that keep their stored labels or filter.
  uint64_t updated_item_count = 0;
  uint64_t unfiltered_user_count = 0;
};

}  // namespace snapknn::coordinator
