#include "engine/rows/partition_page.h"

#include "base/probe.h"

namespace snapknn::engine {

std::vector<uint32_t> PartitionPage::ListRows(size_t row_limit) const {
  // This is the golden ratio's share of all positions.
  constexpr uint32_t kPositionStep = 0x9E3779B9;
  std::vector<uint32_t> rows;
  auto position = static_cast<uint32_t>(MixBits(shard + 1));
  for (size_t first_row = 0; first_row < row_limit; first_row += run_row_count, position += kPositionStep) {
    if (position < first_position || position >= end_position) continue;
    for (size_t row = first_row; row < std::min(row_limit, first_row + run_row_count); ++row)
      rows.push_back(row);
  }
  return rows;
}

uint64_t PageCursor::AssignRowOrderId(uint64_t epoch) {
  if (row_order_id_ == 0) row_order_id_ = epoch;
  return row_order_id_;
}

PartitionPage PageCursor::TakePage(const pb::StepRequest::TransferPartitions::Send& request,
                                   const pb::Partitions& partitions) {
  if (partitions.has_page_end()) {
    const pb::PagePosition& end = partitions.page_end();
    SNAPKNN_CHECK(end.row_order_id() == row_order_id_);
    if (end.run_row_count() != request.run_row_count()) CountProbe("move_resumed_with_other_page_size");
    return {partitions.shard(), partitions.first_position(), end.position(), end.run_row_count()};
  }
  if (std::exchange(transfer_id_, partitions.transfer_id()) != partitions.transfer_id()) position_ = 0;
  if (position_ == 0) run_row_count_ = request.run_row_count();
  const PartitionPage page{partitions.shard(), position_,
                           std::min(kPagePositionCount, position_ + request.width()), run_row_count_};
  position_ = page.IsLast() ? 0 : page.end_position;
  return page;
}

void InstalledPages::RecordPage(const pb::StepRequest::TransferPartitions::Install& request, uint32_t region,
                                absl::FunctionRef<bool(uint32_t)> is_awaited) {
  for (const pb::Partitions& partitions : request.partitions()) {
    if (std::ranges::binary_search(partitions.regions(), region) && is_awaited(partitions.shard()))
      positions_[partitions.shard()] = partitions.page_end();
  }
}

pb::Partitions InstalledPages::DescribePartition(uint32_t region, uint32_t shard) const {
  pb::Partitions partitions;
  partitions.set_shard(shard);
  partitions.add_regions(region);
  if (const auto position = positions_.find(shard); position != positions_.end()) {
    pb::Partitions::Progress& progress = *partitions.add_progress();
    progress.set_region(region);
    *progress.mutable_installed() = position->second;
  }
  return partitions;
}

void PageMeter::AddTestedRows(size_t row_count) {
  const MutexLock lock(mutex_);
  report_.set_tested_row_count(report_.tested_row_count() + row_count);
}

void PageMeter::AddReadRows(size_t row_count) {
  const MutexLock lock(mutex_);
  report_.set_read_row_count(report_.read_row_count() + row_count);
}

void PageMeter::AddDelivery(rpc::NodeId node, size_t row_count) {
  if (row_count == 0) return;
  const MutexLock lock(mutex_);
  delivered_row_counts_[node] += row_count;
}

void PageMeter::AddCompletedShard(uint32_t shard, const std::map<uint32_t, RowDigest>& partition_digests,
                                  RowDigest hot_item_digest) {
  const MutexLock lock(mutex_);
  report_.add_completed_shards(shard);
  for (const auto& [region, digest] : partition_digests) {
    pb::PartitionDigest& message = *report_.add_partition_digests();
    message.set_shard(shard);
    message.set_region(region);
    digest.AddToMessage(*message.mutable_rows());
  }
  hot_item_digest.AddToMessage(*report_.mutable_hot_item_digest());
}

pb::PageReport PageMeter::CreateReport() const {
  const MutexLock lock(mutex_);
  pb::PageReport report = report_;
  for (const auto& [node, row_count] : delivered_row_counts_) {
    pb::PageReport::Delivery& delivery = *report.add_deliveries();
    delivery.set_node(node);
    delivery.set_row_count(row_count);
  }
  return report;
}

}  // namespace snapknn::engine
