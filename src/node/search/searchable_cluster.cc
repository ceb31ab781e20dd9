#include "node/search/searchable_cluster.h"

#include "node/search/cluster_search.h"

namespace snapknn::node {

size_t SearchableCluster::CountLiveNodes() const {
  return engine_.GetTopology() ? engine_.GetTopology()->GetLiveNodes().size() : 0;
}

std::optional<uint64_t> SearchableCluster::GetKnownSnapshot() const {
  const auto& snapshots = engine_.GetPublication().snapshots();
  return snapshots.empty() ? std::nullopt : std::optional(snapshots.rbegin()->snapshot());
}

Task<> SearchableCluster::ObserveNewestSnapshot() {
  if (link_.IsPublicationCurrent()) co_return;
  const bool is_refreshed = co_await AwaitCallback<bool>(
      runtime_, [this](const Callback<bool>& callback) { link_.RefreshPublication(callback); });
  if (!is_refreshed && !link_.IsPublicationCurrent())
    throw Error(ErrorCode::kTryAgain, "the newest snapshot is unknown: {}", link_.GetLastFailure());
}

Task<> SearchableCluster::SearchKnownSnapshot(std::span<const SearchRequest> requests,
                                              std::vector<LookupReply>& replies) {
  if (const std::string_view missing_data = link_.GetMissingData(); !missing_data.empty())
    throw Error(ErrorCode::kTryAgain, "the cluster is waiting for {}", missing_data);
  if (!engine_.GetTopology() || !GetKnownSnapshot())
    throw Error(ErrorCode::kTryAgain, "this node has not joined the cluster yet");
  const pb::ReadableSnapshot& snapshot = *engine_.GetPublication().snapshots().rbegin();
  co_await SearchCluster(
      {runtime_, rpc_, config_, tuning_, engine_.GetTopology(), engine_.GetRegionMaps(), snapshot}, requests,
      replies);
}

}  // namespace snapknn::node
