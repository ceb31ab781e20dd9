#include "tools/import/batch_sender.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "base/error.h"
#include "base/thread_pool.h"
#include "protocol/label_json.h"
#include "tools/client/client.h"
#include "tools/import/job_streams.h"
#include "tools/import/progress_bar.h"

namespace snapknn::transfer {
namespace {

// Returns a range of the rows of a request that has `row_count` items or `row_count` users.
pb::WriteRequest SliceRequest(const pb::WriteRequest& request, uint64_t row_count, RowRange range) {
  const auto slice_blob = [&](const std::string& blob) {
    const size_t row_bytes = blob.size() / row_count;
    return blob.substr(range.begin * row_bytes, (range.end - range.begin) * row_bytes);
  };
  pb::WriteRequest slice;
  slice.set_item_ids(slice_blob(request.item_ids()));
  slice.set_item_vectors(slice_blob(request.item_vectors()));
  if (request.has_expire_times()) slice.set_expire_times(slice_blob(request.expire_times()));
  slice.set_user_ids(slice_blob(request.user_ids()));
  slice.set_user_vectors(slice_blob(request.user_vectors()));
  slice.set_filtered_user_ids(slice_blob(request.filtered_user_ids()));
  const auto slice_column = [&](LabelColumn column, std::string* ends, std::string* data) {
    for (uint64_t row = range.begin; row < range.end && !column.data.empty(); ++row)
      SetColumnRow(*ends, *data, row - range.begin, column.GetRow(row));
  };
  slice_column(GetItemLabels(request), slice.mutable_item_label_ends(), slice.mutable_item_labels());
  slice_column(GetUserFilters(request), slice.mutable_user_filter_ends(), slice.mutable_user_filters());
  return slice;
}

// Returns the end of the rows of `range` that fit kMaxRequestRowBytes together with their labels or filters.
uint64_t FindEndWithLabels(const pb::WriteRequest& request, size_t row_bytes, RowRange range) {
  const bool has_filters = !request.filtered_user_ids().empty();
  if (!has_filters && request.item_labels().empty()) return range.end;
  const LabelColumn column = has_filters ? GetUserFilters(request) : GetItemLabels(request);
  size_t byte_count = 0;
  for (uint64_t row = range.begin; row < range.end; ++row) {
    byte_count += row_bytes + EstimateLabelJsonBytes(column.GetRow(row));
    if (byte_count > kMaxRequestRowBytes && row > range.begin) return row;
  }
  return range.end;
}

class BatchSender {
 public:
  BatchSender(const ImportPlan& plan, const SendOptions& options, ImportProgress& progress,
              uint64_t row_count)
      : plan_(plan),
        connection_(options.client),
        progress_(progress),
        progress_bar_("Sending", row_count),
        clients_(client::CreateClients(options.client, options.connection_count)) {}

  void SendRows(RowKind kind) {
    std::vector<std::vector<const PlannedBatch*>> batches_by_source(plan_.sources.size());
    for (const PlannedBatch& batch : plan_.batches) {
      if (progress_.GetPendingRange(batch).begin < batch.row_count)
        batches_by_source[batch.source_index].push_back(&batch);
    }
    std::vector<JobStream> streams;
    for (size_t index = 0; index < plan_.sources.size(); ++index) {
      if (plan_.sources[index].kind == kind) streams.push_back(CreateStream(batches_by_source[index]));
    }
    ThreadPool pool(clients_.size());
    RunJobStreams(std::move(streams), pool);
  }

 private:
  JobStream CreateStream(std::span<const PlannedBatch*> batches) {
    return [this, batches, cursor = std::make_shared<ChunkCursor>()]() mutable -> Job {
      if (batches.empty() || has_failed_) return {};
      const PlannedBatch* const batch = batches.front();
      batches = batches.subspan(1);
      return [this, batch, chunk = cursor->ReadChunk(plan_, *batch)](size_t worker_index) {
        absl::Cleanup stop_other_streams = [this] { has_failed_ = true; };
        SendBatch(clients_[worker_index], *batch, BuildWriteRequest(plan_, *batch, chunk));
        std::move(stop_other_streams).Cancel();
      };
    };
  }

  void SendBatch(client::Client& client, const PlannedBatch& batch, pb::WriteRequest all_rows) {
    for (RowRange range = progress_.GetPendingRange(batch); range.begin < batch.row_count;
         range.begin = range.end) {
      if (range.end == range.begin) {
        const client::RequestLimits limits = client.GetRequestLimits();
        const bool has_items = plan_.sources[batch.source_index].kind == RowKind::kItem;
        range.end +=
            std::min({batch.row_count - range.begin, has_items ? limits.item_count : limits.user_count,
                      std::max<uint64_t>(std::min(plan_.batch_bytes, kMaxRequestRowBytes) /
                                             ComputeRowBytes(plan_.rules.space.dimension),
                                         1)});
        range.end = FindEndWithLabels(all_rows, ComputeRowBytes(plan_.rules.space.dimension), range);
      }
      pb::WriteRequest slice;
      const bool is_whole_batch = range.end - range.begin == batch.row_count;
      if (!is_whole_batch) slice = SliceRequest(all_rows, batch.row_count, range);
      pb::WriteRequest& request = is_whole_batch ? all_rows : slice;
      request.set_is_initial_load(plan_.item_count + plan_.user_count >= client::kMinInitialLoadRowCount);
      SendRecordedRequest(client, connection_, progress_, batch, range, request);
      progress_bar_.AddProgress(range.end - range.begin);
    }
  }

  const ImportPlan& plan_;
  const client::ClientOptions& connection_;
  ImportProgress& progress_;
  ProgressBar progress_bar_;
  std::vector<client::Client> clients_;
  std::atomic<bool> has_failed_ = false;
};

uint64_t CountAcknowledgedRows(const ImportPlan& plan, const ImportProgress& progress) {
  uint64_t row_count = 0;
  for (const PlannedBatch& batch : plan.batches) row_count += progress.GetPendingRange(batch).begin;
  return row_count;
}

}  // namespace

void SendRecordedRequest(client::Client& client, const client::ClientOptions& connection,
                         ImportProgress& progress, const PlannedBatch& batch, RowRange range,
                         pb::WriteRequest& request) {
  std::optional<client::Client> resend_client;
  if (progress.GetPendingRange(batch).end > range.begin) {
    // The retries of an earlier run's request must end while the cluster remembers its token.
    client::ClientOptions options = connection;
    const auto start_time = std::chrono::system_clock::now();
    const std::chrono::milliseconds resend_timeout = progress.GetResendTimeout(batch);
    options.retry_timeout = std::min(options.retry_timeout, resend_timeout);
    if (resend_timeout != std::chrono::milliseconds::max())
      options.resend_deadline = start_time + resend_timeout;
    options.waits_for_join = false;
    resend_client.emplace(std::move(options));
  }
  request.set_token(progress.StartRequest(batch, range));
  progress.RecordAcknowledgment(batch, range, (resend_client ? *resend_client : client).SendWrite(request));
}

void SendBatches(const ImportPlan& plan, const SendOptions& options, ImportProgress& progress) {
  const uint64_t row_count = plan.item_count + plan.user_count;
  const uint64_t skipped_count = CountAcknowledgedRows(plan, progress);
  if (skipped_count > 0) fmt::print("Resuming: {} rows were acknowledged earlier.\n", skipped_count);
  try {
    BatchSender sender(plan, options, progress, row_count - skipped_count);
    sender.SendRows(RowKind::kItem);
    sender.SendRows(RowKind::kUser);
  } catch (const Error& error) {
    if (error.GetCode() == ErrorCode::kConflict) throw;  // The run that superseded this one has the rest.
    throw Error(error.GetCode(), "{}\n{} of {} rows were acknowledged. {}", error.what(),
                CountAcknowledgedRows(plan, progress), row_count,
                options.progress_file.empty() ? "With --progress-file, an interrupted run can be resumed."
                                              : "Run the same command again to resume.");
  }
  fmt::print("Imported {} items and {} users, up to position {}.\n", plan.item_count, plan.user_count,
             progress.GetLastPosition());
  std::fflush(stdout);
}

}  // namespace snapknn::transfer
