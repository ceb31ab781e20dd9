#include "metadata/supervisor/supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>

#include "base/system_runtime.h"
#include "metadata/etcd_files/database_file.h"
#include "metadata/etcd_files/raft_log.h"
#include "metadata/supervisor/client_port.h"
#include "metadata/supervisor/etcd_membership.h"
#include "metadata/supervisor/etcd_process.h"
#include "metadata/supervisor/peer_certificate.h"
#include "metadata/supervisor/recovery_planner.h"
#include "metadata/supervisor/replica_verifier.h"
#include "metadata/supervisor/slow_leader_detector.h"
#include "metadata/supervisor/supervisor_client.h"
#include "metadata/supervisor/supervisor_server.h"
#include "net/tls.h"
#include "protocol/release.h"

namespace snapknn::metadata {
namespace {

namespace asio = boost::asio;

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kSessionRetryDelay = 50ms;
constexpr Duration kSpacePollInterval = 5s;
constexpr Duration kRecoveryRequestPollInterval = 1s;
constexpr Duration kMinVerificationInterval = 5s;
// The pause between two verifications of a serving replica, as a multiple of the duration of the first.
constexpr int kVerificationPauseFactor = 20;
constexpr int kMaxBackoffExponent = 6;
// etcd keeps each removed ID for good, and reads all of them for each membership change that it replays. So
// after this many failed learners, the next ones are 8 s to 128 s apart.
constexpr int kMaxPromptLearnerCount = 8;
constexpr int kMaxRejoinDelayExponent = 4;
constexpr Duration kMinRejoinDelay = 8s;

// In election timeouts. No timeout affects safety.
constexpr int kCallTimeoutFactor = 2;
constexpr int kElectionWaitFactor = 5;  // Several elections.
constexpr int kStallTimeoutFactor = 25;

MemberState CreateInitialState(const SupervisorConfig& config) {
  MemberState state;
  state.set_version(GetCurrentRelease().supervisor_versions.max);
  state.set_min_version(GetCurrentRelease().supervisor_versions.min);
  state.set_address(GetAdvertisedAddress(config, config.supervisor_address));
  state.mutable_members()->Assign(config.members.begin(), config.members.end());
  std::ranges::sort(*state.mutable_members());
  state.set_client_endpoint(GetAdvertisedAddress(config, config.client_address));
  state.set_peer_url(GetPeerUrl(config));
  return state;
}

std::vector<std::string> ListClientEndpoints(const ClusterView& view) {
  std::vector<std::string> endpoints;
  std::ranges::transform(view.states, std::back_inserter(endpoints), &MemberState::client_endpoint);
  return endpoints;
}

void RequirePeerCertificate(const SupervisorConfig& config, asio::ssl::context& tls) {
  const std::string host = net::ParseAddress(GetAdvertisedAddress(config, config.peer_address)).host;
  // No etcd connects to a single member.
  if (config.members.size() == 1 ||
      CertificateCoversHost(*SSL_CTX_get0_certificate(tls.native_handle()), host)) {
    return;
  }
  throw Error(
      ErrorCode::kInvalid,
      "{0} is not valid for {1} (from --advertise-host or --peer-listen), so the etcd of the other "
      "members cannot connect to this one: use a certificate with that subject alternative name, such "
      "as one from `snapknn certificates --host {1}`",
      (config.tls_directory / net::kCertificateFileName).string(), host);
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
        client_port_(runtime.GetExecutor(), tls, state_, [this] { return FindCurrentTally(); }),
        own_etcd_(runtime.GetExecutor(), {net::FormatAddress(client_port_.GetEtcdAddress())}, tls) {}

  const MemberState& GetState() const { return state_; }

  Task<> RunSessions() {
    while (true) {
      try {
        BeginSession();
        const SharedListener listener =
            OpenListener(runtime_.GetExecutor(), "--listen", config_.client_address);
        const absl::Cleanup close_listener = [&] { listener->close(); };
        client_port_.ServeClients(listener);
        co_await WaitForCluster();
        etcd_.emplace(config_, client_port_.GetEtcdAddress(), directory_.GetReplicaPath(member_id_),
                      directory_.GetLockDescriptor());
        co_await MonitorEtcd();
      } catch (const UnusableDirectoryError&) {
        throw;
      } catch (const std::exception& error) {
        spdlog::error("{}", error.what());
      }
      etcd_.reset();
      if (!has_served_) state_.set_failed_session_count(state_.failed_session_count() + 1);
      state_.set_phase(MemberState::STOPPED);
      state_.clear_generation_id();
      state_.clear_learner_id();
      co_await SleepFor(runtime_, kSessionRetryDelay * GetBackoffFactor());
    }
  }

  void RequestExit() {
    if (etcd_) etcd_->RequestExit();
  }

 private:
  void BeginSession() {
    has_served_ = false;
    mismatch_start_time_.reset();
    state_.clear_plan();
    state_.clear_has_copied_database();
    state_.clear_full_recoveries();
    // A learner has never voted, so its unverified replica is not needed for any commit.
    if (const std::optional<Learner> learner = std::exchange(learner_, std::nullopt);
        learner && !learner->is_verified &&
        std::filesystem::exists(directory_.GetReplicaPath(learner->member_id))) {
      directory_.RemoveReplica(learner->member_id);
    }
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

  // Returns once the replica of member_id_ exists.
  Task<> WaitForCluster() {
    planner_ = std::make_unique<RecoveryPlanner>(state_, peers_);
    const absl::Cleanup stop_waiting = [&] {
      planner_.reset();
      state_.clear_witness_summary();
      state_.clear_obstacle();
    };

    for (const Duration start_time = runtime_.GetMonotonicTime(); state_.phase() == MemberState::WAITING;) {
      const Duration poll_start_time = runtime_.GetMonotonicTime();
      ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
      state_.set_is_isolated(!view.IsMajority(view.states.size()));
      RequireOwnCluster(view);
      const std::optional<std::string> foreign_member = RemoveForeignMembers(view, state_);
      std::optional<std::string> wait_reason;
      if (const RecoveryPlan* plan = FindOwnPlan(view, state_)) {
        co_await FollowPlan(*plan, /*is_planner=*/false);
      } else if (const ClusterView serving = SelectMembers(view, MemberState::SERVING);
                 !serving.states.empty()) {
        wait_reason = co_await TryRejoin(serving, view);
      } else {
        wait_reason = co_await TryRecovery(SelectMembers(view, MemberState::WAITING));
      }
      query_expiry_time_ = {};
      if (const WitnessTally* tally = planner_->FindTally()) {
        // The interval covers this poll and the next one.
        if (IsMajorityWaiting(view, tally->GetQuery().term()))
          query_expiry_time_ = poll_start_time + 2 * (GetCallTimeout() + kMaxPollInterval);
        *state_.mutable_witness_summary() = tally->CreateSummary();
      } else {
        state_.clear_witness_summary();
      }
      if (wait_reason)
        ReportWaitReason(foreign_member ? *wait_reason + "; " + *foreign_member : *wait_reason);
      co_await SleepFor(runtime_, wait_reason ? GetPollInterval(start_time) : kMinPollInterval);
    }
  }

  // Returns null unless a recent poll has shown a majority waiting at the query's term. Without one, the
  // others may have recovered at a lower term, whose commits a witness would refuse after answering the
  // query.
  WitnessTally* FindCurrentTally() {
    return planner_ && runtime_.GetMonotonicTime() < query_expiry_time_ ? planner_->FindTally() : nullptr;
  }

  void RequireOwnCluster(const ClusterView& view) const {
    const uint64_t majority_id = FindMajorityClusterId(view);
    if (majority_id == 0 || state_.cluster_id() == 0 || state_.cluster_id() == majority_id) return;
    throw UnusableDirectoryError(
        fmt::format("--data-directory {} belongs to cluster {:016x}, but most of --members belong to cluster "
                    "{:016x}. It is unchanged: start this member with its own directory or an empty one",
                    config_.data_directory.string(), state_.cluster_id(), majority_id));
  }

  void ReportWaitReason(const std::string& wait_reason) {
    if (wait_reason == state_.obstacle()) return;
    state_.set_obstacle(wait_reason);
    spdlog::info("cannot rejoin a quorum or recover yet: {}", wait_reason);
  }

  // Creates a learner's replica, or returns the reason to wait.
  Task<std::optional<std::string>> TryRejoin(const ClusterView& serving, const ClusterView& view) {
    if (state_.cluster_id() == 0 && FindMajorityClusterId(view) == 0) {
      co_return fmt::format(
          "this data directory is empty, and {} serves cluster {:016x}, but no majority of --members belongs "
          "to it",
          serving.states.front().address(), serving.states.front().cluster_id());
    }
    state_.set_is_delaying_rejoin(runtime_.GetMonotonicTime() < next_rejoin_time_);
    if (state_.is_delaying_rejoin())
      co_return fmt::format("{} learners in a row have failed, so the next attempt is delayed",
                            learner_count_);
    // A replica whose file is missing or damaged has no recoveries.
    const FullRecoveries& recoveries =
        std::ranges::max_element(serving.states, {}, &MemberState::full_recoveries_size)->full_recoveries();
    EtcdClient cluster(runtime_.GetExecutor(), ListClientEndpoints(serving), tls_);
    Result<bool> is_behind = co_await CatchError(IsBehindDisk(cluster, state_.disk(), GetCallOptions()));
    if (!is_behind.IsOk()) co_return is_behind.GetError().what();
    if (is_behind.GetValue() || !ContainsHistory(recoveries, state_.disk())) {
      co_return "this data directory has entries that the serving members lack, and is unchanged. If they were "
                "rolled back, stop all members and start them with their newest directories; if it belongs to a "
                "copy of this cluster, empty it";
    }
    // The members stop one by one for a requested recovery, which would never start if each rejoined at once.
    Result<uint64_t> requested_term = co_await CatchError(FindRequestedTerm(cluster, GetCallOptions()));
    if (!requested_term.IsOk()) co_return requested_term.GetError().what();
    if (requested_term.GetValue() != 0)
      co_return fmt::format("a node has requested a recovery at term {}", requested_term.GetValue());
    Result<Learner> result = co_await CatchError(AddLearner(cluster, state_, view, GetCallOptions()));
    if (!result.IsOk()) co_return result.GetError().what();
    const Learner& learner = learner_.emplace(result.GetValue());
    if (const int exponent = ++learner_count_ - kMaxPromptLearnerCount; exponent >= 0)
      next_rejoin_time_ =
          runtime_.GetMonotonicTime() + kMinRejoinDelay * (1 << std::min(exponent, kMaxRejoinDelayExponent));
    state_.set_learner_id(learner.member_id);
    spdlog::info("rejoining as learner {:x}", learner.member_id);
    // etcd's own way to join takes the ID from any member's list, and a stale list has the previous, voting
    // ID. An empty WAL fixes the ID instead.
    BeginReplica(serving.states.front().cluster_id(), learner.member_id);
    full_recovery_term_ = serving.states.front().full_recovery_term();
    CommitReplica(RaftLog(), learner.generation_id, recoveries);
    co_return std::nullopt;
  }

  // Takes the next step of a recovery, or returns the reason to wait.
  Task<std::optional<std::string>> TryRecovery(ClusterView waiting) {
    if (std::optional<std::string> wait_reason = FindRecoveryWaitReason(waiting)) co_return wait_reason;
    planner_->RemoveUnresponsiveMembers(waiting, runtime_.GetMonotonicTime(),
                                        kElectionWaitFactor * config_.election_timeout);
    if (std::optional<std::string> wait_reason = FindRecoveryWaitReason(waiting))
      co_return *wait_reason + ", without those that cannot poll the others";
    if (const MemberState& first = waiting.states.front(); first.address() != state_.address()) {
      RaiseRecoveryTerm(first.recovery_term());
      planner_->RelayQuery(first);
      co_return first.obstacle().empty() ? std::nullopt : std::optional(first.obstacle());
    }
    RaiseRecoveryTerm(planner_->ProposeTerm(waiting));
    auto result =
        co_await CatchError(planner_->TryCreatePlan(std::move(waiting), CreateId(), GetStallTimeout()));
    if (!result.IsOk()) co_return result.GetError().what();
    if (const std::optional<RecoveryPlan>& plan = result.GetValue())
      co_await FollowPlan(*plan, /*is_planner=*/true);
    co_return std::nullopt;
  }

  void RaiseRecoveryTerm(uint64_t term) {
    if (term <= state_.recovery_term()) return;
    directory_.WriteMemberFile(term, state_.full_recovery_term());
    state_.set_recovery_term(term);
    // A plan of the previous term may have this ID, and etcd never adds an ID a second time.
    state_.set_session_id(CreateId());
  }

  // Returns the path of the replica's database.
  std::filesystem::path BeginReplica(uint64_t cluster_id, uint64_t member_id) {
    state_.set_phase(MemberState::STARTING);
    directory_.JoinCluster(cluster_id);
    state_.set_cluster_id(cluster_id);
    member_id_ = member_id;
    return directory_.BeginReplica(member_id);
  }

  void CommitReplica(const RaftLog& log, uint64_t generation_id, const FullRecoveries& recoveries) {
    ReplicaFile file;
    file.set_address(state_.address());
    file.set_has_copied_database(state_.has_copied_database());
    file.set_began_as_learner(learner_.has_value());
    *file.mutable_full_recoveries() = *state_.mutable_full_recoveries() = recoveries;
    directory_.CommitReplica(log, member_id_, generation_id, std::move(file));
  }

  Task<RaftLog> FetchSourceLog(const RecoveryPlan& plan) {
    RaftLog log;
    if (plan.source_address() == state_.address()) {
      log = ReadRaftLog(directory_.GetReplicaPath(plan.source_replica_id()));
    } else {
      log = co_await peers_.DownloadLog(plan.source_address(), plan.source_replica_id(), GetStallTimeout());
    }
    if (const LogPosition end = GetLastPosition(log);
        end.index() == 0 || IsBehind(end, plan.source_position())) {
      throw Error(ErrorCode::kStorage, "the log of {} ends at index {}, before the position that it reported",
                  plan.source_address(), end.index());
    }
    co_return log;
  }

  // Creating a replica blocks this thread, and members that cannot poll the plan meanwhile choose another
  // term.
  Task<> WaitForFollowers(const RecoveryPlan& plan) {
    for (const Duration deadline = runtime_.GetMonotonicTime() + GetCallTimeout();
         runtime_.GetMonotonicTime() < deadline;) {
      const ClusterView waiting =
          SelectMembers(co_await peers_.PollMembers(GetCallTimeout()), MemberState::WAITING);
      if (std::ranges::count(waiting.states, plan.term(), &MemberState::recovery_term) == 0) co_return;
      co_await SleepFor(runtime_, kMinPollInterval);
    }
  }

  Task<> FollowPlan(RecoveryPlan plan, bool is_planner) {
    const std::filesystem::path database_path = BeginReplica(plan.cluster_id(), state_.session_id());
    *state_.mutable_plan() = plan;
    state_.set_generation_id(plan.generation_id());
    full_recovery_term_ = plan.full_recovery_term();
    if (is_planner) co_await WaitForFollowers(plan);
    RaftLog log;
    if (plan.source_replica_id() == 0) {
      spdlog::info("no member has data: creating an empty cluster");
    } else {
      log = co_await FetchSourceLog(plan);
      spdlog::info("recovering at term {} from the log of {}, which ends at term {}, index {}", plan.term(),
                   plan.source_address(), GetLastPosition(log).term(), GetLastPosition(log).index());
    }
    AppendMembershipChange(log, plan);
    if (plan.source_replica_id() != 0 && !ReuseOwnDatabase(log, database_path)) {
      state_.set_has_copied_database(true);
      co_await peers_.DownloadDatabase(plan, database_path, GetStallTimeout());
      if (!VerifyDatabaseFile(database_path, log).damage.empty()) std::filesystem::remove(database_path);
    }
    CommitReplica(log, plan.generation_id(), plan.full_recoveries());
  }

  // Copies of the source's database could not confirm it, so each member keeps its own if it can.
  // On success, `log` starts at this member's own snapshot, which its database covers.
  bool ReuseOwnDatabase(RaftLog& log, const std::filesystem::path& database_path) {
    if (state_.disk().replica_id() == 0 || state_.disk().is_database_damaged() || state_.has_etcd_failed())
      return false;
    const std::filesystem::path replica_path = directory_.GetReplicaPath(state_.disk().replica_id());
    RaftLog own_log = ReadRaftLog(replica_path);
    if (!ExtendPrefix(own_log, log)) return false;
    const std::filesystem::path own_database_path = GetDatabasePath(replica_path, own_log);
    if (std::filesystem::exists(own_database_path))
      std::filesystem::copy_file(own_database_path, database_path);
    log = std::move(own_log);
    state_.set_has_copied_database(HasCopiedDatabase(state_.disk()));
    return true;
  }

  // Returns when etcd has exited or must be stopped.
  Task<> MonitorEtcd() {
    const Duration start_time = runtime_.GetMonotonicTime();
    peer_wait_end_time_ = start_time + GetStallTimeout();
    state_.clear_has_etcd_failed();
    state_.clear_differing_addresses();
    stall_start_time_ = start_time;
    StallCause previous_cause = StallCause::kUnknown;
    while (!etcd_->HasExited()) {
      const Duration read_start_time = runtime_.GetMonotonicTime();
      const bool has_quorum = !learner_ && co_await HasQuorum(own_etcd_, GetCallOptions());
      if (has_served_) co_await CatchError(TransferLeadershipIfSlow(read_start_time));
      if (has_quorum) {
        if (co_await VerifyVoter()) EnterServingPhase();
        co_await PollSpaceUsage();
        if (has_served_ && co_await AcceptRecoveryRequest()) co_return;
        co_await SleepFor(runtime_, has_served_ ? kMaxPollInterval : GetPollInterval(start_time));
        stall_start_time_ = runtime_.GetMonotonicTime();
        previous_cause = StallCause::kUnknown;
        continue;
      }
      if (state_.phase() == MemberState::SERVING) {
        spdlog::warn("etcd does not answer linearizable reads");
        state_.set_phase(MemberState::STALLED);
      }
      ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
      RemoveForeignMembers(view, state_);
      if (learner_ && co_await TryPromotion(*learner_, view)) continue;
      const StallCause cause = co_await FindStallCause(view);
      // A single poll may miss a healthy member, so two in a row must agree.
      const bool is_confirmed = std::exchange(previous_cause, cause) == cause;
      if (cause == StallCause::kUnknown) {
        stall_start_time_ = runtime_.GetMonotonicTime();
      } else if (is_confirmed && runtime_.GetMonotonicTime() - stall_start_time_ >= GetStopDelay(cause)) {
        const bool can_rejoin = cause == StallCause::kOutsideQuorum || cause == StallCause::kSuperseded;
        spdlog::warn("stopping etcd to {}", can_rejoin ? "rejoin the quorum" : "recover the cluster");
        co_return;
      }
      co_await SleepFor(runtime_, GetPollInterval(start_time));
    }
    spdlog::error("etcd has exited");
    state_.set_has_etcd_failed(state_.has_plan() && !has_served_);
    if (learner_) co_await VerifyOwnFiles();
  }

  Task<> TransferLeadershipIfSlow(Duration read_start_time) {
    const Duration now = runtime_.GetMonotonicTime();
    slow_leader_.RecordRead(now - read_start_time, now);
    if (!slow_leader_.IsTransferDue(now) || !co_await IsLeader(own_etcd_, GetCallOptions())) co_return;
    // Over a slow link, a new connection takes several round trips.
    const ClusterView view = co_await peers_.PollMembers(kElectionWaitFactor * config_.election_timeout);
    slow_leader_.RecordPoll(peers_.GetMajorityPollDuration());
    const MemberState* successor = slow_leader_.FindSuccessor(view, state_);
    if (successor == nullptr) co_return;
    spdlog::warn("transferring the leadership to {}, because reads take {} ms", successor->address(),
                 (now - read_start_time) / 1ms);
    slow_leader_.RecordTransfer(now);
    co_await TransferLeadership(own_etcd_, *successor, GetCallOptions());
  }

  // Returns whether the replica may serve. Verifies it before it first does so, and then periodically.
  Task<bool> VerifyVoter() {
    if (has_served_ && !mismatch_start_time_ && runtime_.GetMonotonicTime() < next_verification_time_)
      co_return true;
    if (state_.has_plan() && !has_served_ && !co_await HasAllVoters()) co_return false;
    const ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
    state_.set_majority_poll_duration_us(peers_.GetMajorityPollDuration() / 1us);
    const bool is_verified = co_await VerifyOwnReplica(view);
    if (has_served_ && std::ranges::any_of(view.states, &MemberState::has_refused_copy)) {
      const Duration start_time = runtime_.GetMonotonicTime();
      co_await VerifyOwnFiles();
      next_verification_time_ += kVerificationPauseFactor * (runtime_.GetMonotonicTime() - start_time);
    }
    co_return is_verified || has_served_;
  }

  // etcd ignores the addition of an ID that it already knows. Throws Error if the recovery has lost a voter.
  Task<bool> HasAllVoters() {
    auto ids = co_await CatchError(ListVoterIds(own_etcd_, GetCallOptions()));
    if (ids.IsOk() && ids.GetValue().size() < config_.members.size()) {
      throw Error(ErrorCode::kTryAgain,
                  "stopping etcd, because the recovery has left {} voters for {} members",
                  ids.GetValue().size(), config_.members.size());
    }
    co_return ids.IsOk();
  }

  // Applies the checks of the next start, which also find damage that etcd's reads do not show. Throws Error.
  Task<> VerifyOwnFiles() {
    const auto damage = std::make_shared<std::string>();
    const auto find_damage = [damage, path = directory_.GetReplicaPath(member_id_)] {
      *damage = FindReplicaDamage(path);
    };
    // etcd's writes can look like damage, but a voter is paused only to rule that out.
    if (!learner_) {
      co_await RunJob(runtime_, Pool::kStorage, find_damage);
      if (damage->empty()) co_return;
    }
    if (etcd_) etcd_->PauseProcess();
    co_await RunJob(runtime_, Pool::kStorage, find_damage);
    if (!damage->empty()) {
      ApplyVerdict(ReplicaVerdict::kCorrupt, {.damage = *damage});
    }
    if (etcd_) etcd_->ResumeProcess();
  }

  // Returns whether a majority confirms the running replica. Throws Error if it must not be used any more.
  Task<bool> VerifyOwnReplica(ClusterView view) {
    const bool is_learner = learner_.has_value();
    const bool is_suspected = std::ranges::any_of(view.states, &MemberState::has_refused_copy);
    const uint64_t generation_id = learner_ ? learner_->generation_id : state_.generation_id();
    std::vector<MemberState> peers = view.states;
    std::erase_if(peers, [&](const MemberState& state) {
      // A replica that is not verified yet is no evidence against one that is.
      return state.address() == state_.address() || state.generation_id() != generation_id ||
             (has_served_ && state.phase() == MemberState::STARTING);
    });
    // After a promotion, the rows have just been compared.
    const VerificationOptions options{
        .is_learner = is_learner,
        .compares_all_keys = is_learner || is_suspected || (state_.has_plan() && !has_served_),
        .call_options = GetCallOptions()};
    auto outcome = co_await CatchError(VerifyReplica(runtime_, own_etcd_, std::move(peers), tls_, options));
    if (!outcome.IsOk()) {
      spdlog::warn("cannot verify the replica: {}", outcome.GetError().what());
      co_return false;
    }
    VerificationResult& result = outcome.GetValue();
    if (state_.has_plan() && !has_served_)
      AddRecoveryEvidence(result, view, state_, runtime_.GetMonotonicTime() < peer_wait_end_time_);
    next_verification_time_ =
        runtime_.GetMonotonicTime() +
        std::max(kMinVerificationInterval, kVerificationPauseFactor * result.read_duration);
    co_return ApplyVerdict(ClassifyReplica(result, view.member_count, is_learner), result);
  }

  bool ApplyVerdict(ReplicaVerdict verdict, const VerificationResult& result) {
    if (verdict == ReplicaVerdict::kCorrupt) {
      state_.set_has_refused_copy(learner_.has_value());
      throw Error(ErrorCode::kStorage, "stopping etcd, because {} is corrupt: {}",
                  learner_ ? "the database from the leader" : "its database", result.damage);
    }
    if (verdict == ReplicaVerdict::kVerified || verdict == ReplicaVerdict::kUnconfirmed) {
      mismatch_start_time_.reset();
      if (verdict == ReplicaVerdict::kUnconfirmed && !has_served_ && !result.peer_error.empty())
        ReportWaitReason("cannot compare the replica with that of " + result.peer_error);
      return verdict == ReplicaVerdict::kVerified;
    }
    // etcd's reads can be stale after a pause, so a mismatch must repeat. An unresolved one also waits for
    // further peers.
    const Duration now = runtime_.GetMonotonicTime();
    if (!mismatch_start_time_) {
      mismatch_start_time_ = now;
      return false;
    }
    const bool is_unresolved = verdict == ReplicaVerdict::kUnresolved;
    if (is_unresolved && now - *mismatch_start_time_ < GetCallTimeout() * GetBackoffFactor()) return false;
    etcd_.reset();
    state_.set_has_refused_copy(learner_.has_value());
    if (!learner_ && is_unresolved) {
      for (const MemberState& peer : result.differing_peers) state_.add_differing_addresses(peer.address());
    } else if (!learner_) {
      directory_.MarkReplicasDiverged();
    }
    throw Error(ErrorCode::kStorage, "stopping etcd, because its keys at revision {} differ from those of {}",
                result.revision, result.differing_peers.front().address());
  }

  Task<> PollSpaceUsage() {
    if (runtime_.GetMonotonicTime() < next_space_poll_time_) co_return;
    if (const auto error = co_await CatchError(ReclaimSpace(own_etcd_, GetCallOptions()))) {
      spdlog::warn("cannot check or reclaim the space of etcd: {}", error->what());
    }
    next_space_poll_time_ = runtime_.GetMonotonicTime() + kSpacePollInterval;
  }

  // Returns whether etcd must stop, because a witness refuses the commits of this generation.
  Task<bool> AcceptRecoveryRequest() {
    if (runtime_.GetMonotonicTime() < next_request_poll_time_) co_return false;
    Result<uint64_t> term = co_await CatchError(FindRequestedTerm(own_etcd_, GetCallOptions()));
    next_request_poll_time_ = runtime_.GetMonotonicTime() + kRecoveryRequestPollInterval;
    if (!term.IsOk() || term.GetValue() == 0) co_return false;
    const ClusterView view = co_await peers_.PollMembers(GetCallTimeout());
    if (!view.IsMajority(view.states.size())) co_return false;
    spdlog::warn("stopping etcd, because a node has requested a recovery at term {}", term.GetValue());
    RaiseRecoveryTerm(term.GetValue());
    co_return true;
  }

  // A member that fails between its promotion and the removal of its retired voter leaves an extra voter. An
  // etcd that is starting is not asked, since it passes through every membership of its log.
  Task<StallCause> FindStallCause(ClusterView view) {
    if (state_.phase() == MemberState::STALLED) {
      if (auto ids = co_await CatchError(ListVoterIds(own_etcd_, GetCallOptions())); ids.IsOk()) {
        MarkPromotedLearners(view, ids.GetValue(), state_.generation_id());
        co_return GetStallCause(view, state_, ids.GetValue().size());
      }
    }
    co_return GetStallCause(view, state_, config_.members.size());
  }

  // Returns whether the learner has advanced by a step. From its promotion until the removal of its retired
  // voter, the quorum may need this member, so each sign of a promotion restarts the stall timeout.
  Task<bool> TryPromotion(Learner& learner, const ClusterView& view) {
    // After the promotion, a slow disk or link of this member can stall the others until it has finished.
    ClusterView voters = view;
    std::erase_if(voters.states, [&](const MemberState& state) {
      return state.phase() != MemberState::SERVING &&
             !(learner.is_verified && state.phase() == MemberState::STALLED &&
               state.generation_id() == learner.generation_id);
    });
    if (voters.states.empty()) co_return false;
    EtcdClient cluster(runtime_.GetExecutor(), ListClientEndpoints(voters), tls_);
    auto status = co_await CatchError(GetLearnerStatus(cluster, own_etcd_, learner, GetCallOptions()));
    if (!status.IsOk() || status.GetValue() == LearnerStatus::kCatchingUp) co_return false;
    if (status.GetValue() == LearnerStatus::kRemoved) {
      throw Error(ErrorCode::kTryAgain, "another member has removed learner {:x}", learner.member_id);
    }
    if (status.GetValue() == LearnerStatus::kCaughtUp) {
      if (!learner.is_verified) {
        if (!co_await VerifyOwnReplica(view)) co_return false;
        co_await VerifyOwnFiles();
      }
      learner.is_verified = true;
      // Two members are a quorum of two or three voters, but not of four. Both must have served, because
      // HasAllVoters would otherwise stop them.
      if (view.member_count == 3 && voters.states.size() == 2) {
        if (co_await CatchError(RemoveRetiredVoters(cluster, state_, GetCallOptions()))) co_return false;
      }
      Result<bool> is_promoted =
          co_await CatchError(PromoteLearner(cluster, learner.member_id, GetCallOptions()));
      if (!is_promoted.IsOk() || is_promoted.GetValue()) stall_start_time_ = runtime_.GetMonotonicTime();
      co_return is_promoted.IsOk() && is_promoted.GetValue();
    }
    stall_start_time_ = runtime_.GetMonotonicTime();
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
    has_served_ = true;
    learner_count_ = 0;
    next_rejoin_time_ = {};
    state_.clear_is_delaying_rejoin();
    state_.clear_failed_session_count();
    state_.clear_obstacle();
    state_.clear_has_refused_copy();
    state_.set_phase(MemberState::SERVING);
    if (MayLackEntries(state_.full_recoveries(), state_.disk())) directory_.MarkReplicasDiverged(member_id_);
    state_.clear_disk();
    // Until now an older replica may have held committed entries that the new one lacked.
    directory_.AcceptReplica(member_id_);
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
  int GetBackoffFactor() const {
    return 1 << std::clamp(static_cast<int>(state_.failed_session_count()) - 1, 0, kMaxBackoffExponent);
  }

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
  ClientPort client_port_;
  EtcdClient own_etcd_;
  SlowLeaderDetector slow_leader_{config_.election_timeout};
  std::unique_ptr<RecoveryPlanner> planner_;  // While waiting.
  Duration query_expiry_time_{};              // Until then, the nodes receive the witness query of planner_.
  std::optional<EtcdProcess> etcd_;
  uint64_t member_id_ = 0;                       // Of etcd_.
  uint64_t full_recovery_term_ = 0;              // Stored once etcd_ serves.
  std::optional<Learner> learner_;               // Until the promotion.
  bool has_served_ = false;                      // In this session.
  std::optional<Duration> mismatch_start_time_;  // Set while peers have other keys.
  Duration peer_wait_end_time_{};  // Until then, a member that is still starting can delay the verification.
  Duration stall_start_time_{};    // Of the last sign that etcd_ makes progress.
  Duration next_verification_time_{};
  int learner_count_ = 0;  // Since the member last served.
  Duration next_rejoin_time_{};
  Duration next_space_poll_time_{};
  Duration next_request_poll_time_{};
};

}  // namespace

void RunSupervisor(const SupervisorConfig& config) {
  ValidateSupervisorConfig(config);
  std::optional<asio::ssl::context> tls;
  if (!config.tls_directory.empty()) tls = net::CreateMutualTlsContext(config.tls_directory);
  if (tls) RequirePeerCertificate(config, *tls);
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
