#include "coordinator/segment_repair.h"

#include <algorithm>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

constexpr size_t kConcurrency = 32;

bool IsLastingHolder(const rpc::Topology& topology, rpc::NodeId node) {
  return topology.IsLive(node) && !topology.GetMember(node).is_draining();
}

}  // namespace

Task<> SegmentRepair::FetchInventory(rpc::NodeId node, std::stop_token stop) {
  ClusterState& state = context_.state;
  const pb::Member member = context_.GetTopology().GetMember(node);
  // Copies that are registered during the call may be newer than the listing.
  std::set<storage::SegmentId> unlisted_ids = state.segments.GetHeldSegments(node);
  state.stale_inventories.erase(node);
  Result<pb::Inventory> inventory = co_await CatchError(
      context_.rpc.Call<pb::Inventory>(member.peer_address(), rpc::Method::kListSegments, pb::Empty(),
                                       {20 * context_.config.failure_timeout, stop}));
  if (!inventory.IsOk() || context_.GetTopology().GetMember(node).incarnation() != member.incarnation()) {
    state.stale_inventories.insert(node);
    throw Error(ErrorCode::kTryAgain, "{} gave no inventory", member.name());
  }
  const auto collect_orphan = [&](storage::SegmentId id) {
    if (state.segments.GetEntries().contains(id) || state.IsSegmentEpochOpen(id.epoch)) return;
    CountProbe("orphan_collected");
    state.segments.AddGarbage(id, node);
  };
  for (const pb::SegmentId& message : inventory.GetValue().intact_ids()) {
    const storage::SegmentId id = storage::SegmentId::FromMessage(message);
    unlisted_ids.erase(id);
    if (!state.segments.AddCopy(id, node)) collect_orphan(id);
  }
  for (const pb::SegmentId& message : inventory.GetValue().corrupt_ids())
    collect_orphan(storage::SegmentId::FromMessage(message));
  for (const storage::SegmentId id : unlisted_ids) state.segments.RemoveCopy(id, node);
  inventory_incarnations_[node] = member.incarnation();
}

Task<> SegmentRepair::FetchNewInventories(std::stop_token stop) {
  std::vector<rpc::NodeId> nodes;
  std::ranges::copy_if(
      context_.GetTopology().GetLiveNodes(), std::back_inserter(nodes), [&](rpc::NodeId node) {
        return inventory_incarnations_[node] != context_.GetTopology().GetMember(node).incarnation() ||
               context_.state.stale_inventories.contains(node);
      });
  co_await RunConcurrently(context_.runtime, nodes.size(),
                           [&](size_t index) { return FetchInventory(nodes[index], stop); });
}

bool SegmentRepair::AreInventoriesCurrent() const {
  return std::ranges::all_of(context_.GetTopology().GetLiveNodes(), [&](rpc::NodeId node) {
    const auto incarnation = inventory_incarnations_.find(node);
    return incarnation != inventory_incarnations_.end() && !context_.state.stale_inventories.contains(node) &&
           incarnation->second == context_.GetTopology().GetMember(node).incarnation();
  });
}

uint64_t SegmentRepair::CountUnderReplicatedSegments() const {
  const rpc::Topology& topology = context_.GetTopology();
  // A copy counts only if its process is the one that reported it, and is not known to have failed.
  std::vector<bool> is_counted(topology.GetPlacement().members_size());
  for (const pb::Member& process : membership_.ListResponsiveMembers()) {
    const rpc::NodeId node = topology.FindNode(process.name());
    const auto incarnation = inventory_incarnations_.find(node);
    if (incarnation == inventory_incarnations_.end()) continue;
    is_counted[node] = incarnation->second == process.incarnation() && IsLastingHolder(topology, node);
  }
  return std::ranges::count_if(context_.state.segments.GetEntries(), [&](const auto& entry) {
    return std::ranges::count_if(entry.second.nodes, [&](rpc::NodeId node) { return is_counted[node]; }) <
           topology.GetPlacement().schema().copy_count();
  });
}

bool SegmentRepair::HasUnreachableSegment() const {
  const auto is_live = [&](rpc::NodeId node) { return context_.GetTopology().IsLive(node); };
  return std::ranges::any_of(context_.state.segments.GetEntries(), [&](const auto& entry) {
    return std::ranges::none_of(entry.second.nodes, is_live);
  });
}

rpc::NodeId SegmentRepair::ChooseTarget(const SegmentDirectory::Entry& entry,
                                        std::span<const rpc::NodeId> candidates) const {
  const rpc::Topology& topology = context_.GetTopology();
  rpc::NodeId target = rpc::kNoNode;
  const size_t first = context_.runtime.GetRandom() % candidates.size();
  for (size_t offset = 0; offset < candidates.size(); ++offset) {
    const rpc::NodeId candidate = candidates[(first + offset) % candidates.size()];
    if (std::ranges::count(entry.nodes, candidate) > 0) continue;
    target = candidate;
    const auto shares_domain = [&](rpc::NodeId node) {
      return IsLastingHolder(topology, node) &&
             topology.GetMember(node).failure_domain() == topology.GetMember(candidate).failure_domain();
    };
    if (std::ranges::none_of(entry.nodes, shares_domain)) break;
  }
  return target;
}

Task<> SegmentRepair::CopySegments() {
  const std::shared_ptr<const rpc::Topology> topology = context_.state.topology;
  SegmentDirectory& directory = context_.state.segments;
  std::vector<rpc::NodeId> candidates;
  std::vector<bool> is_counted;
  for (rpc::NodeId node = 0; node < static_cast<rpc::NodeId>(topology->GetPlacement().members_size());
       ++node) {
    if (IsLastingHolder(*topology, node)) candidates.push_back(node);
    // A node that went down recently is likely to return with its disk.
    is_counted.push_back(!topology->GetMember(node).is_draining() && !membership_.IsLongDown(node));
  }
  std::vector<std::pair<pb::Segment, rpc::NodeId>> copies;
  for (const auto& [id, entry] : directory.GetEntries()) {
    const auto copy_count =
        std::ranges::count_if(entry.nodes, [&](rpc::NodeId node) { return is_counted[node]; });
    if (copy_count >= topology->GetPlacement().schema().copy_count() || candidates.empty()) continue;
    const rpc::NodeId target = ChooseTarget(entry, candidates);
    if (target == rpc::kNoNode ||
        std::ranges::none_of(entry.nodes, [&](rpc::NodeId node) { return topology->IsLive(node); })) {
      continue;
    }
    pb::Segment& segment = copies.emplace_back(pb::Segment(), target).first;
    *segment.mutable_id() = id.ToMessage();
    segment.set_size(entry.size);
  }
  std::set<rpc::NodeId> failed_targets;
  const auto copy_segment = [&](size_t index) -> Task<> {
    const auto& [segment, target] = copies[index];
    if (failed_targets.contains(target)) co_return;
    const rpc::CallOptions options{2 * context_.rpc.GetTransferTimeout(segment.size()),
                                   context_.stop.get_token()};
    const Result<pb::Empty> result = co_await CatchError(context_.rpc.Call<pb::Empty>(
        topology->GetAddress(target), rpc::Method::kCopySegment, directory.LocateSegment(segment), options));
    if (!result.IsOk()) {
      if (result.GetError().GetCode() == ErrorCode::kUnreachable) failed_targets.insert(target);
    } else if (context_.GetTopology().GetMember(target).incarnation() ==
               topology->GetMember(target).incarnation()) {
      CountProbe("segment_repaired");
      directory.AddCopy(storage::SegmentId::FromMessage(segment.id()), target);
    }
  };
  co_await RunConcurrently(context_.runtime, copies.size(), copy_segment, kConcurrency);
}

Task<> SegmentRepair::RunRepairs() {
  uint64_t compared_epoch = context_.state.head.segment_epoch();
  while (!context_.IsStopped()) {
    // A new segment epoch turns the unreferenced files of an old one into orphans.
    if (std::exchange(compared_epoch, context_.state.head.segment_epoch()) !=
        context_.state.head.segment_epoch()) {
      const std::vector<rpc::NodeId>& nodes = context_.GetTopology().GetLiveNodes();
      context_.state.stale_inventories.insert(nodes.begin(), nodes.end());
    }
    if (context_.phase != "recover") co_await CatchError(FetchNewInventories(context_.stop.get_token()));
    if (AreInventoriesCurrent()) co_await CopySegments();
    // Each pass scans the whole directory, so a large one is scanned less often.
    const Duration scan_delay = 10us * context_.state.segments.GetEntries().size();
    co_await SleepFor(context_.runtime, context_.config.failure_timeout / 3 + scan_delay,
                      context_.stop.get_token());
  }
}

}  // namespace snapknn::coordinator
