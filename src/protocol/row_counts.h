// Arithmetic on the row counts by which writes are paced.
#pragma once

#include <algorithm>
#include <chrono>

#include "protocol/write.pb.h"

namespace snapknn {

// A write gets BUSY if it is not admitted within this time.
constexpr std::chrono::seconds kMaxAdmissionWait{20};

// Exclusions count as the searches that they cause on average.
inline pb::RowCounts CreateRowCounts(uint64_t item_count, uint64_t user_count, uint64_t exclusion_count = 0) {
  constexpr uint64_t kExclusionsPerSearch = 25;
  pb::RowCounts rows;
  rows.set_item_count(item_count);
  rows.set_user_count(user_count + exclusion_count / kExclusionsPerSearch);
  return rows;
}

inline void AddRowCounts(pb::RowCounts& total, const pb::RowCounts& rows) {
  total.set_item_count(total.item_count() + rows.item_count());
  total.set_user_count(total.user_count() + rows.user_count());
  total.set_burst_item_count(total.burst_item_count() + rows.burst_item_count());
}

// Each difference saturates at zero.
inline void SubtractRowCounts(pb::RowCounts& total, const pb::RowCounts& rows) {
  total.set_item_count(total.item_count() - std::min(total.item_count(), rows.item_count()));
  total.set_user_count(total.user_count() - std::min(total.user_count(), rows.user_count()));
  total.set_burst_item_count(total.burst_item_count() -
                             std::min(total.burst_item_count(), rows.burst_item_count()));
}

inline bool AreRowCountsWithin(const pb::RowCounts& rows, const pb::RowCounts& limit) {
  return rows.item_count() <= limit.item_count() && rows.user_count() <= limit.user_count();
}

}  // namespace snapknn
