// Checks a running cluster against its own export.
#pragma once

#include <cstdint>

#include "base/parallel.h"
#include "protocol/api.pb.h"
#include "tools/client/client_options.h"

namespace snapknn::verify {

struct VerifyOptions {
  size_t sample_size = 1000;
  uint64_t seed = 0;
};

struct VerifyResult {
  pb::SnapshotRecord record;
  size_t verified_user_count = 0;
};

// Waits until the newest snapshot contains the writes acknowledged so far, and pins it. Samples users from up
// to 64 random shards, and compares their lists with a scan of all its items. Holds one shard per thread in
// memory. Throws Error(kInvalid) for a difference, or if no snapshot of those writes is scheduled or running.
VerifyResult VerifyCluster(const client::ClientOptions& connection, const VerifyOptions& options,
                           ParallelRunner& runner);

}  // namespace snapknn::verify
