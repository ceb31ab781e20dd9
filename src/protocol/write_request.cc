#include "protocol/write_request.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <array>
#include <cmath>

#include "base/bytes.h"
#include "base/error.h"
#include "protocol/cluster_config.h"

namespace snapknn {
namespace {

std::array<std::string_view, 7> GetBlobs(const pb::WriteRequest& request) {
  return {request.item_ids(), request.item_vectors(), request.expire_times(),    request.expired_item_ids(),
          request.user_ids(), request.user_vectors(), request.deleted_user_ids()};
}

void AddDistinctIds(std::string_view keyword, std::string_view ids, absl::flat_hash_set<uint64_t>& seen_ids) {
  if (ids.size() % sizeof(uint64_t) != 0) {
    throw Error(ErrorCode::kInvalid, "{} ids has {} bytes, which is not a multiple of 8", keyword,
                ids.size());
  }
  const size_t row_count = ids.size() / sizeof(uint64_t);
  seen_ids.reserve(seen_ids.size() + row_count);
  for (size_t row = 0; row < row_count; ++row) {
    if (const auto id = LoadValue<uint64_t>(ids, row); !seen_ids.insert(id).second) {
      throw Error(ErrorCode::kInvalid, "{} row {} (ID {}): the ID occurs twice in the request", keyword, row,
                  id);
    }
  }
}

void ValidateVectors(Space space, std::string_view keyword, std::string_view ids, std::string_view vectors) {
  const size_t row_count = ids.size() / sizeof(uint64_t);
  const size_t row_bytes = space.dimension * sizeof(float);
  if (vectors.size() != row_count * row_bytes) {
    throw Error(ErrorCode::kInvalid, "{} vectors has {} bytes, but {} IDs with dimension {} need {}", keyword,
                vectors.size(), row_count, space.dimension, row_count * row_bytes);
  }
  constexpr uint32_t kMagnitudeMask = 0x7fffffff;
  constexpr uint32_t kInfinityBits = 0x7f800000;
  for (size_t row = 0; row < row_count; ++row) {
    uint32_t max_magnitude = 0;
    for (size_t column = 0; column < space.dimension; ++column) {
      max_magnitude = std::max(max_magnitude,
                               LoadValue<uint32_t>(vectors, row * space.dimension + column) & kMagnitudeMask);
    }
    const char* problem = nullptr;
    if (max_magnitude == kInfinityBits) problem = "the vector holds infinity; values must be finite";
    if (max_magnitude > kInfinityBits) problem = "the vector holds NaN; values must be finite";
    if (max_magnitude == 0 && space.metric == Metric::kCosine) problem = "a zero vector has no cosine score";
    if (problem != nullptr) {
      throw Error(ErrorCode::kInvalid, "{} row {} (ID {}): {}", keyword, row, LoadValue<uint64_t>(ids, row),
                  problem);
    }
  }
}

void ValidateExpireTimes(std::string_view ids, std::string_view times) {
  if (times.size() != ids.size()) {
    throw Error(ErrorCode::kInvalid, "EXPIREAT times has {} bytes, but {} IDs need {}", times.size(),
                ids.size() / sizeof(uint64_t), ids.size());
  }
  for (size_t row = 0; row < times.size() / sizeof(int64_t); ++row) {
    if (const auto time = LoadValue<int64_t>(times, row); time < kNeverExpires) {
      throw Error(ErrorCode::kInvalid,
                  "EXPIREAT row {} (ID {}): the time is {}, but must be -1 or at least 0", row,
                  LoadValue<uint64_t>(ids, row), time);
    }
  }
}

}  // namespace

size_t GetPayloadBytes(const pb::WriteRequest& request) {
  size_t total = 0;
  for (const std::string_view blob : GetBlobs(request)) total += blob.size();
  return total;
}

void ValidateWrite(Space space, const pb::WriteRequest& request) {
  if (const size_t bytes = GetPayloadBytes(request); bytes > kMaxRequestBytes) {
    throw Error(ErrorCode::kInvalid, "the request has {} bytes, but the limit is {}", bytes,
                kMaxRequestBytes);
  }
  if (request.has_token() && (request.token().empty() || request.token().size() > kMaxTokenBytes)) {
    throw Error(ErrorCode::kInvalid, "REQUEST token has {} bytes, but must have 1 to {}",
                request.token().size(), kMaxTokenBytes);
  }
  absl::flat_hash_set<uint64_t> item_ids;
  AddDistinctIds("ITEMS", request.item_ids(), item_ids);
  AddDistinctIds("EXPIRE", request.expired_item_ids(), item_ids);
  absl::flat_hash_set<uint64_t> user_ids;
  AddDistinctIds("USERS", request.user_ids(), user_ids);
  AddDistinctIds("DELUSERS", request.deleted_user_ids(), user_ids);
  ValidateVectors(space, "ITEMS", request.item_ids(), request.item_vectors());
  ValidateVectors(space, "USERS", request.user_ids(), request.user_vectors());
  if (request.has_expire_times()) ValidateExpireTimes(request.item_ids(), request.expire_times());
}

TokenRecord CreateTokenRecord(const pb::WriteRequest& request, uint64_t position) {
  uint64_t content_hash = 0;
  for (const std::string_view blob : GetBlobs(request)) {
    content_hash = XXH3_64bits_withSeed(blob.data(), blob.size(), content_hash + 1);
  }
  const XXH128_hash_t token_hash = XXH3_128bits(request.token().data(), request.token().size());
  return {token_hash.low64, token_hash.high64, content_hash, position};
}

}  // namespace snapknn
