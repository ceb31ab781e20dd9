// Records what the coordinator is doing, what it waits for, and why its last attempt failed.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "coordinator/state/phase_timeline.h"

namespace snapknn::coordinator {

class PhaseTracker {
 public:
  explicit PhaseTracker(Runtime& runtime) : runtime_(runtime) {}

  // `waiting_for` completes the sentence "The cluster is waiting for ...".
  void SetPhase(Phase phase, std::string waiting_for = {});
  void SetWaitingFor(std::string waiting_for) { ChangeActivity().waiting_for = std::move(waiting_for); }
  // Names the nodes that the current step still waits for after all others have replied, if any.
  void SetLastNodes(std::string names) { ChangeActivity().last_nodes = std::move(names); }
  Phase GetPhase() const { return activity_.phase; }
  const std::string& GetWaitingFor() const { return activity_.waiting_for; }
  bool IsInRound() const { return activity_.phase >= Phase::kScatter; }
  // Returns for how long the current round or recovery has run, or zero if the coordinator is idle.
  Duration GetWorkDuration() const;
  // Returns the total duration of each phase's completed runs.
  const std::map<Phase, Duration>& GetPhaseDurations() const { return phase_durations_; }

  // A failure is reported through the attempts that follow it, until one succeeds or no work is left.
  void RecordFailure(std::string_view message);
  void ClearFailure() { ChangeActivity().failure.clear(); }
  const std::string& GetFailure() const { return activity_.failure; }

  // Says how the previous coordinator's term has ended, as a clause that starts with a comma.
  void SetElectionCause(std::string cause) { election_cause_ = std::move(cause); }
  const std::string& GetElectionCause() const { return election_cause_; }
  // Returns the time of each phase since the last RecordPublication, or since the start of the term.
  std::map<Phase, Duration> GetDurationsSincePublication() const;
  // Returns how the last `duration` was spent, as far as it lies within this term.
  ActivityDurations SumActivities(Duration duration) const;
  // Call this once a snapshot is published that was due at `due_time`. No later one is due earlier.
  void RecordPublication(Duration due_time);

 private:
  // Ends the current activity, and returns it for the changes that make it the next one.
  Activity& ChangeActivity();

  Runtime& runtime_;
  Activity activity_{Phase::kRecover};
  PhaseTimeline timeline_;
  std::string election_cause_;
  std::map<Phase, Duration> durations_since_publication_;  // Without the current activity.
  Duration activity_start_time_ = runtime_.GetMonotonicTime();
  Duration phase_start_time_ = activity_start_time_;
  Duration work_start_time_ = phase_start_time_;
  std::map<Phase, Duration> phase_durations_;
};

}  // namespace snapknn::coordinator
