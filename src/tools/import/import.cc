#include "tools/import/import.h"

#include <algorithm>

#include "base/error.h"
#include "base/thread_pool.h"
#include "tools/client/client.h"
#include "tools/import/capacity_check.h"
#include "tools/import/load_run.h"
#include "tools/import/snapshot_wait.h"

namespace snapknn::transfer {
namespace {

// The rows of an interrupted run do not count: that run has passed this check for the kinds that it started
// to send.
void CheckRowIndicesAreUnused(const ImportPlan& plan, const ImportProgress& progress,
                              const pb::ClusterStatus& cluster) {
  for (const PlannedBatch& batch : plan.batches) {
    const RowSource& source = plan.sources[batch.source_index];
    if (source.has_ids || !(source.kind == RowKind::kItem ? cluster.has_items() : cluster.has_users()))
      continue;
    const auto is_started = [&](const PlannedBatch& other) {
      return other.source_index == batch.source_index && progress.GetPendingRange(other).end > 0;
    };
    if (batch.chunk_index > 0 || std::ranges::any_of(plan.batches, is_started)) continue;
    throw Error(
        ErrorCode::kInvalid,
        "{0} has no IDs and the cluster already has {1}s, which its row indices could overwrite; pass "
        "--{1}-ids, or --replace to overwrite the {1}s with those IDs",
        source.name, GetKindName(source.kind));
  }
}

}  // namespace

void RunImport(const ImportOptions& options) {
  client::Client client(options.send.client);
  client.CheckEndpoints();
  const pb::ClusterStatus first_status = client.GetStatus();
  client::RequireModel(options.send.client, first_status);
  const ImportPlan plan = CheckInput(options, first_status);
  if (plan.item_count_without_time > 0) {
    fmt::print(stderr, "note: {} of {} items have no expire time, and never expire; the first is in {}\n",
               plan.item_count_without_time, plan.item_count, plan.first_path_without_time);
  }
  const pb::ClusterStatus cluster = client.GetStatus();  // Other clients may have written meanwhile.
  ImportProgress progress(options.send.progress_file, cluster.cluster_id(), plan, options.send.may_resend);
  if (!options.may_replace_rows) CheckRowIndicesAreUnused(plan, progress, cluster);
  CheckCapacity(plan, progress, cluster);
  if (options.is_dry_run) {
    fmt::print("Checked {} items and {} users. Nothing was sent (--dry-run).\n", plan.item_count,
               plan.user_count);
    return;
  }
  SendOptions send = options.send;
  if (!plan.batches.empty()) StartLoadRun(first_status, plan, /*is_restore=*/false, progress, send.client);
  progress.StartRecording();
  SendBatches(plan, send, progress);
  if (options.wait && !plan.batches.empty())
    WaitUntilVisible(options.send.client, progress.GetLastPosition());
  progress.RemoveFile();
}

ImportPlan CheckInput(const ImportOptions& options, const pb::ClusterStatus& cluster) {
  // Each thread holds up to about 50 MB of text and decoded rows.
  constexpr size_t kMaxThreadCount = 16;
  ThreadPool pool(std::min(options.thread_count, kMaxThreadCount));
  ImportInput input = options.input;
  input.progress_file = options.send.progress_file;
  ImportPlan plan = PlanImport(input, options.send.batch_bytes, options.cache_bytes, cluster, pool);
  if (plan.superseded_row_count > 0) {
    fmt::print(stderr, "warning: {} rows are skipped because a later row has the same ID\n",
               plan.superseded_row_count);
  }
  if (plan.expired_row_count > 0) {
    fmt::print(stderr, "warning: {} items have expire times in the past, which removes them\n",
               plan.expired_row_count);
  }
  if (!plan.unread_columns.empty()) {
    fmt::print(stderr, "warning: these fields are ignored: {}{}\n", FormatUnreadColumns(plan),
               plan.unread_columns.size() >= kMaxUnreadColumnCount
                   ? fmt::format(", and any others beyond these {}", plan.unread_columns.size())
                   : "");
  }
  for (const std::string& name : plan.empty_sources) fmt::print(stderr, "warning: {} has no rows\n", name);
  for (const std::filesystem::path& path : plan.skipped_files)
    fmt::print(stderr, "warning: {} is skipped, because it is no table of rows\n", path.string());
  return plan;
}

}  // namespace snapknn::transfer
