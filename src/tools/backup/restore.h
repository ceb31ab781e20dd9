// Loads a backup into an empty cluster of any size.
#pragma once

#include <cstdint>
#include <filesystem>

#include "protocol/api.pb.h"
#include "tools/import/import.h"
#include "tools/import/manifest.h"

namespace snapknn::transfer {

struct RestoreOptions {
  // If its input names any files, they have the vectors. Otherwise only its SendOptions apply.
  ImportOptions import;
  std::filesystem::path directory;
  bool drops_missing_rows = false;  // The IDs of the backup that have no new vector are left out.
  bool uses_row_indices = false;    // An array without IDs has its row indices as IDs, and is not refused.
  // The cluster's k, metric, window, exclusion limit and lack of a model may differ from the backup's.
  bool allow_other_settings = false;
};

// Changes nothing unless the backup is intact and the cluster is empty. Returns once a snapshot shows every
// row. Reports to the user on the standard streams.
void RunRestore(const RestoreOptions& options);

// Returns lower bounds for the restored cluster's numbers. The original cluster may have run on after the
// backup, and its readers carry snapshot numbers that the backup does not know, so the bounds exceed what
// that cluster can have reached by `now_ms`: 1,000 snapshots and 1,000,000 write requests per second.
pb::AdminRequest::Advance ComputeAdvance(const Manifest& manifest, int64_t now_ms);

}  // namespace snapknn::transfer
