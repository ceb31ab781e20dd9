// A node's part in the rounds: it runs the coordinator's steps and knows which rounds its shards can serve.
#pragma once

#include "engine/node_state.h"
#include "protocol/cluster_config.h"
#include "store/row_cache.h"

namespace snapknn::engine {

inline store::RowCache unlimited_row_cache;

// Methods run on the event loop.
class Engine {
 public:
  struct Dependencies {
    Runtime& runtime;
    net::Transport& transport;
    rpc::Rpc& rpc;
    storage::SegmentClient& segments;
    std::function<Task<pb::Chain>(pb::ChainRequest, std::stop_token)> fetch_chain;
    store::RowCache& row_cache = unlimited_row_cache;
  };

  Engine(Dependencies dependencies, std::string node_name, const ClusterConfig& config, const Tuning& tuning);

  // Null until the first kConfigure step.
  const std::shared_ptr<const rpc::Topology>& GetTopology() const { return topology_; }
  // Returns whether this process has loaded its shards at least once.
  bool IsConfigured() const { return is_configured_; }
  rpc::NodeId GetSelf() const { return self_; }
  uint64_t GetBallCount() const { return ball_count_; }

  // The newest publication that this node has seen; it has no snapshots before the first.
  const pb::Publication& GetPublication() const { return publication_; }
  void ObservePublication(const pb::Publication& publication);

  // Returns whether the coordinator may have published a snapshot that this node prepared but has not
  // observed.
  bool HasPreparedSnapshot() const { return has_prepared_snapshot_; }

  // Returns this node's copy of the user's shard if it holds the given round, which must be committed, or
  // null.
  const UserShard* FindUsers(uint64_t user_id, uint64_t round_number, uint64_t round_epoch);
  // Throws Error(kTryAgain) unless this node is the primary of the ID's shard.
  pb::InspectReply InspectId(const pb::InspectRequest& request);
  Task<pb::InspectReply> InspectStoredId(pb::InspectRequest request) { co_return InspectId(request); }
  bool HasOpenRound() const { return open_round_.has_value(); }

  // Throws Error(kTryAgain) for a step of another epoch.
  Task<pb::StepReply> RunStep(pb::StepRequest request);

  Task<pb::ExportReply> ExportShard(pb::ExportRequest request);

 private:
  Task<pb::StepReply> ApplyPlacement(const pb::StepRequest::Configure& request, std::stop_token stop);
  Task<pb::StepReply> RunComputeStep(const pb::StepRequest& request, std::stop_token stop);
  Task<std::vector<std::string>> ReadWriteBatches(const pb::StepRequest::Scatter& request,
                                                  std::stop_token stop);
  Task<> CommitOrAbortRound();
  Task<> DropShards(bool drops_all);
  Task<> LoadRegionMaps(const pb::StepRequest::Configure& request, std::stop_token stop);
  Task<> LoadShards(std::stop_token stop);
  uint64_t GetOldestReadableRound() const { return publication_.snapshots(0).round().number(); }

  Dependencies dependencies_;
  const std::string node_name_;
  const Space space_;
  const uint32_t k_;
  const Tuning tuning_;

  uint64_t epoch_ = 0;
  std::stop_source epoch_stop_;
  bool is_step_running_ = false;
  Signal step_finished_;
  std::shared_ptr<const rpc::Topology> topology_;
  rpc::NodeId self_ = rpc::kNoNode;
  bool is_configured_ = false;
  pb::Publication publication_;

  NodeState state_;
  std::vector<const UserShard*> users_by_shard_;  // Indexes the shards of state_ for lookups. Null: not held.
  RegionMaps region_maps_;
  pb::RoundId committed_round_;            // The newest committed round that state_ holds.
  std::optional<pb::RoundId> open_round_;  // state_ holds some of its changes, and its outcome is unknown.
  bool is_commit_unapplied_ = false;
  bool has_prepared_snapshot_ = false;

  std::vector<std::string> received_messages_;
  Inbox inbox_;
  std::vector<DeltaBundle> checkpoint_bundles_;
  std::optional<uint64_t>
      checkpoint_round_;  // Set while checkpoint_bundles_ awaits its kStoreCheckpoints step.
  uint64_t ball_count_ = 0;
  // The transport's count when the newest committed round, and the open one, were prepared.
  uint64_t committed_sent_bytes_ = 0;
  uint64_t prepared_sent_bytes_ = 0;
};

}  // namespace snapknn::engine
