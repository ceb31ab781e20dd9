#include "coordinator/segments/segment_repair.h"

#include <algorithm>

#include "base/probe.h"
#include "segments/copy_rule.h"
#include "segments/inventory.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kMaxConcurrency = 32;
constexpr size_t kSegmentsPerSlice = 2048;
// A repair waits for the pass in progress, so a pass that only evens out the disks is short.
constexpr uint64_t kMaxMovedBytesPerPass = 1 << 30;
constexpr int64_t kYieldingBytesPerSecond = 32 << 20;
constexpr int kMaxTargetDelay = 4;  // This is a multiple of the failure timeout.
constexpr size_t kIdsPerRemoval = 256;

using Holders = SegmentDirectory::Holders;

bool IsRepairTarget(const rpc::Topology& topology, rpc::NodeId node) {
  const pb::Member& member = topology.GetMember(node);
  return topology.IsLive(node) && !member.is_draining() && !member.is_evacuating();
}

bool HasDrainingHolder(const rpc::Topology& topology, const Holders& holders) {
  return std::ranges::any_of(holders, [&](rpc::NodeId node) {
    return topology.GetMember(node).is_draining() && !topology.GetMember(node).is_retired();
  });
}

// Returns whether a segment would have no live copy once the evacuating nodes have left.
bool DependsOnEvacuatingNodes(const rpc::Topology& topology, const Holders& holders) {
  const auto is_evacuating = [&](rpc::NodeId node) { return topology.GetMember(node).is_evacuating(); };
  const auto stays_live = [&](rpc::NodeId node) { return topology.IsLive(node) && !is_evacuating(node); };
  return std::ranges::any_of(holders, is_evacuating) && std::ranges::none_of(holders, stays_live);
}

}  // namespace

void SegmentRepair::InheritHolders() {
  inherited_topology_ = state_.topology;
  unknown_holders_ = {state_.topology->GetLiveNodes().begin(), state_.topology->GetLiveNodes().end()};
  UpdateAvailability();
}

uint64_t SegmentRepair::GetTermNumber() const {
  return state_.term_history.rows.at(0).term_starts().rbegin()->sequence();
}

pb::Fence SegmentRepair::CreateFence() {
  pb::Fence fence;
  fence.set_term(GetTermNumber());
  fence.set_request_number(++last_request_number_);
  return fence;
}

bool SegmentRepair::HasRestartedAloneBeforeTerm(rpc::NodeId node) const {
  const auto is_same_process = [&](rpc::NodeId other) {
    return inherited_topology_->GetMember(other).incarnation() ==
           state_.topology->GetMember(other).incarnation();
  };
  return unknown_holders_.contains(node) && !is_same_process(node) &&
         std::ranges::any_of(inherited_topology_->GetLiveNodes(), is_same_process);
}

bool SegmentRepair::IsOrphan(segments::SegmentId id) const {
  return !state_.IsGcGenerationOpen(id.gc_generation) && !segments_.GetEntries().contains(id);
}

void SegmentRepair::AddGarbage(const pb::HeartbeatRequest& request, pb::HeartbeatReply& reply) {
  reply.set_term(GetTermNumber());
  for (const segments::SegmentId id :
       segments_.TakeGarbage(state_.topology->FindNode(request.member().name())))
    *reply.add_garbage_ids() = id.ToMessage();
  for (const pb::SegmentId& id : request.stored_ids()) {
    if (IsOrphan(segments::SegmentId::FromMessage(id))) *reply.add_garbage_ids() = id;
  }
}

// The compactions may take 5/8 of the timeout.
void SegmentRepair::DescribeCollectionDelays(pb::ClusterStatus& status) const {
  if (state_.GetLastDeletionPosition() == 0) return;
  for (const auto& [name, record] : membership_.GetRecords()) {
    const Duration delay = record.load.collection_delay_ms() * 1ms;
    if (delay <= term_.GetConfig().erase_timeout / 4 || !membership_.IsSendingHeartbeats(record)) continue;
    status.add_problems(fmt::format(
        "the erasure of deleted users is overdue: {} has been unable to remove obsolete segments for {} s",
        name, delay / 1s));
  }
}

Task<> SegmentRepair::FetchInventory(rpc::NodeId node, std::stop_token stop) {
  const pb::Member member = state_.topology->GetMember(node);
  const auto fail = [&](std::string_view cause) {
    stale_inventories_.insert(node);
    throw Error(ErrorCode::kTryAgain, "{} gave no inventory: {}", member.name(), cause);
  };
  const auto wait_for_slice = [&]() -> Task<> {
    co_await term_.GetTimeSlicer().WaitForSlice();
    if (state_.topology->GetMember(node).incarnation() != member.incarnation()) fail("it has restarted");
  };

  co_await wait_for_slice();
  // Copies that are registered during the call may be newer than the listing.
  const std::vector<segments::SegmentId> expected_ids = segments_.ListHeldSegments(node);
  stale_inventories_.erase(node);
  pb::InventoryRequest request = segments::CreateInventoryRequest(expected_ids);
  *request.mutable_fence() = CreateFence();
  std::stop_source call_stop;
  const auto stop_call = [&] { call_stop.request_stop(); };
  const std::stop_callback on_stop(stop, stop_call);
  const std::stop_callback on_eviction(inventory_stops_[{node, member.incarnation()}].get_token(), stop_call);
  Result<pb::Inventory> inventory = co_await CatchError(
      rpc_.Call<pb::Inventory>(rpc::GetDestination(member), rpc::Method::kListSegments, request,
                               {20 * term_.GetConfig().failure_timeout, call_stop.get_token()}));
  if (!inventory.IsOk()) fail(inventory.GetError().what());
  co_await wait_for_slice();
  const segments::InventoryDifference difference =
      segments::CompareInventory(expected_ids, inventory.GetValue());

  const auto visit_ids = [&](std::span<const segments::SegmentId> ids,
                             std::function<void(segments::SegmentId)> visit) -> Task<> {
    for (size_t index = 0; index < ids.size(); ++index) {
      if ((index + 1) % kSegmentsPerSlice == 0) co_await wait_for_slice();
      visit(ids[index]);
    }
  };
  const auto collect_orphan = [&](segments::SegmentId id) {
    if (!IsOrphan(id)) return;
    CountProbe("orphan_collected");
    segments_.AddGarbage(id, node);
  };
  co_await visit_ids(difference.unexpected_ids, [&](segments::SegmentId id) {
    if (!segments_.AddCopy(id, node)) collect_orphan(id);
  });
  unreadable_holders_.erase(node);
  co_await visit_ids(difference.corrupt_ids, [&](segments::SegmentId id) {
    if (!segments_.GetEntries().contains(id)) return collect_orphan(id);
    unreadable_holders_.insert(node);
  });
  co_await visit_ids(difference.missing_ids, [&](segments::SegmentId id) { segments_.RemoveCopy(id, node); });
  const bool is_new_process =
      std::exchange(inventory_incarnations_[node], member.incarnation()) != member.incarnation();
  const bool is_empty = expected_ids.empty() && difference.unexpected_ids.empty();
  if (is_new_process && !segments_.GetEntries().empty() &&
      (is_empty || !difference.missing_ids.empty() || unreadable_holders_.contains(node) ||
       HasRestartedAloneBeforeTerm(node)))
    nodes_with_lost_copies_.insert(node);
  unknown_holders_.erase(node);
}

Task<> SegmentRepair::FetchNewInventories(std::stop_token stop, FailureHandler on_failure) {
  std::vector<rpc::NodeId> nodes;
  std::ranges::copy_if(state_.topology->GetLiveNodes(), std::back_inserter(nodes),
                       [&](rpc::NodeId node) { return !IsInventoryCurrent(node); });
  const auto fetch_inventory = [&](size_t index) -> Task<> {
    const auto awaited_node = awaited_nodes_.insert(nodes[index]);
    const std::optional<Error> error = co_await CatchError(FetchInventory(nodes[index], stop));
    awaited_nodes_.erase(awaited_node);
    if (!error) co_return;
    if (on_failure) on_failure(nodes[index], *error);
    throw Error(*error);
  };
  const std::optional<Error> error =
      co_await CatchError(RunConcurrently(term_.GetRuntime(), nodes.size(), fetch_inventory));
  if (!nodes.empty() || availability_.unavailable_count > 0) UpdateAvailability();
  if (error) throw Error(*error);
}

bool SegmentRepair::HasInventory(rpc::NodeId node) const {
  const auto incarnation = inventory_incarnations_.find(node);
  return incarnation != inventory_incarnations_.end() &&
         incarnation->second == state_.topology->GetMember(node).incarnation();
}

bool SegmentRepair::AreInventoriesCurrent() const {
  return std::ranges::all_of(state_.topology->GetLiveNodes(),
                             [&](rpc::NodeId node) { return IsInventoryCurrent(node); });
}

std::vector<bool> SegmentRepair::FindResponsiveHolders() const {
  const rpc::Topology& topology = *state_.topology;
  // A copy counts only if its process is the one that reported it, and is not known to have failed.
  std::vector<bool> is_counted(topology.GetPlacement().members_size());
  for (const pb::Member& process : membership_.ListResponsiveMembers()) {
    const rpc::NodeId node = topology.FindNode(process.name());
    const auto incarnation = inventory_incarnations_.find(node);
    if (incarnation == inventory_incarnations_.end()) continue;
    is_counted[node] = incarnation->second == process.incarnation();
  }
  return is_counted;
}

std::vector<bool> SegmentRepair::FindConfirmedHolders() const {
  std::vector<bool> is_counted = FindResponsiveHolders();
  for (rpc::NodeId node = 0; node < is_counted.size(); ++node)
    is_counted[node] = is_counted[node] && IsRepairTarget(*state_.topology, node);
  return is_counted;
}

uint64_t SegmentRepair::CountUnderReplicatedSegments() const {
  const segments::CopyRule rule(*state_.topology);
  const std::vector<bool> is_counted = FindConfirmedHolders();
  return segments_.CountSegments([&](const Holders& holders) {
    return !rule.IsFullyReplicated(SegmentDirectory::FilterHolders(holders, is_counted));
  });
}

bool SegmentRepair::AreCopiesReplaced(rpc::NodeId node) const {
  const segments::CopyRule rule(*state_.topology);
  const std::vector<bool> is_counted = FindConfirmedHolders();
  const bool has_known_copies = state_.topology->IsLive(node) && HasInventory(node);
  const auto needs_repair = [&](const Holders& holders) {
    if (has_known_copies && !std::ranges::binary_search(holders, node)) return false;
    Holders counted = SegmentDirectory::FilterHolders(holders, is_counted);
    if (rule.IsRepaired(counted)) return false;
    // A failure domain whose disks take no copy delays only the drains that would cost a segment a domain.
    if (state_.topology->IsLive(node) && std::ranges::binary_search(holders, node)) counted.push_back(node);
    return !rule.CanRemoveCopy(counted, node);
  };
  return segments_.CountSegments(needs_repair) == 0;
}

bool SegmentRepair::NeedsEvacuatingNodes() const {
  // A new coordinator knows no holder yet, and a holder that has just failed is still in the placement.
  if (!AreInventoriesCurrent()) return true;
  const std::vector<bool> is_responsive = FindResponsiveHolders();
  return segments_.CountSegments([&](const Holders& holders) {
    return DependsOnEvacuatingNodes(*state_.topology,
                                    SegmentDirectory::FilterHolders(holders, is_responsive));
  }) > 0;
}

void SegmentRepair::UpdateAvailability() {
  std::erase_if(inventory_stops_, [&](auto& entry) {
    const auto [node, incarnation] = entry.first;
    return state_.topology->GetMember(node).incarnation() != incarnation && entry.second.request_stop();
  });
  std::vector<bool> has_inventory(state_.topology->GetPlacement().members_size());
  for (rpc::NodeId node = 0; node < has_inventory.size(); ++node) has_inventory[node] = HasInventory(node);
  const auto is_counted = [&](rpc::NodeId node) -> bool { return has_inventory[node]; };
  availability_ = {.unavailable_count = segments_.CountSegmentsBelow(1, has_inventory),
                   .has_all_inventories = AreInventoriesCurrent() && awaited_nodes_.empty()};
  for (auto row = state_.log.rows.upper_bound(state_.head.processed_position()); row != state_.log.rows.end();
       ++row) {
    for (const pb::LogEntry& entry : row->second.entries()) {
      availability_.has_unavailable_writes |=
          entry.has_segment() &&
          std::ranges::none_of(segments_.LocateSegment(entry.segment()).nodes(), is_counted);
    }
  }
  term_.GetChangeSignal().NotifyAll();
}

std::string SegmentRepair::DescribeUnavailableSegments() const {
  const rpc::Topology& topology = *state_.topology;
  std::vector<rpc::NodeId> unreadable_nodes;
  std::ranges::copy_if(unreadable_holders_, std::back_inserter(unreadable_nodes),
                       [&](rpc::NodeId node) { return topology.IsLive(node); });
  std::string remedy = "start the nodes with the original data directories, or restore a backup";
  if (const std::vector<rpc::NodeId> down_nodes = topology.ListDownNodes(); !down_nodes.empty()) {
    remedy = fmt::format("start {} with the original data directories", topology.FormatNames(down_nodes));
  } else if (!unreadable_nodes.empty()) {
    remedy = fmt::format("repair the disks of {}, which have unreadable copies",
                         topology.FormatNames(unreadable_nodes));
  }
  return fmt::format("{} committed segments that no live node holds: {}", availability_.unavailable_count,
                     remedy);
}

DiskBalance SegmentRepair::CreateDiskBalance(const std::set<rpc::NodeId>& failed_targets) const {
  std::vector<pb::NodeStatus> usages = membership_.ListLiveUsage();
  // An empty disk that fails every write would otherwise be the target of every repair.
  std::erase_if(usages, [&](const pb::NodeStatus& usage) {
    return failed_targets.contains(state_.topology->FindNode(usage.name()));
  });
  return {*state_.topology, usages, term_.GetTuning().min_disk_excess_bytes};
}

std::set<rpc::NodeId> SegmentRepair::ListFailedTargets() const {
  std::set<rpc::NodeId> nodes;
  for (const auto& [node, failure] : target_failures_) {
    if (failure.is_from_last_pass || term_.GetTime() < failure.retry_time) nodes.insert(node);
  }
  return nodes;
}

void SegmentRepair::AddFullNodes(pb::HeartbeatReply& reply) {
  if (term_.GetTime() >= full_nodes_expiry_) {
    const DiskBalance balance = CreateDiskBalance({});
    full_nodes_ = balance.ListFullNodes();
    reserved_nodes_ = balance.ListReservedNodes();
    full_nodes_expiry_ = term_.GetTime() + membership_.GetHeartbeatInterval();
  }
  reply.mutable_full_nodes()->Assign(full_nodes_.begin(), full_nodes_.end());
  reply.mutable_reserved_nodes()->Assign(reserved_nodes_.begin(), reserved_nodes_.end());
}

Task<> SegmentRepair::VisitSegments(SegmentVisitor visit) {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  for (segments::SegmentId next_id; state_.topology == topology;) {
    auto entry = segments_.GetEntries().lower_bound(next_id);
    for (size_t count = 0; count < kSegmentsPerSlice && entry != segments_.GetEntries().end();
         ++count, ++entry)
      visit(entry->first, entry->second);
    if (entry == segments_.GetEntries().end()) break;
    next_id = entry->first;
    co_await term_.GetTimeSlicer().WaitForSlice();
  }
}

Task<std::vector<SegmentRepair::Copy>> SegmentRepair::PlanCopies() {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const segments::CopyRule rule(*topology);
  std::vector<bool> is_counted;
  for (rpc::NodeId node = 0; node < static_cast<rpc::NodeId>(topology->GetPlacement().members_size());
       ++node) {
    // A node that went down recently is likely to return with its disk.
    is_counted.push_back(!topology->GetMember(node).is_draining() && !membership_.IsLongDown(node));
  }
  // If such a node went down with the previous coordinator, it may hold any segment.
  const bool awaits_holder =
      std::ranges::any_of(unknown_holders_, [&](rpc::NodeId node) -> bool { return is_counted[node]; });
  // A drain needs live copies, and among many nodes some other holder may always be down for a moment.
  const auto list_counted_holders = [&](const Holders& holders) {
    const bool needs_live_copies = HasDrainingHolder(*topology, holders);
    Holders counted;
    std::ranges::copy_if(holders, std::back_inserter(counted), [&](rpc::NodeId node) {
      return is_counted[node] && (!needs_live_copies || topology->IsLive(node));
    });
    return counted;
  };
  const auto needs_repair = [&](const Holders& holders) {
    if (DependsOnEvacuatingNodes(*topology, holders)) return true;
    const Holders counted = list_counted_holders(holders);
    return !rule.IsRepaired(counted) && (!awaits_holder || counted.size() <= 1) &&
           std::ranges::any_of(holders, [&](rpc::NodeId node) { return topology->IsLive(node); });
  };
  const std::set<rpc::NodeId> failed_targets = ListFailedTargets();
  DiskBalance balance = CreateDiskBalance(failed_targets);
  std::vector<Copy> copies;
  const std::set<rpc::NodeId> nodes_with_lost_copies = nodes_with_lost_copies_;
  bool restores_copies = false;
  uint64_t blocked_count = 0;
  uint64_t moved_bytes = 0;
  const auto plan_copy = [&](segments::SegmentId id, const SegmentDirectory::Entry& entry) {
    if (!needs_repair(entry.nodes)) return;
    const bool is_last_copy_leaving = DependsOnEvacuatingNodes(*topology, entry.nodes);
    if (is_last_copy_leaving) CountProbe("segment_evacuated");
    const Holders counted = is_last_copy_leaving ? Holders() : list_counted_holders(entry.nodes);
    // A copy for another failure domain makes one of the old copies a surplus, so it is a move.
    const bool is_move = counted.size() >= rule.GetCopyCount();
    if (is_move && moved_bytes >= kMaxMovedBytesPerPass) return;
    const rpc::NodeId target = is_move ? balance.ChooseTargetInNewDomain(counted, entry.size)
                                       : balance.ChooseTarget(entry.nodes, entry.size);
    if (target == rpc::kNoNode) {
      ++blocked_count;
      return;
    }
    if (is_move) moved_bytes += entry.size;
    restores_copies |= !is_move;
    copies.push_back({id, entry.size, target, !is_move && counted.size() <= 1});
  };
  if (segments_.CountSegments(needs_repair) > 0) co_await VisitSegments(plan_copy);
  if (!restores_copies && state_.topology == topology) {
    for (const rpc::NodeId node : nodes_with_lost_copies) nodes_with_lost_copies_.erase(node);
  }
  // With too few nodes, the disks are not the cause.
  std::vector<rpc::NodeId> targets;
  std::ranges::copy_if(topology->GetLiveNodes(), std::back_inserter(targets),
                       [&](rpc::NodeId node) { return IsRepairTarget(*topology, node); });
  blocked_segment_count_ = rule.IsRepaired(targets) ? blocked_count : 0;
  std::ranges::stable_partition(copies, &Copy::is_urgent);
  co_return copies;
}

Task<std::vector<SegmentRepair::Copy>> SegmentRepair::PlanMoves() {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  DiskBalance balance = CreateDiskBalance({});
  std::vector<Copy> copies;
  // A segment that only lacks a failure domain may do so for good, if that domain's disks are full.
  if (!ListFailedTargets().empty() || !balance.NeedsMoves() ||
      segments_.CountSegmentsBelow(segments::CopyRule(*topology).GetCopyCount(), FindConfirmedHolders()) > 0)
    co_return copies;
  uint64_t moved_bytes = 0;
  co_await VisitSegments([&](segments::SegmentId id, const SegmentDirectory::Entry& entry) {
    if (moved_bytes >= kMaxMovedBytesPerPass) return;
    const std::optional<DiskBalance::Move> move = balance.ChooseMove(entry.nodes, entry.size);
    if (!move) return;
    moved_bytes += entry.size;
    copies.push_back({id, entry.size, move->target, false, move->source});
  });
  co_return copies;
}

Task<> SegmentRepair::CopySegment(const Copy& copy) {
  const pb::Member target = state_.topology->GetMember(copy.target);
  pb::Segment segment;
  *segment.mutable_id() = copy.id.ToMessage();
  segment.set_size(copy.size);
  const rpc::CallOptions options{2 * rpc_.GetTransferTimeout(copy.size), term_.GetStopToken()};
  co_await rpc_.Call<pb::Empty>(rpc::GetDestination(target), rpc::Method::kCopySegment,
                                segments_.LocateSegment(segment), options);
  if (state_.topology->GetMember(copy.target).incarnation() != target.incarnation()) co_return;
  CountProbe("segment_repaired");
  if (!segments_.AddCopy(copy.id, copy.target) || copy.replaced_holder == rpc::kNoNode) co_return;
  CountProbe("segment_moved");
  co_await RemoveCopies(copy.replaced_holder, {&copy.id, 1});
}

// The request may take effect at any later time, unless the holder has seen a later fence. So the directory
// forgets the copies first, and learns of them again only from an inventory, which has a later fence.
Task<> SegmentRepair::RemoveCopies(rpc::NodeId holder, std::span<const segments::SegmentId> ids) {
  if (!term_.HasLease() || !HasInventory(holder) || awaited_nodes_.contains(holder)) co_return;
  std::vector<bool> is_counted = FindConfirmedHolders();
  for (const rpc::NodeId node : stale_inventories_) is_counted[node] = false;
  for (const rpc::NodeId node : awaited_nodes_) is_counted[node] = false;
  is_counted[holder] = true;
  const segments::CopyRule rule(*state_.topology);
  pb::RemoveSegmentsRequest request;
  for (const segments::SegmentId id : ids) {
    const auto entry = segments_.GetEntries().find(id);
    if (entry == segments_.GetEntries().end() ||
        !rule.CanRemoveCopy(SegmentDirectory::FilterHolders(entry->second.nodes, is_counted), holder))
      continue;
    *request.add_ids() = id.ToMessage();
    segments_.RemoveCopy(id, holder);
  }
  if (request.ids().empty()) co_return;
  *request.mutable_fence() = CreateFence();
  const Result<pb::Empty> reply = co_await CatchError(
      rpc_.Call<pb::Empty>(state_.topology->GetDestination(holder), rpc::Method::kRemoveSegments, request,
                           {term_.GetConfig().failure_timeout, term_.GetStopToken()}));
  if (!reply.IsOk()) stale_inventories_.insert(holder);
}

// Surplus copies come from a node that returns after their repair, from hedged writes, and from the repair of
// a missing failure domain. A draining node's segments keep theirs, so that its drain repeats no copy.
Task<> SegmentRepair::RemoveSurplusCopies() {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  const size_t copy_count = segments::CopyRule(*topology).GetCopyCount();
  const std::vector<bool> is_counted = FindConfirmedHolders();
  const auto has_surplus = [&](const Holders& holders) {
    return holders.size() > copy_count && !HasDrainingHolder(*topology, holders) &&
           SegmentDirectory::FilterHolders(holders, is_counted).size() > copy_count;
  };
  if (segments_.CountSegments(has_surplus) == 0) co_return;
  DiskBalance balance = CreateDiskBalance({});
  std::vector<std::vector<segments::SegmentId>> ids_by_holder(is_counted.size());
  co_await VisitSegments([&](segments::SegmentId id, const SegmentDirectory::Entry& entry) {
    if (!has_surplus(entry.nodes)) return;
    CountProbe("surplus_copy");
    const rpc::NodeId holder =
        balance.ChooseSurplusHolder(SegmentDirectory::FilterHolders(entry.nodes, is_counted), entry.size);
    if (holder != rpc::kNoNode) ids_by_holder[holder].push_back(id);
  });
  const auto remove_copies = [&](size_t holder) -> Task<> {
    for (std::span<const segments::SegmentId> ids = ids_by_holder[holder]; !ids.empty();) {
      const size_t count = std::min(ids.size(), kIdsPerRemoval);
      co_await RemoveCopies(holder, std::exchange(ids, ids.subspan(count)).first(count));
      if (stale_inventories_.contains(holder)) break;
    }
  };
  co_await RunConcurrently(term_.GetRuntime(), ids_by_holder.size(), remove_copies, kMaxConcurrency);
}

// While a round or a recovery runs, each copy first waits for as long as it would take at
// kYieldingBytesPerSecond. So repair yields to short rounds entirely, and still ends if rounds never pause.
Task<> SegmentRepair::RunCopies(std::span<const Copy> copies, std::set<rpc::NodeId>& failed_targets) {
  for (const Copy& copy : copies) {
    const Duration max_delay = Duration(1s) * static_cast<int64_t>(copy.size) / kYieldingBytesPerSecond;
    co_await term_.GetChangeSignal().WaitUntil(
        [&] { return copy.is_urgent || phases_.GetPhase() == Phase::kIdle || term_.IsStopped(); }, max_delay);
    if (!state_.topology->IsLive(copy.target)) co_return;
    const std::optional<Error> error = co_await CatchError(CopySegment(copy));
    if (error) {
      failed_targets.insert(copy.target);
    } else {
      target_failures_.erase(copy.target);
    }
    if (error && error->GetCode() == ErrorCode::kUnreachable) co_return;
  }
}

// Each target receives one segment at a time, which leaves its event loop and its link to the lookups.
Task<> SegmentRepair::CopySegments() {
  std::vector<Copy> copies = co_await PlanCopies();
  if (copies.empty()) copies = co_await PlanMoves();
  std::vector<std::vector<Copy>> copies_by_target(state_.topology->GetPlacement().members_size());
  for (const Copy& copy : copies) copies_by_target[copy.target].push_back(copy);
  const size_t concurrency =
      std::clamp<size_t>(state_.topology->GetLiveNodes().size() / 4, 2, kMaxConcurrency);
  std::set<rpc::NodeId> failed_targets;
  co_await RunConcurrently(
      term_.GetRuntime(), copies_by_target.size(),
      [&](size_t target) { return RunCopies(copies_by_target[target], failed_targets); }, concurrency);
  // The delay doubles, so that several failing disks cannot take turns as the target.
  const Duration timeout = term_.GetConfig().failure_timeout;
  for (auto& [node, failure] : target_failures_) failure.is_from_last_pass = false;
  for (const rpc::NodeId node : failed_targets) {
    TargetFailure& failure = target_failures_[node];
    failure.delay = std::clamp<Duration>(2 * failure.delay, timeout / 2, kMaxTargetDelay * timeout);
    failure.is_from_last_pass = true;
    failure.retry_time = term_.GetTime() + failure.delay;
  }
}

Task<> SegmentRepair::RunRepairs() {
  uint64_t compared_generation = state_.head.gc_generation();
  while (!term_.IsStopped()) {
    // A new GC generation turns the unreferenced files of an old one into orphans.
    if (std::exchange(compared_generation, state_.head.gc_generation()) != state_.head.gc_generation()) {
      const std::vector<rpc::NodeId>& nodes = state_.topology->GetLiveNodes();
      stale_inventories_.insert(nodes.begin(), nodes.end());
    }
    if (phases_.GetPhase() != Phase::kRecover) co_await CatchError(FetchNewInventories(term_.GetStopToken()));
    if (AreInventoriesCurrent()) co_await CopySegments();
    if (AreInventoriesCurrent()) co_await RemoveSurplusCopies();
    // A pass may scan the whole directory, so a large one is scanned less often.
    const Duration scan_delay = 10us * segments_.GetEntries().size();
    co_await SleepFor(term_.GetRuntime(), term_.GetConfig().failure_timeout / 3 + scan_delay,
                      term_.GetStopToken());
  }
}

}  // namespace snapknn::coordinator
