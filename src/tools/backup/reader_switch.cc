#include "tools/backup/reader_switch.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <future>
#include <optional>

#include "base/error.h"
#include "protocol/read_setting.h"
#include "protocol/release.h"
#include "tools/backup/switch_side.h"
#include "tools/backup/target_catch_up.h"
#include "tools/client/channel.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::transfer {
namespace {

// If the target does not catch up in this time behind the fence, the source serves again. After
// kShortPauseCount attempts the limit doubles each time, since the target's rounds may never be that short.
constexpr uint32_t kShortPauseCount = 3;
constexpr std::chrono::milliseconds kFirstPauseLimit{500};
// Before the fence, the target gets this many chances to catch up between two snapshots of the source.
constexpr int kUnfencedCatchUpCount = 4;
constexpr size_t kMaxProbedEndpointCount = 8;
constexpr std::chrono::seconds kPortCheckTimeout{2};
constexpr std::string_view kRecoveryAdvice =
    "The clusters end it by themselves once the target reaches the source. Otherwise, run this command "
    "again.";

void RequirePublishedLoad(const pb::ClusterStatus& source, const pb::ClusterStatus& target) {
  const bool lacks_items =
      target.snapshot().item_count() == 0 && (target.has_items() || source.snapshot().item_count() > 0);
  const bool lacks_users =
      target.snapshot().user_count() == 0 && (target.has_users() || source.snapshot().user_count() > 0);
  if (!lacks_items && !lacks_users) return;
  throw Error(ErrorCode::kInvalid, "the target's initial load is not published: its snapshot {} has no {}",
              target.snapshot().snapshot(), lacks_items ? "items" : "users");
}

// Returns the contents of the authority's file, for the clusters' connections to each other.
std::string ReadAuthority(const client::ClientOptions& options) {
  if (options.tls_ca_file.empty()) return "";
  std::string authority(formats::MappedFile(options.tls_ca_file).GetBytes());
  if (authority.size() <= kMaxSwitchAuthorityBytes) return authority;
  throw Error(
      ErrorCode::kInvalid,
      "--tls-ca-file has {} bytes, but the limit is {}: pass only the authorities of the two clusters",
      authority.size(), kMaxSwitchAuthorityBytes);
}

// Throws Error(kInvalid) if a destination has failed to bind its read-only port. It skips those that do not
// answer, since the tool may reach the cluster only through a proxy.
void CheckReadOnlyPorts(const SwitchSide& target, const std::vector<std::string>& destinations) {
  std::vector<std::future<void>> checks;
  for (const std::string& destination : destinations) {
    client::ClientOptions options = target.GetOptions();
    options.endpoints = {destination};
    options.request_timeout = kPortCheckTimeout;
    options.retry_timeout = {};
    checks.push_back(std::async(std::launch::async, [&target, options = std::move(options)] {
      try {
        client::ClientChannel(options).RunCommand({"KNN.SWITCH", "PORT", target.GetStatus().cluster_id()});
      } catch (const Error& error) {
        if (error.GetCode() == ErrorCode::kInvalid) throw;
      }
    }));
  }
  for (std::future<void>& check : checks) check.get();
}

// The clusters store the state of the switch, and refuse every step that is unsafe or out of date. This class
// must only send COMMIT after its PAUSE has succeeded, and ACTIVATE or CANCEL after the source has decided.
class ReaderSwitch {
 public:
  explicit ReaderSwitch(const SwitchOptions& options) : options_(options) {}

  void MoveReaders() {
    CheckClusters();
    WaitForEarlierSwitch();
    // The switch of release 0.7 leaves only its lock. Its repetition stores the release and the read-only
    // ports.
    is_repetition_ = IsComplete() && source_.GetState().release_id().empty() &&
                     source_.GetStatus().switch_lock().renewal_count() > 0;
    if (IsComplete() && !is_repetition_)
      return fmt::print("The source is already {}, and the target is ON.\n",
                        FormatReadSetting(source_.GetReads()));
    if (!is_repetition_) RequirePublishedLoad(source_.GetStatus(), target_.GetStatus());
    RequireNoManualRedirection();
    try {
      BeginSwitch();
      CheckReadOnlyPorts(target_, destinations_);
      is_repetition_ ? CommitRepetition() : CommitAfterCatchUp();
    } catch (const Error& error) {
      throw Error(error.GetCode(), "{}{}", error.what(), AbortSwitch());
    }
    try {
      ActivateTarget();
      source_.RunStep(pb::SwitchStep::REDIRECT);
    } catch (const Error& error) {
      throw Error(error.GetCode(), "{}\nThe switch has committed. {}", error.what(), kRecoveryAdvice);
    }
    fmt::print("The target is ON, and the source is MOVED {}.\nReads were paused for {} ms.\n",
               fmt::join(destinations_, ","), (SwitchClock::now() - pause_start_time_) / 1ms);
  }

 private:
  void CheckClusters() const {
    if (source_.GetStatus().cluster_id() == target_.GetStatus().cluster_id())
      throw Error(ErrorCode::kInvalid, "--from and --to are both cluster {}",
                  source_.GetStatus().cluster_id());
    for (const auto& [flag, side] : {std::pair("--from", &source_), std::pair("--to", &target_)}) {
      if (const uint32_t version = side->GetStatus().cluster_version(); version < kClusterVersion9) {
        throw Error(ErrorCode::kInvalid,
                    "the cluster of {} has version {}, but a switch needs {}: upgrade every node, and run "
                    "`snapknn upgrade finalize`",
                    flag, version, kClusterVersion9);
      }
    }
  }

  // Ends a switch from `source` to `target` that `source` has decided, since they may not reach each other.
  static void FinishDecidedSwitch(SwitchSide& source, SwitchSide& target) {
    target.RefreshStatus();
    source.RefreshStatus();  // A switch that the target has is at least as old on the source.
    const pb::SwitchStatus& state = source.GetState();
    pb::SwitchStep step;
    step.set_switch_id(target.GetState().switch_id());
    if (target.GetState().phase() == "RECEIVING" &&
        target.GetState().peer_cluster_id() == source.GetStatus().cluster_id()) {
      if (state.release_id() == step.switch_id()) {
        source.RunStep(pb::SwitchStep::COMMIT, step);  // The status may precede the end of the commit.
        target.RunStep(pb::SwitchStep::ACTIVATE, step);
      } else if (state.switch_id() != step.switch_id()) {
        source.RunStep(pb::SwitchStep::ABORT, step);
        target.RunStep(pb::SwitchStep::CANCEL, step);
      }
    } else if (state.phase() == "COMMITTED" && state.peer_cluster_id() == target.GetStatus().cluster_id()) {
      step.set_switch_id(state.switch_id());
      source.RunStep(pb::SwitchStep::REDIRECT, step);
    }
  }

  void WaitForEarlierSwitch() {
    const auto deadline = SwitchClock::now() + 3 * kSwitchRenewalTimeout;
    const std::array first_states{source_.GetState(), target_.GetState()};
    while (source_.GetState().phase() != "IDLE" || target_.GetState().phase() != "IDLE") {
      for (size_t index = 0; const SwitchSide* side : {&source_, &target_}) {
        // The last renewal of a killed tool may still have been on its way.
        const bool is_renewed = side->GetState().renewal_count() > first_states[index++].renewal_count() + 1;
        if (side->GetState().phase() != "IDLE" && (is_renewed || SwitchClock::now() >= deadline)) {
          throw Error(ErrorCode::kInvalid,
                      "another switch is running between the cluster of {} and cluster {}",
                      side->GetOptions().endpoints.front(), side->GetState().peer_cluster_id());
        }
      }
      std::this_thread::sleep_for(50ms);
      FinishDecidedSwitch(source_, target_);
      FinishDecidedSwitch(target_, source_);
    }
  }

  bool IsComplete() const {
    if (source_.GetReads().mode() != pb::ReadSetting::MOVED || IsFenced(target_.GetReads())) return false;
    const std::string& release_id = source_.GetState().release_id();
    return release_id.empty() ? target_.IsDestinationOf(source_.GetReads())
                              : std::ranges::count(target_.GetState().received_release_ids(), release_id) > 0;
  }

  // Only the destinations tell where the readers of such a target are.
  void RequireNoManualRedirection() const {
    const pb::ReadSetting reads = target_.GetReads();
    if (reads.mode() != pb::ReadSetting::MOVED || !target_.GetState().release_id().empty() ||
        source_.IsDestinationOf(reads))
      return;
    throw Error(ErrorCode::kInvalid,
                "the target is {}, which is not the source. If none of its readers remains, run `snapknn set "
                "--reads off --force` on the target first",
                FormatReadSetting(reads));
  }

  // Each of the two steps also waits for the leases of failed nodes, which would otherwise lengthen the
  // pause.
  void BeginSwitch() {
    deadline_ =
        SwitchClock::now() + std::min<std::chrono::milliseconds>(options_.timeout, std::chrono::years(1));
    pb::SwitchStep preparation;
    preparation.set_keeps_reads(IsFenced(source_.GetReads()));
    pb::SwitchSource& source = *preparation.mutable_source();
    source.set_cluster_id(source_.GetStatus().cluster_id());
    source.set_change_count(source_.GetState().change_count() + 1);
    for (std::string& endpoint : source_.ListLiveEndpoints(kMaxProbedEndpointCount))
      source.add_endpoints(std::move(endpoint));
    source.set_tls_authority(authority_);
    *source.mutable_received_release_ids() = source_.GetState().received_release_ids();

    pb::SwitchStep step;
    step.set_expected_change_count(source_.GetState().change_count());
    step.set_target_cluster_id(target_.GetStatus().cluster_id());
    step.set_accepts_unsourced_writes(AcceptsUnsourcedWrites());
    if (is_repetition_) *step.mutable_destinations() = source_.GetReads().destinations();
    source_.StartRenewals();
    source_.RunStep(pb::SwitchStep::BEGIN, step);
    if (!is_repetition_) goal_ = ReadSource();
    target_.StartRenewals();
    PrepareTarget(std::move(preparation));
  }

  // The change count of a former source also advances when its destinations follow a node's failure.
  void PrepareTarget(pb::SwitchStep step) {
    for (const pb::SwitchStatus first_state = target_.GetState();;) {
      step.set_expected_change_count(target_.GetState().change_count());
      try {
        return target_.RunStep(pb::SwitchStep::PREPARE, step);
      } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kConflict || first_state.release_id().empty()) throw;
        target_.RefreshStatus();
        if (target_.GetState().phase() != "IDLE" ||
            target_.GetState().release_id() != first_state.release_id() ||
            target_.GetReads().mode() != pb::ReadSetting::MOVED || SwitchClock::now() >= deadline_)
          throw;
      }
    }
  }

  // The nodes that --to names may have failed since the catch-up, so the retries also use the destinations.
  void ActivateTarget() {
    pb::AdminRequest request;
    request.mutable_switch_step()->set_action(pb::SwitchStep::ACTIVATE);
    request.mutable_switch_step()->set_switch_id(switch_id_);
    try {
      polling_client_.RunAdminAction(request);
    } catch (const Error&) {
      client::ClientOptions options = options_.target;
      options.endpoints.insert(options.endpoints.end(), destinations_.begin(), destinations_.end());
      client::Client(std::move(options)).RunAdminAction(request);
    }
  }

  // Returns a sentence about a failure, or an empty string.
  std::string AbortSwitch() {
    try {
      source_.RunStep(pb::SwitchStep::ABORT);
      target_.RunStep(pb::SwitchStep::CANCEL);
      return "";
    } catch (const Error& error) {
      return fmt::format("\nThe switch could not be aborted: {}\n{}", error.what(), kRecoveryAdvice);
    }
  }

  bool AcceptsUnsourcedWrites() const {
    return options_.accepts_unsourced_writes || options_.ignores_offsets || is_repetition_;
  }

  PublishedState ReadSource() {
    PublishedState state = ReadPublishedState(source_.GetClient(), options_.ignores_offsets, deadline_);
    if (options_.ignores_offsets || !state.offsets.empty()) return state;
    throw Error(ErrorCode::kInvalid,
                "snapshot {} of the source has no SOURCE offsets, so nothing shows that the target has its "
                "writes; if every write goes to both clusters, pass --ignore-offsets",
                state.record.snapshot());
  }

  // Returns whether the source has published a later snapshot than goal_, which that then replaces.
  bool UpdateGoal() {
    if (source_.GetClient().GetRecord().snapshot() == goal_.record.snapshot()) return false;
    goal_ = ReadSource();
    return true;
  }

  std::optional<std::string> CatchUpWithGoal(SwitchClock::time_point deadline) {
    return CatchUpWithSource(polling_client_, options_.target.request_timeout, goal_, target_state_,
                             deadline);
  }

  [[noreturn]] void FailWithTimeout(const std::string& problem) const {
    throw Error(ErrorCode::kTryAgain, "the target has not caught up within the --timeout of {} ms: {}",
                options_.timeout.count(), problem);
  }

  // Returns nothing once the switch has committed, or else why the source serves again.
  std::optional<std::string> CommitDuringPause(uint32_t pause_number, std::chrono::milliseconds limit) {
    pb::SwitchStep step;
    step.set_pause_number(pause_number);
    step.set_pause_limit_ms(limit.count());
    pause_start_time_ = SwitchClock::now();
    try {
      source_.RunStep(pb::SwitchStep::PAUSE, step);
      const auto deadline = SwitchClock::now() + limit;
      if (auto problem = !is_repetition_ && UpdateGoal() ? CatchUpWithGoal(deadline) : std::nullopt) {
        source_.RunStep(pb::SwitchStep::RESUME, step);
        return problem;
      }
      step.set_target_snapshot(target_state_.record.snapshot());
      step.mutable_destinations()->Add(destinations_.begin(), destinations_.end());
      step.set_accepts_unsourced_writes(AcceptsUnsourcedWrites());
      step.set_target_tls_authority(authority_);
      source_.RunStep(pb::SwitchStep::COMMIT, step);
      return std::nullopt;
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kGone) throw;
      return error.what();
    }
  }

  // The target already serves the readers, so it has nothing to catch up with.
  void CommitRepetition() {
    if (const auto problem = CommitDuringPause(1, kMaxSwitchPauseLimit))
      throw Error(ErrorCode::kTryAgain, "{}", *problem);
  }

  void CommitAfterCatchUp() {
    std::chrono::milliseconds pause_limit = kFirstPauseLimit;
    for (uint32_t pause_number = 1;; ++pause_number) {
      if (pause_number > kShortPauseCount)
        pause_limit = std::min<std::chrono::milliseconds>(2 * pause_limit, kMaxSwitchPauseLimit);
      for (int count = 1;; ++count) {
        if (const auto problem = CatchUpWithGoal(deadline_)) FailWithTimeout(*problem);
        if (count == kUnfencedCatchUpCount || SwitchClock::now() >= deadline_ || !UpdateGoal()) break;
      }
      const std::optional<std::string> problem = CommitDuringPause(pause_number, pause_limit);
      if (!problem) return;
      if (SwitchClock::now() >= deadline_) FailWithTimeout(*problem);
      fmt::print(stderr, "The source serves again after a pause of {} ms: {}\n",
                 (SwitchClock::now() - pause_start_time_) / 1ms, *problem);
    }
  }

  static client::ClientOptions DisableRetries(client::ClientOptions options) {
    options.retry_timeout = {};
    return options;
  }

  const SwitchOptions& options_;
  const std::string switch_id_ = client::CreateToken();
  const std::string authority_ = ReadAuthority(options_.source);  // It is that of both clusters.
  SwitchSide source_{options_.source, switch_id_};
  SwitchSide target_{options_.target, switch_id_};
  const std::vector<std::string> destinations_ = target_.ListLiveEndpoints(kMaxReadDestinationCount);
  client::Client polling_client_{DisableRetries(options_.target)};
  bool is_repetition_ = false;
  PublishedState goal_;
  PublishedState target_state_;
  SwitchClock::time_point deadline_;
  SwitchClock::time_point pause_start_time_;
};

}  // namespace

void RunSwitch(const SwitchOptions& options) { ReaderSwitch(options).MoveReaders(); }

}  // namespace snapknn::transfer
