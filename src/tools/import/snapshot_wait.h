// Waits for snapshots, which can take long after a bulk write. These functions print the remaining work every
// few seconds.
#pragma once

#include <cstdint>

#include "protocol/api.pb.h"
#include "tools/client/client_options.h"

namespace snapknn::transfer {

// Returns the result of `wait_for_record`, which runs on another thread.
pb::SnapshotRecord RunWithReports(const client::ClientOptions& options,
                                  std::function<pb::SnapshotRecord()> wait_for_record);

// Waits for a snapshot that contains `position`. If the snapshot interval is 0, takes that snapshot: at the
// time of `request`, or by default without advancing the clock of a replay. It also ends an initial load.
pb::SnapshotRecord WaitForPosition(const client::ClientOptions& options, uint64_t position,
                                   pb::SnapshotRequest request = {});
// Prints the snapshot's number and counts.
void PrintPublication(const pb::SnapshotRecord& record);
// Calls WaitForPosition and PrintPublication.
void WaitUntilVisible(const client::ClientOptions& options, uint64_t position,
                      pb::SnapshotRequest request = {});

// Returns once the newest snapshot contains every write that was acknowledged before the call. If that needs
// a snapshot, takes one at once, without advancing the clock of a replay.
void PublishAcknowledgedWrites(const client::ClientOptions& options);

}  // namespace snapknn::transfer
