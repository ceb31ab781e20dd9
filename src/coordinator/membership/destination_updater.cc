#include "coordinator/membership/destination_updater.h"

#include "coordinator/membership/switch_state.h"

namespace snapknn::coordinator {

Task<> DestinationUpdater::RunUpdates() {
  constexpr Duration kUpdatePeriod = 2s;
  for (size_t probe_index = 0; HasTarget() && !term_.IsStopped(); ++probe_index) {
    // The destinations stay as they are while the target is unreachable.
    if (CanUpdateDestinations(state_.head)) co_await CatchError(UpdateDestinations(probe_index));
    co_await SleepFor(term_.GetRuntime(), kUpdatePeriod, term_.GetStopToken());
  }
}

Task<> DestinationUpdater::UpdateDestinations(size_t probe_index) {
  const pb::ReadSetting reads = state_.head.reads();
  const pb::SwitchState& state = state_.head.switch_state();
  PeerCluster target{state.release_cluster_id(), RotateEndpoints(reads.destinations(), probe_index),
                     state.followed_target().tls_authority()};
  const pb::RoutingTable nodes = co_await probe_.get_target_nodes(std::move(target));
  co_await term_.CommitTransaction([&](Transaction& transaction) {
    if (transaction.head.reads().change_count() == reads.change_count())
      ApplyTargetNodes(nodes, transaction.head);
  });
  if (state_.head.reads().change_count() != reads.change_count()) co_await fence_.AnnounceSetting();
}

}  // namespace snapknn::coordinator
