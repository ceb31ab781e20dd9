// A node's part in the rounds: it runs the coordinator's steps and knows which rounds its shards can serve.
// engine.cc has the steps, engine_placement.cc applies a new placement, engine_standby.cc prepares for the
// loss of another node, and engine_queries.cc has the reads.
#pragma once

#include "engine/history/checkpoint_reader.h"
#include "engine/history/shard_load_scheduler.h"
#include "engine/images/image_manager.h"
#include "engine/rows/state_lock.h"
#include "engine/step_tracer.h"
#include "engine/steps/node_round.h"
#include "engine/steps/owner_digest_sender.h"
#include "engine/steps/write_batch_reader.h"

namespace snapknn::engine {

// The methods run on the event loop.
class Engine {
 public:
  struct Dependencies {
    Runtime& runtime;
    net::Transport& transport;
    rpc::Rpc& rpc;
    segments::SegmentClient& segments;
    ShardLoadScheduler::ManifestFetcher fetch_manifest;
    row_store::RowCache& row_cache;
    ImageDirectory& image_directory;
    StepTracer* step_tracer;  // May be null.
  };

  Engine(Dependencies dependencies, std::string node_name, const ClusterConfig& config, const Tuning& tuning);

  // Adopts a placement that does not list this process: the node drops all of its rows, and only routes
  // requests. Ignores a placement whose epoch is not newer.
  void FollowPlacement(pb::StepRequest::Configure request);
  uint64_t GetEpoch() const { return epoch_; }

  // The topology is null until the first placement is applied.
  const std::shared_ptr<const rpc::Topology>& GetTopology() const { return routing_topology_; }
  // The maps of a new epoch's plans may still be missing.
  const RegionMaps& GetRegionMaps() const { return region_maps_; }
  rpc::NodeId GetSelf() const { return self_; }
  uint64_t GetBallCount() const { return ball_count_; }
  // Returns the bytes of the shards that this process has loaded, and of the partitions that it has sent.
  uint64_t GetMovedBytes() const { return loads_.GetReadBytes() + sent_partition_bytes_; }
  // Returns the part of the required memory that background work yields if the rows need it.
  uint64_t GetTemporaryMemoryBytes() const { return images_.GetMergeMemoryBytes(); }
  // Describes the background loads and the lost rows, for a heartbeat.
  pb::CopyReport ReportCopies();
  // Starts the work that the loss of `node` would cause. The memory has room for that of one node, so the
  // call is ignored while another one is suspected.
  void SuspectNode(rpc::NodeId node);

  // Returns the newest publication that this node has seen. It has no snapshots before the first one.
  const pb::Publication& GetPublication() const { return publication_; }
  // If the publication has the open round, its commit precedes every later step and read.
  void ObservePublication(const pb::Publication& publication);

  // Returns whether a round is in progress whose commit this node has not observed.
  bool HasOpenRound() const { return round_ && round_->GetId() != publication_.round(); }
  // Returns whether the coordinator may have published a snapshot that this node has not observed.
  bool HasPreparedSnapshot() const { return has_prepared_snapshot_ && HasOpenRound(); }

  // Returns this node's copy of the user's shard if it holds the given round, which must be committed, or
  // null.
  const std::shared_ptr<const UserShard>& FindUsers(uint64_t user_id, uint64_t round_number,
                                                    uint64_t round_epoch) const;

  // Throws Error(kTryAgain) for a step of another epoch.
  Task<pb::StepReply> RunStep(pb::StepRequest request);

  // These three methods run between steps. They throw Error(kTryAgain) if this node lacks the requested
  // state.
  Task<pb::InspectReply> InspectStoredId(pb::InspectRequest request);
  Task<pb::SearchSubjectsReply> ReadSearchSubjects(pb::SearchSubjectsRequest request);
  // After `stop`, the reply is incomplete.
  Task<pb::SearchItemsReply> SearchItems(pb::SearchItemsRequest request, std::stop_token stop = {});

 private:
  uint64_t GetOldestReadableRound() const { return publication_.snapshots(0).round().number(); }
  uint64_t GetPublishedRound() const { return publication_.snapshots().rbegin()->round().number(); }
  // Returns the thresholds for the segments that other nodes store or load.
  Tuning GetSharedTuning() const {
    return LimitTuningForPeer(tuning_, topology_->GetMinUnequalMemoryLimit());
  }

  Task<std::string> ReceiveMessage(std::string bytes);
  // Returns whether a shard or the group member has lost spilled rows. Steps then fail, until a new epoch has
  // dropped that state.
  bool HasLostState() const;

  Task<pb::StepReply> StoreCheckpoints(const pb::StepRequest& request);
  Task<> DropAbandonedReaders();

  // Runs `job` on the compute pool. Throws Error(kTryAgain) if the node has lost state before or after it.
  Task<> RunStateJob(std::function<void(ParallelRunner&)> job) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  void CheckStep(const pb::StepRequest& request) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<pb::StepReply> RunComputeStep(const pb::StepRequest& request, std::stop_token stop, StepSpan* span)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<std::vector<WriteBatchParts>> ReadWriteBatches(const pb::StepRequest::Scatter& request,
                                                      std::stop_token stop)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  // This method runs on the compute pool.
  std::vector<PendingSegment> DispatchStep(StepContext& context, const pb::StepRequest& request,
                                           std::span<WriteBatchParts> write_batches)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  // Runs beside a match step, a prepare step or a standby install. `inbox` is a copy from before the first
  // two.
  Task<> UpdateImages(const pb::StepRequest& request, Inbox inbox, pb::StepReply& reply)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> CommitRound() ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> AbortRound() ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> ReclaimVersions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);

  Task<pb::StepReply> ApplyPlacement(const pb::StepRequest::Configure& request, std::stop_token stop)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> ApplyExclusion(const pb::StepRequest::Configure& request, std::stop_token stop)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  void SetTopology(std::shared_ptr<const rpc::Topology> topology, rpc::NodeId self)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  void DropShards(bool drops_all) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> ReplaceMember() ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  // Loads the copies that the rounds need, and starts the background loads of the target copies.
  Task<> LoadShards(std::stop_token stop) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  // Gives `backup` those parts of `source` that a backup keeps.
  void MoveBackupParts(Shard& source, Shard& backup) const;
  MissingParts ListMissingStandbyShards() const;
  // Makes standbys of the backups whose background loads have reached the committed round.
  Task<> InstallStandbyShards(std::stop_token stop) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  pb::StandbyReport ReportStandbys() const;
  // Runs until the suspicion or the epoch ends.
  Task<> PrepareForPromotion();
  void InstallShard(Shard loaded) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> BuildReverseTables(std::vector<std::shared_ptr<UserShard>> users)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  Task<> LoadRegionMaps(const pb::StepRequest::Configure& request, std::stop_token stop)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);

  const Shard& GetPrimaryShard(uint64_t id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);
  void CheckSearchView(const pb::SearchView& view) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(state_lock_);

  Dependencies dependencies_;
  const std::string node_name_;
  const ClusterConfig config_;
  const Tuning tuning_;
  const BufferStore buffers_;

  uint64_t epoch_ = 0;
  std::stop_source epoch_stop_;
  uint64_t reported_epoch_ = 0;  // Its configure step has dropped the state that earlier epochs lost.
  uint64_t configured_epoch_ = 0;
  std::shared_ptr<const rpc::Topology> topology_;
  std::shared_ptr<const rpc::Topology> routing_topology_;  // FollowPlacement sets it before topology_.
  rpc::NodeId self_ = rpc::kNoNode;
  pb::Publication publication_;

  ShardLoadScheduler loads_;
  uint64_t sent_partition_bytes_ = 0;
  rpc::NodeId suspect_ = rpc::kNoNode;
  Duration suspicion_end_time_{};

  // Only the holder changes shards_, member_ and round_, or uses what they contain. It replaces them on the
  // event loop, so lookups and heartbeats can read their pointers, IDs and loss flags without the lock.
  StateLock state_lock_;
  Shards shards_;
  std::vector<std::shared_ptr<const UserShard>> users_by_shard_;  // A shard that is not held has null.
  std::unique_ptr<GroupMember> member_;
  ImageManager images_;
  RegionMaps region_maps_;
  // The state contains this committed round, and the round of the newest snapshot up to it.
  pb::RoundId committed_round_;
  uint64_t published_round_ ABSL_GUARDED_BY(state_lock_) = 0;

  std::unique_ptr<NodeRound> round_;
  pb::RoundSize uncommitted_round_size_ ABSL_GUARDED_BY(state_lock_);  // It outlasts an abort.
  bool has_prepared_snapshot_ = false;
  std::vector<Message> received_messages_;
  std::optional<Error> receive_error_;  // It is set if a message of this epoch could not be stored.
  Inbox inbox_ ABSL_GUARDED_BY(state_lock_);
  OwnerDigestSender digest_sender_ ABSL_GUARDED_BY(state_lock_);

  // A kCommit step creates these readers, and the next kStoreCheckpoints step drains them.
  std::deque<CheckpointReader> checkpoint_readers_ ABSL_GUARDED_BY(state_lock_);
  uint64_t checkpoint_round_ ABSL_GUARDED_BY(state_lock_) = 0;
  uint64_t checkpoint_gc_generation_ ABSL_GUARDED_BY(state_lock_) = 0;
  uint64_t requested_checkpoint_round_ = 0;  // Of the newest kStoreCheckpoints step.

  // The scratch file is faulty if it loses rows at several of these times. It was last found so in this
  // epoch.
  std::deque<Duration> loss_times_;
  uint64_t reported_loss_count_ = 0;
  std::optional<uint64_t> faulty_scratch_epoch_;

  uint64_t ball_count_ = 0;
  // The transport had sent these byte counts when the newest committed round, and the open one, were
  // prepared.
  uint64_t committed_sent_bytes_ ABSL_GUARDED_BY(state_lock_) = 0;
  uint64_t prepared_sent_bytes_ ABSL_GUARDED_BY(state_lock_) = 0;
};

}  // namespace snapknn::engine
