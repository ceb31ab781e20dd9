#include "coordinator/state/failure_scores.h"

#include <algorithm>
#include <set>

namespace snapknn::coordinator {
namespace {

constexpr int kMaxScore = 4;

}  // namespace

std::optional<rpc::NodeId> FailureScores::AddAttempt(std::span<const FailedLink> links) {
  std::set<rpc::NodeId> sources;
  std::set<rpc::NodeId> destinations;
  for (const auto& [source, destination] : links) {
    sources.insert(source);
    destinations.insert(destination);
  }
  for (const rpc::NodeId node : destinations) scores_[node] += 2;
  for (const rpc::NodeId node : sources) scores_[node] += destinations.size() > 1 ? 3 : 1;
  const auto worst = std::ranges::max_element(scores_, {}, [](const auto& entry) { return entry.second; });
  if (worst == scores_.end() || worst->second < kMaxScore) return std::nullopt;
  last_choice_ = worst->first;
  scores_.erase(worst);
  return last_choice_;
}

void FailureScores::RecordRound(std::span<const rpc::NodeId> live_nodes) {
  scores_.clear();
  if (last_choice_ && std::ranges::count(live_nodes, *last_choice_) > 0) last_choice_.reset();
  if (last_choice_) scores_[*last_choice_] = kMaxScore - 1;
}

}  // namespace snapknn::coordinator
