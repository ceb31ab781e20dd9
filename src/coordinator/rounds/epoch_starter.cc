#include "coordinator/rounds/epoch_starter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/probe.h"
#include "coordinator/placement/partition_owners.h"
#include "coordinator/placement/placement.h"
#include "coordinator/placement/standby_owners.h"

namespace snapknn::coordinator {
namespace {

// A node knows the size only as of its last step.
pb::RoundSize MergeAbortedRoundSizes(const StepResult& configuration) {
  pb::RoundSize size;
  for (const auto& [node, reply] : configuration.replies) {
    size.set_log_bytes(std::max(size.log_bytes(), reply.aborted_round_size().log_bytes()));
    size.set_expiry_count(std::max(size.expiry_count(), reply.aborted_round_size().expiry_count()));
    size.set_search_count(std::max(size.search_count(), reply.aborted_round_size().search_count()));
  }
  return size;
}

}  // namespace

Task<> EpochStarter::WaitForNodes() {
  // If a known failure explains the end of the epoch, the other nodes' usual heartbeats suffice. Otherwise
  // the wait for new ones also spaces the attempts.
  const bool is_failure_known = std::exchange(has_new_placement_, false) && membership_.HasFailedNode();
  const Duration heartbeat_time =
      term_.GetTime() - (is_failure_known ? 2 * membership_.GetHeartbeatInterval() : -1ns);
  phases_.SetPhase(Phase::kRecover);
  bool has_lacked_nodes = false;
  co_await term_.GetChangeSignal().WaitUntil([&] {
    phases_.SetWaitingFor(DescribeMissingNodes());
    if (term_.IsStopped() || !membership_.HasAllHeartbeatsSince(heartbeat_time)) return term_.IsStopped();
    const bool has_quorum = membership_.HasQuorum();
    has_lacked_nodes |= !has_quorum;
    return has_quorum;
  });
  // Nodes that were cut off together return together. Evicting the last ones would make them load all data
  // again.
  if (has_lacked_nodes) {
    co_await term_.GetChangeSignal().WaitUntil(
        [&] { return term_.IsStopped() || !membership_.HasFailedNode(); },
        term_.GetConfig().failure_timeout / 2);
  }
  const FailedCalls calls = steps_.TakeFailedCalls();
  // A failed node or a missing segment explains the failed calls of every other node.
  if (term_.IsStopped() || calls.links.empty() || membership_.HasFailedNode() || IsBlockedBySegments())
    co_return;
  phases_.SetWaitingFor("a test of the links between the nodes");
  co_await health_.AttributeFailedCalls(calls);
}

std::string EpochStarter::DescribeMissingNodes() const {
  if (!membership_.HasQuorum()) {
    return fmt::format("{} nodes; {} respond",
                       state_.topology ? "a majority of the" : std::to_string(term_.GetConfig().node_count),
                       membership_.ListResponsiveMembers().size());
  }
  const std::vector<rpc::NodeId> nodes = membership_.ListSilentNodes();
  return nodes.empty() ? "the next attempt" : "heartbeats from " + state_.topology->FormatNames(nodes);
}

void EpochStarter::RecordSuccessfulRound() {
  health_.RecordSuccessfulRound();
  phases_.ClearFailure();
}

void EpochStarter::RecordCopies(const pb::Member& process, const pb::CopyReport& report) {
  const rpc::Topology& topology = *state_.topology;
  if (!membership_.IsLive(process)) return;
  SwitchInReplacements(process);
  if (report.epoch() != topology.GetEpoch()) return;
  const rpc::NodeId node = topology.FindNode(process.name());
  shard_moves_.RecordReport(topology, node, report, term_.GetTime());
  if (report.has_standbys()) {
    mover_.GetStandbys().RecordReport(node, report.standbys());
    eviction_costs_.RecordConfiguredNode(node);
  }
  if (!membership_.HasDeferredEviction()) eviction_costs_.UpdateTransferSpeed();
  if (report.is_scratch_file_faulty())
    health_.ReportLastingFault(process, CreateFault("its disk keeps losing rows of its scratch file"));
  if (report.has_lost_state()) steps_.EndEpoch();
}

void EpochStarter::SwitchInReplacements(const pb::Member& process) {
  const rpc::NodeId node = state_.topology->FindNode(process.name());
  const auto is_kept = [&](rpc::NodeId other) { return eviction_costs_.IsKeptForCopies(other); };
  if (!is_kept(node) || std::ranges::none_of(steps_.GetBusyNodes(), is_kept)) return;
  bool has_loaded_copy = false;
  for (const uint32_t shard : eviction_costs_.ListReplaceableCopies(node)) {
    // A working holder gets its copy from the configure step of this epoch.
    if (!is_kept(state_.topology->GetPrimary(shard)) || !is_kept(state_.topology->GetBackup(shard))) continue;
    if (!shard_moves_.HasLoadedTarget(*state_.topology, shard)) return;
    has_loaded_copy = true;
  }
  if (!has_loaded_copy) return;
  CountProbe("epoch_ended_for_replacements");
  steps_.EndEpoch();
}

bool EpochStarter::HoldsShare(const pb::Member& process) const {
  const rpc::NodeId node = settled_topology_ ? settled_topology_->FindNode(process.name()) : rpc::kNoNode;
  return node != rpc::kNoNode && settled_topology_->GetMember(node).incarnation() == process.incarnation() &&
         (!settled_topology_->GetMember(node).lacks_memory() || node == spared_coordinator_) &&
         !repair_.IsRestoringCopies(node);
}

size_t EpochStarter::CountMissingBackups() const {
  // The targets leave such members out, so they may name no backup either.
  const bool has_member_without_memory =
      state_.topology &&
      std::ranges::any_of(state_.topology->GetPlacement().members(), &pb::Member::lacks_memory);
  size_t count = 0;
  for (uint32_t shard = 0; state_.topology && shard < state_.topology->GetShardCount(); ++shard) {
    const auto lacks_backup = [&](const rpc::Topology& topology) {
      const auto rate_separation = [&](rpc::NodeId primary, rpc::NodeId backup) {
        return std::pair(primary != backup,
                         topology.GetDomainIndex(primary) != topology.GetDomainIndex(backup));
      };
      if (has_member_without_memory && topology.GetPrimary(shard) == topology.GetBackup(shard)) return true;
      return rate_separation(topology.GetPrimary(shard), topology.GetBackup(shard)) <
             rate_separation(topology.GetTargetPrimary(shard), topology.GetTargetBackup(shard));
    };
    count += lacks_backup(*state_.topology) || (loaded_topology_ && lacks_backup(*loaded_topology_));
  }
  return count;
}

bool EpochStarter::HasRequiredSegments() const {
  const SegmentRepair::Availability& availability = repair_.GetAvailability();
  return availability.unavailable_count == 0 || (are_shards_loaded_ && !availability.has_unavailable_writes);
}

bool EpochStarter::IsDrained(rpc::NodeId node) const {
  const rpc::Topology& topology = *state_.topology;
  const pb::Placement& placement = topology.GetPlacement();
  const pb::Member& member = topology.GetMember(node);
  if (!member.is_draining() || member.is_retired()) return false;
  return !OwnsRows(placement, node) && repair_.AreCopiesReplaced(node);
}

bool EpochStarter::IsResponsive(rpc::NodeId node) const {
  return membership_.IsResponsive(membership_.GetRecords().at(state_.topology->GetMember(node).name()));
}

bool EpochStarter::HasMajorityWithout(std::span<const rpc::NodeId> removed_nodes) const {
  size_t member_count = 0;
  size_t responsive_count = 0;
  for (rpc::NodeId node = 0; const pb::Member& member : state_.topology->GetPlacement().members()) {
    if (!member.is_retired() && std::ranges::count(removed_nodes, node) == 0) {
      ++member_count;
      responsive_count += IsResponsive(node);
    }
    ++node;
  }
  return 2 * responsive_count > member_count;
}

std::vector<rpc::NodeId> EpochStarter::ListDrainingNodes() const {
  std::vector<rpc::NodeId> nodes;
  for (rpc::NodeId node = 0; const pb::Member& member : state_.topology->GetPlacement().members()) {
    if (member.is_draining() && !member.is_retired()) nodes.push_back(node);
    ++node;
  }
  return nodes;
}

std::vector<rpc::NodeId> EpochStarter::ListBlockedDrains() const {
  std::vector<rpc::NodeId> nodes = ListDrainingNodes();
  if (nodes.empty() || HasMajorityWithout(nodes)) return {};
  std::erase_if(nodes, [&](rpc::NodeId node) { return !IsResponsive(node); });
  return nodes;
}

std::vector<rpc::NodeId> EpochStarter::ListRetirableNodes() const {
  std::vector<rpc::NodeId> nodes;
  for (const rpc::NodeId node : ListDrainingNodes()) {
    if (!IsDrained(node) || membership_.MayHoldLease(node)) continue;
    nodes.push_back(node);
    if (!HasMajorityWithout(nodes)) nodes.pop_back();
  }
  return nodes;
}

bool EpochStarter::IsPlacementOutdated() {
  if (state_.topology->GetPlacement().cluster_version() != state_.head.format_version()) return true;
  if (has_new_drain_ || replanner_.CanMoveShards(mover_.IsMoveComplete()) || membership_.HasJoiningNode() ||
      shard_moves_.IsSwitchDue(*state_.topology, term_.GetTime(), membership_.GetHeartbeatInterval())) {
    return true;
  }
  if (spared_coordinator_ != capacity_.GetModel().GetSparedCoordinator()) return true;
  if (CanMarkedMemberHoldBackups(state_.topology->GetPlacement(),
                                 [this] { return capacity_.GetModel().EstimateEnteringLoad(); })) {
    return true;
  }
  return evacuations_.IsPlacementOutdated() || !ListRetirableNodes().empty() ||
         domains_.IsPlacementOutdated(term_.GetTime());
}

std::string EpochStarter::DescribeEvacuationRefusal() {
  return IsBlockedBySegments() ? "the cluster lacks " + repair_.DescribeUnavailableSegments()
                               : evacuations_.DescribeRefusal();
}

rpc::NodeId EpochStarter::GetNodeByName(const std::string& name) const {
  const rpc::NodeId node = state_.topology->FindNode(name);
  if (node == rpc::kNoNode) throw Error(ErrorCode::kInvalid, "no node is named '{}'", name);
  return node;
}

Task<> EpochStarter::DrainNode(std::string name, uint32_t min_copy_count,
                               std::function<void()> require_headroom) {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    const rpc::NodeId node = GetNodeByName(name);
    pb::Placement placement = state_.topology->GetPlacement();
    pb::Member& member = *placement.mutable_members(static_cast<int>(node));
    member.set_is_draining(true);
    last_drain_time_ = term_.GetTime();
    // A new epoch interrupts the moves, so a client that repeats its request could keep the drain from
    // ending.
    if (state_.topology->GetMember(node).is_draining()) return;
    const auto remaining_count = std::ranges::count(placement.members(), false, &pb::Member::is_draining);
    const uint32_t copy_count = placement.schema().copy_count();
    const uint32_t min_count = min_copy_count > 0 ? std::min(copy_count, min_copy_count) : copy_count;
    if (remaining_count < min_count) {
      throw Error(
          ErrorCode::kInvalid, "draining '{}' would leave {} nodes, but data needs {}: add a node first{}",
          name, remaining_count, min_count,
          remaining_count > 0 ? fmt::format(", or accept fewer copies with --copies {}", remaining_count)
                              : "");
    }
    std::vector<rpc::NodeId> removed_nodes = ListDrainingNodes();
    removed_nodes.push_back(node);
    if (IsResponsive(node) && !HasMajorityWithout(removed_nodes)) {
      throw Error(
          ErrorCode::kInvalid,
          "draining '{}' would leave no live majority of the {} remaining nodes: first start or drain "
          "the nodes that are down",
          name, remaining_count);
    }
    require_headroom();
    placement.mutable_schema()->set_copy_count(
        std::min<uint32_t>(placement.schema().copy_count(), remaining_count));
    transaction.PutRow(state_.placement, 0, std::move(placement));
    transaction.RunAfterCommit([this] { has_new_drain_ = true; });
  });
}

Task<> EpochStarter::UndrainNode(std::string name, Duration request_time,
                                 std::function<void(uint64_t)> require_memory) {
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    pb::Placement placement = state_.topology->GetPlacement();
    pb::Member& member = *placement.mutable_members(static_cast<int>(GetNodeByName(name)));
    if (!member.is_draining()) return;
    if (request_time < last_drain_time_)
      throw Error(ErrorCode::kTryAgain, "a later drain request came first");
    // A member that is down would count against the majority, or could raise the copy count or the number of
    // failure domains that a commit needs.
    const Membership::NodeRecord& record = membership_.GetRecords().at(name);
    if (!record.has_heartbeat || !membership_.IsSendingHeartbeats(record))
      throw Error(ErrorCode::kTryAgain, "the drained node '{}' sends no heartbeats: start it first", name);
    require_memory(record.usage.memory_limit_bytes());
    const bool was_retired = member.is_retired();
    member.set_is_draining(false);
    member.set_is_retired(false);
    member.set_failure_domain(record.member.failure_domain());
    domains_.AssignDomains(placement);
    transaction.PutRow(state_.placement, 0, std::move(placement));
    if (was_retired) {
      transaction.RunAfterAllChanges([this, name] { membership_.ScreenUndrainedNode(name); });
    } else {
      transaction.RunAfterCommit([this] { has_new_drain_ = true; });
    }
  });
}

void EpochStarter::BuildPlacement(Transaction& transaction) {
  if (!membership_.HasQuorum()) throw Error(ErrorCode::kTryAgain, "too few nodes respond");
  const bool is_new = !state_.topology;
  pb::Placement placement = is_new ? CreatePlacement(term_.GetConfig()) : state_.topology->GetPlacement();
  placement.set_epoch(placement.epoch() + 1);
  placement.set_cluster_version(state_.head.format_version());
  std::vector<pb::Member> responsive = membership_.ListResponsiveMembers();
  for (const rpc::NodeId node : is_new ? std::vector<rpc::NodeId>() : ListRetirableNodes()) {
    CountProbe("node_retired");
    pb::Member& member = *placement.mutable_members(static_cast<int>(node));
    member.set_is_retired(true);
    std::erase_if(responsive, [&](const pb::Member& process) { return process.name() == member.name(); });
  }
  evacuations_.UpdateProcesses(responsive);
  SetLiveMembers(placement, responsive);
  if (!is_new) {
    MarkMembersThatLackMemory(state_.topology->GetPlacement(), placement,
                              capacity_.GetModel().EstimateEnteringLoad());
    spared_coordinator_ = capacity_.MarkSparedCoordinator(placement);
  }
  domains_.AssignDomains(placement);
  const bool separates_all_copies = domains_.DoesSeparateAllCopies();
  // Before the first round, the copies are empty.
  state_.head.round().number() == 0
      ? AssignShards(placement, separates_all_copies)
      : shard_moves_.PlaceShards(*state_.topology, placement, separates_all_copies);
  has_new_drain_ = false;
  if (is_new) {
    pb::Plan::Group* group = placement.mutable_plan()->add_groups();
    for (int node = 0; node < placement.members_size(); ++node) group->add_nodes(node);
    placement.mutable_plan()->set_id(1);
    // Without this field, the first writes would count as deletions, and start an erasure pass.
    transaction.head.set_last_deletion_position(0);
  } else if (!membership_.HasFailedNode()) {
    replanner_.MoveShards(transaction, placement, mover_.IsMoveComplete());
  }
  if (!is_new) {
    ReplaceLostOwners(state_.topology->GetPlacement(), placement, term_.GetTuning().max_direct_node_count);
    RebalanceOwners(placement, term_.GetTuning().max_direct_node_count, state_.topology->GetPlacement());
    replanner_.ChooseMovingShards(placement);
  }
  AssignStandbyOwners(is_new ? pb::Placement::default_instance() : state_.topology->GetPlacement(), placement,
                      term_.GetTuning().max_direct_node_count);
  membership_.ProposePlacement(placement);
  transaction.PutRow(state_.placement, 0, std::move(placement));
  transaction.RunAfterAllChanges([this, previous = state_.topology] {
    eviction_costs_.BeginEpoch(previous);
    has_new_placement_ = true;
    are_shards_loaded_ = false;
    repair_.UpdateAvailability();
  });
}

pb::StepRequest::Configure EpochStarter::CreateConfiguration(const rpc::Topology& topology) const {
  pb::StepRequest::Configure configuration;
  *configuration.mutable_placement() = topology.GetPlacement();
  for (const pb::Plan* plan : topology.ListPlansWithNext())
    *configuration.add_region_maps() = state_.segments.LocateSegment(plan->region_map());
  return configuration;
}

void EpochStarter::AddPlacement(const pb::HeartbeatRequest& request, pb::HeartbeatReply& reply) const {
  if (membership_.IsLive(request.member()) || request.epoch() >= state_.topology->GetEpoch()) return;
  pb::StepRequest::Configure configuration = CreateConfiguration(*state_.topology);
  reply.mutable_placement()->Swap(configuration.mutable_placement());
  reply.mutable_region_maps()->Swap(configuration.mutable_region_maps());
}

Task<> EpochStarter::StartEpoch() {
  const bool is_planned = phases_.GetPhase() != Phase::kRecover && replanner_.HasShardsToMove();
  phases_.SetPhase(is_planned ? Phase::kReplan : Phase::kRecover, "the metadata store");
  co_await term_.CommitTransaction([&](Transaction& transaction) { BuildPlacement(transaction); });
  steps_.BeginEpoch();
  if (term_.IsStopped()) steps_.EndEpoch();
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  term_.SetPeerMemoryLimit(topology->GetMinUnequalMemoryLimit());
  spdlog::info("epoch {} has {} live nodes", topology->GetEpoch(), topology->GetLiveNodes().size());

  rpc_.ObservePlacement(topology->GetPlacement());
  phases_.SetWaitingFor("the nodes' segment inventories");
  co_await repair_.FetchNewInventories(steps_.GetStopToken(), [this](rpc::NodeId node, const Error& error) {
    steps_.RecordFailure({{node, node}}, error);
  });
  eviction_costs_.BeginConfiguration();
  phases_.SetWaitingFor("shards to load");
  pb::StepRequest request;
  *request.mutable_configure() = CreateConfiguration(*topology);
  StepResult configuration = co_await steps_.RunStep(std::move(request));
  are_shards_loaded_ = true;
  loaded_topology_ = topology;
  eviction_costs_.RecordConfiguration(configuration);
  aborted_round_size_ = MergeAbortedRoundSizes(configuration);
  phases_.SetPhase(is_planned ? Phase::kReplan : Phase::kRebuild, "partitions to be built");
  co_await mover_.StartEpoch(std::move(configuration));
  if (!has_new_drain_ && !topology->HasMovingShards() && !topology->GetPlacement().has_next_plan())
    settled_topology_ = topology;
}

}  // namespace snapknn::coordinator
