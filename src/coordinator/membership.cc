#include "coordinator/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

Duration GetLeaseDuration(Duration failure_timeout) { return failure_timeout * 2 / 3; }

// How long the grantor waits for a lease to end. The margin covers clock rate differences.
Duration GetLeaseWait(Duration failure_timeout) { return GetLeaseDuration(failure_timeout) * 11 / 10; }

}  // namespace

void Membership::InheritLeases(Duration previous_failure_timeout) {
  if (!state_.topology) return;
  const Duration lease_end = term_.GetTime() + GetLeaseWait(previous_failure_timeout);
  // The previous coordinator may have left before the leases of the nodes that it evicted had ended.
  replaced_lease_end_ = lease_end;
  for (const pb::Member& member : state_.topology->GetPlacement().members()) {
    records_[member.name()] = {.member = member,
                               .last_heartbeat = term_.GetTime() - term_.GetConfig().failure_timeout / 4,
                               .lease_end = lease_end};
  }
}

void Membership::RecordHeartbeat(const pb::HeartbeatRequest& request) {
  const Duration now = term_.GetTime();
  NodeRecord& record = records_[request.member().name()];
  if (record.member.incarnation() != request.member().incarnation()) {
    if (record.is_heard && !record.is_leaving && now - record.last_heartbeat < 3 * GetHeartbeatInterval()) {
      throw Error(ErrorCode::kTryAgain, "the process at {} still uses the node name '{}'",
                  record.member.peer_address(), record.member.name());
    }
    replaced_lease_end_ = std::max(replaced_lease_end_, record.lease_end);
    record = {.member = request.member(), .last_heartbeat = now - term_.GetConfig().failure_timeout};
  }
  // A node that gets no replies cannot take part in rounds. It is answered, but does not count as heard.
  if (request.is_missing_replies()) return;
  const bool has_changed = !record.is_heard || !IsResponsive(record) || request.is_leaving() ||
                           phases_.GetPhase() == Phase::kRecover;
  record.is_heard = true;
  record.last_heartbeat = now;
  clock_.RecordReading(record.member.name(), request.unix_time_ms(), now);
  record.usage = request.usage();
  record.is_leaving |= request.is_leaving();
  if (record.is_leaving) record.lease_end = {};
  if (std::exchange(record.corrupt_segment_count, request.corrupt_segment_count()) !=
          request.corrupt_segment_count() &&
      IsLive(record.member)) {
    state_.stale_inventories.insert(state_.topology->FindNode(record.member.name()));
  }
  // Each wakeup scans all records, so a large cluster relies on the periodic one.
  if (has_changed && (records_.size() <= 64 || request.is_leaving())) term_.GetChangeSignal().NotifyAll();
}

Duration Membership::GrantLease(const pb::Member& member) {
  NodeRecord& record = records_.at(member.name());
  if (!IsLive(member) || !IsResponsive(record)) return {};
  record.lease_end =
      std::max(record.lease_end, term_.GetTime() + GetLeaseWait(term_.GetConfig().failure_timeout));
  return GetLeaseDuration(term_.GetConfig().failure_timeout);
}

Duration Membership::GetHeartbeatInterval() const {
  return term_.GetConfig().failure_timeout / (records_.size() > 128 ? 5 : 10);
}

const pb::Member* Membership::FindPlacedMember(const std::string& name) const {
  if (!state_.topology) return nullptr;
  const rpc::NodeId node = state_.topology->FindNode(name);
  return node == rpc::kNoNode ? nullptr : &state_.topology->GetMember(node);
}

bool Membership::IsLive(const pb::Member& member) const {
  const pb::Member* placed = FindPlacedMember(member.name());
  return placed != nullptr && placed->incarnation() != 0 && placed->incarnation() == member.incarnation();
}

bool Membership::IsRetired(const pb::Member& process) const {
  const pb::Member* placed = FindPlacedMember(process.name());
  return placed != nullptr && placed->is_retired() && placed->last_incarnation() == process.incarnation();
}

bool Membership::IsSendingHeartbeats(const NodeRecord& record) const {
  return record.member.incarnation() != 0 && !record.is_leaving &&
         term_.GetTime() - record.last_heartbeat < term_.GetConfig().failure_timeout;
}

bool Membership::IsResponsive(const NodeRecord& record) const {
  return IsSendingHeartbeats(record) && !IsQuarantined(record);
}

std::vector<pb::Member> Membership::ListResponsiveMembers() const {
  std::vector<pb::Member> members;
  for (const auto& [name, record] : records_) {
    if (record.is_heard && IsResponsive(record) && !IsRetired(record.member))
      members.push_back(record.member);
  }
  return members;
}

bool Membership::HasQuorum() const {
  const std::vector<pb::Member> responsive = ListResponsiveMembers();
  if (!state_.topology) return responsive.size() >= term_.GetConfig().node_count;
  const auto is_member = [&](const pb::Member& member) {
    const pb::Member* placed = FindPlacedMember(member.name());
    return placed != nullptr && !placed->is_retired();
  };
  return 2 * std::ranges::count_if(responsive, is_member) >
         std::ranges::count_if(state_.topology->GetPlacement().members(), is_member);
}

bool Membership::HasAllHeartbeatsSince(Duration time) const {
  return std::ranges::none_of(records_, [&](const auto& entry) {
    const NodeRecord& record = entry.second;
    return IsResponsive(record) && (!record.is_heard || record.last_heartbeat < time);
  });
}

std::vector<rpc::NodeId> Membership::ListSilentNodes() const {
  std::vector<rpc::NodeId> nodes;
  for (const auto& [name, record] : records_) {
    if (IsLive(record.member) && IsResponsive(record) &&
        term_.GetTime() - record.last_heartbeat > 2 * GetHeartbeatInterval())
      nodes.push_back(state_.topology->FindNode(name));
  }
  return nodes;
}

bool Membership::HasHeardLiveNode() const {
  return std::ranges::any_of(
      records_, [&](const auto& entry) { return entry.second.is_heard && IsLive(entry.second.member); });
}

bool Membership::HasFailedNode() const {
  return std::ranges::any_of(state_.topology->GetLiveNodes(), [&](rpc::NodeId node) {
    const NodeRecord& record = records_.at(state_.topology->GetMember(node).name());
    return !IsResponsive(record) || !IsLive(record.member);
  });
}

bool Membership::HasJoiningNode() const {
  return ListResponsiveMembers().size() > state_.topology->GetLiveNodes().size();
}

bool Membership::IsLongDown(rpc::NodeId node) const {
  const rpc::Topology& topology = *state_.topology;
  return !topology.IsLive(node) &&
         term_.GetTime() - records_.at(topology.GetMember(node).name()).last_heartbeat >
             term_.GetTuning().repair_delay;
}

void Membership::QuarantineNode(rpc::NodeId node) {
  NodeRecord& record = records_.at(state_.topology->GetMember(node).name());
  const auto try_quarantine = [&] {
    record.quarantine_end = term_.GetTime() + 10 * term_.GetConfig().failure_timeout;
    const uint32_t copy_count = state_.topology->GetPlacement().schema().copy_count();
    if (HasQuorum() && ListResponsiveMembers().size() >= copy_count) return true;
    record.quarantine_end = {};
    return false;
  };
  if (!try_quarantine()) {
    for (auto& [name, other] : records_) other.quarantine_end = {};
    if (!try_quarantine()) return;
    CountProbe("quarantine_replaced");
  }
  CountProbe("node_quarantined");
  spdlog::warn("{} sends heartbeats but fails calls; continuing without it", record.member.name());
}

Duration Membership::GetForeignLeaseEnd() const {
  Duration lease_end = replaced_lease_end_;
  for (const auto& [name, record] : records_) {
    if (!IsLive(record.member)) lease_end = std::max(lease_end, record.lease_end);
  }
  return lease_end;
}

std::optional<int64_t> Membership::GetMajorityTimeMs() const {
  if (!state_.topology) return std::nullopt;
  std::vector<std::string> names;
  for (const pb::Member& member : state_.topology->GetPlacement().members()) {
    if (!member.is_retired()) names.push_back(member.name());
  }
  return clock_.GetMajorityTimeMs(names, term_.GetTime());
}

int64_t Membership::GetClusterTimeMs() const {
  const std::optional<int64_t> majority_time_ms = GetMajorityTimeMs();
  if (!majority_time_ms) return state_.snapshots.rows.rbegin()->second.record().cutoff_time_ms();
  // The local clock is the more precise one when it agrees with the majority.
  const int64_t own_time_ms = term_.GetRuntime().GetUnixTimeMs();
  const int64_t tolerance_ms = 50 + GetHeartbeatInterval() / 10ms;
  return std::abs(own_time_ms - *majority_time_ms) <= tolerance_ms ? own_time_ms : *majority_time_ms;
}

std::map<std::string, int64_t> Membership::GetClockOffsetsMs() const {
  std::map<std::string, int64_t> offsets_ms;
  const std::optional<int64_t> majority_time_ms = GetMajorityTimeMs();
  for (const auto& [name, record] : records_) {
    const std::optional<int64_t> node_time_ms = clock_.GetNodeTimeMs(name, term_.GetTime());
    if (majority_time_ms && node_time_ms) offsets_ms[name] = *node_time_ms - *majority_time_ms;
  }
  return offsets_ms;
}

}  // namespace snapknn::coordinator
