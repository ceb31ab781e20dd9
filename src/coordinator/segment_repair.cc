#include "coordinator/segment_repair.h"

#include <algorithm>

#include "base/probe.h"
#include "storage/inventory.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kMaxConcurrency = 32;
constexpr size_t kSegmentsPerSlice = 2048;
// A repair waits for the pass in progress, so a pass that only evens out the disks is short.
constexpr uint64_t kMaxMovedBytesPerPass = 1 << 30;
constexpr int64_t kYieldingBytesPerSecond = 32 << 20;

bool IsRepairTarget(const rpc::Topology& topology, rpc::NodeId node) {
  return topology.IsLive(node) && !topology.GetMember(node).is_draining();
}

}  // namespace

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
  const std::vector<storage::SegmentId> expected_ids = segments_.ListHeldSegments(node);
  stale_inventories_.erase(node);
  Result<pb::Inventory> inventory = co_await CatchError(rpc_.Call<pb::Inventory>(
      rpc::GetDestination(member), rpc::Method::kListSegments, storage::CreateInventoryRequest(expected_ids),
      {20 * term_.GetConfig().failure_timeout, stop}));
  if (!inventory.IsOk()) fail(inventory.GetError().what());
  co_await wait_for_slice();
  const storage::InventoryDifference difference =
      storage::CompareInventory(expected_ids, inventory.GetValue());

  const auto visit_ids = [&](std::span<const storage::SegmentId> ids,
                             std::function<void(storage::SegmentId)> visit) -> Task<> {
    for (size_t index = 0; index < ids.size(); ++index) {
      if ((index + 1) % kSegmentsPerSlice == 0) co_await wait_for_slice();
      visit(ids[index]);
    }
  };
  const auto collect_orphan = [&](storage::SegmentId id) {
    if (state_.IsGcGenerationOpen(id.gc_generation)) return;
    CountProbe("orphan_collected");
    segments_.AddGarbage(id, node);
  };
  co_await visit_ids(difference.unexpected_ids, [&](storage::SegmentId id) {
    if (!segments_.AddCopy(id, node)) collect_orphan(id);
  });
  unreadable_holders_.erase(node);
  co_await visit_ids(difference.corrupt_ids, [&](storage::SegmentId id) {
    if (!segments_.GetEntries().contains(id)) return collect_orphan(id);
    unreadable_holders_.insert(node);
  });
  co_await visit_ids(difference.missing_ids, [&](storage::SegmentId id) { segments_.RemoveCopy(id, node); });
  inventory_incarnations_[node] = member.incarnation();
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

uint64_t SegmentRepair::CountUnderReplicatedSegments() const {
  const rpc::Topology& topology = *state_.topology;
  // A copy counts only if its process is the one that reported it, and is not known to have failed.
  std::vector<bool> is_counted(topology.GetPlacement().members_size());
  for (const pb::Member& process : membership_.ListResponsiveMembers()) {
    const rpc::NodeId node = topology.FindNode(process.name());
    const auto incarnation = inventory_incarnations_.find(node);
    if (incarnation == inventory_incarnations_.end()) continue;
    is_counted[node] = incarnation->second == process.incarnation() && IsRepairTarget(topology, node);
  }
  return segments_.CountSegmentsBelow(topology.GetPlacement().schema().copy_count(), is_counted);
}

void SegmentRepair::UpdateAvailability() {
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
  for (pb::NodeStatus& usage : usages) {
    if (failed_targets.contains(state_.topology->FindNode(usage.name()))) usage.set_disk_bytes(UINT64_MAX);
  }
  return {*state_.topology, usages, term_.GetTuning().min_disk_excess_bytes};
}

const std::vector<rpc::NodeId>& SegmentRepair::GetFullNodes() {
  if (term_.GetTime() >= full_nodes_expiry_) {
    full_nodes_ = CreateDiskBalance({}).ListFullNodes();
    full_nodes_expiry_ = term_.GetTime() + membership_.GetHeartbeatInterval();
  }
  return full_nodes_;
}

Task<std::vector<SegmentRepair::Copy>> SegmentRepair::PlanCopies() {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  std::vector<bool> is_counted;
  for (rpc::NodeId node = 0; node < static_cast<rpc::NodeId>(topology->GetPlacement().members_size());
       ++node) {
    // A node that went down recently is likely to return with its disk.
    is_counted.push_back(!topology->GetMember(node).is_draining() && !membership_.IsLongDown(node));
  }
  const uint32_t required_count = topology->GetPlacement().schema().copy_count();
  const std::set<rpc::NodeId> failed_targets = std::exchange(failed_targets_, {});
  DiskBalance balance = CreateDiskBalance(failed_targets);
  const bool needs_repair = segments_.CountSegmentsBelow(required_count, is_counted) > 0;
  const bool needs_moves =
      !needs_repair && failed_targets.empty() && balance.NeedsMoves() && CountUnderReplicatedSegments() == 0;
  std::vector<Copy> copies;
  if (!needs_repair && !needs_moves) co_return copies;

  uint64_t moved_bytes = 0;
  const auto plan_copy = [&](storage::SegmentId id, const SegmentDirectory::Entry& entry) {
    if (needs_moves) {
      if (moved_bytes >= kMaxMovedBytesPerPass) return;
      const std::optional<DiskBalance::Move> move = balance.ChooseMove(entry.nodes, entry.size);
      if (!move) return;
      moved_bytes += entry.size;
      return copies.push_back({id, entry.size, move->target, false, move->source});
    }
    const auto copy_count =
        std::ranges::count_if(entry.nodes, [&](rpc::NodeId node) { return is_counted[node]; });
    if (copy_count >= required_count ||
        std::ranges::none_of(entry.nodes, [&](rpc::NodeId node) { return topology->IsLive(node); })) {
      return;
    }
    if (const rpc::NodeId target = balance.ChooseTarget(entry.nodes, entry.size); target != rpc::kNoNode)
      copies.push_back({id, entry.size, target, copy_count <= 1});
  };
  // After a change of the members, `is_counted` is outdated, and the next pass plans the rest.
  for (storage::SegmentId next_id;
       state_.topology->GetPlacement().members_size() == topology->GetPlacement().members_size();) {
    auto entry = segments_.GetEntries().lower_bound(next_id);
    for (size_t count = 0; count < kSegmentsPerSlice && entry != segments_.GetEntries().end();
         ++count, ++entry)
      plan_copy(entry->first, entry->second);
    if (entry == segments_.GetEntries().end()) break;
    next_id = entry->first;
    co_await term_.GetTimeSlicer().WaitForSlice();
  }
  std::ranges::stable_partition(copies, &Copy::is_urgent);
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
  if (segments_.AddCopy(copy.id, copy.target) && copy.replaced_holder != rpc::kNoNode)
    co_await RemoveReplacedCopy(copy);
}

// Only a move removes a copy, and only after it has added one. So no outdated inventory can make a segment
// lose copies.
Task<> SegmentRepair::RemoveReplacedCopy(const Copy& copy) {
  const rpc::NodeId holder = copy.replaced_holder;
  const auto other_count =
      std::ranges::count_if(segments_.GetEntries().at(copy.id).nodes, [&](rpc::NodeId node) {
        return node != holder && IsRepairTarget(*state_.topology, node) && HasInventory(node);
      });
  if (other_count < state_.topology->GetPlacement().schema().copy_count() || !HasInventory(holder)) co_return;
  CountProbe("segment_moved");
  pb::SegmentIds request;
  *request.add_ids() = copy.id.ToMessage();
  segments_.RemoveCopy(copy.id, holder);
  const Result<pb::Empty> reply = co_await CatchError(
      rpc_.Call<pb::Empty>(state_.topology->GetDestination(holder), rpc::Method::kRemoveSegments, request,
                           {term_.GetConfig().failure_timeout, term_.GetStopToken()}));
  // An inventory may have listed the copy meanwhile.
  segments_.RemoveCopy(copy.id, holder);
  if (!reply.IsOk()) stale_inventories_.insert(holder);
}

// While a round or a recovery runs, each copy first waits for as long as it would take at
// kYieldingBytesPerSecond. So repair yields to short rounds entirely, and still ends if rounds never pause.
Task<> SegmentRepair::RunCopies(std::span<const Copy> copies) {
  for (const Copy& copy : copies) {
    const Duration max_delay = Duration(1s) * static_cast<int64_t>(copy.size) / kYieldingBytesPerSecond;
    co_await term_.GetChangeSignal().WaitUntil(
        [&] { return copy.is_urgent || phases_.GetPhase() == Phase::kIdle || term_.IsStopped(); }, max_delay);
    if (!state_.topology->IsLive(copy.target)) co_return;
    const std::optional<Error> error = co_await CatchError(CopySegment(copy));
    if (error) failed_targets_.insert(copy.target);
    if (error && error->GetCode() == ErrorCode::kUnreachable) co_return;
  }
}

// Each target receives one segment at a time, which leaves its event loop and its link to the lookups.
Task<> SegmentRepair::CopySegments() {
  const std::vector<Copy> copies = co_await PlanCopies();
  std::vector<std::vector<Copy>> copies_by_target(state_.topology->GetPlacement().members_size());
  for (const Copy& copy : copies) copies_by_target[copy.target].push_back(copy);
  const size_t concurrency =
      std::clamp<size_t>(state_.topology->GetLiveNodes().size() / 4, 2, kMaxConcurrency);
  co_await RunConcurrently(
      term_.GetRuntime(), copies_by_target.size(),
      [&](size_t target) { return RunCopies(copies_by_target[target]); }, concurrency);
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
    // A pass may scan the whole directory, so a large one is scanned less often.
    const Duration scan_delay = 10us * segments_.GetEntries().size();
    co_await SleepFor(term_.GetRuntime(), term_.GetConfig().failure_timeout / 3 + scan_delay,
                      term_.GetStopToken());
  }
}

}  // namespace snapknn::coordinator
