#include "metadata/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "metadata/commit_witness.h"
#include "metadata/http_connection.h"

namespace snapknn::metadata {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxIdleConnectionsPerMember = 2;

// The gRPC status codes that another member would return too.
enum StatusCode : int64_t { kInvalidArgument = 3, kNotFound = 5, kFailedPrecondition = 9, kOutOfRange = 11 };

// Returns the final outcome of a call. Throws Error(kUnreachable) if another attempt may succeed.
Result<json::object> ParseResponse(const net::Address& address, const HttpResponse& response) {
  boost::system::error_code parse_error;
  json::value body = json::parse(response.body(), parse_error);
  json::object* message = body.if_object();
  if (message != nullptr && response.result() == http::status::ok) return std::move(*message);

  const json::value* field = message != nullptr ? message->if_contains("code") : nullptr;
  const int64_t code = field != nullptr && field->is_int64() ? field->get_int64() : 0;
  Error error(code == kInvalidArgument ? ErrorCode::kInvalid : ErrorCode::kUnreachable,
              "{}: status {}: {:.500}", net::FormatAddress(address), response.result_int(),
              code != 0 ? json::serialize((*message)["message"]) : response.body());
  if (code == kInvalidArgument || code == kNotFound || code == kFailedPrecondition || code == kOutOfRange) {
    return error;
  }
  throw Error(error);
}

Task<> AnswerWitnessQuery(const HttpResponse& response, CommitWitness& witness, HttpConnection& connection,
                          Duration timeout) {
  std::string bytes;
  WitnessQuery query;
  if (!absl::Base64Unescape(std::string(response[kWitnessQueryHeader]), &bytes) || bytes.empty() ||
      !query.ParseFromString(bytes)) {
    co_return;
  }
  HttpRequest request(http::verb::post, kWitnessReportPath, 11,
                      witness.AnswerQuery(query).SerializeAsString());
  co_await connection.SendRequest(std::move(request), timeout);
}

}  // namespace

struct EtcdClient::Members {
  struct Member {
    net::Address address;
    std::vector<std::shared_ptr<HttpConnection>> idle_connections;
  };

  std::shared_ptr<HttpConnection> TakeConnection(size_t index) {
    auto& idle_connections = list[index].idle_connections;
    if (idle_connections.empty()) return std::make_shared<HttpConnection>(executor, list[index].address, tls);
    auto connection = std::move(idle_connections.back());
    idle_connections.pop_back();
    return connection;
  }

  asio::any_io_executor executor;
  asio::ssl::context* tls;
  CommitWitness* witness;
  std::vector<Member> list;
  size_t preferred_index = 0;
};

struct EtcdClient::Call {
  static Task<> RunAttempt(std::shared_ptr<Call> call, size_t member_index) {
    if (call->is_finished) co_return;
    Members::Member& member = call->members->list[member_index];
    const auto connection = call->members->TakeConnection(member_index);
    call->active_connections.insert(connection);
    try {
      const HttpResponse response = co_await connection->SendRequest(call->request, call->options.timeout);
      if (call->is_finished) co_return;
      if (CommitWitness* witness = call->members->witness;
          witness != nullptr && response.result() == http::status::service_unavailable) {
        co_await AnswerWitnessQuery(response, *witness, *connection, call->options.timeout);
      }
      Result<json::object> outcome = ParseResponse(member.address, response);
      if (outcome.IsOk() && call->options.validate_response != nullptr) {
        try {
          call->options.validate_response(outcome.GetValue());
        } catch (const Error& error) {
          spdlog::error("metadata member {}: {}", net::FormatAddress(member.address), error.what());
          throw;
        }
      }
      if (response.keep_alive() && member.idle_connections.size() < kMaxIdleConnectionsPerMember) {
        member.idle_connections.push_back(connection);
      }
      call->active_connections.erase(connection);
      if (outcome.IsOk() && !call->CountResponse(member_index, outcome.GetValue())) {
        const std::string& key = call->agreement_keys[member_index];
        call->errors[member_index] =
            fmt::format("{}: it has answered{}{}, but {} members must", net::FormatAddress(member.address),
                        key.empty() ? "" : " for ", key, call->options.min_response_count);
        call->wakeup.cancel();
        co_return;
      }
      call->outcome = std::move(outcome);
      call->members->preferred_index = member_index;
      call->Finish();
    } catch (const Error& error) {
      call->active_connections.erase(connection);
      if (call->is_finished) co_return;
      member.idle_connections.clear();
      call->errors[member_index] = error.what();
      call->wakeup.cancel();
    }
  }

  // Returns whether the call has enough responses with this one.
  bool CountResponse(size_t member_index, const json::object& response) {
    const std::optional<std::string> key =
        options.get_agreement_key != nullptr ? options.get_agreement_key(response) : "";
    if (!key) return true;
    agreement_keys[member_index] = *key;
    const size_t count =
        std::ranges::count_if(agreement_keys, [&](const auto& entry) { return entry.second == *key; });
    return count >= options.min_response_count;
  }

  void Finish() {
    is_finished = true;
    for (const auto& connection : active_connections) connection->Close();
    wakeup.cancel();
  }

  // Returns at `time`, or earlier once an attempt has ended.
  Task<> WaitForAttempt(Clock::time_point time) {
    wakeup.expires_at(time);
    co_await wakeup.async_wait(asio::as_tuple(asio::use_awaitable));
  }

  std::shared_ptr<Members> members;
  HttpRequest request;
  EtcdCallOptions options;
  asio::steady_timer wakeup;
  std::set<std::shared_ptr<HttpConnection>> active_connections;
  std::map<size_t, std::string> agreement_keys;  // By member index, of its last valid response.
  std::map<size_t, std::string> errors;          // By member index.
  std::optional<Result<json::object>> outcome;
  bool is_finished = false;
};

EtcdClient::EtcdClient(asio::any_io_executor executor, const std::vector<std::string>& endpoints,
                       asio::ssl::context* tls, CommitWitness* witness)
    : members_(new Members{std::move(executor), tls, witness}) {
  if (endpoints.empty()) throw Error(ErrorCode::kInvalid, "the list of metadata endpoints is empty");
  for (const std::string& endpoint : endpoints) members_->list.push_back({net::ParseAddress(endpoint)});
  members_->preferred_index = std::random_device()() % endpoints.size();
}

void EtcdClient::SkipPreferredMember() {
  members_->preferred_index = (members_->preferred_index + 1) % members_->list.size();
}

Task<json::object> EtcdClient::CallMethod(std::string path, json::object request, EtcdCallOptions options) {
  const std::shared_ptr<Call> call(new Call{members_,
                                            {http::verb::post, path, 11, json::serialize(request)},
                                            options,
                                            asio::steady_timer(members_->executor)});
  if (options.requires_leader) call->request.set("Grpc-Metadata-hasleader", "true");
  if (members_->witness != nullptr && members_->witness->GetDirectoryClusterId() != 0)
    call->request.set(kClusterIdHeader, std::to_string(members_->witness->GetDirectoryClusterId()));

  const Clock::time_point deadline = Clock::now() + options.timeout;
  const size_t member_count = members_->list.size();
  const size_t first_index = members_->preferred_index;
  const auto can_wait_until = [&](Clock::time_point time) {
    return !call->is_finished && Clock::now() < std::min(time, deadline);
  };
  for (size_t attempt = 0; attempt < options.max_attempt_count && can_wait_until(deadline); ++attempt) {
    const size_t index = (first_index + attempt) % member_count;
    call->errors[index].clear();
    asio::co_spawn(call->members->executor, Call::RunAttempt(call, index), asio::detached);
    if (options.is_broadcast && (attempt + 1) % member_count != 0) continue;
    // Each pass doubles the delay, so that an overloaded etcd receives few duplicates.
    const size_t pass = std::min<size_t>(attempt / member_count, 1);
    const Clock::time_point hedge_time = Clock::now() + options.hedge_delay * (1 << pass);
    while (call->errors[index].empty() && can_wait_until(hedge_time)) {
      co_await call->WaitForAttempt(std::min(hedge_time, deadline));
    }
    if (call->errors[index].empty() || (attempt + 1) % member_count != 0) continue;
    const Clock::time_point retry_time = Clock::now() + options.retry_delay;
    while (can_wait_until(retry_time)) co_await call->WaitForAttempt(std::min(retry_time, deadline));
  }
  call->Finish();
  if (call->outcome) co_return std::move(call->outcome->GetValue());

  std::vector<std::string> causes;
  for (const auto& [index, error] : call->errors) {
    causes.push_back(error.empty() ? net::FormatAddress(call->members->list[index].address) + ": timeout"
                                   : error);
  }
  throw Error(ErrorCode::kUnreachable, "etcd did not answer {} ({})", path, absl::StrJoin(causes, "; "));
}

std::string_view GetStringField(const json::object& message, std::string_view name) {
  const json::value* field = message.if_contains(name);
  return field != nullptr && field->is_string() ? std::string_view(field->get_string()) : "";
}

uint64_t GetIntegerField(const json::object& message, std::string_view name) {
  uint64_t value = 0;
  return absl::SimpleAtoi(std::string(GetStringField(message, name)), &value) ? value : 0;
}

bool GetBooleanField(const json::object& message, std::string_view name) {
  const json::value* field = message.if_contains(name);
  return field != nullptr && *field == true;
}

std::string GetBytesField(const json::object& message, std::string_view name) {
  const std::string_view text = GetStringField(message, name);
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
    throw Error(ErrorCode::kUnreachable, "field '{}' of etcd's response is not Base64", name);
  }
  return bytes;
}

const json::object& GetMessageField(const json::object& message, std::string_view name) {
  static const json::object kEmpty;
  const json::value* field = message.if_contains(name);
  return field != nullptr && field->is_object() ? field->get_object() : kEmpty;
}

const json::array& GetRepeatedField(const json::object& message, std::string_view name) {
  static const json::array kEmpty;
  const json::value* field = message.if_contains(name);
  return field != nullptr && field->is_array() ? field->get_array() : kEmpty;
}

std::string EncodeBytes(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

uint64_t GetRevision(const json::object& response) {
  return GetIntegerField(GetMessageField(response, "header"), "revision");
}

std::string GetPrefixEnd(std::string prefix) {
  ++prefix.back();
  return prefix;
}

}  // namespace snapknn::metadata
