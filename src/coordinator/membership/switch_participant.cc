#include "coordinator/membership/switch_participant.h"

#include <spdlog/spdlog.h>

#include "coordinator/membership/switch_state.h"
#include "protocol/read_setting.h"

namespace snapknn::coordinator {
namespace {

constexpr Duration kSwitchMonitorPeriod = 100ms;
constexpr Duration kSourceProbePeriod = 1s;
// A running tool ends its pause at the limit. The source does so this much later.
constexpr Duration kPauseGracePeriod = 1500ms;
constexpr Duration kBlockedSwitchTimeout = 10s;

}  // namespace

Task<> SwitchParticipant::RunStep(pb::SwitchStep step) {
  if (step.action() == pb::SwitchStep::RENEW) {
    pb::Head head = state_.head;
    ApplySwitchStep(step, head);
    renewal_time_ = term_.GetTime();
    ++renewal_count_;
    co_return;
  }
  ++running_step_count_;
  const std::optional<Error> error = co_await CatchError(CommitStep(step));
  --running_step_count_;
  if (error) throw Error(*error);
}

Task<> SwitchParticipant::CommitStep(pb::SwitchStep step) {
  bool changes_phase = false;
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    ApplySwitchStep(step, transaction.head);
    changes_phase = transaction.head.switch_state().running().phase() != GetSwitch().phase();
    if (!changes_phase) return;
    transaction.RunAfterCommit([this, action = step.action(), switch_id = step.switch_id()] {
      spdlog::info("{} of switch {}: the reads are {}", pb::SwitchStep::Action_Name(action), switch_id,
                   FormatReadSetting(state_.head.reads()));
      phase_time_ = term_.GetTime();
      // The source also resumes without the tool.
      if (action != pb::SwitchStep::RESUME) renewal_time_ = phase_time_;
      probe_error_.clear();
    });
  });
  StartMonitor();
  // The target may learn of a commit from any node that is told here.
  co_await term_.WaitForStoredRevision(ErrorCode::kTryAgain);
  // An earlier attempt may have stored the step and failed before this.
  co_await fence_.AnnounceSetting();
  if (changes_phase) phase_time_ = term_.GetTime();
}

void SwitchParticipant::StartMonitor() {
  if (destinations_.HasTarget() && !std::exchange(is_updating_destinations_, true)) {
    hooks_.spawn_work([this]() -> Task<> {
      co_await destinations_.RunUpdates();
      is_updating_destinations_ = false;
    });
  }
  if (GetSwitch().phase() == pb::SwitchState::IDLE || std::exchange(is_monitoring_, true)) return;
  hooks_.spawn_work([this] { return MonitorSwitch(); });
}

Task<> SwitchParticipant::MonitorSwitch() {
  while (!term_.IsStopped() && GetSwitch().phase() != pb::SwitchState::IDLE) {
    if (!hooks_.can_serve_calls()) {
      renewal_time_ = phase_time_ = term_.GetTime();
    } else if (std::optional<pb::SwitchStep> step = co_await FindDueStep()) {
      // If it fails, the step is either due again or obsolete.
      co_await CatchError(CommitStep(*std::move(step)));
    }
    co_await SleepFor(term_.GetRuntime(), kSwitchMonitorPeriod, term_.GetStopToken());
  }
  is_monitoring_ = false;
}

Task<std::optional<pb::SwitchStep>> SwitchParticipant::FindDueStep() {
  const pb::SwitchState::Phase phase = GetSwitch().phase();
  const Duration now = term_.GetTime();
  pb::SwitchStep step;
  step.set_switch_id(GetSwitch().id());
  if (phase != pb::SwitchState::RECEIVING) {
    const Duration pause_end = phase_time_ + GetSwitch().pause_limit_ms() * 1ms + kPauseGracePeriod;
    const bool is_committed = phase == pb::SwitchState::COMMITTED;
    // Renewals do not delay the redirection: a running tool may have lost its connections to the target.
    if (now >= (is_committed ? phase_time_ : renewal_time_) + kSwitchRenewalTimeout) {
      step.set_action(is_committed ? pb::SwitchStep::REDIRECT : pb::SwitchStep::ABORT);
    } else if (phase == pb::SwitchState::PAUSED && running_step_count_ == 0 && now >= pause_end) {
      step.set_action(pb::SwitchStep::RESUME);
      step.set_pause_number(GetSwitch().pause_number());
    } else {
      co_return std::nullopt;
    }
    co_return step;
  }
  // A tool that still renews may have lost its connections to the source.
  if (!hooks_.probe.get_outcome || now < std::max(phase_time_, probe_time_) + kSourceProbePeriod)
    co_return std::nullopt;
  pb::SwitchSource source = GetSwitch().source();
  const std::vector<std::string> endpoints = RotateEndpoints(source.endpoints(), probe_count_++);
  source.mutable_endpoints()->Assign(endpoints.begin(), endpoints.end());
  Result<SwitchOutcome> outcome = co_await CatchError(hooks_.probe.get_outcome(std::move(source)));
  probe_time_ = term_.GetTime();
  probe_error_ = outcome.IsOk() ? "" : outcome.GetError().what();
  if (!outcome.IsOk() || outcome.GetValue() == SwitchOutcome::kRunning) co_return std::nullopt;
  step.set_action(outcome.GetValue() == SwitchOutcome::kCommitted ? pb::SwitchStep::ACTIVATE
                                                                  : pb::SwitchStep::CANCEL);
  co_return step;
}

std::string SwitchParticipant::DescribeBlockage() const {
  const pb::Head& head = state_.head;
  if (!IsFenced(head.reads())) return "";
  const auto has_lasted = [&](Duration start_time) {
    return term_.GetTime() >= start_time + kBlockedSwitchTimeout;
  };
  if (GetSwitch().phase() == pb::SwitchState::RECEIVING && has_lasted(renewal_time_)) {
    return fmt::format(
        "the reads are fenced, because a switch from cluster {} was interrupted, and that cluster has not "
        "reported its outcome{}{}. Run `snapknn switch` again",
        GetSwitch().peer_cluster_id(), probe_error_.empty() ? "" : ": ", probe_error_);
  }
  if (head.reads().mode() == pb::ReadSetting::OFF && !head.switch_lock().owner().empty() &&
      has_lasted(fence_.GetLockRenewalTime())) {
    return "the reads are OFF, and a switch of release 0.7 was interrupted: run it again, or set the reads";
  }
  return "";
}

void SwitchParticipant::DescribeSwitch(pb::ClusterStatus& status) const {
  const pb::Head& head = state_.head;
  pb::SwitchStatus& description = *status.mutable_switch_state();
  description.set_phase(pb::SwitchState::Phase_Name(GetSwitch().phase()));
  description.set_switch_id(GetSwitch().id());
  description.set_peer_cluster_id(GetSwitch().peer_cluster_id());
  description.set_change_count(head.reads().change_count());
  description.set_renewal_count(renewal_count_);
  description.set_release_id(head.reads().release_id());
  description.set_release_cluster_id(head.switch_state().release_cluster_id());
  *description.mutable_received_release_ids() = head.switch_state().received_release_ids();
  description.set_last_unsourced_position(head.last_unsourced_position());
  if (const std::string blockage = DescribeBlockage(); !blockage.empty()) {
    description.set_is_blocked(true);
    status.add_problems(blockage);
  }
}

}  // namespace snapknn::coordinator
