#include "tools/benchmarking/step_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"
#include "tools/benchmarking/snapshot_checker.h"
#include "tools/benchmarking/zipf.h"

namespace snapknn::benchmarking {
namespace {

constexpr std::chrono::milliseconds kWritePeriod{100};
constexpr int64_t kMinWritesPerInterval = 20;

}  // namespace

void StepWriter::WriteAtOnce(const Step& step) {
  Change change = step.burst;
  AppendChange(change, CompleteSpread(step));
  context_.writer.WriteChange(change, {.stage = step.stage});
  InjectFault(step.fault);
}

void StepWriter::WriteOnSchedule(std::span<const Step> steps, Clock::time_point step_time,
                                 const std::stop_token& stop) {
  const Clock::duration interval = context_.config.snapshot_interval;
  const int64_t write_count = std::max<int64_t>(interval / kWritePeriod, kMinWritesPerInterval);
  const auto get_due_time = [&](int64_t index) { return step_time + interval * index / write_count; };
  const Clock::duration lead_time =
      std::min(context_.options.storm_lead_time, context_.config.snapshot_interval / 2);
  const int64_t burst_index = std::min((interval - lead_time) * write_count / interval, write_count - 1);
  std::future<void> bulk_write;
  for (const Step& step : steps) {
    if (bulk_write.valid() && CountRows(step.burst) > 0) {
      bulk_write.get();
      while (get_due_time(1) < Clock::now()) step_time += interval;
    }
    if (step.is_bulk) bulk_write = StartBulkWrite(step);
    const Change spread = CompleteSpread(step);
    const int64_t stage_index = CountRows(step.burst) > 0 && !step.is_bulk ? burst_index : write_count / 2;
    for (int64_t index = 0; index < write_count;) {
      WriteLabel label{.due_time = get_due_time(index)};
      if (!SleepUntil(label.due_time, stop)) return;
      // After a slow write, the next one carries every part that is due.
      Change change;
      do {
        AppendChange(change, SliceChange(spread, index, write_count));
        if (index != stage_index) continue;
        if (!step.is_bulk) AppendChange(change, step.burst);
        label.stage = step.stage;
      } while (++index < write_count && get_due_time(index) <= Clock::now());
      context_.writer.WriteChange(change, label);
    }
    InjectFault(step.fault);
    step_time += interval;
  }
  if (bulk_write.valid()) bulk_write.get();
}

// A user can consume at most its k listed items in one snapshot, so a uniform draw replaces any further one.
Change StepWriter::CompleteSpread(const Step& step) {
  absl::flat_hash_map<uint64_t, size_t> consumed_counts;
  std::vector<uint64_t> user_ids;
  const uint64_t consumer_count = context_.size.consumer_count;
  const uint64_t exclusion_count = std::min(step.exclusion_count, consumer_count * context_.config.k);
  for (uint64_t total_count = 0; total_count < exclusion_count;) {
    uint64_t user_id = DrawZipfUser(random_, consumer_count, context_.options.zipf_exponent);
    if (consumed_counts[user_id] == context_.config.k) user_id = random_() % consumer_count;
    if (consumed_counts[user_id] == context_.config.k) continue;
    if (consumed_counts[user_id]++ == 0) user_ids.push_back(user_id);
    ++total_count;
  }
  Change change = step.spread;
  const std::vector<client::UserList> lists = ReadLists(client_, user_ids);
  for (size_t index = 0; index < user_ids.size(); ++index) {
    const std::vector<uint64_t>& item_ids = lists[index].item_ids;
    for (size_t rank = 0; rank < std::min(item_ids.size(), consumed_counts[user_ids[index]]); ++rank)
      change.exclusions.push_back({user_ids[index], item_ids[rank]});
  }
  return change;
}

std::future<void> StepWriter::StartBulkWrite(const Step& step) const {
  return std::async(std::launch::async, [this, &step] {
    ChangeWriter writer(context_.dataset, context_.ledger, context_.connection, context_.options.thread_count,
                        context_.config.window.count() > 0);
    writer.WriteChange(step.burst, {.stage = step.stage, .is_bulk = true});
  });
}

void StepWriter::InjectFault(Fault fault) {
  if (fault == Fault::kNone) return;
  if (fault == Fault::kAddNode) {
    spdlog::info("adding a node");
    return context_.local_cluster->add_node();
  }
  const pb::ClusterStatus status = client_.GetStatus();
  const std::vector<ProcessGroup> groups = context_.local_cluster->list_process_groups();
  const auto target = std::ranges::find_if(groups, [&](const ProcessGroup& group) {
    return std::ranges::count(status.nodes(), group.name, &pb::NodeStatus::name) > 0 &&
           (group.name == status.coordinator()) == (fault == Fault::kKillCoordinator);
  });
  if (target == groups.end()) {
    throw Error(ErrorCode::kInvalid, "no node to remove: the coordinator is \"{}\"", status.coordinator());
  }
  if (fault == Fault::kDrainNode) {
    spdlog::info("draining {}", target->name);
    pb::AdminRequest request;
    request.set_drain_node(target->name);
    return client_.RunAdminAction(request);
  }
  spdlog::info("killing {}", target->name);
  context_.meter.ReadProcessCounters();
  killpg(target->id, SIGKILL);
}

}  // namespace snapknn::benchmarking
