// Tells before the first row is sent whether the rows of an import fit into the cluster.
#pragma once

#include "tools/import/import_progress.h"

namespace snapknn::transfer {

// Throws Error(kInvalid) if the unsent rows of `plan` exceed the headroom even if they replace as many of the
// cluster's rows as possible. Prints a warning if they fit only by replacing some.
void CheckCapacity(const ImportPlan& plan, const ImportProgress& progress, const pb::ClusterStatus& cluster);

}  // namespace snapknn::transfer
