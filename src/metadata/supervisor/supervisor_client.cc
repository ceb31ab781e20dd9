#include "metadata/supervisor/supervisor_client.h"

#include <absl/strings/str_join.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include "metadata/etcd_files/raft_log.h"
#include "protocol/release.h"

namespace snapknn::metadata {
namespace {

namespace http = boost::beast::http;

// A connection that was idle for longer may have been closed by the other side.
constexpr Duration kMaxIdleTime = 5s;

// Returns a state of version 0 if the reply is not a MemberState. Throws Error(kUnreachable).
Task<MemberState> FetchMemberState(HttpConnection& connection, Duration timeout) {
  const HttpResponse response = co_await connection.SendRequest({http::verb::get, "/state", 11}, timeout);
  MemberState state;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  if (!google::protobuf::util::JsonStringToMessage(response.body(), &state, options).ok()) state.Clear();
  co_return state;
}

VersionRange GetProtocolVersions(const MemberState& state) {
  return {state.min_version() == 0 ? state.version() : std::min(state.min_version(), state.version()),
          state.version()};
}

}  // namespace

Task<> RequireServingMember(HttpConnection& connection, Duration timeout) {
  const MemberState state = co_await FetchMemberState(connection, timeout);
  if (state.phase() == MemberState::SERVING) co_return;
  throw Error(ErrorCode::kTryAgain, "its phase is {}{}{}", MemberState::Phase_Name(state.phase()),
              state.obstacle().empty() ? "" : ": ", state.obstacle());
}

SupervisorClient::SupervisorClient(Runtime& runtime, const MemberState& self, boost::asio::ssl::context* tls)
    : runtime_(runtime), self_(self), tls_(tls), peers_(self.members_size()), poll_ended_(runtime) {}

Task<ClusterView> SupervisorClient::PollMembers(Duration timeout) {
  const auto view = std::make_shared<ClusterView>(ClusterView{.member_count = peers_.size()});
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (std::exchange(peers_[index].is_polling, true)) continue;
    SpawnTask(runtime_, [this, index, timeout, view] { return PollPeer(index, timeout, view); });
  }
  co_await poll_ended_.WaitUntil([&] { return std::ranges::none_of(peers_, &Peer::is_polling); },
                                 timeout / 20);
  co_await poll_ended_.WaitUntil([&] {
    return std::ranges::none_of(peers_,
                                [](const Peer& peer) { return peer.is_polling && peer.last_error.empty(); });
  });
  std::ranges::sort(view->states, {}, &MemberState::address);
  co_return *view;
}

Duration SupervisorClient::GetMajorityPollDuration() const {
  std::vector<Duration> durations;
  for (const Peer& peer : peers_) {
    if (peer.last_error.empty()) durations.push_back(peer.last_poll_duration);
  }
  std::ranges::sort(durations);
  return durations.size() > peers_.size() / 2 ? durations[peers_.size() / 2] : Duration{};
}

Task<> SupervisorClient::PollPeer(size_t index, Duration timeout, std::shared_ptr<ClusterView> view) {
  Peer& peer = peers_[index];
  const Duration now = runtime_.GetMonotonicTime();
  if (now - std::exchange(peer.last_poll_time, now) > kMaxIdleTime) peer.connection.reset();
  try {
    MemberState state = co_await FetchState(index, timeout);
    view->states.push_back(std::move(state));
    peer.last_error.clear();
    peer.last_poll_duration = runtime_.GetMonotonicTime() - now;
  } catch (const Error& error) {
    peer.connection.reset();
    if (std::exchange(peer.last_error, error.what()) != error.what()) {
      spdlog::warn("cannot poll member {}", error.what());
    }
  }
  peer.is_polling = false;
  poll_ended_.NotifyAll();
}

Task<MemberState> SupervisorClient::FetchState(size_t index, Duration timeout) {
  const std::string& address = self_.members(index);
  if (address == self_.address()) co_return self_;
  auto& connection = peers_[index].connection;
  if (!connection) {
    connection = std::make_unique<HttpConnection>(runtime_.GetExecutor(), net::ParseAddress(address), tls_);
  }
  MemberState state = co_await FetchMemberState(*connection, timeout);
  if (!GetProtocolVersions(state).Overlaps(GetProtocolVersions(self_))) {
    throw Error(ErrorCode::kInvalid, "{}: it is not a supervisor of protocol version {}{}", address,
                self_.min_version(),
                self_.version() > self_.min_version() ? fmt::format(" to {}", self_.version()) : "");
  }
  if (state.address() != address || !std::ranges::equal(state.members(), self_.members())) {
    throw Error(ErrorCode::kInvalid, "{}: it is {} with --members {}, but this member has --members {}",
                address, state.address(), absl::StrJoin(state.members(), ","),
                absl::StrJoin(self_.members(), ","));
  }
  co_return state;
}

Task<RaftLog> SupervisorClient::DownloadLog(std::string address, uint64_t replica_id, Duration timeout) {
  HttpConnection connection(runtime_.GetExecutor(), net::ParseAddress(address), tls_);
  co_return ParseRaftLog(
      co_await connection.DownloadBytes(fmt::format("/replicas/{:x}/log", replica_id), timeout));
}

Task<> SupervisorClient::DownloadDatabase(RecoveryPlan plan, std::filesystem::path path, Duration timeout) {
  HttpConnection connection(runtime_.GetExecutor(), net::ParseAddress(plan.source_address()), tls_);
  co_await connection.DownloadFile(fmt::format("/replicas/{:x}/database", plan.source_replica_id()), path,
                                   timeout);
}

}  // namespace snapknn::metadata
