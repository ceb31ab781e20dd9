// The phases of the coordinator's work. pb::PhaseTimes has a field for each.
#pragma once

#include <cstdint>
#include <string_view>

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

// What a step of a round waits for.
constexpr std::string_view kStepWait = "the step to finish";

}  // namespace snapknn::coordinator
