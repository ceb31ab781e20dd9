// Keeps the destinations of a switch's redirection equal to live nodes of its target.
#pragma once

#include "coordinator/membership/read_fence.h"
#include "protocol/switch_outcome.h"

namespace snapknn::coordinator {

class DestinationUpdater {
 public:
  DestinationUpdater(Term& term, const ClusterState& state, ReadFence& fence, const SwitchProbe& probe)
      : term_(term), state_(state), fence_(fence), probe_(probe) {}

  bool HasTarget() const {
    return probe_.get_target_nodes && state_.head.switch_state().has_followed_target();
  }
  // Returns once HasTarget is false, or the term has ended.
  Task<> RunUpdates();

 private:
  Task<> UpdateDestinations(size_t probe_index);

  Term& term_;
  const ClusterState& state_;
  ReadFence& fence_;
  const SwitchProbe& probe_;
};

}  // namespace snapknn::coordinator
