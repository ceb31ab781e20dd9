#include "coordinator/placement/partition_transfer.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/rows/partition_page.h"

namespace snapknn::coordinator {

using engine::kPagePositionCount;

PartitionTransfer::PartitionTransfer(std::shared_ptr<const rpc::Topology> topology,
                                     PartitionsByShard partitions, Options options)
    : topology_(std::move(topology)), options_(std::move(options)) {
  if (options_.hot_item_count > 0 && !options_.hot_item_destinations.empty()) {
    CountProbe("hot_items_rebuilt");
    for (uint32_t shard = 0; shard < topology_->GetShardCount(); ++shard) partitions[shard].set_shard(shard);
  } else {
    options_.hot_item_destinations.clear();
  }
  for (const auto& [index, shard_partitions] : partitions) {
    const ShardTransfer& shard = shards_[index] = PlanShard(shard_partitions);
    is_resumed_ |= shard.start.position() > 0 || !shard.later_regions.empty();
  }
  RestartLoadSample();
}

// A position is void once the shard has another primary, because that has another order of the rows.
PartitionTransfer::ShardTransfer PartitionTransfer::PlanShard(const pb::Partitions& partitions) const {
  ShardTransfer shard;
  if (const auto id = options_.row_order_ids.find(partitions.shard()); id != options_.row_order_ids.end())
    shard.start.set_row_order_id(id->second);
  shard.start.set_run_row_count(ChooseRunRowCount());
  uint64_t max_position = 0;
  for (const pb::Partitions::Progress& progress : partitions.progress()) {
    const pb::PagePosition& installed = progress.installed();
    if (installed.row_order_id() != shard.start.row_order_id() || installed.position() <= max_position)
      continue;
    max_position = installed.position();
    shard.start.set_run_row_count(installed.run_row_count());
  }
  std::map<uint32_t, uint64_t> positions;
  for (const pb::Partitions::Progress& progress : partitions.progress()) {
    const pb::PagePosition& installed = progress.installed();
    if (installed.row_order_id() == shard.start.row_order_id() &&
        installed.run_row_count() == shard.start.run_row_count())
      positions[progress.region()] = installed.position();
  }
  for (const uint32_t region : partitions.regions()) shard.later_regions.emplace(positions[region], region);
  // The hot items have one digest for all shards, so they need every page.
  if (options_.hot_item_destinations.empty() && !shard.later_regions.empty())
    shard.start.set_position(shard.later_regions.begin()->first);
  AddReachedRegions(shard);
  return shard;
}

bool PartitionTransfer::AddReachedRegions(ShardTransfer& shard) {
  const auto [first, end] = shard.later_regions.equal_range(shard.start.position());
  if (first == end) return false;
  for (auto entry = first; entry != end; ++entry) shard.regions.push_back(entry->second);
  shard.later_regions.erase(first, end);
  std::ranges::sort(shard.regions);
  return true;
}

uint32_t PartitionTransfer::ChooseRunRowCount() const {
  constexpr double kMaxRunRowCount = 256;
  return std::clamp(options_.page_row_count / options_.min_run_count, 1.0, kMaxRunRowCount);
}

rpc::NodeId PartitionTransfer::GetDestination(uint32_t region, uint32_t shard) const {
  if (options_.is_standby) return topology_->GetStandbyOwner(region, shard);
  return options_.is_move ? topology_->GetIncomingOwner(region, shard) : topology_->GetOwner(region, shard);
}

void PartitionTransfer::RestartLoadSample() {
  sent_width_ = 0;
  loads_.assign(topology_->GetPlacement().members_size(), {});
  std::vector<NodeLoad> loads(loads_.size());
  const double hot_row_count = options_.hot_item_count / topology_->GetShardCount();
  for (const auto& [index, shard] : shards_) {
    NodeLoad& sender = loads[topology_->GetPrimary(index)];
    sender.sent_row_count += options_.shard_row_count * std::max<size_t>(1, shard.regions.size()) +
                             hot_row_count * options_.hot_item_destinations.size();
    for (const uint32_t region : shard.regions)
      loads[GetDestination(region, index)].received_row_count += options_.shard_row_count;
  }
  for (const rpc::NodeId node : options_.hot_item_destinations)
    loads[node].received_row_count += options_.hot_item_count;
  worst_row_count_ = 0;
  for (const NodeLoad& load : loads) worst_row_count_ = std::max(worst_row_count_, load.GetMaxRowCount());
}

// The first page is within the limit on any data. The pages so far are a sample for the next one, whose width
// they bound in case they have missed a dense range of rows.
uint64_t PartitionTransfer::ChoosePageWidth() const {
  constexpr double kMaxWidthRatio = 8;
  double width = kPagePositionCount * options_.page_row_count / (1 + worst_row_count_);
  if (sent_width_ > 0) {
    double row_count = options_.page_row_count / kMaxWidthRatio;
    for (const NodeLoad& load : loads_) row_count = std::max(row_count, load.GetMaxRowCount());
    width = std::max(width, sent_width_ * options_.page_row_count / row_count);
  }
  return static_cast<uint64_t>(std::clamp<double>(width, 1, kPagePositionCount));
}

std::map<rpc::NodeId, pb::StepRequest> PartitionTransfer::CreateStep(bool sends_page) {
  pb::StepRequest::TransferPartitions transfer;
  const bool has_sent_page = install_.has_value();
  if (install_) *transfer.mutable_install() = *std::exchange(install_, std::nullopt);
  if (!options_.is_move && !options_.is_standby && !HasUnsentPages()) {
    transfer.mutable_install()->set_completes_rebuild(true);
    *transfer.mutable_install()->mutable_hot_item_digest() = hot_item_digest_;
  }
  std::map<rpc::NodeId, pb::StepRequest> requests;
  for (const rpc::NodeId node : topology_->GetLiveNodes())
    *requests[node].mutable_transfer_partitions() = transfer;
  if (has_sent_page) AddInstalledPartitions(requests);
  if (sends_page && HasUnsentPages()) AddPage(requests);
  return requests;
}

void PartitionTransfer::AddInstalledPartitions(std::map<rpc::NodeId, pb::StepRequest>& requests) {
  const auto get_install = [&](rpc::NodeId node) {
    return requests.at(node).mutable_transfer_partitions()->mutable_install();
  };
  for (const auto& [node, shards] : std::exchange(completed_shards_, {}))
    get_install(node)->mutable_completed_shards()->Assign(shards.begin(), shards.end());
  for (pb::PartitionDigest& digest : std::exchange(partition_digests_, {})) {
    auto* install = get_install(GetDestination(digest.region(), digest.shard()));
    *install->add_partition_digests() = std::move(digest);
  }
  for (const auto& [index, shard] : shards_) {
    if (shard.start.row_order_id() == 0 || shard.start.position() == kPagePositionCount) continue;
    for (const uint32_t region : shard.regions) {
      auto& partitions = *get_install(GetDestination(region, index))->mutable_partitions();
      if (partitions.empty() || partitions.rbegin()->shard() != index) {
        partitions.Add()->set_shard(index);
        *partitions.rbegin()->mutable_page_end() = shard.start;
      }
      partitions.rbegin()->add_regions(region);
    }
  }
}

void PartitionTransfer::CompleteShard(uint32_t index) {
  for (const uint32_t region : shards_.at(index).regions) {
    std::vector<uint32_t>& shards = completed_shards_[GetDestination(region, index)];
    if (shards.empty() || shards.back() != index) shards.push_back(index);
  }
  shards_.erase(index);
  // The destinations of the hot items must index them too.
  install_->clear_upcoming_ratio();
}

void PartitionTransfer::AddPage(std::map<rpc::NodeId, pb::StepRequest>& requests) {
  bool has_further_regions = false;
  for (auto& [index, shard] : shards_) has_further_regions |= AddReachedRegions(shard);
  if (has_further_regions) {
    CountProbe("partitions_caught_up");
    RestartLoadSample();
  }
  pb::StepRequest::TransferPartitions::Send send;
  send.set_is_move(options_.is_move);
  send.set_is_standby(options_.is_standby);
  send.set_page_tag(++page_count_ % 2);
  send.set_width(ChoosePageWidth());
  send.set_run_row_count(ChooseRunRowCount());
  send.mutable_hot_item_destinations()->Assign(options_.hot_item_destinations.begin(),
                                               options_.hot_item_destinations.end());
  double page_width_sum = 0;
  double remaining_width_sum = 0;
  for (auto& [index, shard] : shards_) {
    const uint64_t first_position = shard.start.position();
    const uint64_t end_position =
        std::min(first_position + send.width(),
                 shard.later_regions.empty() ? kPagePositionCount : shard.later_regions.begin()->first);
    shard.start.set_position(end_position);
    page_width_sum += end_position - first_position;
    remaining_width_sum += kPagePositionCount - end_position;

    auto& node_transfer = *requests.at(topology_->GetPrimary(index)).mutable_transfer_partitions();
    if (!node_transfer.has_send()) *node_transfer.mutable_send() = send;
    pb::Partitions& partitions = *node_transfer.mutable_send()->add_partitions();
    partitions.set_shard(index);
    partitions.mutable_regions()->Assign(shard.regions.begin(), shard.regions.end());
    // An epoch starts at most one rebuild and one move. Its transfers to standby owners follow the last page
    // of both, and of each other.
    partitions.set_transfer_id(2 * topology_->GetEpoch() + (options_.is_move ? 1 : 0));
    if (shard.start.row_order_id() == 0) continue;
    partitions.set_first_position(first_position);
    *partitions.mutable_page_end() = shard.start;
  }
  sent_width_ += send.width();
  install_.emplace();
  install_->set_is_move(options_.is_move);
  install_->set_is_standby(options_.is_standby);
  install_->set_page_tag(send.page_tag());
  install_->set_upcoming_ratio(remaining_width_sum / page_width_sum);
}

double PartitionTransfer::RecordStep(const std::map<rpc::NodeId, pb::StepReply>& replies) {
  // A row that is not read costs about this share of one that is.
  constexpr double kTestedRowWeight = 1.0 / 32;
  std::vector<NodeLoad> step_loads(loads_.size());
  for (const auto& [node, reply] : replies) {
    const pb::PageReport& page = reply.page();
    for (std::vector<NodeLoad>* loads : {&loads_, &step_loads}) {
      (*loads)[node].read_row_count += page.read_row_count() + kTestedRowWeight * page.tested_row_count();
      for (const pb::PageReport::Delivery& delivery : page.deliveries()) {
        (*loads)[node].sent_row_count += delivery.row_count();
        (*loads)[delivery.node()].received_row_count += delivery.row_count();
      }
    }
    for (const pb::PageReport::Delivery& delivery : page.deliveries())
      delivered_row_count_ += delivery.row_count();
    for (const uint32_t shard : page.completed_shards()) CompleteShard(shard);
    std::ranges::copy(page.partition_digests(), std::back_inserter(partition_digests_));
    engine::RowDigest::DecodeDigest(page.hot_item_digest()).AddToMessage(hot_item_digest_);
  }
  return std::ranges::max(step_loads, {}, &NodeLoad::GetMaxRowCount).GetMaxRowCount();
}

}  // namespace snapknn::coordinator
