#include "tools/benchmarking/step_runner.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <future>

namespace snapknn::benchmarking {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPollPeriod = 20ms;
constexpr Duration kMaxPollPeriod = 200ms;
constexpr Duration kMaxBackgroundWait = 10s;
constexpr milliseconds kWritePeriod = 100ms;
constexpr int64_t kMinWritesPerInterval = 20;
// Labels a scheduled snapshot that contains the middle of no step.
constexpr std::string_view kPartialStage = "partial";

pb::SnapshotRecord WaitForPosition(client::Client& client, uint64_t position) {
  pb::RecordRequest request;
  request.set_position(position);
  return client.GetRecord(request);
}

// Adds the work of the snapshots between `previous` and `record`, which a retried request can leave.
void AddSkippedRecords(client::Client& client, uint64_t previous_snapshot, pb::SnapshotRecord& record) {
  for (uint64_t snapshot = previous_snapshot + 1; snapshot < record.snapshot(); ++snapshot) {
    pb::RecordRequest request;
    request.set_snapshot(snapshot);
    const pb::SnapshotRecord skipped = client.GetRecord(request);
    const auto* const reflection = pb::SnapshotRecord::GetReflection();
    for (const char* name : {"lag_ms", "inserted_item_count", "removed_item_count", "item_delivery_count",
                             "search_count", "search_delivery_count", "scanned_pair_count", "network_bytes",
                             "round_count", "refill_count", "repair_count", "shortened_list_count"}) {
      const auto* const field = pb::SnapshotRecord::GetDescriptor()->FindFieldByName(name);
      reflection->SetUInt64(&record, field,
                            reflection->GetUInt64(record, field) + reflection->GetUInt64(skipped, field));
    }
  }
}

Clock::time_point ConvertUnixTime(int64_t time_ms) {
  return Clock::now() + (milliseconds(time_ms) - std::chrono::system_clock::now().time_since_epoch());
}

class StepRunner {
 public:
  explicit StepRunner(const BenchContext& context)
      : context_(context),
        client_(context.client),
        lookups_(context.connection, {.rate = context.size.lookup_rate,
                                      .user_count = context.size.user_count,
                                      .zipf_exponent = context.options.zipf_exponent,
                                      .seed = context.options.seed}) {}

  std::vector<Measurement> RunSteps(std::span<const Step> steps) {
    context_.snapshot_interval == 0ms ? RunManualSteps(steps) : RunScheduledSteps(steps);
    lookups_.FinishLookups();
    measurements_.back().lookup_latencies.AddHistogram(lookups_.TakeLatencies());
    return std::move(measurements_);
  }

 private:
  void StartMeasuring(pb::SnapshotRecord record) {
    record_ = std::move(record);
    context_.meter.TakeUsage(client_.GetStatus());
    lookups_.TakeLatencies();
  }

  void RunManualSteps(std::span<const Step> steps) {
    StartMeasuring(client_.GetRecord());
    for (const Step& step : steps) {
      Change change = step.burst;
      AppendChange(change, step.spread);
      context_.writer.WriteChange(change, step.stage);
      InjectFault(step.fault);
      const Clock::time_point request_time = Clock::now();
      pb::SnapshotRecord record = PublishWrites(context_, step.cutoff_time_ms);
      MeasureSnapshot(std::move(record), request_time, &step == &steps.back());
      measurements_.back().sampling_core_seconds = context_.meter.TakeUsage(client_.GetStatus()).core_seconds;
    }
  }

  void RunScheduledSteps(std::span<const Step> steps) {
    const uint64_t old_snapshot = client_.GetRecord().snapshot();
    pb::SnapshotRecord record;
    while ((record = client_.GetRecord()).snapshot() == old_snapshot)
      std::this_thread::sleep_for(kPollPeriod);
    StartMeasuring(record);

    const std::stop_source stop;
    std::future<void> writing = std::async(std::launch::async, [&] {
      WriteOnSchedule(steps, ConvertUnixTime(record.cutoff_time_ms()), stop.get_token());
    });
    const absl::Cleanup stop_writing = [stop = stop]() mutable { stop.request_stop(); };
    while (writing.valid() || context_.writer.HasWrites()) {
      const Clock::time_point due_time =
          ConvertUnixTime(record_.cutoff_time_ms()) + context_.snapshot_interval;
      pb::SnapshotRecord next_record = WaitForPosition(client_, record_.cutoff_position() + 1);
      if (writing.valid() && writing.wait_for(0s) == std::future_status::ready) writing.get();
      MeasureSnapshot(std::move(next_record), due_time, !writing.valid());
    }
  }

  void WriteOnSchedule(std::span<const Step> steps, Clock::time_point step_time,
                       const std::stop_token& stop) {
    const Duration interval = context_.snapshot_interval;
    const int64_t write_count = std::max<int64_t>(interval / kWritePeriod, kMinWritesPerInterval);
    for (const Step& step : steps) {
      for (int64_t index = 0; index < write_count;) {
        if (!SleepUntil(step_time + interval * index / write_count, stop)) return;
        // After a slow write, the next one carries every part that is due.
        Change change;
        std::string_view stage;
        do {
          AppendChange(change, SliceChange(step.spread, index, write_count));
          if (index != write_count / 2) continue;
          AppendChange(change, step.burst);
          stage = step.stage;
        } while (++index < write_count && step_time + interval * index / write_count <= Clock::now());
        context_.writer.WriteChange(change, stage);
      }
      InjectFault(step.fault);
      step_time += interval;
    }
  }

  void InjectFault(Fault fault) {
    if (fault == Fault::kNone) return;
    const std::string coordinator = client::Client(context_.connection).GetStatus().coordinator();
    const std::vector<ProcessGroup> groups = context_.local_cluster->list_process_groups();
    const auto target = std::ranges::find_if(groups, [&](const ProcessGroup& group) {
      return group.is_node && (group.name == coordinator) == (fault == Fault::kKillCoordinator);
    });
    if (target == groups.end()) {
      throw Error(ErrorCode::kInvalid, "no node to kill: the coordinator is \"{}\"", coordinator);
    }
    spdlog::info("killing {}", target->name);
    context_.meter.ReadProcessCounters();
    killpg(target->id, SIGKILL);
  }

  void MeasureSnapshot(pb::SnapshotRecord record, Clock::time_point due_time, bool is_last) {
    const Clock::time_point publication_time = Clock::now();
    const bool is_manual = context_.snapshot_interval == 0ms;
    Measurement measurement{.stage = kPartialStage, .delay_seconds = GetSecondsSince(due_time)};
    measurement.usage = context_.meter.TakeUsage(WaitUntilIdle(client_, is_manual ? kMaxBackgroundWait : 0s));
    measurement.lookup_latencies = lookups_.TakeLatencies();
    AddSkippedRecords(client_, record_.snapshot(), record);
    measurement.record = record_ = std::move(record);

    Change change;
    for (const AcknowledgedWrite& write : context_.writer.TakeWrites(record_.cutoff_position())) {
      AppendChange(change, write.change);
      const bool has_storm_stage = measurement.stage != kPartialStage && measurement.stage != kSteadyStage;
      if (!write.stage.empty() && !has_storm_stage) measurement.stage = write.stage;
      measurement.write_latencies.AddLatency(write.acknowledgment_time - write.send_time);
      if (!is_manual)
        measurement.visibility_latencies.AddLatency(publication_time - write.acknowledgment_time);
    }
    context_.checker.AdvanceSnapshot(record_, change);

    const BenchOptions& options = context_.options;
    const bool is_checked = is_last || measurement.stage != kSteadyStage ||
                            (measurements_.size() + 1) % options.verify_period == 0;
    if (is_checked && options.sample_size > 0)
      measurement.sample = context_.checker.TakeSample(client_, change);
    spdlog::info("snapshot {} ({}): lag {} ms, {:.3f} core-seconds", record_.snapshot(), measurement.stage,
                 record_.lag_ms(), measurement.usage.core_seconds);
    measurements_.push_back(std::move(measurement));
  }

  const BenchContext& context_;
  client::Client& client_;
  LookupLoad lookups_;
  pb::SnapshotRecord record_;  // Of the last measured snapshot.
  std::vector<Measurement> measurements_;
};

}  // namespace

pb::SnapshotRecord PublishWrites(const BenchContext& context, int64_t cutoff_time_ms) {
  if (context.snapshot_interval > 0ms)
    return WaitForPosition(context.client, context.writer.GetLastPosition());
  pb::SnapshotRequest request;
  request.set_cutoff_time_ms(cutoff_time_ms);
  return context.client.TakeSnapshot(request);
}

pb::ClusterStatus WaitUntilIdle(client::Client& client, Duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  for (Duration period = kPollPeriod;; period = std::min(2 * period, kMaxPollPeriod)) {
    pb::ClusterStatus status = client.GetStatus();
    if (status.phase() == "idle" || Clock::now() >= deadline) return status;
    std::this_thread::sleep_for(period);
  }
}

std::vector<Measurement> RunSteps(const BenchContext& context, std::span<const Step> steps) {
  return StepRunner(context).RunSteps(steps);
}

}  // namespace snapknn::benchmarking
