#include "tools/transfer/import.h"

#include <fmt/format.h>

#include <atomic>
#include <future>

#include "base/error.h"
#include "base/thread_pool.h"
#include "tools/transfer/progress_bar.h"

namespace snapknn::transfer {
namespace {

constexpr size_t kCacheBytes = size_t{1} << 30;
constexpr auto kWaitReportPeriod = std::chrono::seconds(5);

pb::SnapshotRecord WaitForRecord(const client::ClientOptions& options, uint64_t position,
                                 std::optional<int64_t> cutoff_time_ms) {
  client::Client client(options);
  const pb::ClusterStatus cluster = client.GetStatus();
  if (cluster.snapshot_interval_ms() == 0 && cluster.snapshot().cutoff_position() < position) {
    pb::SnapshotRequest request;
    if (cutoff_time_ms)
      request.set_cutoff_time_ms(std::max(*cutoff_time_ms, cluster.snapshot().cutoff_time_ms()));
    client.TakeSnapshot(request);
  }
  pb::RecordRequest request;
  request.set_position(position);
  return client.GetRecord(request);
}

void PrintRemainingWork(client::ClientOptions options) {
  options.request_timeout = kWaitReportPeriod;
  options.retry_timeout = {};
  try {
    const pb::ClusterStatus cluster = client::Client(options).GetStatus();
    fmt::print(stderr, "Waiting for the snapshot: {} MiB of backlog, {} pending searches, phase {}\n",
               cluster.backlog_bytes() >> 20, cluster.pending_search_count(), cluster.phase());
  } catch (const Error& error) {
    fmt::print(stderr, "Waiting for the snapshot: {}\n", error.what());
  }
}

}  // namespace

void RunImport(const ImportOptions& options) {
  client::Client client(options.send.client);
  const pb::ClusterStatus cluster = client.GetStatus();
  const ImportPlan plan = CheckInput(options.input, options.send.batch_bytes, cluster);
  ImportProgress progress(options.send.progress_file, cluster.cluster_id(), plan);
  if (options.is_dry_run) {
    fmt::print("Checked {} items and {} users. Nothing was sent (--dry-run).\n", plan.item_count,
               plan.user_count);
    return;
  }
  progress.StartRecording();
  SendBatches(plan, options.send, progress);
  if (options.wait && !plan.batches.empty())
    WaitUntilVisible(options.send.client, progress.GetLastPosition());
  progress.RemoveFile();
}

ImportPlan CheckInput(const ImportInput& input, size_t batch_bytes, const pb::ClusterStatus& cluster) {
  ThreadPool pool(CountUsableCores());
  ImportPlan plan = PlanImport(input, batch_bytes, kCacheBytes, cluster, pool);
  if (plan.superseded_row_count > 0) {
    fmt::print(stderr, "warning: {} rows are skipped because a later row has the same ID\n",
               plan.superseded_row_count);
  }
  if (plan.expired_row_count > 0) {
    fmt::print(stderr, "warning: {} items have expire times in the past; the unit is Unix milliseconds\n",
               plan.expired_row_count);
  }
  if (!plan.ignored_fields.empty()) {
    fmt::print(stderr, "warning: these JSON fields are ignored: {}\n", fmt::join(plan.ignored_fields, ", "));
  }
  for (const std::string& path : plan.empty_files) fmt::print(stderr, "warning: {} has no rows\n", path);
  return plan;
}

void SendBatches(const ImportPlan& plan, const SendOptions& options, ImportProgress& progress) {
  std::vector<const PlannedBatch*> batches;
  uint64_t row_count = 0;
  for (const PlannedBatch& batch : plan.batches) {
    if (progress.IsAcknowledged(batch)) continue;
    batches.push_back(&batch);
    row_count += batch.row_count;
  }
  if (const uint64_t skipped_count = plan.item_count + plan.user_count - row_count; skipped_count > 0) {
    fmt::print("Resuming: {} rows were acknowledged earlier.\n", skipped_count);
  }

  std::atomic<size_t> next_index = 0;
  std::atomic<uint64_t> acknowledged_count = 0;
  try {
    ProgressBar progress_bar("Sending", row_count);
    ThreadPool(options.connection_count).RunTasks(options.connection_count, [&](size_t connection_index) {
      client::Client client(client::RotateEndpoints(options.client, connection_index));
      try {
        for (size_t index = next_index++; index < batches.size(); index = next_index++) {
          const PlannedBatch& batch = *batches[index];
          pb::WriteRequest request = BuildWriteRequest(batch);
          request.set_token(progress.GetToken(batch));
          progress.RecordAcknowledgment(batch, client.SendWrite(request));
          acknowledged_count += batch.row_count;
          progress_bar.AddProgress(batch.row_count);
        }
      } catch (const Error&) {
        next_index = batches.size();
        throw;
      }
    });
  } catch (const Error& error) {
    throw Error(error.GetCode(), "{}\n{} of {} rows were acknowledged. {}", error.what(),
                acknowledged_count.load(), row_count,
                options.progress_file.empty() ? "With --progress-file, an interrupted run can be resumed."
                                              : "Run the same command again to resume.");
  }
  fmt::print("Imported {} items and {} users, up to position {}.\n", plan.item_count, plan.user_count,
             progress.GetLastPosition());
  std::fflush(stdout);
}

void WaitUntilVisible(const client::ClientOptions& options, uint64_t position,
                      std::optional<int64_t> cutoff_time_ms) {
  std::future<pb::SnapshotRecord> result =
      std::async(std::launch::async, WaitForRecord, std::cref(options), position, cutoff_time_ms);
  while (result.wait_for(kWaitReportPeriod) == std::future_status::timeout) PrintRemainingWork(options);
  const pb::SnapshotRecord record = result.get();
  fmt::print("Snapshot {} is published, with {} items and {} users.\n", record.snapshot(),
             record.item_count(), record.user_count());
}

}  // namespace snapknn::transfer
