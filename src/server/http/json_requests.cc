#include "server/http/json_requests.h"

#include "base/bytes.h"
#include "protocol/label_json.h"
#include "protocol/read_setting.h"
#include "protocol/write_request.h"
#include "server/http/json_reader.h"
#include "server/resp/command_arguments.h"

namespace snapknn::server {
namespace {

using enum JsonField::Presence;

void ReadIds(JsonValue array, std::string* ids) {
  array.ReadRows([&](JsonValue id) { AppendToLargeString(*ids, id.ReadInteger()); });
}

// Only counts the IDs beyond `max_count`, which would take up to four times their text.
std::string ReadLimitedIds(JsonValue array, std::string_view keyword, size_t max_count) {
  std::string ids;
  size_t count = 0;
  array.ReadRows([&](JsonValue value) {
    const uint64_t id = value.ReadInteger();
    if (++count <= max_count) AppendValue(ids, id);
  });
  if (count > max_count)
    throw Error(ErrorCode::kInvalid, "{} has {} IDs, but the limit is {}", keyword, count, max_count);
  return ids;
}

// Reads an object with an ID and `other_fields`, and returns the ID.
uint64_t ReadRowId(JsonValue row, std::same_as<JsonField> auto... other_fields) {
  std::optional<uint64_t> id;
  try {
    row.ReadObject({{"id", [&](JsonValue value) { id = value.ReadInteger(); }, kRequired}, other_fields...});
  } catch (const Error& error) {
    if (!id) throw;
    throw Error(ErrorCode::kInvalid, "{} (ID {})", error.what(), *id);
  }
  return *id;
}

// Reads an object with an ID, a vector and `other_fields`, and returns the ID.
uint64_t ReadRow(JsonValue row, uint32_t dimension, std::string* ids, std::string* vectors,
                 std::same_as<JsonField> auto... other_fields) {
  const uint64_t id = ReadRowId(
      row, JsonField{"vector", [&](JsonValue value) { value.ReadVector(dimension, *vectors); }, kRequired},
      other_fields...);
  AppendToLargeString(*ids, id);
  return id;
}

// The field is parsed after its row, so that an error names the ID whatever the order of the fields.
std::string ParseLabelField(LabelKind kind, std::string_view json, uint64_t id) {
  try {
    return ParseLabelJson(kind, json);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalid, "{} (ID {})", error.what(), id);
  }
}

// Reads the rows of "relabel" or "filters".
void ReadLabelRows(JsonValue array, LabelKind kind, pb::WriteRequest& request) {
  const bool is_filter = kind == LabelKind::kFilter;
  array.ReadRows([&](JsonValue row) {
    std::string_view json;
    const uint64_t id =
        ReadRowId(row, JsonField{is_filter ? "filter" : "labels",
                                 [&](JsonValue value) { json = value.ReadText(); }, kRequired});
    (is_filter ? AddFilterRow : AddRelabelRow)(request, id, ParseLabelField(kind, json, id));
  });
}

void ReadUsers(JsonValue array, uint32_t dimension, pb::WriteRequest& request) {
  array.ReadRows([&](JsonValue row) {
    std::string_view filter;
    const uint64_t id = ReadRow(row, dimension, request.mutable_user_ids(), request.mutable_user_vectors(),
                                JsonField{"filter", [&](JsonValue value) { filter = value.ReadText(); }});
    if (!filter.empty()) AddFilterRow(request, id, ParseLabelField(LabelKind::kFilter, filter, id));
  });
}

void ReadRows(JsonValue array, uint32_t dimension, std::string* ids, std::string* vectors) {
  array.ReadRows([&](JsonValue row) { ReadRow(row, dimension, ids, vectors); });
}

void ReadItems(JsonValue array, const ClusterConfig& config, pb::WriteRequest& request) {
  std::string times;
  size_t timed_count = 0;
  array.ReadRows([&](JsonValue row) {
    std::optional<int64_t> time;
    std::string_view labels;
    const uint64_t id =
        ReadRow(row, config.space.dimension, request.mutable_item_ids(), request.mutable_item_vectors(),
                JsonField{"expire_time_ms",
                          [&](JsonValue value) { time = value.ReadTime(kNeverExpires, INT64_MAX); }},
                JsonField{"labels", [&](JsonValue value) { labels = value.ReadText(); }});
    AppendItemLabels(request, labels.empty() ? "" : ParseLabelField(LabelKind::kLabels, labels, id));
    timed_count += time.has_value();
    AppendToLargeString(times, time.value_or(kNeverExpires));
  });
  const size_t item_count = times.size() / sizeof(int64_t);
  if (timed_count > 0 && timed_count < item_count && config.window.count() > 0) {
    throw Error(ErrorCode::kInvalid, "{} of {} items have expire_time_ms; with a window, all or none must",
                timed_count, item_count);
  }
  if (timed_count > 0) request.set_expire_times(std::move(times));
}

void ReadExclusions(JsonValue array, std::string* user_ids, std::string* item_ids) {
  array.ReadRows([&](JsonValue row) {
    row.ReadObject(
        {{"user", [&](JsonValue id) { AppendToLargeString(*user_ids, id.ReadInteger()); }, kRequired},
         {"item", [&](JsonValue id) { AppendToLargeString(*item_ids, id.ReadInteger()); }, kRequired}});
  });
}

void ReadSource(JsonValue object, pb::WriteRequest::Source& source) {
  const auto read_offset = [](JsonValue value) { return value.ReadInteger(0, kMaxReplyInteger); };
  object.ReadObject({
      {"name", [&](JsonValue value) { source.set_name(value.ReadString()); }, kRequired},
      {"expected_offset", [&](JsonValue value) { source.set_expected_offset(read_offset(value)); },
       kRequired},
      {"next_offset", [&](JsonValue value) { source.set_next_offset(read_offset(value)); }, kRequired},
  });
}

void ReadCursor(JsonValue object, node::SearchCursor& cursor) {
  object.ReadObject({{"score", [&](JsonValue value) { cursor.score = value.ReadScore(); }, kRequired},
                     {"id", [&](JsonValue value) { cursor.item_id = value.ReadInteger(); }, kRequired}});
}

}  // namespace

pb::WriteRequest ParseJsonWrite(std::string body, const ClusterConfig& config) {
  const uint32_t dimension = config.space.dimension;
  pb::WriteRequest request;
  const auto read_updated_items = [&](JsonValue array) {
    ReadRows(array, dimension, request.mutable_updated_item_ids(), request.mutable_updated_item_vectors());
  };
  const auto read_exclusions = [&](JsonValue array) {
    ReadExclusions(array, request.mutable_excluded_user_ids(), request.mutable_excluded_item_ids());
  };
  ReadJsonBody(
      std::move(body),
      {
          {"request", [&](JsonValue value) { request.set_token(value.ReadString()); }},
          {"items", [&](JsonValue array) { ReadItems(array, config, request); }},
          {"update_items", read_updated_items},
          {"expire", [&](JsonValue array) { ReadIds(array, request.mutable_expired_item_ids()); }},
          {"relabel", [&](JsonValue array) { ReadLabelRows(array, LabelKind::kLabels, request); }},
          {"users", [&](JsonValue array) { ReadUsers(array, dimension, request); }},
          {"filters", [&](JsonValue array) { ReadLabelRows(array, LabelKind::kFilter, request); }},
          {"delete_users", [&](JsonValue array) { ReadIds(array, request.mutable_deleted_user_ids()); }},
          {"exclude", read_exclusions},
          {"model", [&](JsonValue value) { request.set_model(value.ReadString()); }},
          {"source", [&](JsonValue object) { ReadSource(object, *request.mutable_source()); }},
      });
  return request;
}

node::LookupRequest ParseJsonLookup(std::string body, const ClusterConfig& config) {
  using enum node::LookupRequest::Mode;
  node::LookupRequest request;
  std::string ids;
  const auto read_snapshot = [&](JsonValue value, node::LookupRequest::Mode mode) {
    if (std::exchange(request.mode, mode) != kLatest)
      throw Error(ErrorCode::kInvalid, "min_snapshot and snapshot exclude each other");
    request.snapshot = value.ReadInteger();
  };
  ReadJsonBody(std::move(body),
               {
                   {"users", [&](JsonValue array) { ids = ReadLimitedIds(array, "USERS", kMaxLookupUsers); }},
                   {"count", [&](JsonValue value) { request.count = value.ReadInteger(1, config.k); }},
                   {"with_scores", [&](JsonValue value) { request.with_scores = value.ReadBoolean(); }},
                   {"min_snapshot", [&](JsonValue value) { read_snapshot(value, kMinSnapshot); }},
                   {"snapshot", [&](JsonValue value) { read_snapshot(value, kExactSnapshot); }},
               });
  if (ids.empty()) throw Error(ErrorCode::kInvalid, "users needs at least one ID");
  request.user_ids = CopyArray<uint64_t>(ids);
  return request;
}

node::SearchRequest ParseJsonSearch(std::string body, const ClusterConfig& config) {
  using enum node::SearchRequest::Subject;
  node::SearchRequest request;
  size_t subject_count = 0;
  const auto read_subject = [&](JsonValue value, node::SearchRequest::Subject subject) {
    ++subject_count;
    request.subject = subject;
    if (subject == kVector) return value.ReadVector(config.space.dimension, request.vector);
    request.subject_id = value.ReadInteger();
  };
  ReadJsonBody(
      std::move(body),
      {
          {"vector", [&](JsonValue value) { read_subject(value, kVector); }},
          {"user", [&](JsonValue value) { read_subject(value, kUser); }},
          {"item", [&](JsonValue value) { read_subject(value, kItem); }},
          {"count", [&](JsonValue value) { request.count = value.ReadInteger(1, node::kMaxSearchCount); }},
          {"with_scores", [&](JsonValue value) { request.with_scores = value.ReadBoolean(); }},
          {"min_snapshot", [&](JsonValue value) { request.min_snapshot = value.ReadInteger(); }},
          {"model", [&](JsonValue value) { request.model = value.ReadString(); }},
          {"after", [&](JsonValue object) { ReadCursor(object, request.after.emplace()); }},
          {"filter",
           [&](JsonValue value) { request.filter = ParseLabelJson(LabelKind::kFilter, value.ReadText()); }},
          {"exclude",
           [&](JsonValue array) {
             request.excluded_ids = ReadLimitedIds(array, "EXCLUDE", node::kMaxSearchExclusions);
           }},
      });
  if (subject_count != 1)
    throw Error(ErrorCode::kInvalid, "the body has {} of vector, user and item, but needs one",
                subject_count);
  return request;
}

pb::SnapshotRequest ParseJsonSnapshot(std::string body) {
  pb::SnapshotRequest request;
  request.set_timeout_ms(kDefaultTimeoutMs);
  ReadJsonBody(
      std::move(body),
      {
          {"time_ms",
           [&](JsonValue value) { request.set_cutoff_time_ms(value.ReadTime(0, kMaxReplyInteger)); }},
          {"keep_time", [&](JsonValue value) { request.set_keeps_replay_time(value.ReadBoolean()); }},
          {"timeout_ms", [&](JsonValue value) { request.set_timeout_ms(value.ReadInteger()); }},
      });
  if (request.has_cutoff_time_ms() && request.keeps_replay_time())
    throw Error(ErrorCode::kInvalid, "time_ms and keep_time exclude each other");
  return request;
}

pb::AdminRequest ParseJsonSettings(std::string body) {
  pb::AdminRequest request;
  size_t setting_count = 0;
  const auto read_reads = [&](JsonValue value) {
    ++setting_count;
    *request.mutable_reads() = ParseReadSetting(value.ReadString());
  };
  const auto read_interval = [&](JsonValue value) {
    ++setting_count;
    request.set_snapshot_interval_ms(value.ReadInteger(0, kMaxReplyInteger));
  };
  ReadJsonBody(std::move(body), {{"snapshot_interval_ms", read_interval}, {"reads", read_reads}});
  if (setting_count != 1)
    throw Error(ErrorCode::kInvalid, "the body has {} of snapshot_interval_ms and reads, but needs one",
                setting_count);
  return request;
}

}  // namespace snapknn::server
