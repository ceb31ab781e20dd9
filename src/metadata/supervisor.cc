#include "metadata/supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>

#include "base/system_runtime.h"
#include "metadata/etcd_membership.h"
#include "metadata/etcd_process.h"
#include "metadata/raft_log.h"
#include "metadata/recovery_planner.h"
#include "metadata/supervisor_client.h"
#include "metadata/supervisor_server.h"
#include "net/tls.h"

namespace snapknn::metadata {
namespace {

namespace asio = boost::asio;

constexpr uint32_t kProtocolVersion = 2;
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
  state.set_peer_url(GetPeerUrl(config));
  return state;
}

std::string GetLocalEndpoint(net::Address address) {
  if (net::IsWildcardHost(address.host)) address.host = address.host == "0.0.0.0" ? "127.0.0.1" : "::1";
  return net::FormatAddress(address);
}

std::vector<std::string> ListClientEndpoints(const ClusterView& view) {
  std::vector<std::string> endpoints;
  std::ranges::transform(view.states, std::back_inserter(endpoints), &MemberState::client_endpoint);
  return endpoints;
}

// Ends the process instead of the session.
class UnusableDirectoryError : public Error {
 public:
  explicit UnusableDirectoryError(const std::string& message) : Error(ErrorCode::kInvalid, "{}", message) {}
};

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
        etcd_.emplace(config_, directory_.GetReplicaPath(member_id_), directory_.GetLockDescriptor());
        co_await MonitorEtcd();
      } catch (const UnusableDirectoryError&) {
        throw;
      } catch (const std::exception& error) {
        spdlog::error("{}", error.what());
      }
      etcd_.reset();
      state_.set_phase(MemberState::STOPPED);
      state_.clear_generation_id();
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
    if (config_.members.size() == 1 && !state_.disk().corrupt_replica_ids().empty()) {
      throw UnusableDirectoryError(
          fmt::format("{} is corrupt, and no other member has a copy. It is unchanged: repair it, or restore "
                      "a backup into a new cluster",
                      directory_.GetReplicaPath(state_.disk().corrupt_replica_ids(0)).string()));
    }
    state_.set_cluster_id(directory_.GetClusterId());
    state_.set_recovery_term(directory_.GetMemberFile().recovery_term());
    state_.set_full_recovery_term(directory_.GetMemberFile().full_recovery_term());
    state_.set_session_id(CreateId());
    state_.set_phase(MemberState::WAITING);
    spdlog::info("waiting for the other members; the log on this disk ends at term {}, index {}",
                 state_.disk().position().term(), state_.disk().position().index());
  }

  // Returns once the replica of member_id_ exists and the client port is free for etcd.
  Task<> WaitForCluster() {
    planner_ = std::make_unique<RecoveryPlanner>(state_, peers_);
    const SharedListener listener = OpenListener(runtime_.GetExecutor(), "--listen", config_.client_address);
    const absl::Cleanup stop_waiting = [&] {
      listener->close();
      planner_.reset();
      state_.clear_obstacle();
    };
    ServeWaitingNodes(listener, tls_, state_, [this] { return planner_ ? planner_->FindTally() : nullptr; });

    for (const Duration start_time = runtime_.GetMonotonicTime(); state_.phase() == MemberState::WAITING;) {
      ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
      RequireOwnCluster(view);
      const std::optional<std::string> foreign_member = RemoveForeignMembers(view, state_);
      std::optional<std::string> obstacle;
      if (const RecoveryPlan* plan = FindOwnPlan(view, state_)) {
        co_await FollowPlan(*plan);
      } else if (const ClusterView serving = SelectMembers(view, MemberState::SERVING);
                 !serving.states.empty()) {
        obstacle = co_await TryRejoin(serving, view);
      } else {
        obstacle = co_await TryRecovery(SelectMembers(view, MemberState::WAITING));
      }
      if (obstacle) ReportObstacle(foreign_member ? *obstacle + "; " + *foreign_member : *obstacle);
      co_await SleepFor(runtime_, obstacle ? GetPollInterval(start_time) : kMinPollInterval);
    }
  }

  void RequireOwnCluster(const ClusterView& view) const {
    const uint64_t majority_id = FindMajorityClusterId(view);
    if (majority_id == 0 || state_.cluster_id() == 0 || state_.cluster_id() == majority_id) return;
    throw UnusableDirectoryError(
        fmt::format("--data-directory {} belongs to cluster {:016x}, but most of --members belong to cluster "
                    "{:016x}. It is unchanged: start this member with its own directory or an empty one",
                    config_.data_directory.string(), state_.cluster_id(), majority_id));
  }

  void ReportObstacle(const std::string& obstacle) {
    if (obstacle == state_.obstacle()) return;
    state_.set_obstacle(obstacle);
    spdlog::info("cannot rejoin a quorum or recover yet: {}", obstacle);
  }

  // Creates a learner's replica, or returns the obstacle.
  Task<std::optional<std::string>> TryRejoin(const ClusterView& serving, const ClusterView& view) {
    EtcdClient cluster(runtime_.GetExecutor(), ListClientEndpoints(serving), tls_);
    Result<Learner> result = co_await CatchError(AddLearner(cluster, state_, view, GetCallOptions()));
    if (!result.IsOk()) co_return result.GetError().what();
    const Learner& learner = learner_.emplace(result.GetValue());
    spdlog::info("rejoining as learner {:x}", learner.member_id);
    // etcd's own way to join takes the ID from any member's list, and a stale list has the previous, voting
    // ID. An empty WAL fixes the ID instead.
    BeginReplica(serving.states.front().cluster_id(), learner.member_id);
    full_recovery_term_ = serving.states.front().full_recovery_term();
    directory_.CommitReplica(RaftLog(), learner.member_id, learner.generation_id);
    co_return std::nullopt;
  }

  // Takes the next step of a recovery, or returns the obstacle.
  Task<std::optional<std::string>> TryRecovery(ClusterView waiting) {
    if (std::optional<std::string> obstacle = FindRecoveryObstacle(waiting)) co_return obstacle;
    if (const MemberState& first = waiting.states.front(); first.address() != state_.address()) {
      RaiseRecoveryTerm(first.recovery_term());
      co_return first.obstacle().empty() ? std::nullopt : std::optional(first.obstacle());
    }
    RaiseRecoveryTerm(planner_->ProposeTerm(waiting));
    auto result =
        co_await CatchError(planner_->TryCreatePlan(std::move(waiting), CreateId(), GetStallTimeout()));
    if (!result.IsOk()) co_return result.GetError().what();
    if (const std::optional<RecoveryPlan>& plan = result.GetValue()) co_await FollowPlan(*plan);
    co_return std::nullopt;
  }

  void RaiseRecoveryTerm(uint64_t term) {
    if (term <= state_.recovery_term()) return;
    directory_.WriteMemberFile(term, state_.full_recovery_term());
    state_.set_recovery_term(term);
  }

  // Returns the path of the replica's database.
  std::filesystem::path BeginReplica(uint64_t cluster_id, uint64_t member_id) {
    state_.set_phase(MemberState::STARTING);
    directory_.JoinCluster(cluster_id);
    state_.set_cluster_id(cluster_id);
    member_id_ = member_id;
    return directory_.BeginReplica(member_id);
  }

  Task<> FollowPlan(RecoveryPlan plan) {
    const std::filesystem::path database_path = BeginReplica(plan.cluster_id(), state_.session_id());
    *state_.mutable_plan() = plan;
    state_.set_generation_id(plan.generation_id());
    full_recovery_term_ = plan.full_recovery_term();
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
    directory_.CommitReplica(log, member_id_, plan.generation_id());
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

  // Returns when etcd has exited or must be stopped.
  Task<> MonitorEtcd() {
    const Duration start_time = runtime_.GetMonotonicTime();
    Duration stall_start_time = start_time;
    StallCause previous_cause = StallCause::kUnknown;
    while (!etcd_->HasExited()) {
      if (!learner_ && co_await HasQuorum(own_etcd_, GetCallOptions())) {
        EnterServingPhase();
        co_await PollSpaceUsage();
        co_await SleepFor(runtime_, kMaxPollInterval);
        stall_start_time = runtime_.GetMonotonicTime();
        previous_cause = StallCause::kUnknown;
        continue;
      }
      if (state_.phase() == MemberState::SERVING) {
        spdlog::warn("etcd does not answer linearizable reads");
        state_.set_phase(MemberState::STALLED);
      }
      ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
      RemoveForeignMembers(view, state_);
      if (learner_ && co_await TryPromotion(*learner_, SelectMembers(view, MemberState::SERVING))) continue;
      const StallCause cause = GetStallCause(view, state_, co_await GetVoterCount());
      // A single poll may miss a healthy member, so two in a row must agree.
      const bool is_confirmed = std::exchange(previous_cause, cause) == cause;
      if (cause == StallCause::kUnknown) {
        stall_start_time = runtime_.GetMonotonicTime();
      } else if (is_confirmed && runtime_.GetMonotonicTime() - stall_start_time >= GetStopDelay(cause)) {
        const bool can_rejoin = cause == StallCause::kOutsideQuorum || cause == StallCause::kSuperseded;
        spdlog::warn("stopping etcd to {}", can_rejoin ? "rejoin the quorum" : "recover the cluster");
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

  // A member that fails between its promotion and the removal of its retired voter leaves an extra voter. An
  // etcd that is starting is not asked, since it passes through every membership of its log.
  Task<size_t> GetVoterCount() {
    if (state_.phase() != MemberState::STALLED) co_return config_.members.size();
    Result<size_t> count = co_await CatchError(CountVoters(own_etcd_, GetCallOptions()));
    co_return count.IsOk() ? count.GetValue() : config_.members.size();
  }

  Task<bool> TryPromotion(Learner learner, ClusterView serving) {
    if (serving.states.empty()) co_return false;
    EtcdClient cluster(runtime_.GetExecutor(), ListClientEndpoints(serving), tls_);
    auto status = co_await CatchError(PromoteLearner(cluster, own_etcd_, learner, GetCallOptions()));
    if (!status.IsOk() || status.GetValue() == LearnerStatus::kCatchingUp) co_return false;
    if (status.GetValue() == LearnerStatus::kRemoved) {
      throw Error(ErrorCode::kTryAgain, "another member has removed learner {:x}", learner.member_id);
    }
    state_.set_generation_id(learner.generation_id);
    if (co_await CatchError(RemoveRetiredVoters(cluster, state_, GetCallOptions()))) co_return false;
    learner_.reset();
    co_return true;
  }

  void EnterServingPhase() {
    if (state_.phase() == MemberState::SERVING) return;
    if (state_.full_recovery_term() != full_recovery_term_) {
      directory_.WriteMemberFile(state_.recovery_term(), full_recovery_term_);
      state_.set_full_recovery_term(full_recovery_term_);
    }
    spdlog::info("serving as voter {:x}", member_id_);
    failed_session_count_ = 0;
    state_.set_phase(MemberState::SERVING);
    state_.clear_disk();
    // Until now an older replica may have held committed entries that the new one lacked.
    directory_.RemoveReplicasExcept(member_id_);
  }

  Duration GetStopDelay(StallCause cause) const {
    if (cause == StallCause::kTooFewVoters || cause == StallCause::kSuperseded) return {};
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
  std::unique_ptr<RecoveryPlanner> planner_;  // While waiting.
  std::optional<EtcdProcess> etcd_;
  uint64_t member_id_ = 0;           // Of etcd_.
  uint64_t full_recovery_term_ = 0;  // Stored once etcd_ serves.
  std::optional<Learner> learner_;   // Until the promotion.
  int failed_session_count_ = 0;     // Since etcd last served.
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
  ServeSupervisors(std::move(listener), tls ? &*tls : nullptr, supervisor.GetState(), directory);
  SpawnTask(runtime, [&] { return supervisor.RunSessions(); });
  asio::signal_set signals(context, SIGTERM, SIGINT);
  signals.async_wait([&](const boost::system::error_code&, int) { context.stop(); });
  context.run();
  supervisor.RequestExit();
}

}  // namespace snapknn::metadata
