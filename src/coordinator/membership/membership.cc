#include "coordinator/membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "coordinator/models/cost_model.h"
#include "coordinator/placement/partition_owners.h"
#include "protocol/time_limits.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {
namespace {

// These are multiples of the failure timeout. A fault that the tests miss recurs soon after each admission,
// and then doubles the probation.
constexpr int kMinProbation = 3;
constexpr int kMaxProbation = kMinProbation << 8;
constexpr int kRecurrenceWindow = 20;
constexpr int kFaultLifetime = 2;  // Of a fault that has caused no quarantine.

// Returns the fault that a process had before its first heartbeat of this term, if any.
pb::NodeFault GetEarlierFault(const Membership::NodeRecord& record, const pb::HeartbeatRequest& request) {
  if (record.crash_count > 1)
    return CreateFault(fmt::format("it has crashed {} times in a row", record.crash_count));
  return request.fault().is_eviction_deferred() ? pb::NodeFault() : request.fault();
}

}  // namespace

Membership::Membership(Term& term, ClusterState& state, const PhaseTracker& phases,
                       const PreviousTerm& previous)
    : term_(term),
      state_(state),
      phases_(phases),
      leases_(GetLeaseDuration(failure_timeout_), previous),
      failed_coordinator_incarnation_(
          previous.last_head.has_resigned() ? 0 : previous.last_head.coordinator_incarnation()),
      failed_coordinator_name_(previous.last_head.has_resigned() ? ""
                                                                 : previous.last_head.coordinator_name()) {}

void Membership::InheritMembers() {
  const pb::Placement& placement = state_.topology->GetPlacement();
  if (state_.snapshots.rows.rbegin()->second.record().time_source() == kUnixTime)
    clock_.InheritTime(GetClusterTimeMs(), term_.GetTime());
  leases_.InheritLeases(placement, term_.GetTime());
  for (const pb::Member& member : placement.members())
    records_[member.name()] = {.member = member, .last_heartbeat = term_.GetTime() - failure_timeout_ / 4};
}

Membership::NodeRecord& Membership::RegisterProcess(const pb::Member& process) {
  NodeRecord& record = records_[process.name()];
  if (record.member.incarnation() == process.incarnation()) return record;
  const Duration now = term_.GetTime();
  if (record.has_heartbeat && !record.is_leaving &&
      now - record.last_heartbeat < 3 * GetHeartbeatInterval()) {
    throw Error(ErrorCode::kTryAgain, "the process at {} still uses the node name '{}'",
                record.member.peer_address(), record.member.name());
  }
  const NodeRecord previous =
      std::exchange(record, {.member = process, .last_heartbeat = now - failure_timeout_});
  InheritCrashes(previous, record);
  return record;
}

void Membership::InheritCrashes(const NodeRecord& previous, NodeRecord& record) const {
  const uint64_t incarnation = previous.member.incarnation();
  const bool was_running =
      previous.has_heartbeat || (incarnation != 0 && incarnation == failed_coordinator_incarnation_);
  if (!was_running || previous.is_leaving) return;
  record.crash_count = 1;
  record.probation_end_time = term_.GetTime();
  const bool has_recurred = previous.quarantine || previous.last_heartbeat - previous.probation_end_time <
                                                       kRecurrenceWindow * failure_timeout_;
  if (previous.crash_count == 0 || !has_recurred) return;
  record.crash_count += previous.crash_count;
  // A crash in quarantine has delayed nothing, so the same probation starts again.
  record.passed_probation =
      previous.quarantine ? previous.quarantine->probation / 2 : previous.passed_probation;
}

// An address is free once its previous user has timed out, left or been quarantined. So a new pod or machine
// can reuse it, and a process that no call reaches cannot keep it from the one that listens there.
void Membership::RequireUnusedAddress(NodeRecord& record) {
  record.address_conflict.clear();
  if (IsResponsive(record)) return;
  for (const auto& [name, other] : records_) {
    if (other.member.peer_address() != record.member.peer_address() || !IsResponsive(other)) continue;
    CountProbe("duplicate_address_refused");
    record.address_conflict = fmt::format(
        "node '{}' cannot join, because member '{}' has its peer address {}: change its --advertise-host or "
        "--peer-listen",
        record.member.name(), name, other.member.peer_address());
    record.address_conflict_time = term_.GetTime();
    throw Error(ErrorCode::kConflict, "{}", record.address_conflict);
  }
}

bool Membership::HasAddressConflict(const NodeRecord& record) const {
  return !record.address_conflict.empty() &&
         term_.GetTime() - record.address_conflict_time < failure_timeout_;
}

void Membership::RecordHeartbeat(const pb::HeartbeatRequest& request) {
  NodeRecord& record = RegisterProcess(request.member());
  RequireUnusedAddress(record);
  // A heartbeat that the network has held back or repeated would replace a newer clock reading and load.
  if (request.sequence() <= record.heartbeat_sequence) {
    CountProbe("reordered_heartbeat");
    return;
  }
  record.heartbeat_sequence = request.sequence();
  // A node that gets no replies cannot take part in rounds. It is answered, but its heartbeat is ignored.
  if (request.is_missing_replies()) return;
  const bool has_changed = !record.has_heartbeat || !IsSendingHeartbeats(record) || request.is_leaving() ||
                           phases_.GetPhase() == Phase::kRecover;
  const bool was_sending = IsSendingHeartbeats(record);
  const bool had_heartbeat = std::exchange(record.has_heartbeat, true);
  const pb::NodeFault return_fault = had_heartbeat && !was_sending ? RecordReturn(record) : pb::NodeFault();
  record.last_heartbeat = term_.GetTime();
  if (!had_heartbeat || !was_sending)
    ScreenProcess(record, had_heartbeat ? return_fault : GetEarlierFault(record, request));
  record.usage = request.usage();
  record.load = request.load();
  // An inherited record has the domain that is in effect, which may differ (domain_policy.h).
  record.member.set_failure_domain(request.member().failure_domain());
  record.is_leaving |= request.is_leaving();
  record.is_stopping |= request.is_stopping();
  if (record.is_leaving || record.is_stopping) leases_.ReleaseLease(record.member.incarnation());
  clock_.RecordReading(
      record.member.name(), request.unix_time_ms(), record.last_heartbeat,
      request.has_min_send_time_ns() ? std::optional(Duration(request.min_send_time_ns())) : std::nullopt);
  const bool has_new_corruption =
      std::exchange(record.corrupt_segment_count, request.corrupt_segment_count()) !=
      request.corrupt_segment_count();
  if (IsLive(record.member)) {
    if (has_new_corruption) state_.stale_inventories.insert(state_.topology->FindNode(record.member.name()));
    if (!failed_coordinator_name_.empty()) ShortenPreviousCoordinatorTimeout();
  }
  // Each wakeup scans all records, so a large cluster relies on the periodic one.
  if (has_changed && (records_.size() <= 64 || request.is_leaving())) term_.GetChangeSignal().NotifyAll();
}

pb::NodeFault Membership::RecordReturn(NodeRecord& record) const {
  if (IsLive(record.member) || record.is_leaving) return {};
  // The tests that the process passed before the timeout no longer count.
  if (record.quarantine) record.quarantine->start_time = term_.GetTime();
  const std::optional<Duration> previous_time = std::exchange(record.return_time, term_.GetTime());
  if (!previous_time || record.last_heartbeat - *previous_time >= kRecurrenceWindow * failure_timeout_)
    return {};
  return CreateFault("its heartbeats keep stopping for longer than the failure timeout");
}

void Membership::ScreenProcess(NodeRecord& record, const pb::NodeFault& previous_fault) {
  if (!state_.topology || record.quarantine || IsRetired(record.member)) return;
  if (!previous_fault.cause().empty()) {
    QuarantineNodes({record.member.name()}, previous_fault);
    return;
  }
  // A process that has restarted within the failure timeout replaces its predecessor in a single epoch.
  const pb::Member* placed = FindPlacedMember(record.member.name());
  if ((placed != nullptr && placed->incarnation() != 0) || IsCoordinator(record.member)) return;
  record.quarantine = {term_.GetTime(), 0s};
  record.fault.Clear();
  if (IsMember(record.member) && !HasEnoughNodes()) record.quarantine.reset();
}

// That node was already silent for a whole lease before the election, so it gets only one more heartbeat
// interval. After a restart of all nodes no live process is heard, and it keeps the usual timeout.
void Membership::ShortenPreviousCoordinatorTimeout() {
  const auto entry = records_.find(std::exchange(failed_coordinator_name_, {}));
  if (entry == records_.end() || entry->second.has_heartbeat) return;
  Duration& last_heartbeat = entry->second.last_heartbeat;
  last_heartbeat = std::min(last_heartbeat, term_.GetTime() + GetHeartbeatInterval() - failure_timeout_);
}

Duration Membership::GetHeartbeatInterval() const {
  return failure_timeout_ / (records_.size() > 128 ? 5 : 10);
}

const pb::Member* Membership::FindPlacedMember(const std::string& name) const {
  if (!state_.topology) return nullptr;
  const rpc::NodeId node = state_.topology->FindNode(name);
  return node == rpc::kNoNode ? nullptr : &state_.topology->GetMember(node);
}

bool Membership::IsLive(const pb::Member& process) const {
  const pb::Member* placed = FindPlacedMember(process.name());
  return placed != nullptr && placed->incarnation() != 0 && placed->incarnation() == process.incarnation();
}

bool Membership::IsMember(const pb::Member& process) const {
  const pb::Member* placed = FindPlacedMember(process.name());
  return placed != nullptr && !placed->is_retired();
}

bool Membership::IsRetired(const pb::Member& process) const {
  const pb::Member* placed = FindPlacedMember(process.name());
  return placed != nullptr && placed->is_retired();
}

bool Membership::IsSendingHeartbeats(const NodeRecord& record) const {
  // Its last heartbeat may have arrived while the version was being raised. The next one is refused.
  if (record.has_heartbeat &&
      !rpc::GetSupportedVersions(record.member).Contains(state_.head.format_version()))
    return false;
  return record.member.incarnation() != 0 && !record.is_leaving &&
         term_.GetTime() - record.last_heartbeat < failure_timeout_;
}

Duration Membership::GetHeartbeatDelay(const NodeRecord& record) const {
  return std::max(ConvertToDuration(record.load.round_trip_seconds()),
                  term_.GetTime() - record.last_heartbeat - GetHeartbeatInterval());
}

std::string Membership::GetFault(const NodeRecord& record) const {
  return record.quarantine || term_.GetTime() - record.fault_time < kFaultLifetime * failure_timeout_
             ? record.fault.cause()
             : "";
}

bool Membership::IsResponsive(const NodeRecord& record) const {
  return IsSendingHeartbeats(record) && !IsQuarantined(record);
}

bool Membership::IsLongDown(rpc::NodeId node) const {
  if (state_.topology->IsLive(node)) return false;
  const NodeRecord& record = records_.at(state_.topology->GetMember(node).name());
  // A quarantined node keeps sending heartbeats, and may stay faulty for good.
  const auto eviction = eviction_times_.find(node);
  const Duration down_time =
      record.quarantine && eviction != eviction_times_.end() ? eviction->second : record.last_heartbeat;
  return term_.GetTime() - down_time > term_.GetTuning().repair_delay;
}

std::vector<pb::Member> Membership::ListResponsiveMembers() const {
  std::vector<pb::Member> members;
  for (const auto& [name, record] : records_) {
    if (record.is_stopping && !IsLive(record.member)) continue;
    if (record.has_heartbeat && IsResponsive(record) && !IsRetired(record.member))
      members.emplace_back(record.member).set_memory_limit_bytes(record.usage.memory_limit_bytes());
  }
  return members;
}

std::vector<pb::NodeStatus> Membership::ListLiveUsage() const {
  std::vector<pb::NodeStatus> usages;
  for (const auto& [name, record] : records_) {
    if (record.has_heartbeat && IsLive(record.member)) usages.emplace_back(record.usage).set_name(name);
  }
  return usages;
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

std::optional<rpc::NodeId> Membership::FindSuspectedNode() {
  const Duration now = term_.GetTime();
  if (now < next_suspicion_time_) return suspected_node_;
  next_suspicion_time_ = now + GetHeartbeatInterval() / 4;
  std::vector<rpc::NodeId> nodes;
  for (const auto& [name, record] : records_) {
    if (now - record.last_heartbeat >= failure_timeout_ / 3 && IsLive(record.member))
      nodes.push_back(state_.topology->FindNode(name));
  }
  return suspected_node_ = nodes.size() == 1 ? std::optional(nodes[0]) : std::nullopt;
}

bool Membership::HasQuorum() const {
  const std::vector<pb::Member> responsive = ListResponsiveMembers();
  if (!state_.topology) return responsive.size() >= term_.GetConfig().node_count;
  const auto is_member = [&](const pb::Member& member) { return IsMember(member); };
  return 2 * std::ranges::count_if(responsive, is_member) >
         std::ranges::count_if(state_.topology->GetPlacement().members(), is_member);
}

bool Membership::HasAllHeartbeatsSince(Duration time) const {
  return std::ranges::none_of(records_, [&](const auto& entry) {
    const NodeRecord& record = entry.second;
    return IsResponsive(record) && (!record.has_heartbeat || record.last_heartbeat < time);
  });
}

bool Membership::HasLiveNodeHeartbeat() const {
  return std::ranges::any_of(
      records_, [&](const auto& entry) { return entry.second.has_heartbeat && IsLive(entry.second.member); });
}

std::vector<rpc::NodeId> Membership::ListFailedNodes() const {
  std::vector<rpc::NodeId> nodes;
  if (!state_.topology) return nodes;
  std::ranges::copy_if(state_.topology->GetLiveNodes(), std::back_inserter(nodes), [&](rpc::NodeId node) {
    const NodeRecord& record = records_.at(state_.topology->GetMember(node).name());
    return !IsResponsive(record) || !IsLive(record.member);
  });
  return nodes;
}

bool Membership::AreAllFailedNodesQuarantined() const {
  const std::vector<rpc::NodeId> nodes = ListFailedNodes();
  return !nodes.empty() && std::ranges::all_of(nodes, [&](rpc::NodeId node) {
    const NodeRecord& record = records_.at(state_.topology->GetMember(node).name());
    return record.quarantine && IsLive(record.member);
  });
}

bool Membership::HasJoiningNode() const {
  return ListResponsiveMembers().size() > state_.topology->GetLiveNodes().size();
}

bool Membership::HasEnoughNodes(std::string_view absent_name) const {
  uint32_t member_count = 0;
  std::vector<rpc::NodeId> responsive_nodes;
  for (const auto& [name, record] : records_) {
    if (!IsMember(record.member)) continue;
    ++member_count;
    if (IsSendingHeartbeats(record) && !record.quarantine && name != absent_name)
      responsive_nodes.push_back(state_.topology->FindNode(name));
  }
  return 2 * responsive_nodes.size() > member_count &&
         segments::CopyRule(*state_.topology).CanCommit(responsive_nodes);
}

// The remaining nodes must hold the data and do the work of the quarantined ones.
bool Membership::CanSpareSlowNode() const {
  const auto is_slow = [&](const auto& entry) {
    const NodeRecord& record = entry.second;
    return record.quarantine && record.fault.kind() == pb::NodeFault::SLOWNESS && IsMember(record.member) &&
           IsSendingHeartbeats(record);
  };
  return std::ranges::count_if(records_, is_slow) < std::max<ptrdiff_t>(1, std::ssize(records_) / 10);
}

bool Membership::CanSpareNode(const std::string& name, const pb::NodeFault& fault) const {
  if (!IsMember(records_.at(name).member)) return state_.topology != nullptr;
  return (fault.kind() != pb::NodeFault::SLOWNESS || CanSpareSlowNode()) && HasEnoughNodes(name);
}

bool Membership::QuarantineNodes(const std::vector<std::string>& names, const pb::NodeFault& fault) {
  const Duration now = term_.GetTime();
  const bool is_allowed = fault.kind() != pb::NodeFault::SLOWNESS || CanSpareSlowNode();
  std::vector<NodeRecord*> added_records;
  for (const std::string& name : names) {
    NodeRecord& record = records_.at(name);
    if (record.quarantine && record.fault.cause().empty())
      spdlog::warn("{} cannot join, because {}", name, fault.cause());
    record.fault = fault;
    record.fault_time = now;
    record.eviction_obstacle = "cannot be spared";
    if (record.quarantine) {
      record.quarantine->probation = std::max(record.quarantine->probation, kMinProbation * failure_timeout_);
      continue;
    }
    const bool has_recurred = now - record.probation_end_time < kRecurrenceWindow * failure_timeout_;
    record.quarantine = {now, std::clamp(has_recurred ? 2 * record.passed_probation : 0s,
                                         kMinProbation * failure_timeout_, kMaxProbation * failure_timeout_)};
    added_records.push_back(&record);
  }
  const auto is_member = [&](const NodeRecord* record) { return IsMember(record->member); };
  // A new cluster waits for all its nodes, and runs no test that would end a quarantine.
  if (!state_.topology ||
      (std::ranges::any_of(added_records, is_member) && !(is_allowed && HasEnoughNodes()))) {
    for (NodeRecord* record : added_records) record->quarantine.reset();
    return false;
  }
  for (const NodeRecord* record : added_records) {
    CountProbe("node_quarantined");
    spdlog::warn("continuing without {}, because {}", record->member.name(), fault.cause());
  }
  return true;
}

void Membership::DeferEviction(const std::string& name, const pb::NodeFault& fault,
                               std::optional<Duration> remaining_duration) {
  NodeRecord& record = records_.at(name);
  const bool is_new =
      !IsEvictionDeferred(record) || record.awaits_replacements == remaining_duration.has_value();
  record.fault = fault;
  record.fault.set_is_eviction_deferred(true);
  record.fault_time = term_.GetTime();
  deferral_end_time_ = record.fault_time + kFaultLifetime * failure_timeout_;
  record.awaits_replacements = !remaining_duration;
  record.eviction_obstacle =
      remaining_duration ? fmt::format("is kept for another {} s, as its eviction would cost more",
                                       std::chrono::ceil<std::chrono::seconds>(*remaining_duration).count())
                         : "is kept until its shards have other copies";
  if (!is_new) return;
  CountProbe(remaining_duration ? "eviction_deferred" : "only_copy_kept");
  spdlog::warn("{} is faulty but {}, because {}", name, record.eviction_obstacle, fault.cause());
}

void Membership::AdmitNode(const std::string& name) {
  NodeRecord& record = records_.at(name);
  const Duration probation = std::exchange(record.quarantine, std::nullopt).value().probation;
  CountProbe(probation > 0s ? "node_readmitted" : "node_admitted");
  if (!std::exchange(record.fault, {}).cause().empty()) spdlog::info("{} passes its tests again", name);
  if (probation > 0s) {
    record.passed_probation = probation;
    record.probation_end_time = term_.GetTime();
  }
  term_.GetChangeSignal().NotifyAll();
}

void Membership::EndQuarantines() {
  for (auto& [name, record] : records_) {
    if (!record.quarantine || !IsSendingHeartbeats(record) || !IsMember(record.member)) continue;
    if (!record.fault.cause().empty())
      spdlog::warn("ending the quarantine of {}, because the cluster needs it", name);
    record.quarantine.reset();
  }
}

Duration Membership::GrantLease(const pb::Member& process, Duration last_commit_time) {
  const NodeRecord& record = records_.at(process.name());
  if (!IsLive(process) || !IsResponsive(record) || record.is_stopping) return 0s;
  // A draining node is retired only once its lease has ended, so that no snapshot waits for that.
  const rpc::NodeId node = state_.topology->FindNode(process.name());
  if (state_.topology->GetMember(node).is_draining() && !OwnsRows(state_.topology->GetPlacement(), node))
    return 0s;
  const Duration now = term_.GetTime();
  return leases_.GrantLease(process.incarnation(), IsCoordinator(process) ? last_commit_time : now, now);
}

void Membership::ProposePlacement(const pb::Placement& placement) {
  leases_.ProposePlacement(placement);
  for (rpc::NodeId node = 0; const pb::Member& member : placement.members()) {
    if (member.incarnation() == 0) {
      eviction_times_.try_emplace(node, term_.GetTime());
    } else {
      eviction_times_.erase(node);
    }
    ++node;
  }
}

std::vector<std::string> Membership::ListMemberNames() const {
  if (!state_.topology) return {};
  std::vector<std::string> names;
  for (const pb::Member& member : state_.topology->GetPlacement().members()) {
    if (!member.is_retired()) names.push_back(member.name());
  }
  return names;
}

std::optional<int64_t> Membership::GetMajorityTimeMs() const {
  return clock_.GetMajorityTimeMs(ListMemberNames(), term_.GetTime());
}

std::optional<int64_t> Membership::GetLatestTimeMs() const {
  return clock_.GetLatestTimeMs(ListMemberNames(), term_.GetTime());
}

int64_t Membership::GetClusterTimeMs() const {
  const std::optional<int64_t> majority_time_ms = GetMajorityTimeMs();
  if (!majority_time_ms) return state_.snapshots.rows.rbegin()->second.record().cutoff_time_ms();
  // The local clock is the more precise one when it agrees with the majority.
  const int64_t own_time_ms = term_.GetRuntime().GetUnixTimeMs();
  const int64_t tolerance_ms = 50 + GetHeartbeatInterval() / 10ms;
  if (std::abs(own_time_ms - *majority_time_ms) > tolerance_ms) return *majority_time_ms;
  // That tolerance grows with the failure timeout, but an item must not expire earlier than this.
  constexpr int64_t kMaxLeadMs = 80;
  const bool is_confirmed =
      own_time_ms <= *majority_time_ms + kMaxLeadMs ||
      clock_.HasMajorityReached(ListMemberNames(), own_time_ms - kMaxLeadMs, term_.GetTime());
  return is_confirmed ? own_time_ms : *majority_time_ms;
}

std::map<std::string, int64_t> Membership::GetClockOffsetsMs() const {
  return clock_.GetOffsetsMs(ListMemberNames(), term_.GetTime());
}

}  // namespace snapknn::coordinator
