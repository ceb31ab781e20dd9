#include "metadata/supervisor.h"

#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>

#include "base/system_runtime.h"
#include "metadata/etcd_membership.h"
#include "metadata/etcd_process.h"
#include "metadata/raft_log.h"
#include "metadata/supervisor_client.h"
#include "metadata/supervisor_server.h"
#include "net/tls.h"

namespace snapknn::metadata {
namespace {

namespace asio = boost::asio;

constexpr uint32_t kProtocolVersion = 1;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kSessionRetryDelay = 50ms;
constexpr Duration kSpacePollInterval = 5s;
constexpr int kMaxBackoffExponent = 6;

// In election timeouts. No timeout affects safety.
constexpr int kCallTimeoutFactor = 2;
constexpr int kElectionWaitFactor = 5;  // Several elections.
constexpr int kStallTimeoutFactor = 25;

MemberState CreateInitialState(const SupervisorConfig& config) {
  MemberState state;
  state.set_version(kProtocolVersion);
  state.set_address(GetAdvertisedAddress(config, config.supervisor_address));
  state.mutable_members()->Assign(config.members.begin(), config.members.end());
  std::ranges::sort(*state.mutable_members());
  state.set_client_endpoint(GetAdvertisedAddress(config, config.client_address));
  state.set_peer_url(FormatEtcdUrl(config, GetAdvertisedAddress(config, config.peer_address)));
  return state;
}

std::string GetLocalEndpoint(net::Address address) {
  if (net::IsWildcardHost(address.host)) address.host = address.host == "0.0.0.0" ? "127.0.0.1" : "::1";
  return net::FormatAddress(address);
}

// A session is one pass from WAITING to the end of one etcd process.
class Supervisor {
 public:
  Supervisor(const SupervisorConfig& config, Runtime& runtime, MemberDirectory& directory,
             asio::ssl::context* tls)
      : config_(config),
        runtime_(runtime),
        directory_(directory),
        tls_(tls),
        state_(CreateInitialState(config)),
        peers_(runtime, state_, tls),
        own_etcd_(runtime.GetExecutor(), {GetLocalEndpoint(config.client_address)}, tls) {}

  const MemberState& GetState() const { return state_; }

  Task<> RunSessions() {
    while (true) {
      try {
        BeginSession();
        co_await WaitForCluster();
        co_await MonitorEtcd();
      } catch (const std::exception& error) {
        spdlog::error("{}", error.what());
      }
      etcd_.reset();
      state_.set_phase(MemberState::STOPPED);
      co_await SleepFor(runtime_, kSessionRetryDelay * GetBackoffFactor());
      ++failed_session_count_;
    }
  }

  void RequestExit() {
    if (etcd_) etcd_->RequestExit();
  }

 private:
  void BeginSession() {
    learner_.reset();
    state_.clear_plan();
    state_.clear_disk();
    *state_.mutable_disk() = directory_.InspectReplicas();
    state_.set_recovery_term(directory_.GetRecoveryTerm());
    state_.set_session_id(CreateId());
    state_.set_phase(MemberState::WAITING);
    spdlog::info("waiting for the other members; the log on this disk ends at term {}, index {}",
                 state_.disk().position().term(), state_.disk().position().index());
  }

  // Returns once etcd has been started.
  Task<> WaitForCluster() {
    const Duration start_time = runtime_.GetMonotonicTime();
    std::string last_obstacle;
    for (ClusterView previous_view{.member_count = config_.members.size()};;) {
      ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
      if (const RecoveryPlan* plan = FindOwnPlan(view, state_)) co_return co_await StartFromPlan(*plan);

      std::optional<std::string> obstacle = FindRecoveryObstacle(view);
      if (const auto endpoints = ListServingEndpoints(view); !endpoints.empty()) {
        EtcdClient cluster(runtime_.GetExecutor(), endpoints, tls_);
        auto learner = co_await CatchError(ReplaceWithLearner(cluster, state_, view, GetCallOptions()));
        if (learner.IsOk()) co_return StartAsLearner(learner.GetValue());
        obstacle = learner.GetError().what();
      } else if (!obstacle) {
        RaiseRecoveryTerm(GetRecoveryTerm(view));
        // A recovery needs every member anyway, so the first one always writes the plan.
        if (state_.address() == state_.members(0)) {
          if (auto plan = CreateRecoveryPlan(previous_view, view, CreateId())) {
            co_return co_await StartFromPlan(*plan);
          }
        }
      }
      if (obstacle && std::exchange(last_obstacle, *obstacle) != *obstacle) {
        spdlog::info("cannot rejoin a quorum or recover yet: {}", *obstacle);
      }
      previous_view = std::move(view);
      co_await SleepFor(runtime_, obstacle ? GetPollInterval(start_time) : kMinPollInterval);
    }
  }

  void RaiseRecoveryTerm(uint64_t term) {
    if (term <= state_.recovery_term()) return;
    directory_.SetRecoveryTerm(term);
    state_.set_recovery_term(term);
  }

  Task<> StartFromPlan(RecoveryPlan plan) {
    state_.set_phase(MemberState::STARTING);
    *state_.mutable_plan() = plan;
    const std::filesystem::path database_path = directory_.BeginReplica();
    RaftLog log;
    if (plan.source_replica_id() == 0) {
      spdlog::info("no member has data: creating an empty cluster");
    } else {
      log = co_await peers_.DownloadLog(plan, GetStallTimeout());
      spdlog::info("recovering at term {} from the log of {}, which ends at term {}, index {}", plan.term(),
                   plan.source_address(), GetLastPosition(log).term(), GetLastPosition(log).index());
    }
    AppendMembershipChange(log, plan);
    if (plan.source_replica_id() != 0 && !ReuseOwnDatabase(log, database_path))
      co_await peers_.DownloadDatabase(plan, database_path, GetStallTimeout());
    StartEtcd(log, state_.session_id(), plan.cluster_id());
  }

  // etcd's database has no checksums, so copying the source's would spread its corruption to every member.
  // On success, `log` starts at this member's own snapshot, which its database covers.
  bool ReuseOwnDatabase(RaftLog& log, const std::filesystem::path& database_path) {
    if (state_.disk().replica_id() == 0) return false;
    const std::filesystem::path replica_path = directory_.GetReplicaPath(state_.disk().replica_id());
    RaftLog own_log = ReadRaftLog(replica_path);
    if (!ExtendPrefix(own_log, log)) return false;
    const std::filesystem::path own_database_path = GetDatabasePath(replica_path, own_log);
    if (std::filesystem::exists(own_database_path))
      std::filesystem::copy_file(own_database_path, database_path);
    log = std::move(own_log);
    return true;
  }

  // etcd's own way to join takes the ID from any member's list, and a stale list has the previous, voting ID.
  // An empty WAL fixes the ID instead.
  void StartAsLearner(const Learner& learner) {
    spdlog::info("rejoining as learner {:x}", learner.member_id);
    state_.set_phase(MemberState::STARTING);
    learner_ = learner;
    directory_.BeginReplica();
    StartEtcd(RaftLog(), learner.member_id, learner.cluster_id);
  }

  void StartEtcd(const RaftLog& log, uint64_t member_id, uint64_t cluster_id) {
    directory_.CommitReplica(log, member_id, cluster_id);
    member_id_ = member_id;
    etcd_.emplace(config_, directory_.GetReplicaPath(member_id), directory_.GetLockDescriptor());
  }

  // Returns when etcd has exited or must be stopped.
  Task<> MonitorEtcd() {
    const Duration start_time = runtime_.GetMonotonicTime();
    Duration stall_start_time = start_time;
    while (!etcd_->HasExited()) {
      if (!learner_ && co_await HasQuorum(own_etcd_, GetCallOptions())) {
        EnterServingPhase();
        co_await PollSpaceUsage();
        co_await SleepFor(runtime_, kMaxPollInterval);
        stall_start_time = runtime_.GetMonotonicTime();
        continue;
      }
      if (state_.phase() == MemberState::SERVING) {
        spdlog::warn("etcd does not answer linearizable reads");
        state_.set_phase(MemberState::STALLED);
      }
      const ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
      if (learner_ && co_await TryPromotion(view)) continue;
      const StallCause cause = GetStallCause(view, state_);
      if (cause == StallCause::kUnknown) {
        stall_start_time = runtime_.GetMonotonicTime();
      } else if (runtime_.GetMonotonicTime() - stall_start_time >= GetStopDelay(cause)) {
        spdlog::warn("stopping etcd to {}",
                     cause == StallCause::kLeftBehind ? "rejoin the quorum" : "recover the cluster");
        co_return;
      }
      co_await SleepFor(runtime_, GetPollInterval(start_time));
    }
    spdlog::error("etcd has exited");
  }

  Task<> PollSpaceUsage() {
    if (runtime_.GetMonotonicTime() < next_space_poll_time_) co_return;
    if (const auto error = co_await CatchError(ReclaimSpace(own_etcd_, GetCallOptions()))) {
      spdlog::warn("cannot check or reclaim the space of etcd: {}", error->what());
    }
    next_space_poll_time_ = runtime_.GetMonotonicTime() + kSpacePollInterval;
  }

  Task<bool> TryPromotion(const ClusterView& view) {
    const std::vector<std::string> endpoints = ListServingEndpoints(view);
    if (endpoints.empty()) co_return false;
    EtcdClient cluster(runtime_.GetExecutor(), endpoints, tls_);
    auto is_voter = co_await CatchError(PromoteLearner(cluster, own_etcd_, *learner_, GetCallOptions()));
    if (is_voter.IsOk() && is_voter.GetValue()) learner_.reset();
    co_return !learner_;
  }

  void EnterServingPhase() {
    if (state_.phase() == MemberState::SERVING) return;
    spdlog::info("serving as voter {:x}", member_id_);
    failed_session_count_ = 0;
    state_.set_phase(MemberState::SERVING);
    state_.clear_disk();
    // Until now an older replica may have held committed entries that the new one lacked.
    directory_.RemoveReplicasExcept(member_id_);
  }

  Duration GetStopDelay(StallCause cause) const {
    if (cause == StallCause::kMajorityWaiting) return {};
    const bool awaits_election =
        cause == StallCause::kMinorityWaiting && state_.phase() == MemberState::STALLED;
    return awaits_election ? kElectionWaitFactor * config_.election_timeout : GetStallTimeout();
  }

  // Grows while sessions fail, so that a slow start or transfer finishes in the end.
  Duration GetStallTimeout() const {
    return kStallTimeoutFactor * config_.election_timeout * GetBackoffFactor();
  }
  int GetBackoffFactor() const { return 1 << std::clamp(failed_session_count_ - 1, 0, kMaxBackoffExponent); }

  Duration GetCallTimeout() const { return kCallTimeoutFactor * config_.election_timeout; }
  EtcdCallOptions GetCallOptions() const {
    return {.timeout = GetCallTimeout(), .hedge_delay = config_.election_timeout, .retry_delay = 25ms};
  }

  Duration GetPollInterval(Duration start_time) {
    return std::clamp((runtime_.GetMonotonicTime() - start_time) / 10, kMinPollInterval, kMaxPollInterval);
  }

  uint64_t CreateId() { return runtime_.GetRandom() | 1; }

  const SupervisorConfig& config_;
  Runtime& runtime_;
  MemberDirectory& directory_;
  asio::ssl::context* tls_;
  MemberState state_;
  SupervisorClient peers_;
  EtcdClient own_etcd_;
  std::optional<EtcdProcess> etcd_;
  uint64_t member_id_ = 0;          // Of etcd_.
  std::optional<Learner> learner_;  // Until the promotion.
  int failed_session_count_ = 0;    // Since etcd last served.
  Duration next_space_poll_time_{};
};

}  // namespace

void RunSupervisor(const SupervisorConfig& config) {
  ValidateSupervisorConfig(config);
  std::optional<asio::ssl::context> tls;
  if (!config.tls_directory.empty()) tls = net::CreateMutualTlsContext(config.tls_directory);
  RequireSupportedEtcd();
  MemberDirectory directory(config.data_directory);

  asio::io_context context(1);
  SystemRuntime runtime(context, 1);
  // A taken port would otherwise show only as an etcd that exits again and again.
  OpenListener(context.get_executor(), "--listen", config.client_address);
  OpenListener(context.get_executor(), "--peer-listen", config.peer_address);
  auto listener = OpenListener(context.get_executor(), "--supervisor-listen", config.supervisor_address);

  Supervisor supervisor(config, runtime, directory, tls ? &*tls : nullptr);
  SpawnTask(runtime, [&] {
    return ServeSupervisor(std::move(listener), tls ? &*tls : nullptr, supervisor.GetState(), directory);
  });
  SpawnTask(runtime, [&] { return supervisor.RunSessions(); });
  asio::signal_set signals(context, SIGTERM, SIGINT);
  signals.async_wait([&](const boost::system::error_code&, int) { context.stop(); });
  context.run();
  supervisor.RequestExit();
}

}  // namespace snapknn::metadata
