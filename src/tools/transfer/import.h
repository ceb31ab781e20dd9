// Loads files into a cluster. These functions report to the user on the standard streams.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "tools/client/client.h"
#include "tools/transfer/import_plan.h"
#include "tools/transfer/import_progress.h"

namespace snapknn::transfer {

struct SendOptions {
  client::ClientOptions client;
  size_t connection_count = 4;
  size_t batch_bytes = 4 << 20;
  std::filesystem::path progress_file;  // Empty: the run cannot be resumed.
};

struct ImportOptions {
  SendOptions send;
  ImportInput input;
  bool is_dry_run = false;
  bool wait = false;
};

// Sends nothing unless every row is valid.
void RunImport(const ImportOptions& options);

// The steps that an import and a restore share.

// Runs PlanImport on all cores, and prints its warnings.
ImportPlan CheckInput(const ImportInput& input, size_t batch_bytes, const pb::ClusterStatus& cluster);

// Sends the batches that `progress` does not hold yet, and returns once they are acknowledged.
void SendBatches(const ImportPlan& plan, const SendOptions& options, ImportProgress& progress);

// Waits for a snapshot that contains `position`. If the snapshot interval is 0, takes one, at
// `cutoff_time_ms` or by default at the current time. Prints the remaining work every few seconds.
void WaitUntilVisible(const client::ClientOptions& options, uint64_t position,
                      std::optional<int64_t> cutoff_time_ms = std::nullopt);

}  // namespace snapknn::transfer
