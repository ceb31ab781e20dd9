#include "tools/client/channel.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <deque>
#include <random>
#include <thread>

namespace snapknn::client {
namespace {

using Clock = std::chrono::steady_clock;
using WallClock = std::chrono::system_clock;
using std::chrono::milliseconds;

constexpr milliseconds kConnectTimeout = 5s;
constexpr milliseconds kEndpointCheckTimeout = 1s;
constexpr milliseconds kFirstBackoff = 5ms;
constexpr milliseconds kMaxBackoff = 500ms;
constexpr milliseconds kRetryReportDelay = 3s;

void SleepWithJitter(milliseconds backoff) {
  thread_local std::minstd_rand random(std::random_device{}());
  std::this_thread::sleep_for(backoff * std::uniform_real_distribution(0.5, 1.0)(random));
}

}  // namespace

std::optional<uint64_t> ParseUnpublishedNumber(const RespReply& reply) {
  if (reply.type != RespReply::Type::kError) return std::nullopt;
  const std::vector<std::string> parts = absl::StrSplit(reply.text, absl::MaxSplits(' ', 3));
  uint64_t number = 0;
  const bool matches = parts.size() == 4 && parts[0] == "TRYAGAIN" && absl::SimpleAtoi(parts[2], &number) &&
                       parts[3].starts_with("is not published");
  return matches ? std::optional(number) : std::nullopt;
}

ClientChannel::ClientChannel(ClientOptions options) : options_(std::move(options)) {
  if (options_.endpoints.empty())
    throw Error(ErrorCode::kInvalid, "endpoints is empty, but needs at least 1");
}

RespReply ClientChannel::RunCommand(const std::vector<std::string_view>& arguments, const CallOptions& call) {
  std::string command;
  AppendCommand(command, arguments);
  std::optional<Clock::time_point> deadline;
  Clock::time_point report_time = Clock::now() + kRetryReportDelay;
  bool may_be_applied = false;
  // The monotonic clock stops while the machine is suspended, and the wall clock may be set back.
  Clock::time_point resend_deadline = Clock::time_point::max();
  WallClock::time_point wall_resend_deadline = options_.resend_deadline;
  const std::function<void()> check_token_age = [&] {
    if (Clock::now() >= resend_deadline || WallClock::now() >= wall_resend_deadline)
      throw Error(ErrorCode::kInvalid, "the cluster may have forgotten the token of an earlier attempt");
  };
  milliseconds backoff = kFirstBackoff;
  milliseconds request_timeout = options_.request_timeout;

  for (size_t attempt_count = 1;; ++attempt_count) {
    const Clock::time_point start_time = Clock::now();
    const WallClock::time_point wall_start_time = WallClock::now();
    bool is_sent = false;
    try {
      if (!connection_) Connect();
      check_token_age();
      is_sent = true;
      RespReply reply;
      // This process may be suspended after any check, but a node refuses a command that pauses long.
      const bool is_resend = wall_resend_deadline != WallClock::time_point::max();
      RunOperation(ExchangeCommand(command, is_resend ? check_token_age : nullptr, reply), request_timeout);
      if (!(call.returns_unpublished && ParseUnpublishedNumber(reply))) reply.ThrowIfError();
      return reply;
    } catch (const Error& error) {
      const ErrorCode code = error.GetCode();
      // A refused connection or request says nothing about the earlier attempts.
      if (code == ErrorCode::kInvalid && may_be_applied)
        throw Error(ErrorCode::kUnknown, "KNN.WRITE cannot be retried: {}", error.what());
      if (code == ErrorCode::kInvalid || code == ErrorCode::kGone || code == ErrorCode::kConflict) throw;
      may_be_applied |= is_sent && code != ErrorCode::kBusy && arguments.front() == "KNN.WRITE";
      if (call.doubles_request_timeout && is_sent && Clock::now() - start_time >= request_timeout)
        request_timeout *= 2;
      if (!deadline) deadline = Clock::now() + call.retry_timeout.value_or(options_.retry_timeout);
      if (may_be_applied) {
        resend_deadline = std::min(resend_deadline, start_time + options_.unknown_write_retry_timeout);
        wall_resend_deadline =
            std::min(wall_resend_deadline, wall_start_time + options_.unknown_write_retry_timeout);
        deadline = std::min(*deadline, resend_deadline);
      }
      if (Clock::now() >= *deadline) {
        // A node that replies BUSY works, so it may get the next call.
        if (code != ErrorCode::kBusy) AdvanceEndpoint();
        throw Error(may_be_applied ? ErrorCode::kUnknown : code, "{} failed after {} attempts: {}",
                    arguments.front(), attempt_count, error.what());
      }
      if (options_.report_retries && Clock::now() >= report_time) {
        report_time = Clock::time_point::max();
        options_.report_retries(fmt::format(
            "retrying {} for up to {} s: {}", arguments.front(),
            std::chrono::ceil<std::chrono::seconds>(*deadline - Clock::now()).count(), error.what()));
      }
    }
    AdvanceEndpoint();
    SleepWithJitter(backoff);
    backoff = std::min(2 * backoff, kMaxBackoff);
  }
}

void ClientChannel::CheckEndpoints() {
  if (options_.endpoints.size() == 1) return;
  std::optional<Error> refusal;
  const auto record_refusal = [&refusal](std::exception_ptr failure) {
    try {
      if (failure) std::rethrow_exception(failure);
    } catch (const Error& error) {
      if (error.GetCode() == ErrorCode::kInvalid) refusal = error;
    }
  };
  std::deque<ClientConnection> connections;
  for (const std::string& endpoint : options_.endpoints) {
    connections.emplace_back(event_loop_.get_executor(), endpoint, options_);
    boost::asio::co_spawn(event_loop_, connections.back().Connect(), record_refusal);
  }
  event_loop_.restart();
  event_loop_.run_for(kEndpointCheckTimeout);
  for (ClientConnection& connection : connections) connection.Close();
  event_loop_.restart();
  event_loop_.run();
  if (refusal) throw Error(*refusal);
}

void ClientChannel::AdvanceEndpoint() {
  connection_.reset();  // Behind a load balancer, only a new connection reaches another node.
  endpoint_index_ = (endpoint_index_ + 1) % options_.endpoints.size();
}

void ClientChannel::Connect() {
  connection_ = std::make_unique<ClientConnection>(event_loop_.get_executor(),
                                                   options_.endpoints[endpoint_index_], options_);
  RunOperation(connection_->OpenSession(), std::min(kConnectTimeout, options_.request_timeout));
  RunOperation(connection_->CheckClusterId(), options_.request_timeout);
}

Task<> ClientChannel::ExchangeCommand(std::string_view command, std::function<void()> before_last_byte,
                                      RespReply& reply) {
  if (before_last_byte) {
    co_await connection_->Send(command.substr(0, command.size() - 1));
    command.remove_prefix(command.size() - 1);
    before_last_byte();
  }
  co_await connection_->Send(command);
  reply = co_await connection_->Receive();
}

void ClientChannel::RunOperation(Task<> operation, milliseconds timeout) {
  std::optional<std::exception_ptr> outcome;
  boost::asio::co_spawn(event_loop_, std::move(operation),
                        [&outcome](std::exception_ptr failure) { outcome = failure; });
  event_loop_.restart();
  event_loop_.run_for(timeout);
  if (!outcome) {
    connection_->Close();
    event_loop_.restart();
    event_loop_.run();
    outcome = std::make_exception_ptr(Error(ErrorCode::kUnreachable, "{} did not answer within {} ms",
                                            options_.endpoints[endpoint_index_], timeout.count()));
  }
  if (!*outcome) return;
  connection_.reset();
  std::rethrow_exception(*outcome);
}

}  // namespace snapknn::client
