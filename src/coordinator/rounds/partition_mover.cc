#include "coordinator/rounds/partition_mover.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

double GetRowBytes(const ClusterConfig& config) {
  return config.space.dimension * sizeof(float) + sizeof(uint64_t) + sizeof(Neighbor);
}

std::vector<rpc::NodeId> ListStaleNodes(const StepResult& result) {
  std::vector<rpc::NodeId> nodes;
  for (const auto& [node, reply] : result.replies) {
    if (reply.has_stale_rows()) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

PartitionTransfer::Options PartitionMover::CreateOptions(bool is_move) const {
  const Tuning& tuning = term_.GetTuning();
  const double page_bytes =
      is_move && state_.ServesLists() ? tuning.partition_page_bytes : tuning.bulk_page_bytes;
  // Searches of the published snapshot read its items, even if a later round has removed them.
  const pb::SnapshotRecord& totals = state_.head.totals();
  const pb::SnapshotRecord& published = state_.GetPublishedSnapshot().record();
  const double row_count = std::max(totals.item_count(), published.item_count()) + totals.user_count();
  return {
      .is_move = is_move,
      .page_row_count = std::max(1.0, page_bytes / GetRowBytes(term_.GetConfig())),
      .shard_row_count = row_count / state_.topology->GetShardCount(),
      .hot_item_count = static_cast<double>(std::max(totals.hot_item_count(), published.hot_item_count())),
      .min_run_count = tuning.min_page_run_count,
      .row_order_ids = row_order_ids_};
}

void PartitionMover::LogTransfer(std::string_view verb, const PartitionTransfer& transfer,
                                 Duration start_time) const {
  if (transfer.GetPageCount() < 2) return;
  spdlog::info("{} partitions of {} rows in {} pages and {} ms", verb, transfer.GetDeliveredRowCount(),
               transfer.GetPageCount(), (term_.GetTime() - start_time) / 1ms);
}

Task<> PartitionMover::StartEpoch(StepResult configuration) {
  const std::shared_ptr<const rpc::Topology> topology = state_.topology;
  move_.reset();
  row_order_ids_.clear();
  for (const auto& [node, reply] : configuration.replies) {
    for (const pb::StepReply::RowOrder& order : reply.row_orders())
      row_order_ids_[order.shard()] = order.id();
  }
  standbys_.StartEpoch(configuration);
  PartitionsByShard missing;
  PartitionsByShard incoming;
  PartitionTransfer::Options options = CreateOptions(/*is_move=*/false);
  for (const auto& [node, reply] : configuration.replies) {
    for (const pb::Partitions& partitions : reply.missing_partitions())
      missing[partitions.shard()].MergeFrom(partitions);
    for (const pb::Partitions& partitions : reply.incoming_partitions())
      incoming[partitions.shard()].MergeFrom(partitions);
    if (reply.is_missing_hot_items()) options.hot_item_destinations.push_back(node);
  }
  auto stale_nodes = ListStaleNodes(configuration);
  configuration.replies.clear();  // They have one message per missing partition.

  const bool needs_rebuild = !missing.empty() || !options.hot_item_destinations.empty();
  if (needs_rebuild) {
    const Duration start_time = term_.GetTime();
    PartitionTransfer rebuild(topology, std::move(missing), std::move(options));
    if (rebuild.IsResumed()) CountProbe("rebuild_resumed");
    while (rebuild.HasUnsentPages()) co_await pages_.RunStep(rebuild, /*sends_page=*/true);
    co_await pages_.RunStep(rebuild, /*sends_page=*/false);
    if (rebuild.GetPageCount() > 2) CountProbe("paged_rebuild");
    LogTransfer("rebuilt", rebuild, start_time);
  }

  move_.emplace(topology, std::move(incoming), CreateOptions(/*is_move=*/true));
  if (move_->IsResumed()) CountProbe(needs_rebuild ? "rebuild_during_move" : "move_resumed");
  move_epoch_ = topology->GetEpoch();
  stale_nodes_ = std::move(stale_nodes);
}

// With one page between two rounds, a move under load would last as long as a round per page.
Task<> PartitionMover::RunStep(Duration round_duration) {
  constexpr int kRoundTimePerPageTime = 4;
  const Duration end_time = term_.GetTime() + round_duration / kRoundTimePerPageTime;
  do {
    co_await DropOrMovePage();
  } while (HasWork() && term_.GetTime() < end_time);
}

Task<> PartitionMover::DropOrMovePage() {
  // The stale rows go first, so that their memory is free for the next shards.
  if (!stale_nodes_.empty()) {
    phases_.SetPhase(Phase::kReplan, "moved partitions to be dropped");
    // One thread erases the rows, so a node of many threads drops no more of them.
    constexpr double kMaxDroppedRowCount = 1 << 17;
    pb::StepRequest request;
    request.mutable_drop_stale_rows()->set_row_count(
        std::min(kMaxDroppedRowCount, CreateOptions(/*is_move=*/true).page_row_count));
    stale_nodes_ = ListStaleNodes(co_await steps_.RunStep(std::move(request), stale_nodes_));
    if (!stale_nodes_.empty()) CountProbe("paged_drop");
    co_return;
  }
  if (IsMoveComplete()) {
    phases_.SetPhase(Phase::kReplan, "standby copies to be built");
    PartitionTransfer::Options options = CreateOptions(/*is_move=*/true);
    options.is_move = false;
    co_return co_await standbys_.RunStep(std::move(options));
  }
  phases_.SetPhase(Phase::kReplan, "partitions to move");
  PartitionTransfer move = *std::exchange(move_, std::nullopt);
  if (move.GetPageCount() == 0) move_start_time_ = term_.GetTime();
  if (const std::optional<Error> error = co_await CatchError(pages_.RunPage(move))) {
    CountProbe("move_page_failed");
    throw Error(*error);
  }
  if (move.HasUnsentPages()) CountProbe("paged_move");
  if (!move.HasUnsentPages()) LogTransfer("moved", move, move_start_time_);
  move_ = std::move(move);
}

}  // namespace snapknn::coordinator
