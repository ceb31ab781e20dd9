#include "coordinator/snapshot_pins.h"

#include <algorithm>

#include "protocol/write_request.h"

namespace snapknn::coordinator {

void SnapshotPins::InheritPins(const pb::Head& head, Duration now) {
  // This name is too long for a client's lease, so no client can release it.
  const std::string inherited_lease(kMaxLeaseNameBytes + 1, '-');
  if (head.has_export_round())
    AddPin(head.export_round(), head.are_exports_leased() ? inherited_lease : "", now);
}

void SnapshotPins::UpdateHead(pb::Head& head, Duration now) {
  std::erase_if(deadlines_, [&](const auto& entry) { return entry.second < now; });
  head.clear_export_round();
  head.clear_are_exports_leased();
  if (deadlines_.empty()) return;
  head.set_export_round(deadlines_.begin()->first.first);
  head.set_are_exports_leased(
      std::ranges::none_of(deadlines_, [](const auto& entry) { return entry.first.second.empty(); }));
}

void SnapshotPins::AddPin(uint64_t round, const std::string& lease, Duration now) {
  deadlines_[{round, lease}] = now + (lease.empty() ? kSharedLifetime : kLeaseLifetime);
}

bool SnapshotPins::TryRenewPin(uint64_t round, const std::string& lease, const pb::Head& head, Duration now) {
  const bool is_covered = deadlines_.contains({round, lease}) && head.has_export_round() &&
                          head.export_round() <= round && !(lease.empty() && head.are_exports_leased());
  if (is_covered) AddPin(round, lease, now);
  return is_covered;
}

}  // namespace snapknn::coordinator
