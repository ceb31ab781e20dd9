#include "coordinator/membership/switch_state.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/read_setting.h"
#include "protocol/release.h"
#include "protocol/switch_outcome.h"

namespace snapknn::coordinator {
namespace {

using SwitchState = pb::SwitchState;

// One ID is added per cluster that the readers have left for good. The oldest ones are dropped.
constexpr int kMaxReceivedReleaseCount = 64;

void CountChange(pb::Head& head) { head.mutable_reads()->set_change_count(head.reads().change_count() + 1); }

bool HasPhase(const pb::Head& head, SwitchState::Phase phase) {
  return head.switch_state().running().phase() == phase;
}

bool IsUndecidedSource(const pb::Head& head, const std::string& switch_id) {
  return head.reads().switch_id() == switch_id;
}

bool IsWaitingTarget(const pb::Head& head, const std::string& switch_id) {
  return HasPhase(head, SwitchState::RECEIVING) && head.switch_state().running().id() == switch_id;
}

// The switch of release 0.7 stores no release_id, but leaves its lock behind.
bool HasUnnamedRelease(const pb::Head& head) {
  if (!head.reads().release_id().empty() || head.format_version() < kClusterVersion9) return false;
  return head.switch_state().has_unnamed_release() ||
         (head.reads().mode() == pb::ReadSetting::MOVED && head.switch_lock().renewal_count() > 0);
}

bool HasReleasedReaders(const pb::Head& head) {
  return !head.reads().release_id().empty() || HasUnnamedRelease(head);
}

std::string DescribeRelease(const pb::Head& head) {
  const std::string& cluster_id = head.switch_state().release_cluster_id();
  return cluster_id.empty()
             ? "a switch of release 0.7 has moved this cluster's readers"
             : fmt::format("a switch has moved this cluster's readers to cluster {}", cluster_id);
}

[[noreturn]] void FailWithConflict(const pb::SwitchStep& step) {
  throw Error(ErrorCode::kConflict,
              "{} of switch {} is refused: another switch, or SET READS, has intervened, or the switch was "
              "silent for {} s",
              pb::SwitchStep::Action_Name(step.action()), step.switch_id(), kSwitchRenewalTimeout.count());
}

SwitchState::Switch& StartSwitch(const pb::SwitchStep& step, SwitchState::Phase phase, pb::Head& head) {
  SwitchState::Switch& running = *head.mutable_switch_state()->mutable_running();
  running.set_phase(phase);
  running.set_id(step.switch_id());
  *running.mutable_final_reads() = head.reads();
  // This also refuses the further steps of a tool of release 0.7.
  if (head.has_switch_lock()) head.mutable_switch_lock()->clear_owner();
  CountChange(head);
  return running;
}

void EndSwitch(pb::Head& head) {
  if (HasPhase(head, SwitchState::IDLE)) return;
  const pb::ReadSetting& final_reads = head.switch_state().running().final_reads();
  StoreReadMode(final_reads, head);
  if (HasPhase(head, SwitchState::RECEIVING))
    head.mutable_reads()->set_received_switch_id(final_reads.received_switch_id());
  head.mutable_switch_state()->clear_running();
  head.mutable_reads()->clear_switch_id();
  CountChange(head);
}

void RequireIdleState(const pb::SwitchStep& step, const pb::Head& head) {
  if (!HasPhase(head, SwitchState::IDLE) || head.reads().change_count() != step.expected_change_count())
    FailWithConflict(step);
}

void CheckUnsourcedWrites(const pb::SwitchStep& step, const pb::Head& head) {
  if (step.accepts_unsourced_writes() || head.last_unsourced_position() == 0) return;
  throw Error(
      ErrorCode::kInvalid,
      "the source may have writes without SOURCE up to position {}, which no consumer repeats on the "
      "target. Copy those that follow the cutoff_position of the target's backup, send new ones to both "
      "clusters, and pass --unsourced-writes-copied",
      head.last_unsourced_position());
}

void BeginSwitch(const pb::SwitchStep& step, pb::Head& head) {
  if (IsUndecidedSource(head, step.switch_id())) return;
  RequireIdleState(step, head);
  const bool is_repetition = HasUnnamedRelease(head) && !step.destinations().empty() &&
                             std::ranges::equal(step.destinations(), head.reads().destinations());
  if (is_repetition) {
    head.mutable_switch_state()->set_has_unnamed_release(true);  // The pause replaces the MOVED.
  } else if (HasReleasedReaders(head) || head.reads().mode() == pb::ReadSetting::MOVED) {
    throw Error(
        ErrorCode::kInvalid,
        "the source is {}, which is not the target, or no longer has the readers: pass the cluster that "
        "serves them as --from. If it is gone, run `snapknn set --reads off --force` on the source first",
        FormatReadSetting(head.reads()));
  }
  CheckUnsourcedWrites(step, head);
  StartSwitch(step, SwitchState::SENDING, head).set_peer_cluster_id(step.target_cluster_id());
  head.mutable_reads()->set_switch_id(step.switch_id());
}

SwitchState::Switch& GetUndecidedSwitch(const pb::SwitchStep& step, pb::Head& head) {
  if (!IsUndecidedSource(head, step.switch_id())) FailWithConflict(step);
  return *head.mutable_switch_state()->mutable_running();
}

void RequirePause(const pb::SwitchStep& step, const SwitchState::Switch& running) {
  if (running.phase() != SwitchState::PAUSED || running.pause_number() != step.pause_number())
    throw Error(ErrorCode::kGone, "pause {} has ended", step.pause_number());
}

void PauseReads(const pb::SwitchStep& step, pb::Head& head) {
  SwitchState::Switch& running = GetUndecidedSwitch(step, head);
  if (step.pause_number() <= running.pause_number()) return RequirePause(step, running);
  running.set_phase(SwitchState::PAUSED);
  running.set_pause_number(step.pause_number());
  running.set_pause_limit_ms(std::min<uint64_t>(step.pause_limit_ms(), kMaxSwitchPauseLimit / 1ms));
  running.set_last_read_snapshot(head.published_snapshot());
  StoreReadMode(ParseReadSetting("OFF"), head);
}

void ResumeReads(const pb::SwitchStep& step, pb::Head& head) {
  SwitchState::Switch& running = GetUndecidedSwitch(step, head);
  if (step.pause_number() < running.pause_number()) return;
  running.set_phase(SwitchState::SENDING);
  running.set_pause_number(step.pause_number());
  StoreReadMode(running.final_reads(), head);
}

void CommitSwitch(const pb::SwitchStep& step, pb::Head& head) {
  if (head.reads().release_id() == step.switch_id()) return;
  SwitchState::Switch& running = GetUndecidedSwitch(step, head);
  RequirePause(step, running);
  CheckUnsourcedWrites(step, head);
  if (!HasUnnamedRelease(head) && step.target_snapshot() <= running.last_read_snapshot()) {
    throw Error(ErrorCode::kInvalid, "the target has snapshot {}, but the readers may have seen snapshot {}",
                step.target_snapshot(), running.last_read_snapshot());
  }
  *running.mutable_final_reads() =
      ParseReadSetting(fmt::format("MOVED {}", fmt::join(step.destinations(), ",")));
  running.set_phase(SwitchState::COMMITTED);
  head.mutable_switch_state()->set_release_cluster_id(running.peer_cluster_id());
  head.mutable_switch_state()->clear_received_release_ids();
  head.mutable_switch_state()->clear_has_unnamed_release();
  head.mutable_switch_state()->mutable_followed_target()->set_tls_authority(step.target_tls_authority());
  head.mutable_reads()->clear_switch_id();
  head.mutable_reads()->set_release_id(step.switch_id());
  CountChange(head);
}

void RedirectReaders(const pb::SwitchStep& step, pb::Head& head) {
  if (head.reads().release_id() != step.switch_id()) FailWithConflict(step);
  if (HasPhase(head, SwitchState::COMMITTED)) EndSwitch(head);
}

void AbortSwitch(const pb::SwitchStep& step, pb::Head& head) {
  if (head.reads().release_id() == step.switch_id())
    throw Error(ErrorCode::kConflict, "switch {} is committed", step.switch_id());
  if (IsUndecidedSource(head, step.switch_id())) EndSwitch(head);
}

void PrepareTarget(const pb::SwitchStep& step, pb::Head& head) {
  if (IsWaitingTarget(head, step.switch_id())) return;
  RequireIdleState(step, head);
  // Readers that are with a third cluster may still send lookups here.
  if (const std::string& release_id = head.reads().release_id();
      !release_id.empty() && std::ranges::count(step.source().received_release_ids(), release_id) == 0) {
    throw Error(ErrorCode::kInvalid,
                "the target refuses: {}, and they have not reached the source. If none of them remains, run "
                "`snapknn set --reads off --force` on the target first",
                DescribeRelease(head));
  }
  SwitchState::Switch& running = StartSwitch(step, SwitchState::RECEIVING, head);
  running.set_peer_cluster_id(step.source().cluster_id());
  *running.mutable_source() = step.source();
  running.mutable_source()->set_switch_id(step.switch_id());
  head.mutable_reads()->set_received_switch_id(step.switch_id());
  if (!IsFenced(head.reads()) && !step.keeps_reads()) StoreReadMode(ParseReadSetting("OFF"), head);
}

void ForgetRelease(pb::Head& head) {
  head.clear_switch_lock();
  if (head.has_switch_state()) head.mutable_switch_state()->clear_has_unnamed_release();
  if (head.reads().release_id().empty()) return;
  head.mutable_reads()->clear_release_id();
  head.mutable_switch_state()->clear_release_cluster_id();
  head.mutable_switch_state()->clear_followed_target();
  CountChange(head);
}

void ActivateTarget(const pb::SwitchStep& step, pb::Head& head) {
  if (std::ranges::count(head.switch_state().received_release_ids(), step.switch_id()) > 0) return;
  if (!IsWaitingTarget(head, step.switch_id())) FailWithConflict(step);
  SwitchState& state = *head.mutable_switch_state();
  for (const std::string& release_id : state.running().source().received_release_ids()) {
    if (release_id != head.reads().release_id()) state.add_received_release_ids(release_id);
  }
  state.add_received_release_ids(step.switch_id());
  state.mutable_received_release_ids()->DeleteSubrange(
      0, std::max(0, state.received_release_ids_size() - kMaxReceivedReleaseCount));
  state.mutable_running()->clear_final_reads();
  state.mutable_running()->mutable_final_reads()->set_received_switch_id(step.switch_id());
  ForgetRelease(head);
  EndSwitch(head);
}

}  // namespace

void StoreReadMode(const pb::ReadSetting& setting, pb::Head& head) {
  if (FormatReadSetting(setting) == FormatReadSetting(head.reads())) return;
  head.mutable_reads()->set_mode(setting.mode());
  *head.mutable_reads()->mutable_destinations() = setting.destinations();
  CountChange(head);
}

void ApplySwitchStep(const pb::SwitchStep& step, pb::Head& head) {
  if (step.switch_id().empty()) throw Error(ErrorCode::kInvalid, "the switch_id of the step is empty");
  switch (step.action()) {
    case pb::SwitchStep::RENEW:
      if (head.switch_state().running().id() != step.switch_id()) FailWithConflict(step);
      return;
    case pb::SwitchStep::BEGIN:
      return BeginSwitch(step, head);
    case pb::SwitchStep::PAUSE:
      return PauseReads(step, head);
    case pb::SwitchStep::RESUME:
      return ResumeReads(step, head);
    case pb::SwitchStep::COMMIT:
      return CommitSwitch(step, head);
    case pb::SwitchStep::REDIRECT:
      return RedirectReaders(step, head);
    case pb::SwitchStep::ABORT:
      return AbortSwitch(step, head);
    case pb::SwitchStep::PREPARE:
      return PrepareTarget(step, head);
    case pb::SwitchStep::ACTIVATE:
      return ActivateTarget(step, head);
    case pb::SwitchStep::CANCEL:
      if (IsWaitingTarget(head, step.switch_id())) EndSwitch(head);
      return;
    default:
      throw Error(ErrorCode::kInvalid, "the coordinator's release does not know the switch action {}",
                  static_cast<int>(step.action()));
  }
}

void ApplyReadSetting(const pb::ReadSetting& setting, bool is_forced, pb::Head& head) {
  if (is_forced) {
    ForgetRelease(head);
    // The source may have committed, so its readers may need the read-only ports.
    if (HasPhase(head, SwitchState::RECEIVING))
      *head.mutable_switch_state()->mutable_running()->mutable_final_reads() = head.reads();
  } else if (HasPhase(head, SwitchState::RECEIVING)) {
    // A retried ON would take effect after an abort, beside the source.
    throw Error(
        IsFenced(setting) ? ErrorCode::kTryAgain : ErrorCode::kInvalid,
        "this cluster is the target of a switch from cluster {}: SET READS on that cluster aborts it. If "
        "that cluster is gone, pass --force",
        head.switch_state().running().peer_cluster_id());
  } else if (!IsFenced(setting) && HasReleasedReaders(head)) {
    throw Error(
        ErrorCode::kInvalid,
        "{}, so they would see snapshot numbers fall here. Return them with `snapknn switch`, or pass "
        "--force once none of them can reach this cluster any more",
        DescribeRelease(head));
  }
  if (HasUnnamedRelease(head)) head.mutable_switch_state()->set_has_unnamed_release(true);
  EndSwitch(head);
  if (head.has_switch_state()) head.mutable_switch_state()->clear_followed_target();
  StoreReadMode(setting, head);
}

bool CanUpdateDestinations(const pb::Head& head) {
  return head.switch_state().has_followed_target() && HasPhase(head, SwitchState::IDLE);
}

void ApplyTargetNodes(const pb::RoutingTable& nodes, pb::Head& head) {
  if (!CanUpdateDestinations(head) || nodes.epoch() <= head.switch_state().followed_target().epoch()) return;
  head.mutable_switch_state()->mutable_followed_target()->set_epoch(nodes.epoch());
  std::vector<std::string> endpoints(head.reads().destinations().begin(), head.reads().destinations().end());
  std::erase_if(endpoints, [&](const std::string& endpoint) {
    return std::ranges::count(nodes.endpoints(), endpoint) == 0;
  });
  for (const std::string& endpoint : nodes.endpoints()) {
    if (endpoints.size() < kMaxReadDestinationCount && std::ranges::count(endpoints, endpoint) == 0)
      endpoints.push_back(endpoint);
  }
  StoreReadMode(ParseReadSetting(fmt::format("MOVED {}", fmt::join(endpoints, ","))), head);
}

}  // namespace snapknn::coordinator
