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
  if (!context_.state.topology) return;
  const Duration lease_end = context_.GetTime() + GetLeaseWait(previous_failure_timeout);
  // The previous coordinator may have left before the leases of the nodes that it evicted had ended.
  replaced_lease_end_ = lease_end;
  for (const pb::Member& member : context_.GetTopology().GetPlacement().members()) {
    records_[member.name()] = {.member = member,
                               .last_heartbeat = context_.GetTime() - context_.config.failure_timeout / 4,
                               .lease_end = lease_end};
  }
}

void Membership::RecordHeartbeat(const pb::HeartbeatRequest& request) {
  const Duration now = context_.GetTime();
  NodeRecord& record = records_[request.member().name()];
  if (record.member.incarnation() != request.member().incarnation()) {
    if (record.is_heard && !record.is_leaving && now - record.last_heartbeat < 3 * GetHeartbeatInterval()) {
      throw Error(ErrorCode::kTryAgain, "the process at {} still uses the node name '{}'",
                  record.member.peer_address(), record.member.name());
    }
    replaced_lease_end_ = std::max(replaced_lease_end_, record.lease_end);
    record = {.member = request.member(), .last_heartbeat = now - context_.config.failure_timeout};
  }
  // A node that gets no replies cannot take part in rounds. It is answered, but does not count as heard.
  if (request.is_missing_replies()) return;
  const bool has_changed =
      !record.is_heard || !IsResponsive(record) || request.is_leaving() || context_.phase == "recover";
  record.is_heard = true;
  record.last_heartbeat = now;
  record.unix_time_ms = request.unix_time_ms();
  record.usage = request.usage();
  record.is_leaving |= request.is_leaving();
  if (record.is_leaving) record.lease_end = {};
  if (std::exchange(record.corrupt_segment_count, request.corrupt_segment_count()) !=
          request.corrupt_segment_count() &&
      IsLive(record.member)) {
    context_.state.stale_inventories.insert(context_.GetTopology().FindNode(record.member.name()));
  }
  // Each wakeup scans all records, so a large cluster relies on the periodic one.
  if (has_changed && (records_.size() <= 64 || request.is_leaving())) context_.changed.NotifyAll();
}

Duration Membership::GrantLease(const pb::Member& member) {
  NodeRecord& record = records_.at(member.name());
  if (!IsLive(member) || !IsResponsive(record)) return {};
  record.lease_end =
      std::max(record.lease_end, context_.GetTime() + GetLeaseWait(context_.config.failure_timeout));
  return GetLeaseDuration(context_.config.failure_timeout);
}

Duration Membership::GetHeartbeatInterval() const {
  return context_.config.failure_timeout / (records_.size() > 128 ? 5 : 10);
}

const pb::Member* Membership::FindPlacedMember(const std::string& name) const {
  if (!context_.state.topology) return nullptr;
  const rpc::NodeId node = context_.GetTopology().FindNode(name);
  return node == rpc::kNoNode ? nullptr : &context_.GetTopology().GetMember(node);
}

bool Membership::IsLive(const pb::Member& member) const {
  const pb::Member* placed = FindPlacedMember(member.name());
  return placed != nullptr && placed->incarnation() != 0 && placed->incarnation() == member.incarnation();
}

bool Membership::IsResponsive(const NodeRecord& record) const {
  const Duration now = context_.GetTime();
  return record.member.incarnation() != 0 && !record.is_leaving && now >= record.quarantine_end &&
         now - record.last_heartbeat < context_.config.failure_timeout;
}

std::vector<pb::Member> Membership::ListResponsiveMembers() const {
  std::vector<pb::Member> members;
  for (const auto& [name, record] : records_) {
    if (!record.is_heard || !IsResponsive(record)) continue;
    const pb::Member* placed = FindPlacedMember(name);
    const bool is_new_node = record.member.started_empty() &&
                             (placed == nullptr || placed->last_incarnation() != record.member.incarnation());
    if (placed == nullptr || !placed->is_retired() || is_new_node) {
      members.push_back(record.member);
    }
  }
  return members;
}

bool Membership::HasQuorum() const {
  const std::vector<pb::Member> responsive = ListResponsiveMembers();
  if (!context_.state.topology) return responsive.size() >= context_.config.node_count;
  const auto is_member = [&](const pb::Member& member) {
    const pb::Member* placed = FindPlacedMember(member.name());
    return placed != nullptr && !placed->is_retired();
  };
  return 2 * std::ranges::count_if(responsive, is_member) >
         std::ranges::count_if(context_.GetTopology().GetPlacement().members(), is_member);
}

bool Membership::HasAllHeartbeatsSince(Duration time) const {
  return std::ranges::none_of(records_, [&](const auto& entry) {
    const NodeRecord& record = entry.second;
    return IsResponsive(record) && (!record.is_heard || record.last_heartbeat < time);
  });
}

bool Membership::HasHeardLiveNode() const {
  return std::ranges::any_of(
      records_, [&](const auto& entry) { return entry.second.is_heard && IsLive(entry.second.member); });
}

bool Membership::HasFailedNode() const {
  return std::ranges::any_of(context_.GetTopology().GetLiveNodes(), [&](rpc::NodeId node) {
    const NodeRecord& record = records_.at(context_.GetTopology().GetMember(node).name());
    return !IsResponsive(record) || !IsLive(record.member);
  });
}

bool Membership::HasJoiningNode() const {
  return ListResponsiveMembers().size() > context_.GetTopology().GetLiveNodes().size();
}

bool Membership::IsLongDown(rpc::NodeId node) const {
  const rpc::Topology& topology = context_.GetTopology();
  return !topology.IsLive(node) &&
         context_.GetTime() - records_.at(topology.GetMember(node).name()).last_heartbeat >
             context_.tuning.repair_delay;
}

void Membership::QuarantineNode(rpc::NodeId node) {
  NodeRecord& record = records_.at(context_.GetTopology().GetMember(node).name());
  const auto try_quarantine = [&] {
    record.quarantine_end = context_.GetTime() + 10 * context_.config.failure_timeout;
    const uint32_t copy_count = context_.GetTopology().GetPlacement().schema().copy_count();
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

int64_t Membership::GetClusterTimeMs() const {
  const int64_t own_time = context_.runtime.GetUnixTimeMs();
  // A node's time is at least its last reported one plus 90% of the report's age as this process measures it.
  std::vector<int64_t> times;
  for (const auto& [name, record] : records_) {
    const Duration age = context_.GetTime() - record.last_heartbeat;
    const pb::Member* placed = FindPlacedMember(name);
    const bool is_retired = placed != nullptr && placed->is_retired();
    if (record.is_heard && !is_retired && age < 100 * context_.config.failure_timeout)
      times.push_back(record.unix_time_ms + age * 9 / 10ms);
  }
  if (times.empty()) return own_time;
  // The lower median: a late cutoff time can be made up for, but an expiry cannot be undone.
  const auto median = times.begin() + (times.size() - 1) / 2;
  std::ranges::nth_element(times, median);
  // The local clock is the more precise when it agrees with the others.
  const int64_t tolerance_ms = 50 + GetHeartbeatInterval() / 10ms;
  return std::abs(own_time - *median) <= tolerance_ms ? own_time : *median;
}

}  // namespace snapknn::coordinator
