#include "coordinator/state/snapshot_pins.h"

#include <algorithm>

#include "protocol/write_request.h"

namespace snapknn::coordinator {
namespace {

// Rounding up saves most renewals a commit, and bounds the number of pins in the head.
uint64_t ComputeExpiryUptimeNs(const pb::Head& head, Duration remaining_time) {
  constexpr uint64_t kStepNs = Duration(10s).count();
  return (head.uptime_ns() + remaining_time.count() + kStepNs - 1) / kStepNs * kStepNs;
}

Duration GetLifetime(bool is_leased) {
  return is_leased ? SnapshotPins::kLeaseLifetime : SnapshotPins::kSharedLifetime;
}

}  // namespace

void SnapshotPins::InheritPins(const pb::Head& head, Duration now) {
  // This name is too long for a client's lease, so no client can release it.
  const std::string inherited_lease(kMaxLeaseNameBytes + 1, '-');
  for (const pb::ExportPin& pin : head.export_pins()) {
    deadlines_[{pin.round(), inherited_lease}] = {
        now + Duration(pin.expiry_uptime_ns()) - Duration(head.uptime_ns()), pin.expiry_uptime_ns()};
  }
  if (head.has_export_round() && head.export_pins().empty())
    deadlines_[{head.export_round(), inherited_lease}] = {now + GetLifetime(head.are_exports_leased())};
}

void SnapshotPins::ExtendPins(Duration extension) {
  for (auto& [key, deadline] : deadlines_) deadline.time += extension;
}

void SnapshotPins::UpdateHead(pb::Head& head, Duration now) {
  std::erase_if(deadlines_, [&](const auto& entry) { return entry.second.time < now; });
  head.clear_export_round();
  head.clear_are_exports_leased();
  head.clear_export_pins();
  if (deadlines_.empty()) return;
  head.set_export_round(deadlines_.begin()->first.first);
  uint64_t covered_uptime_ns = 0;
  for (auto& [key, deadline] : deadlines_) {
    if (deadline.expiry_uptime_ns == 0)
      deadline.expiry_uptime_ns = ComputeExpiryUptimeNs(head, deadline.time - now);
    if (deadline.expiry_uptime_ns <= covered_uptime_ns) continue;
    covered_uptime_ns = deadline.expiry_uptime_ns;
    pb::ExportPin& pin = *head.add_export_pins();
    pin.set_round(key.first);
    pin.set_expiry_uptime_ns(covered_uptime_ns);
  }
}

void SnapshotPins::AddPin(uint64_t round, const std::string& lease, Duration now) {
  deadlines_[{round, lease}] = {now + GetLifetime(!lease.empty())};
}

bool SnapshotPins::TryRenewPin(uint64_t round, const std::string& lease, const pb::Head& head, Duration now) {
  const uint64_t expiry_uptime_ns = ComputeExpiryUptimeNs(head, GetLifetime(!lease.empty()));
  const auto covers_renewal = [&](const pb::ExportPin& pin) {
    return pin.round() <= round && pin.expiry_uptime_ns() >= expiry_uptime_ns;
  };
  const bool is_covered =
      deadlines_.contains({round, lease}) && std::ranges::any_of(head.export_pins(), covers_renewal);
  if (is_covered) AddPin(round, lease, now);
  return is_covered;
}

}  // namespace snapknn::coordinator
