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

void PhaseTracker::SetPhase(Phase phase, std::string waiting_for) {
  const Duration now = runtime_.GetMonotonicTime();
  phase_durations_[phase_] += now - std::exchange(phase_start_time_, now);
  if (phase == Phase::kScatter || phase_ == Phase::kIdle) work_start_time_ = now;
  if (phase == Phase::kIdle) ClearFailure();
  phase_ = phase;
  waiting_for_ = std::move(waiting_for);
}

Duration PhaseTracker::GetWorkDuration() const {
  return phase_ == Phase::kIdle ? 0s : runtime_.GetMonotonicTime() - work_start_time_;
}

void PhaseTracker::RecordFailure(std::string_view message) {
  failure_ = fmt::format("phase '{}' failed: {}", GetPhaseName(phase_), message);
}

}  // namespace snapknn::coordinator
