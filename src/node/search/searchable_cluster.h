// Connects a SearchService to the node's engine, coordinator link and peers.
#pragma once

#include "node/coordinator_link.h"
#include "node/search/search_service.h"

namespace snapknn::node {

class SearchableCluster : public SearchService::Cluster {
 public:
  SearchableCluster(Runtime& runtime, const ClusterConfig& config, const Tuning& tuning, rpc::Rpc& rpc,
                    engine::Engine& engine, CoordinatorLink& link)
      : runtime_(runtime), config_(config), tuning_(tuning), rpc_(rpc), engine_(engine), link_(link) {}

  size_t CountLiveNodes() const override;
  std::optional<uint64_t> GetKnownSnapshot() const override;
  const pb::ReadSetting& GetReadSetting() const override { return engine_.GetPublication().reads(); }
  Task<> ObserveNewestSnapshot() override;
  Task<> SearchKnownSnapshot(std::span<const SearchRequest> requests,
                             std::vector<LookupReply>& replies) override;

 private:
  Runtime& runtime_;
  const ClusterConfig config_;
  const Tuning tuning_;
  rpc::Rpc& rpc_;
  engine::Engine& engine_;
  CoordinatorLink& link_;
};

}  // namespace snapknn::node
