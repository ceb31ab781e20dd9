#include "tools/benchmarking/change_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>

#include "base/bytes.h"
#include "tools/import/progress_bar.h"

namespace snapknn::benchmarking {
namespace {

constexpr uint64_t kRequestBytes = 4 << 20;
// Each user costs a search, and a request with more than a few seconds of work may delay its snapshot.
// A bulk write also follows the limit that the cluster announces, as `snapknn import` does.
constexpr uint64_t kUsersPerRequest = 2048;

pb::WriteRequest EncodeChange(const Dataset& dataset, const Change& change, bool has_window) {
  pb::WriteRequest request;
  std::vector<uint64_t> item_ids;
  std::vector<int64_t> expire_times;
  for (const auto [item_id, expire_time_ms] : change.inserts) {
    item_ids.push_back(item_id);
    expire_times.push_back(expire_time_ms);
  }
  request.mutable_item_ids()->assign(ViewBytes(item_ids));
  request.mutable_item_vectors()->assign(ViewBytes(dataset.ReadItems(item_ids)));
  if (has_window || std::ranges::any_of(expire_times, [](int64_t time) { return time >= 0; })) {
    request.mutable_expire_times()->assign(ViewBytes(expire_times));
  }
  request.mutable_expired_item_ids()->assign(ViewBytes(change.expired_item_ids));
  for (const UserUpdate& update : change.user_updates)
    AppendValue(*request.mutable_user_ids(), update.user_id);
  request.mutable_user_vectors()->assign(ViewBytes(dataset.ReadUsers(change.user_updates)));
  request.mutable_deleted_user_ids()->assign(ViewBytes(change.deleted_user_ids));
  for (const auto [user_id, item_id] : change.exclusions) {
    AppendValue(*request.mutable_excluded_user_ids(), user_id);
    AppendValue(*request.mutable_excluded_item_ids(), item_id);
  }
  dataset.GetLabelSource().CompleteRequest(request);
  return request;
}

}  // namespace

ChangeWriter::ChangeWriter(const Dataset& dataset, WriteLedger& ledger,
                           const client::ClientOptions& connection, size_t thread_count, bool has_window)
    : dataset_(dataset),
      ledger_(ledger),
      has_window_(has_window),
      rows_per_request_(kRequestBytes / (dataset.GetDimension() * sizeof(float) + 2 * sizeof(uint64_t))),
      pool_(thread_count) {
  const size_t stride = std::max<size_t>(1, connection.endpoints.size() / thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    clients_.emplace_back(client::RotateEndpoints(connection, index * stride));
  }
}

void ChangeWriter::LoadRows(IdRange rows, const std::function<void(uint64_t, Change&)>& add_row) {
  const uint64_t row_count = rows.second - rows.first;
  transfer::ProgressBar progress_bar("Loading", row_count);
  const size_t request_count = (row_count + rows_per_request_ - 1) / rows_per_request_;
  SendRequests(request_count, [&](client::Client& client, size_t index) {
    Change change;
    const uint64_t first_row = rows.first + index * rows_per_request_;
    const uint64_t end_row = std::min(rows.second, first_row + rows_per_request_);
    for (uint64_t row = first_row; row < end_row; ++row) add_row(row, change);
    pb::WriteRequest request = EncodeChange(dataset_, change, has_window_);
    request.set_is_initial_load(row_count >= client::kMinInitialLoadRowCount);
    ledger_.RecordPosition(client.SendWrite(request));
    progress_bar.AddProgress(end_row - first_row);
  });
}

void ChangeWriter::WriteChange(const Change& change, const WriteLabel& label) {
  const uint64_t row_count =
      std::max({change.inserts.size() + change.user_updates.size(), change.expired_item_ids.size(),
                change.deleted_user_ids.size(), change.exclusions.size()});
  const size_t request_count =
      1 + std::max(row_count / rows_per_request_, change.user_updates.size() / kUsersPerRequest);
  SendRequests(request_count, [&](client::Client& client, size_t index) {
    const Change slice = SliceChange(change, index, request_count);
    const uint64_t user_limit = label.is_bulk ? client.GetRequestLimits().user_count : UINT64_MAX;
    const size_t part_count = 1 + slice.user_updates.size() / user_limit;
    for (size_t part_index = 0; part_index < part_count; ++part_index) {
      ledger_.RecordWrite(SliceChange(slice, part_index, part_count), label,
                          [&](const Change& part) { return SendChange(client, part); });
    }
  });
}

void ChangeWriter::SendRequests(size_t request_count,
                                const std::function<void(client::Client&, size_t)>& send_request) {
  std::atomic<size_t> next_index = 0;
  pool_.RunTasks(std::min(request_count, clients_.size()), [&](size_t task) {
    const absl::Cleanup stop_other_tasks = [&] { next_index = request_count; };
    client::Client& client = clients_[(first_client_index_ + task) % clients_.size()];
    for (size_t index = next_index++; index < request_count; index = next_index++)
      send_request(client, index);
  });
  first_client_index_ += request_count;
}

std::optional<uint64_t> ChangeWriter::SendChange(client::Client& client, const Change& change) const {
  if (CountRows(change) == change.timed_out_item_ids.size()) return std::nullopt;
  return client.SendWrite(EncodeChange(dataset_, change, has_window_));
}

}  // namespace snapknn::benchmarking
