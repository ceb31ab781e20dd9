// The second pass of an import: sends the planned batches on several connections.
#pragma once

#include <cstddef>
#include <filesystem>

#include "tools/client/client.h"
#include "tools/import/import_plan.h"
#include "tools/import/import_progress.h"

namespace snapknn::transfer {

// A node with the smallest --memory-limit accepts a request with this many bytes of rows.
constexpr size_t kMaxRequestRowBytes = 8 << 20;

struct SendOptions {
  client::ClientOptions client;
  size_t connection_count = 4;
  size_t batch_bytes = 4 << 20;
  std::filesystem::path progress_file;  // If it is empty, the run cannot be resumed.
  bool may_resend = false;              // A resumed run may send a request that might be applied twice.
};

// Sends the rows that `progress` does not hold yet, and returns once they are acknowledged. While the cluster
// paces writes, a batch is divided into requests of the size that its status asks for. Reports to the user on
// the standard streams.
void SendBatches(const ImportPlan& plan, const SendOptions& options, ImportProgress& progress);

// Gives `request`, which has `range` of `batch`, its token, sends it and records the acknowledgment.
// `connection` has the options of `client`.
void SendRecordedRequest(client::Client& client, const client::ClientOptions& connection,
                         ImportProgress& progress, const PlannedBatch& batch, RowRange range,
                         pb::WriteRequest& request);

}  // namespace snapknn::transfer
