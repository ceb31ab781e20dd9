// Loads files into a cluster. These functions report to the user on the standard streams.
#pragma once

#include "base/system_limits.h"
#include "tools/import/batch_sender.h"
#include "tools/import/import_plan.h"

namespace snapknn::transfer {

struct ImportOptions {
  SendOptions send;
  ImportInput input;
  size_t cache_bytes = size_t{1} << 30;
  size_t thread_count = CountUsableCores();  // It limits the threads that check the rows.
  bool may_replace_rows = false;  // Rows without IDs may be sent to a cluster that has rows of their kind.
  bool is_dry_run = false;
  bool wait = false;
};

// Sends nothing unless every row is valid.
void RunImport(const ImportOptions& options);

// Runs PlanImport in parallel, and prints its warnings.
ImportPlan CheckInput(const ImportOptions& options, const pb::ClusterStatus& cluster);

}  // namespace snapknn::transfer
