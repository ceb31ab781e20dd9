#include "coordinator/placement/partition_transfer.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/rows/partition_page.h"

namespace snapknn::coordinator {

using engine::kPagePositionCount;

PartitionTransfer::PartitionTransfer(std::shared_ptr<const rpc::Topology> topology,
                                     PartitionsByShard partitions, Options options)
    : topology_(std::move(topology)), partitions_(std::move(partitions)), options_(std::move(options)) {
  if (options_.hot_item_count > 0 && !options_.hot_item_destinations.empty()) {
    CountProbe("hot_items_rebuilt");
    for (uint32_t shard = 0; shard < topology_->GetShardCount(); ++shard) partitions_[shard].set_shard(shard);
  } else {
    options_.hot_item_destinations.clear();
  }
  for (auto& [shard, shard_partitions] : partitions_) {
    std::ranges::sort(*shard_partitions.mutable_regions());
    // An epoch starts at most one rebuild and one move. Its transfers to standby owners follow the last page
    // of both, and of each other.
    shard_partitions.set_transfer_id(2 * topology_->GetEpoch() + (options_.is_move ? 1 : 0));
  }
  loads_.resize(topology_->GetPlacement().members_size());
  worst_row_count_ = ComputeWorstRowCount();
}

rpc::NodeId PartitionTransfer::GetDestination(uint32_t region, uint32_t shard) const {
  if (options_.is_standby) return topology_->GetStandbyOwner(region, shard);
  return options_.is_move ? topology_->GetIncomingOwner(region, shard) : topology_->GetOwner(region, shard);
}

std::vector<rpc::NodeId> PartitionTransfer::ListDestinations(const pb::Partitions& partitions) const {
  std::vector<rpc::NodeId> nodes;
  for (const uint32_t region : partitions.regions())
    nodes.push_back(GetDestination(region, partitions.shard()));
  return nodes;
}

// The position of a shard is stored on its primary, because only that node knows the order of the rows. A new
// primary starts from position 0.
void PartitionTransfer::ResumeMove(const PartitionTransfer& previous) {
  if (topology_->GetPlacement().next_plan().id() != previous.topology_->GetPlacement().next_plan().id())
    return;
  bool is_unchanged = !partitions_.empty();
  for (auto& [shard, partitions] : partitions_) {
    const auto found = previous.partitions_.find(shard);
    const bool is_resumed = found != previous.partitions_.end() &&
                            std::ranges::equal(found->second.regions(), partitions.regions()) &&
                            previous.ListDestinations(found->second) == ListDestinations(partitions);
    is_unchanged &= is_resumed;
    if (!is_resumed) continue;
    if (previous.page_count_ > 0) CountProbe("move_resumed");
    partitions.set_transfer_id(found->second.transfer_id());
  }
  if (!is_unchanged) return;
  page_count_ = previous.page_count_;
  delivered_row_count_ = previous.delivered_row_count_;
  sent_width_ = previous.sent_width_;
  std::ranges::copy(previous.loads_, loads_.begin());
}

double PartitionTransfer::ComputeWorstRowCount() const {
  std::vector<NodeLoad> loads(loads_.size());
  const double hot_row_count = options_.hot_item_count / topology_->GetShardCount();
  for (const auto& [shard, partitions] : partitions_) {
    NodeLoad& sender = loads[topology_->GetPrimary(shard)];
    sender.sent_row_count += options_.shard_row_count * std::max(1, partitions.regions_size()) +
                             hot_row_count * options_.hot_item_destinations.size();
    for (const rpc::NodeId node : ListDestinations(partitions))
      loads[node].received_row_count += options_.shard_row_count;
  }
  for (const rpc::NodeId node : options_.hot_item_destinations)
    loads[node].received_row_count += options_.hot_item_count;
  double row_count = 0;
  for (const NodeLoad& load : loads)
    row_count = std::max({row_count, load.sent_row_count, load.received_row_count});
  return row_count;
}

// The first page is within the limit on any data. The pages so far are a sample for the next one, whose width
// they bound in case they have missed a dense range of rows.
uint64_t PartitionTransfer::ChoosePageWidth() const {
  constexpr double kMaxWidthRatio = 8;
  double width = kPagePositionCount * options_.page_row_count / (1 + worst_row_count_);
  if (sent_width_ > 0) {
    double row_count = options_.page_row_count / kMaxWidthRatio;
    for (const NodeLoad& load : loads_)
      row_count = std::max({row_count, load.read_row_count, load.sent_row_count, load.received_row_count});
    width = std::max(width, sent_width_ * options_.page_row_count / row_count);
  }
  return static_cast<uint64_t>(std::clamp<double>(width, 1, kPagePositionCount));
}

std::map<rpc::NodeId, pb::StepRequest> PartitionTransfer::CreateStep(bool sends_page) {
  constexpr double kMaxRunRowCount = 256;
  pb::StepRequest::TransferPartitions transfer;
  if (install_) *transfer.mutable_install() = *std::exchange(install_, std::nullopt);
  if (!options_.is_move && !options_.is_standby && !HasUnsentPages()) {
    transfer.mutable_install()->set_completes_rebuild(true);
    *transfer.mutable_install()->mutable_hot_item_digest() = hot_item_digest_;
  }
  std::map<rpc::NodeId, pb::StepRequest> requests;
  for (const rpc::NodeId node : topology_->GetLiveNodes())
    *requests[node].mutable_transfer_partitions() = transfer;
  for (pb::PartitionDigest& digest : std::exchange(partition_digests_, {})) {
    pb::StepRequest& request = requests.at(GetDestination(digest.region(), digest.shard()));
    *request.mutable_transfer_partitions()->mutable_install()->add_partition_digests() = std::move(digest);
  }
  if (!sends_page || !HasUnsentPages()) return requests;

  pb::StepRequest::TransferPartitions::Send send;
  send.set_is_move(options_.is_move);
  send.set_is_standby(options_.is_standby);
  send.set_page_tag(++page_count_ % 2);
  send.set_width(ChoosePageWidth());
  send.set_run_row_count(std::clamp(options_.page_row_count / options_.min_run_count, 1.0, kMaxRunRowCount));
  send.mutable_hot_item_destinations()->Assign(options_.hot_item_destinations.begin(),
                                               options_.hot_item_destinations.end());
  for (const auto& [shard, partitions] : partitions_) {
    auto& node_transfer = *requests.at(topology_->GetPrimary(shard)).mutable_transfer_partitions();
    if (!node_transfer.has_send()) *node_transfer.mutable_send() = send;
    *node_transfer.mutable_send()->add_partitions() = partitions;
  }
  sent_width_ += send.width();
  install_.emplace();
  install_->set_is_move(options_.is_move);
  install_->set_is_standby(options_.is_standby);
  install_->set_page_tag(send.page_tag());
  install_->set_upcoming_ratio(
      static_cast<double>(kPagePositionCount - std::min(kPagePositionCount, sent_width_)) / send.width());
  return requests;
}

void PartitionTransfer::RecordStep(const std::map<rpc::NodeId, pb::StepReply>& replies) {
  // A row that is not read costs about this share of one that is.
  constexpr double kTestedRowWeight = 1.0 / 32;
  for (const auto& [node, reply] : replies) {
    const pb::PageReport& page = reply.page();
    loads_[node].read_row_count += page.read_row_count() + kTestedRowWeight * page.tested_row_count();
    for (const pb::PageReport::Delivery& delivery : page.deliveries()) {
      loads_[node].sent_row_count += delivery.row_count();
      loads_[delivery.node()].received_row_count += delivery.row_count();
      delivered_row_count_ += delivery.row_count();
    }
    for (const uint32_t shard : page.completed_shards()) {
      partitions_.erase(shard);
      install_->add_completed_shards(shard);
    }
    std::ranges::copy(page.partition_digests(), std::back_inserter(partition_digests_));
    engine::RowDigest::DecodeDigest(page.hot_item_digest()).AddToMessage(hot_item_digest_);
  }
}

}  // namespace snapknn::coordinator
