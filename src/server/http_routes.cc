#include "server/http_routes.h"

#include <fmt/compile.h>

#include <boost/json/serialize.hpp>

#include "base/bytes.h"
#include "server/command_arguments.h"
#include "server/json.h"
#include "server/json_requests.h"
#include "server/metrics.h"

namespace snapknn::server {
namespace {

namespace json = boost::json;
using namespace std::string_view_literals;

constexpr std::string_view kDashboard =
#include "dashboard.html.inc"
    ;
constexpr std::string_view kOpenApi =
#include "openapi.json.inc"
    ;

HttpReply CreateJsonReply(const json::object& body, unsigned status = 200) {
  return {.status = status, .body = json::serialize(body)};
}

// A large body would stall the event loop, and with it every lookup.
Task<> RunBySize(FrontEnd& front_end, size_t byte_count, std::function<void()> job) {
  if (byte_count < (16 << 10)) co_return job();
  co_await RunJob(front_end.runtime, Pool::kStorage, std::move(job));
}

// Writes the text directly, since a JSON tree of the IDs would cost more than the rest of the request.
void AppendEntry(fmt::memory_buffer& text, uint64_t user_id, const node::LookupEntry& entry,
                 bool with_scores) {
  if (!entry.is_present) return text.append("null"sv);
  fmt::format_to(fmt::appender(text), FMT_COMPILE(R"({{"user":"{}","items":[)"), user_id);
  for (size_t rank = 0; rank < entry.ids.size() / sizeof(uint64_t); ++rank) {
    if (rank > 0) text.push_back(',');
    fmt::format_to(fmt::appender(text), FMT_COMPILE(R"("{}")"), LoadValue<uint64_t>(entry.ids, rank));
  }
  text.push_back(']');
  if (with_scores) {
    const std::vector<double> scores = CopyArray<double>(entry.scores);
    text.append(R"(,"scores":)" + json::serialize(json::array(scores.begin(), scores.end())));
  }
  text.push_back('}');
}

Task<HttpReply> LookUpUsers(FrontEnd& front_end, std::string body) {
  const uint32_t k = front_end.service.GetConfig().k;
  node::LookupRequest request;
  co_await RunBySize(front_end, body.size(), [&] { request = ParseJsonLookup(body, k); });
  const Duration start_time = front_end.runtime.GetMonotonicTime();
  const auto reply =
      co_await AwaitCallback<node::LookupReply>(front_end.runtime, [&](Callback<node::LookupReply> callback) {
        front_end.service.StartLookup(request, std::move(callback));
      });
  front_end.lookup_latencies.AddLatency(front_end.runtime.GetMonotonicTime() - start_time);
  HttpReply result;
  co_await RunBySize(front_end, reply.entries.size() * k * 20, [&] {
    fmt::memory_buffer text;
    fmt::format_to(fmt::appender(text), FMT_COMPILE(R"({{"snapshot":{},"cutoff_time_ms":{},"lists":[)"),
                   reply.snapshot, reply.cutoff_time_ms);
    for (size_t index = 0; index < reply.entries.size(); ++index) {
      if (index > 0) text.push_back(',');
      AppendEntry(text, request.user_ids[index], reply.entries[index], request.with_scores);
    }
    text.append("]}"sv);
    result.body = fmt::to_string(text);
  });
  co_return result;
}

Task<HttpReply> WriteChanges(FrontEnd& front_end, std::string body) {
  pb::WriteRequest request;
  co_await RunBySize(front_end, body.size(),
                     [&] { request = ParseJsonWrite(body, front_end.service.GetConfig()); });
  const auto position = co_await AwaitCallback<uint64_t>(front_end.runtime, [&](Callback<uint64_t> callback) {
    front_end.service.StartWrite(std::move(request), std::move(callback));
  });
  co_return CreateJsonReply({{"position", position}});
}

Task<HttpReply> TakeSnapshot(FrontEnd& front_end, std::string body) {
  pb::SnapshotRequest request;
  co_await RunBySize(front_end, body.size(), [&] { request = ParseJsonSnapshot(body); });
  co_return CreateJsonReply(ConvertToJson(co_await front_end.service.TakeSnapshot(request, {})));
}

Task<HttpReply> GetSnapshot(FrontEnd& front_end, std::string number) {
  pb::RecordRequest request;
  if (number != "latest") request.set_snapshot(ParseNumber("the snapshot", number));
  co_return CreateJsonReply(ConvertToJson(co_await front_end.service.GetRecord(request, {})));
}

Task<HttpReply> WaitForPosition(FrontEnd& front_end, std::string position) {
  pb::RecordRequest request;
  request.set_position(ParseNumber("the position", position));
  request.set_timeout_ms(kDefaultTimeoutMs);
  co_return CreateJsonReply(ConvertToJson(co_await front_end.service.GetRecord(request, {})));
}

template <bool kIsItem>
Task<HttpReply> InspectId(FrontEnd& front_end, std::string text) {
  const uint64_t id = ParseNumber("the ID", text);
  pb::InspectRequest request;
  kIsItem ? request.set_item_id(id) : request.set_user_id(id);
  const pb::InspectReply reply = co_await front_end.service.InspectId(request);
  if (!reply.is_present()) co_return CreateErrorReply(404, "ABSENT", fmt::format("ID {} is not stored", id));
  const std::vector<float> vector = CopyArray<float>(reply.vector());
  json::object body{{"id", std::to_string(id)},
                    {"vector", json::array(vector.begin(), vector.end())},
                    {"shard", reply.shard()}};
  if (kIsItem) {
    body["expire_time_ms"] = reply.has_expire_time_ms() ? json::value(reply.expire_time_ms()) : nullptr;
    body["is_hot"] = reply.is_hot();
  } else {
    body["list_length"] = reply.list_length();
    body["ball_score"] = reply.has_ball_score() ? json::value(reply.ball_score()) : nullptr;
  }
  co_return CreateJsonReply(body);
}

Task<HttpReply> GetStatus(FrontEnd& front_end, std::string) {
  co_return CreateJsonReply(ConvertToJson(co_await front_end.service.GetStatus()));
}

Task<HttpReply> GetMetrics(FrontEnd& front_end, std::string) {
  Result<pb::ClusterStatus> status = co_await CatchError(front_end.service.GetStatus());
  co_return HttpReply{200, "text/plain; version=0.0.4",
                      FormatMetrics(front_end, status.IsOk() ? &status.GetValue() : nullptr)};
}

Task<HttpReply> GetLiveness(FrontEnd&, std::string) { co_return HttpReply{200, "text/plain", "ok\n"}; }

Task<HttpReply> GetReadiness(FrontEnd& front_end, std::string) {
  co_return front_end.service.IsReady() ? HttpReply{200, "text/plain", "ok\n"}
                                        : HttpReply{503, "text/plain", "not ready\n"};
}

Task<HttpReply> GetDashboard(FrontEnd&, std::string) {
  co_return HttpReply{200, "text/html; charset=utf-8", std::string(kDashboard)};
}

Task<HttpReply> GetOpenApi(FrontEnd&, std::string) { co_return HttpReply{.body = std::string(kOpenApi)}; }

constexpr auto kRoutes = std::to_array<HttpRoute>({
    {"POST", "/v1/lookup", Role::kRead, LookUpUsers},
    {"POST", "/v1/write", Role::kWrite, WriteChanges},
    {"POST", "/v1/snapshots", Role::kWrite, TakeSnapshot},
    {"GET", "/v1/snapshots/", Role::kRead, GetSnapshot},
    {"GET", "/v1/positions/", Role::kRead, WaitForPosition},
    {"GET", "/v1/items/", Role::kRead, InspectId<true>},
    {"GET", "/v1/users/", Role::kRead, InspectId<false>},
    {"GET", "/v1/status", Role::kRead, GetStatus},
    {"GET", "/metrics", Role::kRead, GetMetrics},
    {"GET", "/dashboard", Role::kRead, GetDashboard},
    {"GET", "/openapi.json", Role::kRead, GetOpenApi},
    {"GET", "/healthz", Role::kNone, GetLiveness},
    {"GET", "/livez", Role::kNone, GetLiveness},
    {"GET", "/readyz", Role::kNone, GetReadiness},
});

}  // namespace

HttpReply CreateErrorReply(unsigned status, std::string_view code, std::string_view message) {
  // The message may quote a client's bytes, which need not be UTF-8.
  std::string text(message);
  std::ranges::replace_if(text, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return CreateJsonReply({{"error", json::object{{"code", code}, {"message", text}}}}, status);
}

const HttpRoute* FindHttpRoute(std::string_view method, std::string_view path) {
  const auto route = std::ranges::find_if(kRoutes, [&](const HttpRoute& entry) {
    return entry.method == method &&
           (entry.path.ends_with('/') ? path.starts_with(entry.path) : path == entry.path);
  });
  return route == kRoutes.end() ? nullptr : &*route;
}

Task<HttpReply> RunHttpRoute(FrontEnd& front_end, const HttpRoute& route, std::string path,
                             std::string body) {
  Result<HttpReply> reply = co_await CatchError(
      route.run(front_end, route.path.ends_with('/') ? path.substr(route.path.size()) : std::move(body)));
  if (reply.IsOk()) co_return std::move(reply.GetValue());
  const ErrorCode code = reply.GetError().GetCode();
  const unsigned status = code == ErrorCode::kInvalid ? 400
                          : code == ErrorCode::kGone  ? 410
                          : code == ErrorCode::kBusy  ? 429
                                                      : 503;
  co_return CreateErrorReply(status, GetErrorCodeName(code), reply.GetError().what());
}

}  // namespace snapknn::server
