// Sends changes to a cluster in parallel, and remembers which snapshot must contain each.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/thread_pool.h"
#include "tools/benchmarking/change.h"
#include "tools/benchmarking/dataset.h"
#include "tools/benchmarking/timing.h"
#include "tools/client/client.h"

namespace snapknn::benchmarking {

struct AcknowledgedWrite {
  Change change;
  std::string_view stage;
  Clock::time_point send_time;
  Clock::time_point acknowledgment_time;
};

// One thread writes; another may call TakeWrites and HasWrites.
class ChangeWriter {
 public:
  // With `has_window`, items without an expire time are exempted from the cluster's window.
  ChangeWriter(const Dataset& dataset, const client::ClientOptions& connection, size_t thread_count,
               bool has_window);

  // Writes rows 0 to `row_count` - 1, which `add_row` appends to changes. TakeWrites does not return them.
  void LoadRows(uint64_t row_count, const std::function<void(uint64_t, Change&)>& add_row);

  void WriteChange(const Change& change, std::string_view stage = {});

  // Removes and returns the writes up to `cutoff_position`, in order. First waits for a running WriteChange,
  // whose requests may be committed but not yet acknowledged.
  std::vector<AcknowledgedWrite> TakeWrites(uint64_t cutoff_position);
  bool HasWrites();

  uint64_t GetLastPosition();

 private:
  void SendRequests(size_t request_count, const std::function<void(client::Client&, size_t)>& send_request);
  // Returns the write's position, or the last one if there is nothing to send.
  uint64_t SendChange(client::Client& client, const Change& change);

  const Dataset& dataset_;
  bool has_window_;
  uint64_t rows_per_request_;
  std::vector<client::Client> clients_;
  size_t first_client_index_ = 0;
  ThreadPool pool_;

  std::mutex mutex_;
  std::condition_variable change_finished_;
  uint64_t started_change_count_ = 0;
  uint64_t finished_change_count_ = 0;
  uint64_t last_position_ = 0;
  std::multimap<uint64_t, AcknowledgedWrite> writes_;  // By position.
};

}  // namespace snapknn::benchmarking
