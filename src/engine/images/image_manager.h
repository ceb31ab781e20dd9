// Keeps images of a node's own partitions and of its standby partitions, and restores missing partitions from
// them. image_manager.cc follows the steps, and image_maintenance.cc has the work beside the rounds.
#pragma once

#include "engine/images/image_replayer.h"
#include "engine/rows/state_lock.h"
#include "engine/steps/group_member.h"
#include "protocol/cluster_config.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

// The methods run on the event loop. All but GetReport need the state lock. A failure of an image only drops
// that image.
class ImageManager {
 public:
  struct Dependencies {
    Runtime& runtime;
    ImageDirectory& directory;
    row_store::RowCache& row_cache;
    StateLock& state_lock;
    const std::unique_ptr<GroupMember>& member;
    const pb::Publication& publication;
  };

  ImageManager(Dependencies dependencies, const ClusterConfig& config, const Tuning& tuning);

  // Counts the partitions whose images are being built, and those that the node cannot keep images of.
  const pb::StandbyReport& GetReport() const { return report_; }

  // Follows GroupMember::ApplyTopology. Restores the owned partitions that the member lacks, and drops the
  // images that the node no longer needs or that lack `committed_round`.
  Task<> ApplyTopology(std::shared_ptr<const rpc::Topology> topology, rpc::NodeId self,
                       const pb::RoundId& committed_round);
  // The node has left the placement. Its images remain until a round outdates them.
  void ClearTopology();

  // Starts to load the bases of the standby images of `suspect`, for ApplyTopology, until DropPreloads.
  Task<> StartPreloads(rpc::NodeId suspect);
  void DropPreloads();

  // Precedes the match step and the prepare step. A round without item changes has only the second.
  void BeginRound(const pb::RoundId& round);
  // These two methods run beside the steps of their names, and take a copy of the inbox from before them.
  Task<> LogMatchStep(Inbox inbox);
  Task<> LogPrepareStep(Inbox inbox, bool publishes);
  // Follows the commit of the member.
  void CommitRound(const pb::RoundId& round);

  // Starts the images of the standby partitions that have none, and lists those partitions.
  void ListMissingPartitions(pb::StepReply& reply);
  Task<> InstallPage(Inbox& inbox, const pb::StepRequest::TransferPartitions::Install& request);

  // Returns the part of ResourceUsage::required_memory_bytes that the merge of a standby image holds. The
  // merge ends if the rows need that memory.
  uint64_t GetMergeMemoryBytes() const;

 private:
  using Images = std::map<uint64_t, PartitionImage>;  // By ID.
  using Partition = std::pair<uint32_t, uint32_t>;    // A region and a shard.
  using LogAction = std::function<void(ParallelRunner&)>;
  // A merge of a standby image, or else a new image of an own region.
  struct Rewrite {
    std::optional<uint64_t> standby_id;
    BatchTarget region;
  };

  // These methods are in image_manager.cc.
  void UpdateClocks();
  void DropImagesIf(absl::FunctionRef<bool(const PartitionImage&)> predicate);
  // Makes the node wait before it starts another image.
  void RecordFailure(std::string_view cause);
  void RetainPartitions();
  Task<> RestorePartitions();
  Task<> RunPreloads();
  RegionPartitions* FindRegion(const ImageDescriptor& descriptor) const;
  // Returns whether the partition has moved to another owner than that of its standby image.
  bool HasOtherOwner(const ImageDescriptor& descriptor, uint32_t shard) const;
  // Returns the standby partitions that no image has. With `includes_moved`, HasOtherOwner counts as that.
  std::vector<Partition> ListUncoveredPartitions(bool includes_moved = true) const;
  // Returns an action that calls `log` for each own image, or for each standby image.
  LogAction CreateLogAction(bool is_own, std::function<void(PartitionImage&)> log);
  template <typename Type>
  void AddRowActions(std::vector<LogAction>& actions, bool is_own, Inbox& inbox);
  Task<> RunLogActions(std::vector<LogAction> actions);

  // These methods are in image_maintenance.cc.
  Task<> OpenImages();
  Task<> RunChecks();
  // Ends the window of changed_row_count_.
  void DetectBulkChange();
  void DropUnusableImages();
  void UpdateReport();
  uint64_t CountMemberRows() const;
  uint64_t EstimateImageBytes(uint64_t row_count) const;
  uint64_t EstimateUncoveredBytes() const;
  bool CanFillPartitions() const;
  // Returns whether a rewrite must refit the balls if their fit may reveal those removed since `fit_time`.
  bool IsBallRefitDue(Duration fit_time) const;
  bool IsOutdatedFor(const PartitionImage& image, Duration duration) const;
  bool IsRewriteWorthwhile(uint64_t cost, uint64_t row_count) const;
  bool HasMemoryFor(uint64_t row_count) const;
  // Cancels the running merge if the node's required memory leaves no room for it.
  bool CanContinueMerge();
  bool IsMergeDue(const PartitionImage& image) const;
  // Returns nothing unless the region needs a new image, and then the number of its partitions that lack one.
  std::optional<uint32_t> CheckOwnImage(BatchTarget key, const RegionPartitions& region) const;
  std::optional<Rewrite> ChooseRewrite() const;
  RegionPartitions* FindUnmergedRegion() const;

  Task<> RunRewrites();
  // Runs `action` with the state lock, before a round's match step or after its commit.
  Task<> RunBetweenRounds(std::function<Task<>()> action);
  Task<> MergeAdoptedRows();
  Task<> MergeStandbyImage(uint64_t id);
  Task<> WriteOwnImage(BatchTarget key);
  // Appends `sections` to the base of image `id`, and to `base`.
  Task<> AppendSections(uint64_t id, ImageBase& base, std::vector<std::string> sections);

  Dependencies dependencies_;
  Runtime& runtime_;
  const ClusterConfig config_;
  const Tuning tuning_;
  ImageContext context_;
  Signal changed_;

  Duration open_time_{};
  bool are_images_open_ = false;
  bool has_skipped_images_ = false;
  Images images_;
  std::shared_ptr<const rpc::Topology> topology_;  // It is null unless the cluster version has images.
  std::set<Partition> standby_partitions_;
  std::map<Partition, RowDigest> owner_digests_;
  LoggedRound committed_round_;
  pb::StandbyReport report_;

  // These fields describe a round from its match step on, or else from its prepare step on.
  std::optional<LoggedRound> open_round_;
  std::vector<uint64_t> removed_item_ids_;
  uint64_t row_count_before_round_ = 0;
  bool is_logging_ = false;  // A job is changing the images.

  // The rounds have changed this many rows since the start of the window.
  uint64_t changed_row_count_ = 0;
  Duration window_start_time_{};
  bool is_bulk_change_ = false;
  std::optional<Duration> last_bulk_time_;  // The end of the last window with the rate of a bulk change.
  Duration bulk_timeout_{};
  Duration retry_time_{};
  Duration retry_delay_{};
  Duration restore_time_ = Duration::min();

  std::map<uint64_t, std::unique_ptr<ImageReplayer>> preloads_;  // By image ID.
  bool is_preloading_ = false;
  bool stops_preloads_ = false;
  bool drops_preloads_ = false;  // Once they have stopped.

  bool needs_rewrite_ = false;
  // The state of the running rewrite. It refers to the row cache, which a coroutine frame would outlive.
  std::unique_ptr<ImageReplayer> merge_;
  std::optional<uint64_t> merged_id_;  // Clearing it cancels the merge.
  // The node's required memory without a merge, and how much the newest merge can have added until its end.
  uint64_t memory_bytes_before_merge_ = 0;
  uint64_t max_merge_bytes_ = 0;
  Duration merge_memory_end_time_{};
  Duration merge_retry_time_{};  // It follows a merge that has yielded its memory.
  std::optional<std::string> unfinished_base_;
  Duration rewrite_deadline_{};
};

}  // namespace snapknn::engine
