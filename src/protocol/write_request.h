// Validation of write requests, and the records that make their retries idempotent.
#pragma once

#include <cstdint>

#include "base/space.h"
#include "protocol/api.pb.h"

namespace snapknn {

constexpr int64_t kNeverExpires = -1;

// Throws Error(kInvalid) naming the parameter, and the row and ID where there is one.
void ValidateWrite(Space space, const pb::WriteRequest& request);

// Returns the total size of the request's blobs.
size_t GetPayloadBytes(const pb::WriteRequest& request);

// Stored in the metadata.
struct TokenRecord {
  uint64_t token_hash_low;
  uint64_t token_hash_high;
  uint64_t content_hash;
  uint64_t position;
};

TokenRecord CreateTokenRecord(const pb::WriteRequest& request, uint64_t position);

}  // namespace snapknn
