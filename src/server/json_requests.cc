#include "server/json_requests.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cmath>

#include "base/bytes.h"
#include "protocol/write_request.h"
#include "server/command_arguments.h"

namespace snapknn::server {
namespace {

namespace json = boost::json;

// A misspelled field must not be ignored silently.
const json::object& RequireObject(const json::value& value, std::string_view name,
                                  std::initializer_list<std::string_view> fields) {
  if (!value.is_object()) throw Error(ErrorCode::kInvalid, "{} must be an object", name);
  for (const auto& [key, member] : value.get_object()) {
    if (std::ranges::count(fields, std::string_view(key)) > 0) continue;
    throw Error(ErrorCode::kInvalid, "{} has the field '{}', but takes only {}", name, TruncateText(key),
                fmt::join(fields, ", "));
  }
  return value.get_object();
}

// Python writes NaN and Infinity, which are not JSON. Turns them into strings, so that the error names the
// row.
std::string QuoteNonFiniteNumbers(std::string_view body) {
  return absl::StrReplaceAll(
      absl::string_view(body.data(), body.size()),
      {{"NaN", R"("NaN")"}, {"-Infinity", R"("-Infinity")"}, {"Infinity", R"("Infinity")"}});
}

json::value ParseBody(std::string_view body, bool has_vectors = false) {
  if (body.starts_with("\xEF\xBB\xBF")) body.remove_prefix(3);
  boost::system::error_code error;
  json::value value = json::parse(body.empty() ? "{}" : body, error);
  if (error && has_vectors) value = json::parse(QuoteNonFiniteNumbers(body), error);
  if (error) throw Error(ErrorCode::kInvalid, "the body is not JSON: {}", error.message());
  return value;
}

const json::value* FindField(const json::object& object, std::string_view name) {
  const json::value* value = object.if_contains(name);
  return value == nullptr || value->is_null() ? nullptr : value;
}

std::span<const json::value> GetArray(const json::object& object, std::string_view name) {
  const json::value* value = FindField(object, name);
  if (value == nullptr) return {};
  if (!value->is_array()) throw Error(ErrorCode::kInvalid, "{} must be an array", name);
  return {value->get_array().data(), value->get_array().size()};
}

// Takes a number or a decimal string. A number with a fraction or an exponent may have lost digits.
uint64_t ReadInteger(const json::value& value, std::string_view name, uint64_t minimum = 0,
                     uint64_t maximum = UINT64_MAX) {
  return ParseNumber(name, value.is_string() ? std::string(value.get_string()) : json::serialize(value),
                     minimum, maximum);
}

void AppendIds(const json::object& object, std::string_view name, std::string& ids) {
  for (size_t row = 0; const json::value& value : GetArray(object, name)) {
    AppendValue(ids, ReadInteger(value, fmt::format("{} row {}", name, row++)));
  }
}

void AppendRow(const json::object& row, const std::string& name, uint32_t dimension, std::string& ids,
               std::string& vectors) {
  if (!row.contains("id")) throw Error(ErrorCode::kInvalid, "{} has no id", name);
  const uint64_t id = ReadInteger(row.at("id"), "the id of " + name);
  const std::span<const json::value> values = GetArray(row, "vector");
  if (values.size() != dimension) {
    throw Error(ErrorCode::kInvalid, "{} (ID {}): the vector has {} values, but the dimension is {}", name,
                id, values.size(), dimension);
  }
  AppendValue(ids, id);
  for (const json::value& value : values) {
    const float number = value.is_number() ? static_cast<float>(value.to_number<double>()) : NAN;
    if (!std::isfinite(number)) {
      throw Error(ErrorCode::kInvalid, "{} (ID {}): {} is not a finite float32 value", name, id,
                  TruncateText(json::serialize(value)));
    }
    AppendValue(vectors, number);
  }
}

}  // namespace

pb::WriteRequest ParseJsonWrite(std::string_view body, const ClusterConfig& config) {
  const json::value value = ParseBody(body, /*has_vectors=*/true);
  const json::object& object =
      RequireObject(value, "the body", {"request", "items", "expire", "users", "delete_users"});
  pb::WriteRequest request;
  if (const json::value* token = FindField(object, "request")) {
    if (!token->is_string()) throw Error(ErrorCode::kInvalid, "request must be a string");
    request.set_token(std::string(token->get_string()));
  }
  std::string times;
  size_t timed_count = 0;
  const std::span<const json::value> items = GetArray(object, "items");
  for (size_t index = 0; index < items.size(); ++index) {
    const std::string name = fmt::format("items row {}", index);
    const json::object& row = RequireObject(items[index], name, {"id", "vector", "expire_time_ms"});
    AppendRow(row, name, config.space.dimension, *request.mutable_item_ids(),
              *request.mutable_item_vectors());
    const json::value* time = FindField(row, "expire_time_ms");
    timed_count += time != nullptr;
    const bool is_never = time == nullptr || *time == kNeverExpires;
    AppendValue<int64_t>(
        times, is_never ? kNeverExpires : ReadInteger(*time, "expire_time_ms of " + name, 0, INT64_MAX));
  }
  if (timed_count > 0 && timed_count < items.size() && config.window.count() > 0) {
    throw Error(ErrorCode::kInvalid, "{} of {} items have expire_time_ms; with a window, all or none must",
                timed_count, items.size());
  }
  if (timed_count > 0) request.set_expire_times(std::move(times));
  for (size_t index = 0; const json::value& user : GetArray(object, "users")) {
    const std::string name = fmt::format("users row {}", index++);
    AppendRow(RequireObject(user, name, {"id", "vector"}), name, config.space.dimension,
              *request.mutable_user_ids(), *request.mutable_user_vectors());
  }
  AppendIds(object, "expire", *request.mutable_expired_item_ids());
  AppendIds(object, "delete_users", *request.mutable_deleted_user_ids());
  return request;
}

node::LookupRequest ParseJsonLookup(std::string_view body, uint32_t k) {
  const json::value value = ParseBody(body);
  const json::object& object =
      RequireObject(value, "the body", {"users", "count", "with_scores", "min_snapshot", "snapshot"});
  node::LookupRequest request;
  std::string ids;
  AppendIds(object, "users", ids);
  request.user_ids = CopyArray<uint64_t>(ids);
  if (ids.empty()) throw Error(ErrorCode::kInvalid, "users needs at least one ID");
  if (const json::value* count = FindField(object, "count"))
    request.count = ReadInteger(*count, "count", 1, k);
  if (const json::value* with_scores = FindField(object, "with_scores")) {
    if (!with_scores->is_bool()) throw Error(ErrorCode::kInvalid, "with_scores must be true or false");
    request.with_scores = with_scores->get_bool();
  }
  using Mode = node::LookupRequest::Mode;
  for (const auto& [name, mode] :
       {std::pair{"min_snapshot", Mode::kMinSnapshot}, {"snapshot", Mode::kExactSnapshot}}) {
    const json::value* snapshot = FindField(object, name);
    if (snapshot == nullptr) continue;
    if (std::exchange(request.mode, mode) != Mode::kLatest)
      throw Error(ErrorCode::kInvalid, "min_snapshot and snapshot exclude each other");
    request.snapshot = ReadInteger(*snapshot, name);
  }
  return request;
}

pb::SnapshotRequest ParseJsonSnapshot(std::string_view body) {
  const json::value value = ParseBody(body);
  const json::object& object = RequireObject(value, "the body", {"time_ms", "timeout_ms"});
  pb::SnapshotRequest request;
  if (const json::value* time = FindField(object, "time_ms")) {
    request.set_cutoff_time_ms(static_cast<int64_t>(ReadInteger(*time, "time_ms", 0, kMaxReplyInteger)));
  }
  const json::value* timeout = FindField(object, "timeout_ms");
  request.set_timeout_ms(timeout == nullptr ? kDefaultTimeoutMs : ReadInteger(*timeout, "timeout_ms"));
  return request;
}

}  // namespace snapknn::server
