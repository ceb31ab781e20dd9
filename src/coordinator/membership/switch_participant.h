// Stores the steps of `snapknn switch`, and ends a switch whose tool has stopped. The timeouts affect only
// availability: switch_state.h has the rules that make a switch safe.
#pragma once

#include "coordinator/membership/destination_updater.h"

namespace snapknn::coordinator {

class SwitchParticipant {
 public:
  struct Hooks {
    SwitchProbe probe;
    std::function<bool()> can_serve_calls;                    // While it is false, no tool can renew.
    std::function<void(std::function<Task<>()>)> spawn_work;  // It keeps this object alive.
  };

  SwitchParticipant(Term& term, const ClusterState& state, ReadFence& fence, Hooks hooks)
      : term_(term), state_(state), fence_(fence), hooks_(std::move(hooks)) {}

  // Returns once no node can answer a default lookup under an earlier setting.
  Task<> RunStep(pb::SwitchStep step);
  // Starts the work that the stored state needs, unless it is running.
  void StartMonitor();
  void DescribeSwitch(pb::ClusterStatus& status) const;

 private:
  const pb::SwitchState::Switch& GetSwitch() const { return state_.head.switch_state().running(); }
  Task<> CommitStep(pb::SwitchStep step);
  Task<> MonitorSwitch();
  // Returns the step with which this cluster continues by itself now, if any.
  Task<std::optional<pb::SwitchStep>> FindDueStep();
  // Returns why a switch keeps the reads fenced, or an empty string.
  std::string DescribeBlockage() const;

  Term& term_;
  const ClusterState& state_;
  ReadFence& fence_;
  const Hooks hooks_;
  DestinationUpdater destinations_{term_, state_, fence_, hooks_.probe};

  bool is_monitoring_ = false;
  bool is_updating_destinations_ = false;
  size_t running_step_count_ = 0;
  uint64_t renewal_count_ = 0;
  Duration renewal_time_ = term_.GetTime();  // Of the tool's last step.
  Duration phase_time_ = renewal_time_;      // All nodes have had the current phase since then.
  Duration probe_time_ = renewal_time_;
  std::string probe_error_;  // Empty after a probe that was answered.
  size_t probe_count_ = 0;
};

}  // namespace snapknn::coordinator
