// Records what the coordinator is doing, what it waits for, and why its last attempt failed.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/runtime.h"

namespace snapknn::coordinator {

enum class Phase : uint8_t {
  kIdle,
  // These phases start an epoch.
  kRecover,
  kRebuild,
  kReplan,
  // These phases are the steps of a round.
  kScatter,
  kResolve,
  kRoute,
  kMatch,
  kMerge,
  kSearch,
  kSearchRemoteRegions,
  kFinish,
  kPrepare,
  kPublish,
};

// Returns the name under which the status reports `phase`.
std::string_view GetPhaseName(Phase phase);

class PhaseTracker {
 public:
  explicit PhaseTracker(Runtime& runtime) : runtime_(runtime) {}

  // `waiting_for` completes the sentence "The cluster is waiting for ...".
  void SetPhase(Phase phase, std::string waiting_for = {});
  void SetWaitingFor(std::string waiting_for) { waiting_for_ = std::move(waiting_for); }
  Phase GetPhase() const { return phase_; }
  const std::string& GetWaitingFor() const { return waiting_for_; }
  bool IsInRound() const { return phase_ >= Phase::kScatter; }
  // Returns for how long the current round or recovery has run, or zero if the coordinator is idle.
  Duration GetWorkDuration() const;
  // Returns the total duration of each phase's completed runs.
  const std::map<Phase, Duration>& GetPhaseDurations() const { return phase_durations_; }

  // A failure is reported through the attempts that follow it, until one succeeds or no work is left.
  void RecordFailure(std::string_view message);
  void ClearFailure() { failure_.clear(); }
  const std::string& GetFailure() const { return failure_; }

 private:
  Runtime& runtime_;
  Phase phase_ = Phase::kRecover;
  std::string waiting_for_;
  std::string failure_;
  Duration phase_start_time_ = runtime_.GetMonotonicTime();
  Duration work_start_time_ = phase_start_time_;
  std::map<Phase, Duration> phase_durations_;
};

}  // namespace snapknn::coordinator
