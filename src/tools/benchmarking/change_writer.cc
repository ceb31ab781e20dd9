#include "tools/benchmarking/change_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>

#include "base/bytes.h"

namespace snapknn::benchmarking {
namespace {

constexpr uint64_t kRequestBytes = 4 << 20;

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
  return request;
}

}  // namespace

ChangeWriter::ChangeWriter(const Dataset& dataset, const client::ClientOptions& connection,
                           size_t thread_count, bool has_window)
    : dataset_(dataset),
      has_window_(has_window),
      rows_per_request_(kRequestBytes / (dataset.GetDimension() * sizeof(float) + 2 * sizeof(uint64_t))),
      pool_(thread_count) {
  const size_t stride = std::max<size_t>(1, connection.endpoints.size() / thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    clients_.emplace_back(client::RotateEndpoints(connection, index * stride));
  }
}

void ChangeWriter::LoadRows(uint64_t row_count, const std::function<void(uint64_t, Change&)>& add_row) {
  SendRequests((row_count + rows_per_request_ - 1) / rows_per_request_,
               [&](client::Client& client, size_t index) {
                 Change change;
                 const uint64_t end_row = std::min(row_count, (index + 1) * rows_per_request_);
                 for (uint64_t row = index * rows_per_request_; row < end_row; ++row) add_row(row, change);
                 SendChange(client, change);
               });
}

void ChangeWriter::WriteChange(const Change& change, std::string_view stage) {
  std::unique_lock lock(mutex_);
  ++started_change_count_;
  lock.unlock();
  const absl::Cleanup finish = [this] {
    const std::lock_guard guard(mutex_);
    ++finished_change_count_;
    change_finished_.notify_all();
  };

  const uint64_t row_count =
      std::max(change.inserts.size() + change.user_updates.size(), change.expired_item_ids.size());
  const size_t request_count = row_count / rows_per_request_ + 1;
  SendRequests(request_count, [&](client::Client& client, size_t index) {
    AcknowledgedWrite write{SliceChange(change, index, request_count), stage, Clock::now()};
    const uint64_t position = SendChange(client, write.change);
    write.acknowledgment_time = Clock::now();
    const std::lock_guard guard(mutex_);
    writes_.emplace(position, std::move(write));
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

uint64_t ChangeWriter::SendChange(client::Client& client, const Change& change) {
  if (change.inserts.empty() && change.expired_item_ids.empty() && change.user_updates.empty()) {
    return GetLastPosition();
  }
  const uint64_t position = client.SendWrite(EncodeChange(dataset_, change, has_window_));
  const std::lock_guard lock(mutex_);
  last_position_ = std::max(last_position_, position);
  return position;
}

std::vector<AcknowledgedWrite> ChangeWriter::TakeWrites(uint64_t cutoff_position) {
  std::unique_lock lock(mutex_);
  change_finished_.wait(lock,
                        [this, count = started_change_count_] { return finished_change_count_ >= count; });
  std::vector<AcknowledgedWrite> writes;
  while (!writes_.empty() && writes_.begin()->first <= cutoff_position) {
    writes.push_back(std::move(writes_.extract(writes_.begin()).mapped()));
  }
  return writes;
}

bool ChangeWriter::HasWrites() {
  const std::lock_guard lock(mutex_);
  return !writes_.empty();
}

uint64_t ChangeWriter::GetLastPosition() {
  const std::lock_guard lock(mutex_);
  return last_position_;
}

}  // namespace snapknn::benchmarking
