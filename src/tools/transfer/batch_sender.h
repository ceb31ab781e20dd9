// The second pass of an import: sends the planned batches on several connections.
#pragma once

#include <cstddef>
#include <filesystem>

#include "tools/client/client_options.h"
#include "tools/transfer/import_plan.h"
#include "tools/transfer/import_progress.h"

namespace snapknn::transfer {

struct SendOptions {
  client::ClientOptions client;
  size_t connection_count = 4;
  size_t batch_bytes = 4 << 20;
  std::filesystem::path progress_file;  // If it is empty, the run cannot be resumed.
};

// Sends the rows that `progress` does not hold yet, and returns once they are acknowledged. While the cluster
// paces writes, a batch is divided into requests of the size that its status asks for. Reports to the user on
// the standard streams.
void SendBatches(const ImportPlan& plan, const SendOptions& options, ImportProgress& progress);

}  // namespace snapknn::transfer
