// Makes the cluster refuse the writes of earlier runs of an import or a restore, which may only be suspended.
#pragma once

#include "tools/client/client.h"
#include "tools/import/import_progress.h"

namespace snapknn::transfer {

// Supersedes the runs that share a key with `progress`, and with `is_restore` those of every restore. Then
// reads the progress file again, since they may have written until now. `first_status` must predate every
// other step of this process, because a run that has started since supersedes this one: Error(kConflict).
// Sets options.load, except on a cluster of version 8, which cannot record a run.
void StartLoadRun(const pb::ClusterStatus& first_status, const ImportPlan& plan, bool is_restore,
                  ImportProgress& progress, client::ClientOptions& options);

}  // namespace snapknn::transfer
