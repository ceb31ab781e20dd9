#include "protocol/write_request.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/wire_format_lite.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "base/large_strings.h"
#include "protocol/cluster_config.h"
#include "protocol/label_json.h"
#include "protocol/metadata.pb.h"

namespace snapknn {
namespace {

// A content hash covers the first kAlwaysHashedBlobCount blobs, and the others up to the last nonempty one. A
// request of format version 1, which had no others, therefore keeps its hash. The same holds for a request
// with a SOURCE and kAlwaysHashedSourceBlobCount.
constexpr size_t kAlwaysHashedBlobCount = 7;
constexpr size_t kAlwaysHashedSourceBlobCount = 11;

std::array<std::string_view, 19> GetBlobs(const pb::WriteRequest& request) {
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
          request.updated_item_vectors(),
          request.item_label_ends(),
          request.item_labels(),
          request.relabeled_item_ids(),
          request.relabeled_label_ends(),
          request.relabeled_labels(),
          request.filtered_user_ids(),
          request.user_filter_ends(),
          request.user_filters()};
}

size_t CountIds(std::string_view keyword, std::string_view ids) {
  if (ids.size() % sizeof(uint64_t) != 0) {
    throw Error(ErrorCode::kInvalid, "{} ids has {} bytes, which is not a multiple of 8", keyword,
                ids.size());
  }
  return ids.size() / sizeof(uint64_t);
}

struct IdList {
  std::string_view keyword;
  std::string_view ids;
};

// Names the first row that repeats an ID. A hash set takes up to 2.6 times the bytes of its IDs, so each pass
// over a large request checks only one partition of them.
void RequireDistinctIds(std::initializer_list<IdList> lists) {
  constexpr size_t kMinIdsPerPass = 1 << 16;
  constexpr size_t kMaxPassCount = 16;
  size_t id_count = 0;
  for (const auto& [keyword, ids] : lists) id_count += CountIds(keyword, ids);
  const size_t pass_count = std::bit_floor(std::clamp<size_t>(id_count / kMinIdsPerPass, 1, kMaxPassCount));
  std::optional<Error> error;
  size_t end_index = id_count;  // Of the first repetition so far, in the concatenation of the lists.
  for (size_t pass = 0; pass < pass_count; ++pass) {
    absl::flat_hash_set<uint64_t> seen_ids;
    seen_ids.reserve(id_count / pass_count);
    for (size_t index = 0; const auto& [keyword, ids] : lists) {
      for (size_t row = 0; row < ids.size() / sizeof(uint64_t) && index < end_index; ++row, ++index) {
        const auto id = LoadValue<uint64_t>(ids, row);
        // The set itself uses the low bits of the hash.
        if ((absl::HashOf(id) >> 56 & (pass_count - 1)) != pass || seen_ids.insert(id).second) continue;
        error = Error(ErrorCode::kInvalid, "{} row {} (ID {}): the ID occurs twice in the request", keyword,
                      row, id);
        end_index = index;
      }
    }
  }
  if (error) throw Error(*error);
}

// Returns the tag and the length that precede `byte_count` bytes of a field.
std::string EncodeFieldHeader(int field_number, size_t byte_count) {
  using google::protobuf::internal::WireFormatLite;
  std::array<uint8_t, 16> header;
  uint8_t* end =
      WireFormatLite::WriteTagToArray(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, header.data());
  return {header.data(), WireFormatLite::WriteUInt64NoTagToArray(byte_count, end)};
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

// The encoders of protocol/labels.h have validated the contents of the rows.
void ValidateColumn(std::string_view keyword, std::string_view ids, LabelColumn column) {
  const size_t id_count = ids.size() / sizeof(uint64_t);
  if (column.ends.empty() && column.data.empty()) return;
  if (column.GetRowCount() != id_count) {
    throw Error(ErrorCode::kInvalid, "{} has {} rows, but there are {} IDs", keyword, column.GetRowCount(),
                id_count);
  }
}

// The ends of the columns do not count, so that no request grows beyond the limit when its JSON is parsed.
void ValidateSize(const pb::WriteRequest& request) {
  const size_t bytes = GetPayloadBytes(request) - request.item_label_ends().size() -
                       request.relabeled_label_ends().size() - request.user_filter_ends().size();
  if (bytes > kMaxRequestBytes)
    throw Error(ErrorCode::kInvalid, "the request has {} bytes, but the limit is {}", bytes,
                kMaxRequestBytes);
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

std::optional<Error> FindModelError(const pb::WriteRequest& request, std::string_view cluster_model) {
  if (request.has_model()) return FindModelError("MODEL", request.model(), cluster_model);
  if (request.item_vectors().empty() && request.user_vectors().empty() &&
      request.updated_item_vectors().empty())
    return std::nullopt;
  return FindModelError("MODEL", std::nullopt, cluster_model);
}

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
  std::string& times = *request.mutable_expire_times();
  for (size_t row = 0; row < times.size() / sizeof(int64_t); ++row) {
    if (LoadValue<int64_t>(times, row) == INT64_MAX)
      std::memcpy(&times[row * sizeof(int64_t)], &kNeverExpires, sizeof(int64_t));
  }
}

// The fields of a message may have any order, so the large ones follow all others.
void MoveIntoBatch(pb::WriteRequest request, std::string& batch) {
  const size_t byte_count = request.ByteSizeLong();
  const std::string header = EncodeFieldHeader(pb::WriteBatch::kRequestsFieldNumber, byte_count);
  ReserveAdditionalBytes(batch, header.size() + byte_count);
  batch += header;
  using Request = pb::WriteRequest;
  std::vector<std::pair<int, std::string>> large_fields;
  for (const auto& [number, blob] : std::to_array<std::pair<int, std::string*>>({
           {Request::kItemIdsFieldNumber, request.mutable_item_ids()},
           {Request::kItemVectorsFieldNumber, request.mutable_item_vectors()},
           {Request::kExpireTimesFieldNumber,
            request.has_expire_times() ? request.mutable_expire_times() : nullptr},
           {Request::kExpiredItemIdsFieldNumber, request.mutable_expired_item_ids()},
           {Request::kUserIdsFieldNumber, request.mutable_user_ids()},
           {Request::kUserVectorsFieldNumber, request.mutable_user_vectors()},
           {Request::kDeletedUserIdsFieldNumber, request.mutable_deleted_user_ids()},
           {Request::kExcludedUserIdsFieldNumber, request.mutable_excluded_user_ids()},
           {Request::kExcludedItemIdsFieldNumber, request.mutable_excluded_item_ids()},
           {Request::kUpdatedItemIdsFieldNumber, request.mutable_updated_item_ids()},
           {Request::kUpdatedItemVectorsFieldNumber, request.mutable_updated_item_vectors()},
           {Request::kItemLabelEndsFieldNumber, request.mutable_item_label_ends()},
           {Request::kItemLabelsFieldNumber, request.mutable_item_labels()},
           {Request::kRelabeledItemIdsFieldNumber, request.mutable_relabeled_item_ids()},
           {Request::kRelabeledLabelEndsFieldNumber, request.mutable_relabeled_label_ends()},
           {Request::kRelabeledLabelsFieldNumber, request.mutable_relabeled_labels()},
           {Request::kFilteredUserIdsFieldNumber, request.mutable_filtered_user_ids()},
           {Request::kUserFilterEndsFieldNumber, request.mutable_user_filter_ends()},
           {Request::kUserFiltersFieldNumber, request.mutable_user_filters()},
       })) {
    if (blob == nullptr || blob->size() < kLargeStringBytes) continue;
    large_fields.emplace_back(number, std::move(*blob));
    Request::GetReflection()->ClearField(&request, Request::GetDescriptor()->FindFieldByNumber(number));
  }
  request.AppendToString(&batch);
  for (auto& [number, blob] : large_fields) {
    batch += EncodeFieldHeader(number, blob.size());
    MoveBytes(std::move(blob), batch);
  }
}

size_t CountChangedUsers(const pb::WriteRequest& request) {
  const std::string_view user_ids = request.user_ids();
  const std::string_view filtered_ids = request.filtered_user_ids();
  size_t byte_count = user_ids.size() + filtered_ids.size();
  for (size_t row = 0, next = 0; row < user_ids.size() / sizeof(uint64_t); ++row) {
    if (next == filtered_ids.size() / sizeof(uint64_t)) break;
    if (LoadValue<uint64_t>(user_ids, row) != LoadValue<uint64_t>(filtered_ids, next)) continue;
    ++next;
    byte_count -= sizeof(uint64_t);
  }
  return byte_count / sizeof(uint64_t);
}

size_t GetPayloadBytes(const pb::WriteRequest& request) {
  size_t total = request.item_labels_json().size() + request.relabeled_labels_json().size() +
                 request.user_filters_json().size();
  for (const std::string_view blob : GetBlobs(request)) total += blob.size();
  return total;
}

void PrepareWrite(Space space, pb::WriteRequest& request) {
  ValidateSize(request);
  CountIds("ITEMS", request.item_ids());
  CountIds("RELABEL", request.relabeled_item_ids());
  CountIds("FILTERS", request.filtered_user_ids());
  ParseJsonClauses(request);
  ValidateWrite(space, request);
}

void ValidateWrite(Space space, const pb::WriteRequest& request) {
  ValidateSize(request);
  if (request.has_token() && (request.token().empty() || request.token().size() > kMaxTokenBytes)) {
    throw Error(ErrorCode::kInvalid, "REQUEST token has {} bytes, but must have 1 to {}",
                request.token().size(), kMaxTokenBytes);
  }
  RequireDistinctIds({{"ITEMS", request.item_ids()},
                      {"EXPIRE", request.expired_item_ids()},
                      {"UPDATEITEMS", request.updated_item_ids()},
                      {"RELABEL", request.relabeled_item_ids()}});
  RequireDistinctIds({{"FILTERS", request.filtered_user_ids()}});
  RequireDistinctIds({{"USERS", request.user_ids()}, {"DELUSERS", request.deleted_user_ids()}});
  ValidateVectors(space, "ITEMS", request.item_ids(), request.item_vectors());
  ValidateVectors(space, "USERS", request.user_ids(), request.user_vectors());
  ValidateVectors(space, "UPDATEITEMS", request.updated_item_ids(), request.updated_item_vectors());
  ValidateExclusions(request);
  ValidateColumn("LABELS", request.item_ids(), GetItemLabels(request));
  ValidateColumn("RELABEL", request.relabeled_item_ids(), GetRelabeledLabels(request));
  ValidateColumn("FILTERS", request.filtered_user_ids(), GetUserFilters(request));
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
  const size_t min_blob_count = request.has_source() ? kAlwaysHashedSourceBlobCount : kAlwaysHashedBlobCount;
  while (blob_count > min_blob_count && blobs[blob_count - 1].empty()) --blob_count;
  std::ranges::for_each(std::span(blobs).first(blob_count), hash_bytes);
  if (request.has_source()) {
    hash_bytes(request.source().name());
    hash_bytes(ViewBytes(std::array{request.source().expected_offset(), request.source().next_offset()}));
  }
  const XXH128_hash_t token_hash = XXH3_128bits(request.token().data(), request.token().size());
  return {token_hash.low64, token_hash.high64, content_hash, position};
}

}  // namespace snapknn
