#include "coordinator/state/phase.h"

#include <fmt/core.h>

#include <array>
#include <utility>

namespace snapknn::coordinator {

std::string_view GetPhaseName(Phase phase) {
  constexpr std::array kNames{"idle",  "recover", "rebuild", "replan", "scatter", "resolve", "route",
                              "match", "merge",   "search",  "widen",  "finish",  "prepare", "publish"};
  static_assert(kNames.size() == static_cast<size_t>(Phase::kPublish) + 1);
  return kNames[static_cast<size_t>(phase)];
}

Activity& PhaseTracker::ChangeActivity() {
  const Duration now = runtime_.GetMonotonicTime();
  const Duration duration = now - std::exchange(activity_start_time_, now);
  timeline_.AppendActivity(activity_, duration);
  durations_since_publication_[activity_.phase] += duration;
  return activity_;
}

void PhaseTracker::SetPhase(Phase phase, std::string waiting_for) {
  Activity& activity = ChangeActivity();
  const Duration now = activity_start_time_;
  phase_durations_[activity.phase] += now - std::exchange(phase_start_time_, now);
  if (phase == Phase::kScatter || activity.phase == Phase::kIdle) work_start_time_ = now;
  if (phase == Phase::kIdle) activity.failure.clear();
  activity.phase = phase;
  activity.waiting_for = std::move(waiting_for);
}

Duration PhaseTracker::GetWorkDuration() const {
  return activity_.phase == Phase::kIdle ? 0s : runtime_.GetMonotonicTime() - work_start_time_;
}

void PhaseTracker::RecordFailure(std::string_view message) {
  ChangeActivity().failure = fmt::format("phase '{}' failed: {}", GetPhaseName(activity_.phase), message);
}

std::map<Phase, Duration> PhaseTracker::GetDurationsSincePublication() const {
  std::map<Phase, Duration> durations = durations_since_publication_;
  durations[activity_.phase] += runtime_.GetMonotonicTime() - activity_start_time_;
  return durations;
}

ActivityDurations PhaseTracker::SumActivities(Duration duration) const {
  const Duration current_duration = std::min(duration, runtime_.GetMonotonicTime() - activity_start_time_);
  ActivityDurations sums = timeline_.SumActivities(duration - current_duration);
  sums[activity_] += current_duration;
  return sums;
}

void PhaseTracker::RecordPublication(Duration due_time) {
  // Due times are stored on the cluster's clock, which may be corrected.
  constexpr Duration kClockTolerance = 1min;
  // The commit that has just ended counts for the next snapshot.
  durations_since_publication_.clear();
  timeline_.KeepActivities(activity_start_time_ - due_time + kClockTolerance);
}

}  // namespace snapknn::coordinator
