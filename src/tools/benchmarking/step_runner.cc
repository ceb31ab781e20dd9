#include "tools/benchmarking/step_runner.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "tools/benchmarking/step_writer.h"
#include "tools/import/snapshot_wait.h"

namespace snapknn::benchmarking {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPollPeriod = 20ms;
constexpr Duration kMaxPollPeriod = 200ms;
constexpr Duration kMaxBackgroundWait = 10s;
// Labels a scheduled snapshot that contains neither the burst nor the middle of any step.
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

// Returns whether `task` is still running. Rethrows its exception otherwise.
bool PollTask(std::future<void>& task) {
  if (task.valid() && task.wait_for(0s) == std::future_status::ready) task.get();
  return task.valid();
}

// A late snapshot may contain several steps. It gets the first stage that is new and not the steady one.
std::string_view ChooseStage(std::span<const AcknowledgedWrite> writes, std::string_view previous_stage) {
  std::string_view chosen_stage = kPartialStage;
  for (const AcknowledgedWrite& write : writes) {
    const std::string_view stage = write.label.stage;
    if (stage.empty() || (stage == kSteadyStage && chosen_stage != kPartialStage)) continue;
    if (stage != kSteadyStage && stage != previous_stage) return stage;
    chosen_stage = stage;
  }
  return chosen_stage;
}

class StepRunner {
 public:
  StepRunner(const BenchContext& context, SnapshotChecker& checker)
      : context_(context),
        client_(context.client),
        writer_(context),
        lookups_(context.connection, GetLookupOptions(context.options, context.size)),
        checker_(checker),
        sampling_client_(context.connection) {}

  std::vector<Measurement> RunSteps(std::span<const Step> steps) {
    IsManual() ? RunManualSteps(steps) : RunScheduledSteps(steps);
    lookups_.FinishLookups();
    measurements_.back().lookup_latencies.AddHistogram(lookups_.TakeLatencies());
    return std::move(measurements_);
  }

 private:
  bool IsManual() const { return context_.config.snapshot_interval == 0ms; }

  void StartMeasuring(pb::SnapshotRecord record) {
    record_ = std::move(record);
    context_.meter.TakeUsage(client_.GetStatus());
    lookups_.TakeLatencies();
  }

  void RunManualSteps(std::span<const Step> steps) {
    StartMeasuring(client_.GetRecord());
    for (const Step& step : steps) {
      writer_.WriteAtOnce(step);
      const Clock::time_point request_time = Clock::now();
      pb::SnapshotRecord record = PublishWrites(context_, step.cutoff_time_ms);
      CheckSnapshot(MeasureSnapshot(std::move(record), request_time), &step == &steps.back());
      measurements_.back().sampling_core_seconds = context_.meter.TakeUsage(client_.GetStatus()).core_seconds;
    }
  }

  // The writes and the checks run on other threads, so that this one sees each publication at once.
  void RunScheduledSteps(std::span<const Step> steps) {
    const uint64_t old_snapshot = client_.GetRecord().snapshot();
    pb::SnapshotRecord record;
    while ((record = client_.GetRecord()).snapshot() == old_snapshot)
      std::this_thread::sleep_for(kPollPeriod);
    StartMeasuring(record);

    const std::stop_source stop;
    std::future<void> checking;
    std::future<void> writing = std::async(std::launch::async, [&] {
      writer_.WriteOnSchedule(steps, ConvertUnixTime(record.cutoff_time_ms()), stop.get_token());
    });
    const absl::Cleanup stop_writing = [stop = stop]() mutable { stop.request_stop(); };
    while (WaitForUnpublishedWrite(writing)) {
      const Clock::time_point due_time =
          ConvertUnixTime(record_.cutoff_time_ms()) + context_.config.snapshot_interval;
      Measurement measurement =
          MeasureSnapshot(WaitForPosition(client_, record_.cutoff_position() + 1), due_time);
      PollTask(checking);
      auto check_snapshot = [this, previous_check = std::exchange(checking, {}),
                             measurement = std::move(measurement), is_last = !PollTask(writing)]() mutable {
        if (previous_check.valid()) previous_check.get();
        CheckSnapshot(std::move(measurement), is_last);
      };
      checking = std::async(std::launch::async, std::move(check_snapshot));
    }
    if (!checking.valid())
      throw Error(ErrorCode::kInvalid, "with --snapshot-interval, a scenario needs at least one write");
    checking.get();
  }

  // Returns false if `writing` has ended, and the last measured snapshot contains all of its writes.
  bool WaitForUnpublishedWrite(std::future<void>& writing) const {
    while (true) {
      const bool is_writing = PollTask(writing);
      if (context_.ledger.GetLastPosition() > record_.cutoff_position()) return true;
      if (!is_writing) return false;
      writing.wait_for(kPollPeriod);
    }
  }

  Measurement MeasureSnapshot(pb::SnapshotRecord record, Clock::time_point due_time) {
    Measurement measurement{.delay_seconds = GetSecondsSince(due_time), .publication_time = Clock::now()};
    measurement.usage =
        context_.meter.TakeUsage(WaitUntilIdle(client_, IsManual() ? kMaxBackgroundWait : 0s));
    measurement.lookup_latencies = lookups_.TakeLatencies();
    AddSkippedRecords(client_, record_.snapshot(), record);
    measurement.record = record_ = std::move(record);
    return measurement;
  }

  // Completes `measurement` with the writes that its snapshot contains and with a sample of its lists.
  void CheckSnapshot(Measurement measurement, bool is_last) {
    const pb::SnapshotRecord& record = measurement.record;
    const std::vector<AcknowledgedWrite> writes = context_.ledger.TakeWrites(record.cutoff_position());
    Change change;
    for (const AcknowledgedWrite& write : writes) {
      checker_.ApplyChange(write.change);
      AppendChange(change, write.change);
      if (write.label.is_bulk) continue;
      // The acknowledgment may reach the client after the publication.
      const Clock::time_point visible_time =
          std::max(measurement.publication_time, write.acknowledgment_time);
      measurement.write_latencies.AddLatency(write.acknowledgment_time - write.send_time);
      measurement.end_to_end_latencies.AddLatency(visible_time - write.label.due_time);
      if (!IsManual()) measurement.visibility_latencies.AddLatency(visible_time - write.acknowledgment_time);
    }
    checker_.AdvanceSnapshot(record);
    const std::string_view previous_stage = measurements_.empty() ? kSteadyStage : measurements_.back().stage;
    measurement.stage = ChooseStage(writes, previous_stage);
    measurement.user_write_count = change.user_updates.size();
    measurement.exclusion_count = change.exclusions.size();

    const BenchOptions& options = context_.options;
    const bool is_checked = is_last || measurement.stage != previous_stage ||
                            (measurements_.size() + 1) % options.verify_period == 0;
    if (is_checked && options.sample_size > 0)
      measurement.sample = checker_.TakeSample(sampling_client_, change);
    spdlog::info(
        "snapshot {} ({}): lag {} ms, {:.3f} core-seconds, writes with p50 {:.0f} ms, p99 {:.0f} ms, {}",
        record.snapshot(), measurement.stage, record.lag_ms(), measurement.usage.core_seconds,
        measurement.write_latencies.ComputeQuantileMs(0.5),
        measurement.write_latencies.ComputeQuantileMs(0.99), DescribeLookups(measurement.lookup_latencies));
    measurements_.push_back(std::move(measurement));
  }

  const BenchContext& context_;
  client::Client& client_;
  StepWriter writer_;
  LookupLoad lookups_;
  pb::SnapshotRecord record_;  // This is the last measured snapshot.

  // Only CheckSnapshot uses these while the steps run.
  SnapshotChecker& checker_;
  client::Client sampling_client_;
  std::vector<Measurement> measurements_;
};

}  // namespace

pb::SnapshotRecord PublishWrites(const BenchContext& context, int64_t cutoff_time_ms) {
  if (context.config.snapshot_interval > 0ms)
    return transfer::WaitForPosition(context.connection, context.ledger.GetLastPosition());
  pb::SnapshotRequest request;
  request.set_cutoff_time_ms(cutoff_time_ms);
  return transfer::RunWithReports(context.connection, [&] { return context.client.TakeSnapshot(request); });
}

pb::ClusterStatus WaitUntilIdle(client::Client& client, Duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  for (Duration period = kPollPeriod;; period = std::min(2 * period, kMaxPollPeriod)) {
    pb::ClusterStatus status = client.GetStatus();
    if (status.phase() == "idle" || Clock::now() >= deadline) return status;
    std::this_thread::sleep_for(period);
  }
}

std::vector<Measurement> RunSteps(const BenchContext& context, SnapshotChecker& checker,
                                  std::span<const Step> steps) {
  return StepRunner(context, checker).RunSteps(steps);
}

}  // namespace snapknn::benchmarking
