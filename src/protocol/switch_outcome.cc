#include "protocol/switch_outcome.h"

#include <algorithm>
#include <array>

namespace snapknn {
namespace {

constexpr std::array<std::string_view, 3> kSwitchOutcomeNames = {"RUNNING", "COMMITTED", "ABORTED"};

}  // namespace

std::string_view GetSwitchOutcomeName(SwitchOutcome outcome) {
  return kSwitchOutcomeNames.at(static_cast<size_t>(outcome));
}

SwitchOutcome ParseSwitchOutcome(std::string_view name) {
  const auto* const entry = std::ranges::find(kSwitchOutcomeNames, name);
  if (entry == kSwitchOutcomeNames.end())
    throw Error(ErrorCode::kInvalid, "the reply to KNN.SWITCH is not RUNNING, COMMITTED or ABORTED");
  return static_cast<SwitchOutcome>(entry - kSwitchOutcomeNames.begin());
}

void RequireClusterId(std::string_view expected_cluster_id, uint64_t cluster_id) {
  if (cluster_id == 0) throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
  if (expected_cluster_id != fmt::format("{:016x}", cluster_id))
    throw Error(ErrorCode::kInvalid, "this node belongs to another cluster than the switch names");
}

std::vector<std::string> RotateEndpoints(const google::protobuf::RepeatedPtrField<std::string>& endpoints,
                                         size_t probe_index) {
  std::vector<std::string> rotated(endpoints.begin(), endpoints.end());
  if (!rotated.empty()) std::ranges::rotate(rotated, rotated.begin() + probe_index % rotated.size());
  return rotated;
}

SwitchOutcome GetSwitchOutcome(const pb::SwitchSource& source, uint64_t cluster_id,
                               const pb::ReadSetting& setting) {
  RequireClusterId(source.cluster_id(), cluster_id);
  if (setting.change_count() < source.change_count())
    throw Error(ErrorCode::kTryAgain, "this node has not learned of the switch yet");
  if (setting.release_id() == source.switch_id()) return SwitchOutcome::kCommitted;
  return setting.switch_id() == source.switch_id() ? SwitchOutcome::kRunning : SwitchOutcome::kAborted;
}

}  // namespace snapknn
