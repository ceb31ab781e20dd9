#include "protocol/write_request.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "protocol/cluster_config.h"

namespace snapknn {
namespace {

// A content hash covers the first kAlwaysHashedBlobCount blobs, and the others up to the last nonempty one. A
// request of format version 1, which had no others, therefore keeps its hash.
constexpr size_t kAlwaysHashedBlobCount = 7;

std::array<std::string_view, 11> GetBlobs(const pb::WriteRequest& request) {
  return {request.item_ids(),
          request.item_vectors(),
          request.expire_times(),
          request.expired_item_ids(),
          request.user_ids(),
          request.user_vectors(),
          request.deleted_user_ids(),
          request.excluded_user_ids(),
          request.excluded_item_ids(),
          request.updated_item_ids(),
          request.updated_item_vectors()};
}

size_t CountIds(std::string_view keyword, std::string_view ids) {
  if (ids.size() % sizeof(uint64_t) != 0) {
    throw Error(ErrorCode::kInvalid, "{} ids has {} bytes, which is not a multiple of 8", keyword,
                ids.size());
  }
  return ids.size() / sizeof(uint64_t);
}

void AddDistinctIds(std::string_view keyword, std::string_view ids, absl::flat_hash_set<uint64_t>& seen_ids) {
  const size_t row_count = CountIds(keyword, ids);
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
  for (size_t row = 0; row < row_count; ++row) {
    if (const char* problem = FindVectorProblem(space, vectors.substr(row * row_bytes, row_bytes))) {
      throw Error(ErrorCode::kInvalid, "{} row {} (ID {}): {}", keyword, row, LoadValue<uint64_t>(ids, row),
                  problem);
    }
  }
}

void ValidateExpireTimes(const pb::WriteRequest& request) {
  if (const size_t id_bytes = request.item_ids().size(); request.expire_times().size() != id_bytes) {
    throw Error(ErrorCode::kInvalid, "EXPIREAT times has {} bytes, but {} IDs need {}",
                request.expire_times().size(), id_bytes / sizeof(uint64_t), id_bytes);
  }
  if (const auto problem = FindInvalidExpireTime(request, /*is_on_unix_time=*/false))
    throw Error(ErrorCode::kInvalid, "{}", *problem);
}

void ValidateExclusions(const pb::WriteRequest& request) {
  const size_t user_count = CountIds("EXCLUDE user", request.excluded_user_ids());
  const size_t item_count = CountIds("EXCLUDE item", request.excluded_item_ids());
  if (user_count != item_count) {
    throw Error(ErrorCode::kInvalid, "EXCLUDE has {} user IDs and {} item IDs, but they must form pairs",
                user_count, item_count);
  }
}

void ValidateSource(const pb::WriteRequest::Source& source) {
  if (source.name().empty() || source.name().size() > kMaxSourceNameBytes) {
    throw Error(ErrorCode::kInvalid, "SOURCE name has {} bytes, but must have 1 to {}", source.name().size(),
                kMaxSourceNameBytes);
  }
  if (source.next_offset() <= source.expected_offset() || source.next_offset() > kMaxSourceOffset) {
    throw Error(ErrorCode::kInvalid,
                "SOURCE next_offset is {}, but must be above expected_offset {} and at most {}",
                source.next_offset(), source.expected_offset(), kMaxSourceOffset);
  }
}

}  // namespace

const char* FindVectorProblem(Space space, std::string_view vector) {
  constexpr uint32_t kMagnitudeMask = 0x7fffffff;
  constexpr uint32_t kInfinityBits = 0x7f800000;
  uint32_t max_magnitude = 0;
  for (size_t column = 0; column < space.dimension; ++column)
    max_magnitude = std::max(max_magnitude, LoadValue<uint32_t>(vector, column) & kMagnitudeMask);
  if (max_magnitude == kInfinityBits) return "the vector holds infinity; values must be finite";
  if (max_magnitude > kInfinityBits) return "the vector holds NaN; values must be finite";
  if (max_magnitude == 0 && space.metric == Metric::kCosine) return "a zero vector has no cosine score";
  return nullptr;
}

std::optional<std::string> FindInvalidExpireTime(const pb::WriteRequest& request, bool is_on_unix_time) {
  const std::string_view times = request.expire_times();
  for (size_t row = 0; row < times.size() / sizeof(int64_t); ++row) {
    if (const auto problem = DescribeInvalidExpireTime(LoadValue<int64_t>(times, row), is_on_unix_time)) {
      return fmt::format("EXPIREAT row {} (ID {}): {}", row, LoadValue<uint64_t>(request.item_ids(), row),
                         *problem);
    }
  }
  return std::nullopt;
}

void NormalizeExpireTimes(pb::WriteRequest& request) {
  if (!request.has_expire_times()) return;
  std::vector<int64_t> times = CopyArray<int64_t>(request.expire_times());
  std::ranges::replace(times, INT64_MAX, kNeverExpires);
  request.mutable_expire_times()->assign(ViewBytes(times));
}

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
  AddDistinctIds("UPDATEITEMS", request.updated_item_ids(), item_ids);
  absl::flat_hash_set<uint64_t> user_ids;
  AddDistinctIds("USERS", request.user_ids(), user_ids);
  AddDistinctIds("DELUSERS", request.deleted_user_ids(), user_ids);
  ValidateVectors(space, "ITEMS", request.item_ids(), request.item_vectors());
  ValidateVectors(space, "USERS", request.user_ids(), request.user_vectors());
  ValidateVectors(space, "UPDATEITEMS", request.updated_item_ids(), request.updated_item_vectors());
  ValidateExclusions(request);
  if (request.has_expire_times()) ValidateExpireTimes(request);
  if (request.has_source()) ValidateSource(request.source());
}

TokenRecord CreateTokenRecord(const pb::WriteRequest& request, uint64_t position) {
  uint64_t content_hash = 0;
  const auto hash_bytes = [&](std::string_view bytes) {
    content_hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), content_hash + 1);
  };
  const auto blobs = GetBlobs(request);
  size_t blob_count = blobs.size();
  while (!request.has_source() && blob_count > kAlwaysHashedBlobCount && blobs[blob_count - 1].empty())
    --blob_count;
  std::ranges::for_each(std::span(blobs).first(blob_count), hash_bytes);
  if (request.has_source()) {
    hash_bytes(request.source().name());
    hash_bytes(ViewBytes(std::array{request.source().expected_offset(), request.source().next_offset()}));
  }
  const XXH128_hash_t token_hash = XXH3_128bits(request.token().data(), request.token().size());
  return {token_hash.low64, token_hash.high64, content_hash, position};
}

}  // namespace snapknn
