#include "tools/import/snapshot_wait.h"

#include <future>

#include "base/error.h"
#include "tools/client/client.h"

namespace snapknn::transfer {
namespace {

constexpr auto kReportPeriod = std::chrono::seconds(5);

void PrintRemainingWork(client::Client& client) {
  try {
    const pb::ClusterStatus cluster = client.GetStatus();
    std::string estimate;
    for (const pb::ClusterStatus::Progress& progress : cluster.progress()) {
      if (!progress.has_remaining_ms()) continue;
      estimate += fmt::format(", {} {}% with {} s left", progress.task(),
                              100 * progress.completed_count() / progress.total_count(),
                              progress.remaining_ms() / 1000);
    }
    fmt::print(stderr, "Waiting for the snapshot: {} MiB of backlog, {} pending searches, phase {}{}\n",
               cluster.backlog_bytes() >> 20, cluster.pending_search_count(), cluster.phase(), estimate);
  } catch (const Error& error) {
    fmt::print(stderr, "Waiting for the snapshot: {}\n", error.what());
  }
}

}  // namespace

pb::SnapshotRecord RunWithReports(const client::ClientOptions& options,
                                  std::function<pb::SnapshotRecord()> wait_for_record) {
  client::ClientOptions report_options = options;
  report_options.request_timeout = kReportPeriod;
  report_options.retry_timeout = {};
  client::Client client(report_options);  // After a failed report, it uses the next endpoint.
  std::future<pb::SnapshotRecord> result = std::async(std::launch::async, std::move(wait_for_record));
  while (result.wait_for(kReportPeriod) == std::future_status::timeout) PrintRemainingWork(client);
  return result.get();
}

pb::SnapshotRecord WaitForPosition(const client::ClientOptions& options, uint64_t position,
                                   pb::SnapshotRequest request) {
  return RunWithReports(options, [&] {
    client::Client client(options);
    const pb::ClusterStatus cluster = client.GetStatus();
    // Writes are paced exactly while a cutoff is scheduled.
    if (cluster.paced_item_count() == 0 && cluster.snapshot().cutoff_position() < position) {
      if (cluster.snapshot_interval_ms() > 0) request.Clear();
      request.set_keeps_replay_time(!request.has_cutoff_time_ms());
      if (request.has_cutoff_time_ms())
        request.set_cutoff_time_ms(std::max(request.cutoff_time_ms(), cluster.snapshot().cutoff_time_ms()));
      client.TakeSnapshot(request);
    }
    pb::RecordRequest record_request;
    record_request.set_position(position);
    return client.GetRecord(record_request);
  });
}

void PrintPublication(const pb::SnapshotRecord& record) {
  fmt::print("Snapshot {} is published, with {} items and {} users.\n", record.snapshot(),
             record.item_count(), record.user_count());
}

void WaitUntilVisible(const client::ClientOptions& options, uint64_t position, pb::SnapshotRequest request) {
  PrintPublication(WaitForPosition(options, position, std::move(request)));
}

void PublishAcknowledgedWrites(const client::ClientOptions& options) {
  client::Client client(options);
  // The coordinator answers under its lease, so no acknowledged write lies beyond last_position.
  const pb::ClusterStatus cluster = client.GetStatus();
  if (cluster.last_position() <= cluster.snapshot().cutoff_position()) return;
  pb::SnapshotRequest request;
  request.set_keeps_replay_time(true);
  RunWithReports(options, [&] { return client.TakeSnapshot(request); });
}

}  // namespace snapknn::transfer
