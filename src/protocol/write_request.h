// Validation of write requests, and the records that make their retries idempotent.
#pragma once

#include <cstdint>

#include "base/error.h"
#include "base/space.h"
#include "protocol/api.pb.h"
#include "protocol/time_limits.h"

namespace snapknn {

// The cause of a BUSY that keeps a pipeline in order (node/write/write_pipeline.h).
constexpr std::string_view kFailedPredecessorText =
    "an earlier write of this connection has failed and may name the same ID: retry the failed writes in "
    "their "
    "order";

constexpr size_t kMaxLeaseNameBytes = 128;
constexpr size_t kMaxSourceNameBytes = 128;
constexpr uint64_t kMaxSourceOffset = (uint64_t{1} << 53) - 1;

// Throws Error(kInvalid) naming the parameter, and the row and ID where there is one.
void ValidateWrite(Space space, const pb::WriteRequest& request);
// Calls ParseJsonClauses and then ValidateWrite.
void PrepareWrite(Space space, pb::WriteRequest& request);

// Returns the error if the request names another model than `cluster_model`, or has vectors and omits it.
std::optional<Error> FindModelError(const pb::WriteRequest& request, std::string_view cluster_model);

// Returns why the packed vector, which has the space's dimension, is invalid, or null.
const char* FindVectorProblem(Space space, std::string_view vector);

// Returns the error text for the first invalid expire time of a request whose blobs have valid sizes.
std::optional<std::string> FindInvalidExpireTime(const pb::WriteRequest& request, bool is_on_unix_time);

// Replaces each expire time of 2^63-1 with kNeverExpires.
void NormalizeExpireTimes(pb::WriteRequest& request);

// Appends `request` to the serialized pb::WriteBatch in `batch`, and frees its large blobs while it copies
// them.
void MoveIntoBatch(pb::WriteRequest request, std::string& batch);

// Returns an upper bound on the distinct IDs of USERS and FILTERS. It is exact if FILTERS has only IDs of
// USERS, in the same order, or none of them.
size_t CountChangedUsers(const pb::WriteRequest& request);

// Returns the total size of the request's blobs.
size_t GetPayloadBytes(const pb::WriteRequest& request);

// The layout and the hash functions are part of the stored format.
struct TokenRecord {
  uint64_t token_hash_low;
  uint64_t token_hash_high;
  uint64_t content_hash;
  uint64_t position;
};

TokenRecord CreateTokenRecord(const pb::WriteRequest& request, uint64_t position);

}  // namespace snapknn
