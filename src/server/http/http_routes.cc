#include "server/http/http_routes.h"

#include <absl/strings/str_split.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <set>

#include "base/bytes.h"
#include "protocol/history_limits.h"
#include "protocol/label_json.h"
#include "protocol/read_setting.h"
#include "protocol/write_request.h"
#include "server/http/json.h"
#include "server/http/json_replies.h"
#include "server/http/json_requests.h"
#include "server/http/metrics.h"
#include "server/resp/command_arguments.h"

namespace snapknn::server {
namespace {

namespace json = boost::json;

constexpr std::string_view kDashboard =
#include "dashboard.html.inc"
    ;
constexpr std::string_view kOpenApi =
#include "openapi.json.inc"
    ;

HttpReply CreateJsonReply(const json::object& body) { return {.body = json::serialize(body)}; }

// Returns the names and the values.
std::vector<std::pair<std::string, std::string>> SplitQuery(const std::string& query) {
  std::vector<std::pair<std::string, std::string>> parameters;
  for (const auto& parameter : absl::StrSplit(query, '&', absl::SkipEmpty()))
    parameters.push_back(absl::StrSplit(parameter, absl::MaxSplits('=', 1)));
  return parameters;
}

bool ParseSwitch(std::string_view name, std::string_view value) {
  if (value == "0" || value == "1") return value == "1";
  throw Error(ErrorCode::kInvalid, "{} is '{}', but must be 0 or 1", name, TruncateText(value));
}

json::object DescribeError(std::string_view code, std::string_view message) {
  // The message may quote a client's bytes, which need not be UTF-8.
  std::string text(message);
  std::ranges::replace_if(text, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return {{"error", json::object{{"code", code}, {"message", text}}}};
}

unsigned GetHttpStatus(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalid:
      return 400;
    case ErrorCode::kConflict:
      return 409;
    case ErrorCode::kGone:
      return 410;
    case ErrorCode::kMoved:
      return 421;
    case ErrorCode::kBusy:
      return 429;
    default:
      return 503;
  }
}

std::string DecodePercentEscapes(std::string_view text) {
  std::string bytes;
  for (size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<unsigned char>(text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2)
        throw Error(ErrorCode::kInvalid, "the path has '%{}', but % needs two hexadecimal digits", digits);
      index += digits.size();
    }
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

// Runs a large job on another thread, since it would stall the event loop, and with it every lookup.
Task<> RunBySize(HttpCall& call, size_t byte_count, std::function<void()> job) {
  if (byte_count < (16 << 10)) co_return job();
  co_await RunJob(call.front_end.runtime, Pool::kStorage, std::move(job));
}

// Charges the call for a reply with up to `value_count` IDs and scores, both packed and as text, and for
// `state_bytes`.
Task<> ReserveReply(HttpCall& call, size_t value_count, size_t state_bytes = 0) {
  const size_t byte_count = value_count * sizeof(uint64_t) + EstimateJsonBytes(value_count);
  const size_t message_bytes = GetMessageBytes(byte_count, state_bytes);
  const size_t added_bytes = byte_count + state_bytes;
  BufferCharge& charge = call.charge;
  if (const auto pressure = FindMemoryPressure(message_bytes)) throw Error(*pressure);
  if (!charge.NeedsAdmission(message_bytes, /*is_write=*/false)) {
    if (!charge.HasRoom(message_bytes, added_bytes)) throw charge.CreateShortageError();
  } else if (!charge.TryAdmitRequest(added_bytes)) {
    const auto refusal =
        co_await AwaitAdmission(call.front_end.runtime, charge, added_bytes, /*kernel_bytes=*/0);
    if (refusal) throw Error(*refusal);
  }
  charge.AddByteCount(added_bytes);
  charge.FinishRequest();
}

// The header needs the length of the text, so each part is formatted twice.
Task<BodyParts> SplitLookupReply(HttpCall& call, node::LookupRequest request, node::LookupReply reply) {
  constexpr size_t kListsPerPart = 8;
  BodyParts parts{.part_count = (reply.entries.size() + kListsPerPart - 1) / kListsPerPart};
  parts.format_part = [request = std::move(request), reply = std::move(reply)](size_t index) {
    return FormatJsonLookup(request, reply, index * kListsPerPart, kListsPerPart);
  };
  co_await RunJob(call.front_end.runtime, Pool::kStorage, [&] {
    for (size_t index = 0; index < parts.part_count; ++index)
      parts.byte_count += parts.format_part(index).size();
  });
  co_return parts;
}

Task<HttpReply> LookUpUsers(HttpCall call) {
  FrontEnd& front_end = call.front_end;
  const ClusterConfig& config = front_end.service.GetConfig();
  node::LookupRequest request;
  co_await RunBySize(call, call.argument.size(),
                     [&] { request = ParseJsonLookup(std::move(call.argument), config); });
  request.RaiseMinSnapshot(call.status_snapshot);
  const size_t value_count = request.EstimateReplyBytes(config.k) / sizeof(uint64_t);
  co_await ReserveReply(call, value_count, EstimateLookupStateBytes(request));
  const Duration start_time = front_end.runtime.GetMonotonicTime();
  auto reply = co_await AwaitCallback<node::LookupReply>(
      front_end.runtime, [&](auto callback) { front_end.service.StartLookup(request, std::move(callback)); });
  front_end.lookup_latencies.AddLatency(front_end.runtime.GetMonotonicTime() - start_time);
  front_end.counters.CountUsers(reply);
  if (EstimateJsonBytes(value_count) > front_end.max_buffered_bytes / 4)
    co_return HttpReply{.parts = co_await SplitLookupReply(call, std::move(request), std::move(reply))};
  HttpReply result;
  co_await RunBySize(call, EstimateJsonBytes(value_count),
                     [&] { result.body = FormatJsonLookup(request, reply); });
  co_return result;
}

Task<HttpReply> SearchItems(HttpCall call) {
  FrontEnd& front_end = call.front_end;
  const ClusterConfig& config = front_end.service.GetConfig();
  node::SearchRequest request;
  co_await RunBySize(call, call.argument.size(),
                     [&] { request = ParseJsonSearch(std::move(call.argument), config); });
  request.RaiseMinSnapshot(call.status_snapshot);
  co_await ReserveReply(call, 2 * request.GetCount(config.k));
  const bool with_scores = request.with_scores;
  const auto reply = co_await AwaitCallback<node::LookupReply>(front_end.runtime, [&](auto callback) {
    front_end.service.StartSearch(std::move(request), std::move(callback));
  });
  ++front_end.counters.search_count;
  co_return HttpReply{.body = FormatJsonSearch(reply, with_scores)};
}

Task<HttpReply> WriteChanges(HttpCall call) {
  FrontEnd& front_end = call.front_end;
  pb::WriteRequest request;
  co_await RunBySize(call, call.argument.size(), [&] {
    request = ParseJsonWrite(std::move(call.argument), front_end.service.GetConfig());
  });
  call.charge.SetByteCount(GetPayloadBytes(request));
  call.charge.FinishRequest();
  const auto position = co_await AwaitCallback<uint64_t>(front_end.runtime, [&](auto callback) {
    front_end.service.StartWrite(std::move(request), std::move(callback), call.origin);
  });
  ++front_end.counters.write_count;
  co_return CreateJsonReply({{"position", position}});
}

Task<HttpReply> GetOffset(HttpCall call) {
  const uint64_t offset = co_await call.front_end.service.GetOffset(DecodePercentEscapes(call.argument));
  co_return CreateJsonReply({{"offset", offset}});
}

Task<HttpReply> GetChanges(HttpCall call) {
  const size_t slash = call.argument.find('/');
  if (slash == std::string::npos)
    throw Error(ErrorCode::kInvalid, "the path must be /v1/changes/SNAPSHOT/SHARD");
  const uint64_t snapshot = ParseNumber("the snapshot", call.argument.substr(0, slash));
  const uint32_t shard = ParseNumber("the shard", call.argument.substr(slash + 1), 0, UINT32_MAX);
  const std::string user_ids = co_await call.front_end.service.GetChanges(snapshot, shard);
  const size_t user_count = user_ids.size() / sizeof(uint64_t);
  co_await ReserveReply(call, user_count);
  HttpReply result;
  co_await RunBySize(call, EstimateJsonBytes(user_count),
                     [&] { result.body = FormatJsonChanges(snapshot, user_ids); });
  co_return result;
}

Task<HttpReply> TakeSnapshot(HttpCall call) {
  pb::SnapshotRequest request;
  co_await RunBySize(call, call.argument.size(),
                     [&] { request = ParseJsonSnapshot(std::move(call.argument)); });
  const auto take_snapshot = [&](std::stop_token stop) {
    return call.front_end.service.TakeSnapshot(request, std::move(stop), call.origin);
  };
  co_return CreateJsonReply(ConvertToJson(co_await call.connection.WaitWhileConnected(take_snapshot)));
}

Task<HttpReply> ChangeSettings(HttpCall call) {
  pb::AdminRequest request;
  co_await RunBySize(call, call.argument.size(),
                     [&] { request = ParseJsonSettings(std::move(call.argument)); });
  co_await call.front_end.service.RunAdminAction(request, call.origin);
  if (request.has_reads()) co_return CreateJsonReply({{"reads", FormatReadSetting(request.reads())}});
  co_return CreateJsonReply({{"snapshot_interval_ms", request.snapshot_interval_ms()}});
}

Task<HttpReply> GetSnapshot(HttpCall call) {
  pb::RecordRequest request;
  if (call.argument != "latest") request.set_snapshot(ParseNumber("the snapshot", call.argument));
  co_return CreateJsonReply(ConvertToJson(co_await call.front_end.service.GetRecord(request, {})));
}

Task<HttpReply> WaitForPosition(HttpCall call) {
  pb::RecordRequest request;
  request.set_position(ParseNumber("the position", call.argument));
  request.set_timeout_ms(kDefaultTimeoutMs);
  const auto get_record = [&](std::stop_token stop) {
    return call.front_end.service.GetRecord(request, std::move(stop));
  };
  co_return CreateJsonReply(ConvertToJson(co_await call.connection.WaitWhileConnected(get_record)));
}

template <bool kIsItem>
Task<HttpReply> InspectId(HttpCall call) {
  const uint64_t id = ParseNumber("the ID", call.argument);
  pb::InspectRequest request;
  kIsItem ? request.set_item_id(id) : request.set_user_id(id);
  const pb::InspectReply reply = co_await call.front_end.service.InspectId(request);
  if (!reply.is_present()) co_return CreateErrorReply(404, "ABSENT", fmt::format("ID {} is not stored", id));
  const std::vector<float> vector = CopyArray<float>(reply.vector());
  json::object body{{"id", std::to_string(id)},
                    {"vector", json::array(vector.begin(), vector.end())},
                    {"shard", reply.shard()},
                    {"snapshot", reply.snapshot()}};
  if (kIsItem) {
    body["expire_time_ms"] = reply.has_expire_time_ms() ? json::value(reply.expire_time_ms()) : nullptr;
    body["is_hot"] = reply.is_hot();
    body["labels"] = json::parse(FormatLabelJson(LabelKind::kLabels, reply.labels()));
  } else {
    body["list_length"] = reply.list_length();
    body["ball_score"] = reply.has_ball_score() ? json::value(reply.ball_score()) : nullptr;
    body["filter"] = json::parse(FormatLabelJson(LabelKind::kFilter, reply.filter()));
  }
  co_return CreateJsonReply(body);
}

Task<HttpReply> GetHistory(HttpCall call) {
  pb::HistoryRequest request;
  request.set_count(kDefaultHistoryCount);
  for (std::set<std::string> names; const auto& [name, value] : SplitQuery(call.query)) {
    if (!names.insert(name).second) throw Error(ErrorCode::kInvalid, "{} is given twice", name);
    if (name == "count") {
      request.set_count(ParseNumber(name, value, 1, kMaxHistoryCount));
    } else if (name == "before") {
      request.set_before_snapshot(ParseNumber(name, value));
    } else if (name == "late") {
      request.set_lists_only_late(ParseSwitch(name, value));
    } else {
      throw Error(ErrorCode::kInvalid, "the query parameter is '{}', but must be count, before or late",
                  TruncateText(name));
    }
  }
  co_return CreateJsonReply(ConvertToJson(co_await call.front_end.service.GetHistory(request)));
}

Task<HttpReply> GetStatus(HttpCall call) {
  const pb::ClusterStatus status = co_await call.front_end.service.GetStatus();
  call.status_snapshot = std::max(call.status_snapshot, status.snapshot().snapshot());
  co_return CreateJsonReply(ConvertToJson(status));
}

Task<HttpReply> GetMetrics(HttpCall call) {
  Result<pb::ClusterStatus> status = co_await CatchError(call.front_end.service.GetStatus());
  const node::Readiness readiness = co_await call.front_end.service.GetReadiness();
  co_return HttpReply{200, "text/plain; version=0.0.4",
                      FormatMetrics(call.front_end, readiness, status.IsOk() ? &status.GetValue() : nullptr)};
}

Task<HttpReply> GetLiveness(HttpCall) { co_return HttpReply{200, "text/plain", "ok\n"}; }

// Other parameters are ignored.
bool IsSwitchSet(const std::string& query, std::string_view switch_name) {
  for (const auto& [name, value] : SplitQuery(query)) {
    if (name == switch_name) return ParseSwitch(name, value);
  }
  return false;
}

Task<HttpReply> GetReadiness(HttpCall call) {
  const bool requires_default_lookups = IsSwitchSet(call.query, "default_lookups");
  const bool accepts_standby = IsSwitchSet(call.query, "standby");
  const node::Readiness readiness = co_await call.front_end.service.GetReadiness();
  if (readiness.is_fenced && !accepts_standby)
    co_return HttpReply{503, "text/plain", "not ready: the cluster's reads are not ON\n"};
  if (requires_default_lookups ? readiness.answers_default_lookups : readiness.is_ready)
    co_return HttpReply{200, "text/plain", "ok\n"};
  co_return HttpReply{503, "text/plain", fmt::format("not ready: {}\n", readiness.cause)};
}

Task<HttpReply> GetDashboard(HttpCall) {
  co_return HttpReply{200, "text/html; charset=utf-8", std::string(kDashboard)};
}

Task<HttpReply> GetOpenApi(HttpCall) { co_return HttpReply{.body = std::string(kOpenApi)}; }

constexpr auto kRoutes = std::to_array<HttpRoute>({
    {"POST", "/v1/lookup", Role::kRead, LookUpUsers},
    {"POST", "/v1/search", Role::kRead, SearchItems},
    {"POST", "/v1/write", Role::kWrite, WriteChanges},
    {"POST", "/v1/snapshots", Role::kWrite, TakeSnapshot},
    {"POST", "/v1/settings", Role::kAdmin, ChangeSettings},
    {"GET", "/v1/snapshots/", Role::kRead, GetSnapshot},
    {"GET", "/v1/positions/", Role::kRead, WaitForPosition},
    {"GET", "/v1/changes/", Role::kRead, GetChanges},
    {"GET", "/v1/offsets/", Role::kRead, GetOffset},
    {"GET", "/v1/items/", Role::kRead, InspectId<true>},
    {"GET", "/v1/users/", Role::kRead, InspectId<false>},
    {"GET", "/v1/history", Role::kRead, GetHistory, HttpRoute::kService, /*takes_query=*/true},
    {"GET", "/v1/status", Role::kRead, GetStatus},
    {"GET", "/dashboard", Role::kRead, GetDashboard},
    {"GET", "/openapi.json", Role::kRead, GetOpenApi},
    {"GET", "/metrics", Role::kRead, GetMetrics, HttpRoute::kMonitoring},
    {"GET", "/healthz", Role::kNone, GetLiveness, HttpRoute::kMonitoring},
    {"GET", "/livez", Role::kNone, GetLiveness, HttpRoute::kMonitoring},
    {"GET", "/readyz", Role::kNone, GetReadiness, HttpRoute::kMonitoring},
});

}  // namespace

HttpReply CreateErrorReply(unsigned status, std::string_view code, std::string_view message) {
  return {.status = status, .body = json::serialize(DescribeError(code, message)), .error_code = code};
}

HttpReply CreateErrorReply(const Error& error) {
  const std::string_view code = GetErrorCodeName(error.GetCode());
  json::object body = DescribeError(code, error.what());
  if (error.GetCode() == ErrorCode::kConflict)
    body["error"].as_object()["stored_offset"] = std::strtoull(error.what(), nullptr, 10);
  return {.status = GetHttpStatus(error.GetCode()), .body = json::serialize(body), .error_code = code};
}

Task<std::optional<Error>> AwaitAdmission(Runtime& runtime, BufferCharge& charge, size_t added_bytes,
                                          size_t kernel_bytes) {
  return AwaitCallback<std::optional<Error>>(runtime, [&charge, added_bytes, kernel_bytes](auto callback) {
    charge.WaitForAdmission(added_bytes, kernel_bytes, std::move(callback));
  });
}

const HttpRoute* FindHttpRoute(std::string_view path) {
  const auto route = std::ranges::find_if(kRoutes, [&](const HttpRoute& entry) {
    return entry.path.ends_with('/') ? path.starts_with(entry.path) : path == entry.path;
  });
  return route == kRoutes.end() ? nullptr : &*route;
}

}  // namespace snapknn::server
