// Sends changes to a cluster in parallel.
#pragma once

#include <functional>
#include <vector>

#include "base/thread_pool.h"
#include "tools/benchmarking/dataset.h"
#include "tools/benchmarking/live_items.h"
#include "tools/benchmarking/write_ledger.h"
#include "tools/client/client.h"

namespace snapknn::benchmarking {

// One thread at a time may use a writer. Several writers may share a ledger.
class ChangeWriter {
 public:
  // With `has_window`, items without an expire time are exempted from the cluster's window.
  ChangeWriter(const Dataset& dataset, WriteLedger& ledger, const client::ClientOptions& connection,
               size_t thread_count, bool has_window);

  // Writes the `rows`, which `add_row` appends to changes. The ledger gets only their positions.
  void LoadRows(IdRange rows, const std::function<void(uint64_t, Change&)>& add_row);

  void WriteChange(const Change& change, const WriteLabel& label = {});

 private:
  void SendRequests(size_t request_count, const std::function<void(client::Client&, size_t)>& send_request);
  // Returns the write's position, or nothing if there is nothing to send.
  std::optional<uint64_t> SendChange(client::Client& client, const Change& change) const;

  const Dataset& dataset_;
  WriteLedger& ledger_;
  bool has_window_;
  uint64_t rows_per_request_;
  std::vector<client::Client> clients_;
  size_t first_client_index_ = 0;
  ThreadPool pool_;
};

}  // namespace snapknn::benchmarking
