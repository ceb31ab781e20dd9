#include "coordinator/rounds/standby_filler.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "coordinator/state/phase.h"

namespace snapknn::coordinator {

void StandbyFiller::StartEpoch(const StepResult& configuration) {
  epoch_ = state_.topology->GetEpoch();
  transfer_.reset();
  next_poll_time_ = {};
  reports_.clear();
  for (const auto& [node, reply] : configuration.replies) RecordReport(node, reply.standbys());
}

void StandbyFiller::RecordReport(rpc::NodeId node, const pb::StandbyReport& report) {
  if (report.ByteSizeLong() == 0) {
    reports_.erase(node);
  } else {
    reports_[node] = report;
  }
}

uint64_t StandbyFiller::SumReports(uint32_t (pb::StandbyReport::*get_count)() const) const {
  uint64_t count = 0;
  for (const auto& [node, report] : reports_) count += (report.*get_count)();
  return count;
}

// A load and its initial join replace the plan, and with it all images.
bool StandbyFiller::NeedsImages() const {
  return state_.topology && state_.topology->HasStandbyOwners() &&
         state_.GetPublishedSnapshot().record().user_count() > 0;
}

bool StandbyFiller::AreComplete() const {
  return NeedsImages() && epoch_ == state_.topology->GetEpoch() && reports_.empty() &&
         !state_.topology->HasMovingShards() && !state_.topology->GetPlacement().has_next_plan();
}

// A move of partitions changes their standby owners.
bool StandbyFiller::HasWork() const {
  const rpc::Topology& topology = *state_.topology;
  if (!NeedsImages() || epoch_ != topology.GetEpoch() || topology.GetPlacement().has_next_plan())
    return false;
  return transfer_ ||
         (term_.GetTime() >= next_poll_time_ && SumReports(&pb::StandbyReport::missing_partition_count) > 0);
}

Task<> StandbyFiller::RunStep(PartitionTransfer::Options options) {
  if (!transfer_) {
    pb::StepRequest request;
    request.mutable_transfer_partitions()->mutable_install()->set_is_standby(true);
    request.mutable_transfer_partitions()->mutable_install()->set_lists_standby_partitions(true);
    const StepResult result = co_await steps_.RunStep(std::move(request));
    next_poll_time_ = term_.GetTime() + term_.GetConfig().failure_timeout / 3;
    PartitionsByShard missing;
    for (const auto& [node, reply] : result.replies) {
      for (const pb::Partitions& partitions : reply.missing_standby_partitions())
        missing[partitions.shard()].MergeFrom(partitions);
    }
    // The next primary of a shard could not resume the pages of its present one.
    std::erase_if(missing, [&](const auto& entry) {
      return state_.topology->GetTargetPrimary(entry.first) != state_.topology->GetPrimary(entry.first);
    });
    options.is_standby = true;
    if (!missing.empty()) transfer_.emplace(state_.topology, std::move(missing), std::move(options));
    if (transfer_ && transfer_->IsResumed()) CountProbe("standby_fill_resumed");
    transfer_start_time_ = term_.GetTime();
    co_return;
  }
  co_await pages_.RunPage(*transfer_);
  CountProbe(transfer_->HasUnsentPages() ? "paged_standby_fill" : "standby_fill");
  if (transfer_->HasUnsentPages()) co_return;
  if (transfer_->GetPageCount() > 1) {
    spdlog::info("sent standby partitions of {} rows in {} pages and {} ms",
                 transfer_->GetDeliveredRowCount(), transfer_->GetPageCount(),
                 (term_.GetTime() - transfer_start_time_) / 1ms);
  }
  transfer_.reset();
}

void StandbyFiller::DescribeStandbys(pb::ClusterStatus& status) const {
  status.set_missing_standby_count(
      SumReports(&pb::StandbyReport::missing_shard_count) +
      (NeedsImages() ? SumReports(&pb::StandbyReport::missing_partition_count) : 0));
  if (status.missing_standby_count() > 0 && status.phase() == GetPhaseName(Phase::kIdle)) {
    status.set_phase(std::string(GetPhaseName(Phase::kReplan)));
    if (status.waiting_for().empty()) status.set_waiting_for("standby copies to be built");
  }
  if (const uint64_t count = SumReports(&pb::StandbyReport::dropped_partition_count); count > 0) {
    status.add_problems(
        fmt::format("the disks have no room for the standby images of {} partitions, so the loss of a node "
                    "delays snapshots "
                    "for longer: add nodes, or raise --disk-limit",
                    count));
  }
}

}  // namespace snapknn::coordinator
