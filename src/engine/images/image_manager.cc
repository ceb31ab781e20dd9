#include "engine/images/image_manager.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

std::vector<uint32_t> ListImageShards(const PartitionImage& image, bool is_complete) {
  std::vector<uint32_t> shards;
  for (const auto& [shard, partition] : image.GetDescriptor().partitions) {
    if (partition.is_complete == is_complete) shards.push_back(shard);
  }
  return shards;
}

}  // namespace

ImageManager::ImageManager(Dependencies dependencies, const ClusterConfig& config, const Tuning& tuning)
    : dependencies_(dependencies),
      runtime_(dependencies.runtime),
      config_(config),
      tuning_(tuning),
      context_{dependencies.directory, ComputeImageFingerprint(config.space, tuning.index),
               tuning.image_section_bytes / 4},
      changed_(runtime_) {
  SpawnTask(runtime_, [this]() -> Task<> {
    co_await OpenImages();
    SpawnTask(runtime_, [this] { return RunRewrites(); });
    co_await RunChecks();
  });
}

void ImageManager::UpdateClocks() {
  context_.time = runtime_.GetMonotonicTime();
  context_.unix_time_ms = runtime_.GetUnixTimeMs();
}

void ImageManager::DropImagesIf(absl::FunctionRef<bool(const PartitionImage&)> predicate) {
  for (auto image = images_.begin(); image != images_.end();) {
    if (!predicate(image->second)) {
      ++image;
      continue;
    }
    if (merged_id_ == image->first) merged_id_.reset();
    image->second.RemoveFiles();
    image = images_.erase(image);
  }
}

void ImageManager::RecordFailure(std::string_view cause) {
  const Duration now = runtime_.GetMonotonicTime();
  if (now < retry_time_) return;
  CountProbe("image_failure");
  retry_delay_ = now < retry_time_ + 8 * retry_delay_ ? std::min<Duration>(2 * retry_delay_, 1h)
                                                      : 2 * config_.failure_timeout;
  retry_time_ = now + retry_delay_;
  spdlog::warn("no index image is started for {} s: {}", retry_delay_ / 1s, cause);
}

RegionPartitions* ImageManager::FindRegion(const ImageDescriptor& descriptor) const {
  return dependencies_.member->FindRegion({descriptor.plan, descriptor.region});
}

Task<> ImageManager::ApplyTopology(std::shared_ptr<const rpc::Topology> topology, rpc::NodeId self,
                                   const pb::RoundId& committed_round) {
  // A node whose disk hangs rebuilds its partitions instead.
  if (!has_skipped_images_)
    has_skipped_images_ =
        !co_await changed_.WaitUntil([&] { return are_images_open_; }, 5 * config_.failure_timeout);
  UpdateClocks();
  context_.shard_map = topology->GetShardMap();
  committed_round_ = LoggedRound::FromMessage(committed_round);
  open_round_.reset();
  changed_.NotifyAll();
  removed_item_ids_ = {};
  owner_digests_.clear();
  standby_partitions_.clear();
  for (uint32_t region = 0; std::cmp_less(region, topology->GetPlacement().standby_groups_size()); ++region) {
    for (uint32_t shard = 0; shard < topology->GetShardCount(); ++shard) {
      if (topology->GetStandbyOwner(region, shard) == self) standby_partitions_.emplace(region, shard);
    }
  }
  topology_ = std::move(topology);

  for (auto& [id, image] : images_) image.SettleRound(committed_round_);
  DropImagesIf([&](const PartitionImage& image) {
    if (image.GetRound() != committed_round_) CountProbe("image_stale");
    return image.GetRound() != committed_round_;
  });
  co_await RestorePartitions();
  DropPreloads();
  RetainPartitions();
  UpdateReport();
  context_.directory.StartQueue();
}

void ImageManager::ClearTopology() {
  topology_.reset();
  DropPreloads();
  merged_id_.reset();
  open_round_.reset();
  changed_.NotifyAll();
}

Task<> ImageManager::StartPreloads(rpc::NodeId suspect) {
  // A step may have lent the state lock while it logs.
  co_await changed_.WaitUntil([&] { return !is_logging_; });
  if (!topology_ || merge_ || is_preloading_ || !preloads_.empty()) co_return;
  uint64_t row_count = 0;
  for (const auto& [id, image] : images_) {
    const ImageDescriptor& descriptor = image.GetDescriptor();
    if (descriptor.is_own || descriptor.base.sections.empty()) continue;
    std::vector<uint32_t> shards = ListImageShards(image, /*is_complete=*/true);
    std::erase_if(shards,
                  [&](uint32_t shard) { return topology_->GetOwner(descriptor.region, shard) != suspect; });
    if (shards.empty() || !HasMemoryFor(row_count += descriptor.base.row_count)) continue;
    preloads_[id] = std::make_unique<ImageReplayer>(context_, image.GetContents(), std::move(shards),
                                                    config_.space, dependencies_.row_cache, tuning_.index);
  }
  is_preloading_ = true;
  stops_preloads_ = drops_preloads_ = false;
  SpawnTask(runtime_, [this] { return RunPreloads(); });
}

// The jobs are short, since the rounds continue if the suspect recovers. ApplyTopology reads a damaged base
// again, and reports it.
Task<> ImageManager::RunPreloads() {
  ParallelRunner& runner = runtime_.GetParallelRunner();
  for (auto& [id, replayer] : preloads_) {
    for (bool is_loaded = false; !is_loaded && replayer && !stops_preloads_;) {
      const auto load_sections = [&] {
        is_loaded = replayer->LoadBase(ImageReplayer::kSectionsPerStep * runner.GetThreadCount(), runner);
      };
      if (co_await CatchError(RunJob(runtime_, Pool::kCompute, load_sections)))
        co_await RunJob(runtime_, Pool::kCompute, [&] { replayer.reset(); });
    }
  }
  is_preloading_ = false;
  if (drops_preloads_) DropPreloads();
  changed_.NotifyAll();
}

void ImageManager::DropPreloads() {
  stops_preloads_ = drops_preloads_ = true;
  if (is_preloading_ || preloads_.empty()) return;
  const auto preloads = std::make_shared<decltype(preloads_)>(std::exchange(preloads_, {}));
  runtime_.StartJob(Pool::kBackground, [preloads] { preloads->clear(); }, [] {});
}

Task<> ImageManager::RestorePartitions() {
  struct Restoration {
    uint64_t id;
    RegionPartitions& region;
    std::vector<uint32_t> shards;
    uint64_t row_count = 0;
    std::optional<Error> error = {};
  };
  std::vector<Restoration> restorations;
  std::set<std::pair<const RegionPartitions*, uint32_t>> restored_partitions;
  for (const auto& [id, image] : images_) {
    RegionPartitions* region = FindRegion(image.GetDescriptor());
    std::vector<uint32_t> shards = ListImageShards(image, /*is_complete=*/true);
    std::erase_if(shards, [&](uint32_t shard) {
      return region == nullptr || !region->IsMissing(shard, RegionPartitions::Role::kOwner) ||
             !restored_partitions.emplace(region, shard).second;
    });
    if (!shards.empty()) restorations.push_back({id, *region, std::move(shards)});
  }
  if (restorations.empty()) co_return;
  // The restored partitions need the memory of the merge.
  merged_id_.reset();
  const Duration start_time = runtime_.GetMonotonicTime();
  if (!co_await context_.directory.WaitForQueue(0, config_.failure_timeout)) co_return;
  stops_preloads_ = true;
  co_await changed_.WaitUntil([&] { return !is_preloading_; });

  ParallelRunner& runner = runtime_.GetParallelRunner();
  co_await RunJob(runtime_, Pool::kCompute, [&] {
    std::vector<std::unique_ptr<ImageReplayer>> replayers(restorations.size());
    runner.RunTasks(restorations.size(), [&](size_t index) {
      Restoration& restoration = restorations[index];
      std::unique_ptr<ImageReplayer>& replayer = replayers[index];
      const ImageContents& contents = images_.at(restoration.id).GetContents();
      if (const auto preload = preloads_.find(restoration.id); preload != preloads_.end())
        replayer = std::move(preload->second);
      if (replayer && replayer->TryUpdateLog(contents, restoration.shards)) {
        CountProbe("image_preloaded");
      } else {
        replayer = std::make_unique<ImageReplayer>(context_, contents, restoration.shards, config_.space,
                                                   dependencies_.row_cache, tuning_.index);
      }
      try {
        replayer->RunStep(/*finishes=*/true, runner);
      } catch (const Error& error) {
        restoration.error = error;
        replayer.reset();
      }
    });
    for (size_t index = 0; index < restorations.size() && !dependencies_.member->HasLostRows(); ++index) {
      if (!replayers[index]) continue;
      RegionPartitions& partitions = replayers[index]->GetPartitions();
      restorations[index].row_count = partitions.CountRows();
      restorations[index].region.AdoptPartitions(std::move(partitions), restorations[index].shards, runner);
    }
  });

  restore_time_ = runtime_.GetMonotonicTime();
  uint64_t row_count = 0;
  for (const Restoration& restoration : restorations) {
    row_count += restoration.row_count;
    const ImageDescriptor& descriptor = images_.at(restoration.id).GetDescriptor();
    CountProbe(restoration.error   ? "image_fallback"
               : descriptor.is_own ? "own_image_restored"
                                   : "image_promoted");
    if (restoration.shards.size() < descriptor.partitions.size()) CountProbe("image_partly_restored");
    if (!restoration.error) continue;
    spdlog::warn("an image of region {} is unusable, so its partitions are rebuilt: {}", descriptor.region,
                 restoration.error->what());
    DropImagesIf([&](const PartitionImage& image) { return image.GetContents().id == restoration.id; });
  }
  if (row_count > 0) {
    spdlog::info("restored partitions of {} rows from {} images in {} ms", row_count, restorations.size(),
                 (restore_time_ - start_time) / 1ms);
  }
}

// An image follows a partition only while the node keeps the role in which it gets the changes. The transfer
// of an incomplete partition resumes if its position is known.
void ImageManager::RetainPartitions() {
  std::set<std::tuple<uint64_t, uint32_t, uint32_t>> covered_partitions;
  for (auto& [id, image] : images_) {
    const ImageDescriptor& descriptor = image.GetDescriptor();
    const RegionPartitions* region = FindRegion(descriptor);
    image.RemovePartitionsIf([&](uint32_t shard, bool is_complete) {
      const bool has_role = descriptor.is_own ? region != nullptr && region->IsOwnedAndComplete(shard)
                                              : descriptor.plan == topology_->GetPlacement().plan().id() &&
                                                    standby_partitions_.contains({descriptor.region, shard});
      return !has_role || !(is_complete || image.GetInstalledPages().HasShard(shard)) ||
             !covered_partitions.emplace(descriptor.plan, descriptor.region, shard).second;
    });
  }
  DropImagesIf([](const PartitionImage& image) { return image.GetDescriptor().partitions.empty(); });
}

ImageManager::LogAction ImageManager::CreateLogAction(bool is_own, std::function<void(PartitionImage&)> log) {
  return [this, is_own, log = std::move(log)](ParallelRunner& runner) {
    std::vector<PartitionImage*> images;
    for (auto& [id, image] : images_) {
      if (image.GetDescriptor().is_own == is_own) images.push_back(&image);
    }
    runner.RunTasks(images.size(), [&](size_t index) { log(*images[index]); });
  };
}

template <typename Type>
void ImageManager::AddRowActions(std::vector<LogAction>& actions, bool is_own, Inbox& inbox) {
  for (BatchPage<Type>& page : inbox.TakePages<Type>(tuning_.round_buffer_bytes / 4)) {
    if (page.messages.empty()) continue;
    actions.emplace_back([this, is_own, page = std::move(page)](ParallelRunner& runner) mutable {
      const auto batches = page.TakeBatches();
      CreateLogAction(is_own, [&](PartitionImage& image) {
        for (const auto& batch : batches) {
          if (batch.target.plan != image.GetDescriptor().plan ||
              batch.target.region != image.GetDescriptor().region)
            continue;
          if constexpr (std::is_same_v<Type, NewItems>) {
            const std::vector versions(batch.GetSize(), index::ItemVersion::kUnpublished);
            image.AddRows<LoggedItems>({batch.ids, batch.vectors, versions, batch.tags});
          } else {
            image.AddRows<std::conditional_t<std::is_same_v<Type, StandbyItems>, LoggedItems, LoggedBalls>>(
                batch);
          }
        }
      })(runner);
    });
  }
}

// The step waits for the disk only while the queue is full, and then only briefly.
Task<> ImageManager::RunLogActions(std::vector<LogAction> actions) {
  const uint64_t max_queued_bytes = std::max(tuning_.round_buffer_bytes / 4, 4 * tuning_.image_section_bytes);
  ParallelRunner& runner = runtime_.GetParallelRunner();
  for (size_t index = 0; index < actions.size();) {
    UpdateClocks();
    is_logging_ = true;
    const std::optional<Error> error = co_await CatchError(RunJob(runtime_, Pool::kCompute, [&] {
      do {
        std::exchange(actions[index++], nullptr)(runner);
      } while (index < actions.size() && context_.directory.GetQueuedBytes() <= max_queued_bytes);
    }));
    is_logging_ = false;
    changed_.NotifyAll();
    if (error) throw Error(*error);
    if (co_await context_.directory.WaitForQueue(max_queued_bytes, config_.failure_timeout / 3)) continue;
    RecordFailure("the disk is too slow for the logs of the images");
    DropImagesIf([](const PartitionImage&) { return true; });
    co_return;
  }
}

void ImageManager::BeginRound(const pb::RoundId& round) {
  if (open_round_) return;
  open_round_ = LoggedRound::FromMessage(round);
  row_count_before_round_ = CountMemberRows();
  UpdateClocks();
  for (auto& [id, image] : images_) {
    const ImageDescriptor& descriptor = image.GetDescriptor();
    if (!descriptor.is_own) continue;
    image.BeginRound(*open_round_);
    image.AddDigests(ListImageShards(image, /*is_complete=*/true),
                     std::bind_front(&RegionPartitions::GetDigest, FindRegion(descriptor)));
  }
}

Task<> ImageManager::LogMatchStep(Inbox inbox) {
  if (images_.empty()) co_return;
  std::vector<LogAction> actions;
  actions.emplace_back([&](ParallelRunner&) { removed_item_ids_ = inbox.TakeRows<RemovedItems>().ids; });
  actions.push_back(CreateLogAction(
      /*is_own=*/true, [&](PartitionImage& image) { image.AddRows<RemovedItems>({removed_item_ids_}); }));
  AddRowActions<NewItems>(actions, /*is_own=*/true, inbox);
  co_await RunLogActions(std::move(actions));
}

Task<> ImageManager::LogPrepareStep(Inbox inbox, bool publishes) {
  // An owner sends only the digests that have changed.
  for (const RowBatch<RowDigest>& batch : inbox.TakeBatches<OwnerDigests>()) {
    for (size_t row = 0; row < batch.GetSize(); ++row)
      owner_digests_[{batch.target.region, batch.ids[row]}] = batch.attributes[row];
  }
  const std::vector<uint64_t> removed_item_ids = std::exchange(removed_item_ids_, {});
  if (images_.empty()) co_return;
  std::vector<uint64_t> removed_ball_ids;
  std::vector<LogAction> actions;
  actions.emplace_back([&](ParallelRunner&) { removed_ball_ids = inbox.TakeRows<RemovedBalls>().ids; });
  actions.push_back(CreateLogAction(/*is_own=*/false, [&](PartitionImage& image) {
    image.BeginRound(*open_round_);
    const uint32_t region = image.GetDescriptor().region;
    std::vector<uint32_t> shards = ListImageShards(image, /*is_complete=*/true);
    std::erase_if(shards, [&](uint32_t shard) { return !owner_digests_.contains({region, shard}); });
    image.AddDigests(shards, [&](uint32_t shard) { return owner_digests_.at({region, shard}); });
    image.AddRows<RemovedItems>({removed_item_ids});
  }));
  for (const bool is_own : {false, true}) {
    actions.push_back(CreateLogAction(
        is_own, [&](auto& image) { image.template AddRows<RemovedBalls>({removed_ball_ids}); }));
  }
  if (std::ranges::any_of(images_, [](const auto& entry) { return entry.second.GetDescriptor().is_own; }))
    AddRowActions<Balls>(actions, /*is_own=*/true, inbox);
  AddRowActions<StandbyItems>(actions, /*is_own=*/false, inbox);
  AddRowActions<StandbyBalls>(actions, /*is_own=*/false, inbox);
  for (const bool is_own : {false, true})
    actions.push_back(
        CreateLogAction(is_own, [publishes](PartitionImage& image) { image.EndRound(publishes); }));
  co_await RunLogActions(std::move(actions));
}

void ImageManager::CommitRound(const pb::RoundId& round) {
  committed_round_ = LoggedRound::FromMessage(round);
  open_round_.reset();
  changed_.NotifyAll();
  uint64_t cost = 0;
  for (auto& [id, image] : images_) {
    const uint64_t old_cost = image.GetReplayCost();
    image.SettleRound(committed_round_);
    cost += image.GetReplayCost() - old_cost;
  }
  DropImagesIf([&](const PartitionImage& image) { return image.GetRound() != committed_round_; });
  // The own images and the standby images each get about all changes.
  const auto [min_count, max_count] = std::minmax({row_count_before_round_, CountMemberRows()});
  changed_row_count_ += std::max(cost / 2, max_count - min_count);
}

bool ImageManager::HasOtherOwner(const ImageDescriptor& descriptor, uint32_t shard) const {
  return topology_ && standby_partitions_.contains({descriptor.region, shard}) && !descriptor.is_own &&
         topology_->GetOwner(descriptor.region, shard) != descriptor.owner;
}

std::vector<ImageManager::Partition> ImageManager::ListUncoveredPartitions(bool includes_moved) const {
  std::set<Partition> partitions = standby_partitions_;
  for (const auto& [id, image] : images_) {
    const ImageDescriptor& descriptor = image.GetDescriptor();
    for (const auto& [shard, partition] : descriptor.partitions) {
      if (!descriptor.is_own && !(includes_moved && HasOtherOwner(descriptor, shard)))
        partitions.erase({descriptor.region, shard});
    }
  }
  return {partitions.begin(), partitions.end()};
}

// The partitions of one owner and region share an image, since they are restored together. A moved partition
// is therefore sent again: a node that has taken some from every other would otherwise cost the load of all
// images.
void ImageManager::ListMissingPartitions(pb::StepReply& reply) {
  if (!topology_ || !are_images_open_) return;
  UpdateClocks();
  const bool can_fill = CanFillPartitions();
  for (auto& [id, image] : images_)
    image.RemovePartitionsIf(
        [&](uint32_t shard, bool) { return can_fill && HasOtherOwner(image.GetDescriptor(), shard); });
  DropImagesIf([](const PartitionImage& image) { return image.GetDescriptor().partitions.empty(); });
  std::map<std::pair<uint32_t, rpc::NodeId>, std::vector<uint32_t>> shards_by_owner;
  for (const auto& [region, shard] : can_fill ? ListUncoveredPartitions() : std::vector<Partition>())
    shards_by_owner[{region, topology_->GetOwner(region, shard)}].push_back(shard);
  for (const auto& [key, shards] : shards_by_owner) {
    const ImageDescriptor descriptor{
        .plan = topology_->GetPlacement().plan().id(), .region = key.first, .owner = key.second};
    auto image = std::ranges::find_if(images_, [&](const auto& entry) {
      const ImageDescriptor& other = entry.second.GetDescriptor();
      return !other.is_own && other.region == descriptor.region && other.owner == descriptor.owner;
    });
    if (image == images_.end()) {
      const uint64_t id = runtime_.GetRandom();
      image = images_.try_emplace(id, context_, id, descriptor, committed_round_).first;
    }
    image->second.AddPartitions(shards);
  }
  for (auto& [id, image] : images_) {
    for (const uint32_t shard : ListImageShards(image, /*is_complete=*/false)) {
      *reply.add_missing_standby_partitions() =
          image.GetInstalledPages().DescribePartition(image.GetDescriptor().region, shard);
    }
  }
}

Task<> ImageManager::InstallPage(Inbox& inbox, const pb::StepRequest::TransferPartitions::Install& request) {
  std::map<Partition, RowDigest> digests;
  for (const pb::PartitionDigest& digest : request.partition_digests())
    digests[{digest.region(), digest.shard()}] = RowDigest::DecodeDigest(digest.rows());
  std::vector<LogAction> actions;
  AddRowActions<StandbyItems>(actions, /*is_own=*/false, inbox);
  AddRowActions<StandbyBalls>(actions, /*is_own=*/false, inbox);
  actions.push_back(CreateLogAction(/*is_own=*/false, [&](PartitionImage& image) {
    std::vector<uint32_t> shards = ListImageShards(image, /*is_complete=*/false);
    image.GetInstalledPages().RecordPage(request, image.GetDescriptor().region, [&](uint32_t shard) {
      return std::ranges::binary_search(shards, shard);
    });
    std::erase_if(shards,
                  [&](uint32_t shard) { return std::ranges::count(request.completed_shards(), shard) == 0; });
    image.AddDigests(shards, [&](uint32_t shard) {
      const auto digest = digests.find({image.GetDescriptor().region, shard});
      return digest == digests.end() ? RowDigest() : digest->second;
    });
    image.EndPage();
    if (!shards.empty()) image.CompletePartitions(shards);
  }));
  co_await RunLogActions(std::move(actions));
  UpdateReport();
}

}  // namespace snapknn::engine
