// The methods of ImageManager that open, drop and rewrite images beside the rounds.
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "engine/images/image_manager.h"
#include "engine/shard/size_estimates.h"
#include "partition/planner.h"

namespace snapknn::engine {
namespace {

// These fills of the disk are below kMaxFillAfterStandbyImages, which gives standby images priority. The gap
// between them keeps an image from being dropped and built in turns.
constexpr double kMaxFillAfterOwnImage = 0.6;
constexpr double kMaxFillWithOwnImages = 0.7;
// The rounds get this long to catch up after a restoration, and their rate is measured over this time.
constexpr Duration kSettlingTime = 3s;
// A job of a rewrite produces this many sections.
constexpr size_t kSectionsPerJob = 4;
constexpr Duration kMergeRetryDelay = 1min;
// The node's required memory reflects freed memory within this time.
constexpr Duration kMemoryReleaseDelay = 1s;

// Includes all temporary tags, which only merges have.
uint64_t EstimateMergeBytes(const RegionPartitions& region, Space space) {
  uint64_t byte_count =
      region.CountRows() * partition::GetIndexRowBytes(space) + index::Tag::GetTemporaryBytes();
  for (const PartitionIndexes& indexes : region.GetIndexes())
    byte_count += indexes.GetItems().GetLabelBytes();
  return byte_count;
}

void DescribeRows(ImageBase& base, const RegionPartitions& region, std::span<const uint32_t> shards) {
  base.row_count = region.CountRows();
  for (const uint32_t shard : shards) base.digests[shard] = region.GetDigest(shard);
}

}  // namespace

Task<> ImageManager::OpenImages() {
  const Duration time = open_time_ = runtime_.GetMonotonicTime();
  const int64_t unix_time_ms = runtime_.GetUnixTimeMs();
  Images images;
  const auto open_images = [&] {
    std::map<uint64_t, std::map<std::string, uint64_t>> files_by_id;
    for (const auto& [name, size] : context_.directory.ListFiles()) {
      if (const auto file = ImageFileName::Parse(name)) files_by_id[file->image_id][name] = size;
    }
    for (const auto& [id, files] : files_by_id) {
      try {
        images.try_emplace(id, context_, files, time, unix_time_ms);
      } catch (const Error& error) {
        CountProbe("image_unreadable");
        spdlog::info("the index image {:016x} is discarded: {}", id, error.what());
        for (const auto& [name, size] : files) context_.directory.EnqueueRemoval(name);
      }
    }
  };
  while (co_await CatchError(RunJob(runtime_, Pool::kStorage, open_images)))
    co_await SleepFor(runtime_, config_.failure_timeout);
  // If the node has stopped waiting for the images, they lack the rounds since then.
  if (has_skipped_images_) {
    for (auto& [id, image] : images) image.RemoveFiles();
  } else {
    images_ = std::move(images);
  }
  are_images_open_ = true;
  changed_.NotifyAll();
}

Task<> ImageManager::RunChecks() {
  const Duration interval = std::min<Duration>(1s, config_.erase_timeout / 8);
  for (;; co_await SleepFor(runtime_, interval)) {
    co_await dependencies_.state_lock.RunExclusively(StateLock::Priority::kBackground, [this]() -> Task<> {
      UpdateClocks();
      if (context_.time - window_start_time_ >= kSettlingTime) DetectBulkChange();
      DropUnusableImages();
      UpdateReport();
      needs_rewrite_ = ChooseRewrite().has_value() || FindUnmergedRegion() != nullptr;
      if (needs_rewrite_) changed_.NotifyAll();
      co_return;
    });
    context_.directory.StartQueue();
  }
}

// The rounds of a large load are longer than a window. So a bulk change ends only after a pause that is
// several times as long as the recent ones between its rounds.
void ImageManager::DetectBulkChange() {
  constexpr int kTimeoutPerPause = 3;
  constexpr Duration kMaxPause = 1min;
  const auto has_bulk_rate_since = [&](Duration start_time) {
    return changed_row_count_ * (1.0 * tuning_.min_image_lifetime / (context_.time - start_time)) >
           CountMemberRows();
  };
  if (has_bulk_rate_since(window_start_time_)) {
    const Duration pause = window_start_time_ - last_bulk_time_.value_or(window_start_time_);
    const bool continues = last_bulk_time_ && pause <= kMaxPause && has_bulk_rate_since(*last_bulk_time_);
    bulk_timeout_ = continues ? std::max(kTimeoutPerPause * pause, bulk_timeout_ * 3 / 4) : 0s;
    last_bulk_time_ = context_.time;
  }
  is_bulk_change_ = last_bulk_time_ && context_.time - *last_bulk_time_ <= bulk_timeout_;
  changed_row_count_ = 0;
  window_start_time_ = context_.time;
}

bool ImageManager::IsOutdatedFor(const PartitionImage& image, Duration duration) const {
  return image.GetOutdatedTime() && runtime_.GetMonotonicTime() - *image.GetOutdatedTime() >= duration;
}

// This period is shorter than that of the rewrites for erasure, so each of those refits.
bool ImageManager::IsBallRefitDue(Duration fit_time) const {
  return runtime_.GetMonotonicTime() - fit_time >= config_.erase_timeout / 8;
}

void ImageManager::DropUnusableImages() {
  const ImageDirectory& directory = context_.directory;
  const uint64_t newest_round = dependencies_.publication.round().number();
  DropImagesIf([&](const PartitionImage& image) {
    const ImageDescriptor& descriptor = image.GetDescriptor();
    if (image.GetRound().number + (image.HasOpenRound() ? 1 : 0) < newest_round) {
      CountProbe("image_stale");
      return true;
    }
    // A process that has just started may still restore the image.
    if (!topology_ && context_.time < open_time_ + config_.erase_timeout / 8) return false;
    if (IsOutdatedFor(image, 3 * config_.erase_timeout / 4)) {
      CountProbe("image_dropped_for_erasure");
      return true;
    }
    if (image.IsLost() || !directory.HasRoom(0)) {
      RecordFailure("the disk has failed a write, or has no room");
      return true;
    }
    // The rebuild would be faster than the replay.
    const uint64_t max_cost = std::max(descriptor.base.row_count, 2 * tuning_.min_image_row_count);
    return descriptor.is_own &&
           (image.GetReplayCost() > max_cost || !directory.HasRoom(0, kMaxFillWithOwnImages));
  });
}

void ImageManager::UpdateReport() {
  report_.Clear();
  if (!topology_) return;
  uint32_t missing_count = 0;
  if (CanFillPartitions()) {
    missing_count = ListUncoveredPartitions().size();
  } else if (CountMemberRows() >= tuning_.min_image_row_count) {
    report_.set_dropped_partition_count(ListUncoveredPartitions(/*includes_moved=*/false).size());
  }
  for (const auto& [id, image] : images_) {
    const bool awaits_merge = image.HasPages() && (merged_id_ == id || IsMergeDue(image));
    for (const auto& [shard, partition] : image.GetDescriptor().partitions)
      missing_count += awaits_merge || !partition.is_complete ? 1 : 0;
  }
  for (const auto& [key, region] : dependencies_.member->GetRegions())
    missing_count += CheckOwnImage(key, region).value_or(0);
  report_.set_missing_partition_count(missing_count);
}

uint64_t ImageManager::CountMemberRows() const {
  uint64_t row_count = 0;
  for (const auto& [key, region] : dependencies_.member->GetRegions()) row_count += region.CountRows();
  return row_count;
}

uint64_t ImageManager::EstimateImageBytes(uint64_t row_count) const {
  return row_count * EstimateImageRowBytes(config_);
}

// A node's standby partitions together are about as large as its own.
uint64_t ImageManager::EstimateUncoveredBytes() const {
  return EstimateImageBytes(CountMemberRows() * ListUncoveredPartitions().size() /
                            std::max<size_t>(standby_partitions_.size(), 1));
}

bool ImageManager::CanFillPartitions() const {
  return runtime_.GetMonotonicTime() >= retry_time_ &&
         context_.directory.HasRoom(EstimateUncoveredBytes(), kMaxFillAfterStandbyImages);
}

// At this share of the rows, the replay takes about as long as the load of the base.
bool ImageManager::IsRewriteWorthwhile(uint64_t cost, uint64_t row_count) const {
  constexpr uint64_t kRowsPerReplayedRow = 16;
  constexpr uint64_t kRowsPerReplayedRowInBulk = 2;
  return cost >= tuning_.min_image_row_count &&
         cost >= row_count / (is_bulk_change_ ? kRowsPerReplayedRowInBulk : kRowsPerReplayedRow);
}

bool ImageManager::HasMemoryFor(uint64_t row_count) const {
  constexpr double kMaxMemoryFraction = 0.85;
  const ResourceUsage usage = runtime_.GetResourceUsage();
  return usage.memory_limit_bytes == 0 ||
         usage.required_memory_bytes + row_count * partition::GetIndexRowBytes(config_.space) <=
             kMaxMemoryFraction * usage.memory_limit_bytes;
}

uint64_t ImageManager::GetMergeMemoryBytes() const {
  if (runtime_.GetMonotonicTime() >= merge_memory_end_time_) return 0;
  const uint64_t required_bytes = runtime_.GetResourceUsage().required_memory_bytes;
  return std::min(max_merge_bytes_, required_bytes - std::min(required_bytes, memory_bytes_before_merge_));
}

bool ImageManager::CanContinueMerge() {
  if (merged_id_ && !HasMemoryFor(0)) {
    CountProbe("standby_merge_postponed");
    merged_id_.reset();
    merge_retry_time_ = runtime_.GetMonotonicTime() + kMergeRetryDelay;
    spdlog::info("the merge of a standby image is postponed, because the node needs its memory");
  }
  return merged_id_.has_value();
}

bool ImageManager::IsMergeDue(const PartitionImage& image) const {
  const ImageDescriptor& descriptor = image.GetDescriptor();
  if (descriptor.is_own || runtime_.GetMonotonicTime() < std::max(retry_time_, merge_retry_time_))
    return false;
  size_t based_count = 0;
  for (const auto& [shard, partition] : descriptor.partitions) {
    if (!partition.is_complete) return false;
    based_count += partition.first_frame < descriptor.base.first_frame ? 1 : 0;
  }
  // A load reads the rows of removed partitions too.
  const uint64_t obsolete_count =
      descriptor.base.row_count -
      descriptor.base.row_count * based_count / std::max<size_t>(descriptor.base.digests.size(), 1);
  if (!IsRewriteWorthwhile(image.GetReplayCost() + obsolete_count / 4, descriptor.base.row_count) &&
      !IsOutdatedFor(image, config_.erase_timeout / 4))
    return false;
  return context_.directory.HasRoom(EstimateImageBytes(image.EstimateRowCount())) &&
         HasMemoryFor(image.EstimateRowCount());
}

std::optional<uint32_t> ImageManager::CheckOwnImage(BatchTarget key, const RegionPartitions& region) const {
  // A partition without an image costs its transfer beside its indexing.
  constexpr uint64_t kRebuildCostPerRow = 2;
  const uint64_t row_count = region.CountRows();
  if (runtime_.GetMonotonicTime() < retry_time_ || row_count < tuning_.min_image_row_count)
    return std::nullopt;
  const std::vector<uint32_t> shards = region.ListOwnedShards();
  uint64_t cost = 0;
  size_t uncovered_count = shards.size();
  bool is_outdated = false;
  for (const auto& [id, image] : images_) {
    const ImageDescriptor& descriptor = image.GetDescriptor();
    if (!descriptor.is_own || descriptor.plan != key.plan || descriptor.region != key.region) continue;
    cost += image.GetReplayCost();
    uncovered_count -= std::min(uncovered_count, descriptor.partitions.size());
    is_outdated |= IsOutdatedFor(image, config_.erase_timeout / 4);
  }
  cost += kRebuildCostPerRow * row_count * uncovered_count / std::max<size_t>(shards.size(), 1);
  const bool is_due = is_outdated || (!is_bulk_change_ && IsRewriteWorthwhile(cost, row_count));
  const uint64_t byte_count = EstimateImageBytes(row_count) + EstimateUncoveredBytes();
  if (shards.empty() || !is_due || !context_.directory.HasRoom(byte_count, kMaxFillAfterOwnImage))
    return std::nullopt;
  return uncovered_count;
}

// The image that has waited longest for an erasure goes first, and otherwise the one with the longest replay.
std::optional<ImageManager::Rewrite> ImageManager::ChooseRewrite() const {
  if (!topology_ || !preloads_.empty() || !dependencies_.member->IsComplete() ||
      dependencies_.member->HasLostRows() || runtime_.GetMonotonicTime() < restore_time_ + kSettlingTime)
    return std::nullopt;
  std::optional<Rewrite> rewrite;
  std::pair<Duration, uint64_t> best_rank;
  const auto add_candidate = [&](const Rewrite& candidate, const PartitionImage* image) {
    const bool is_outdated = image != nullptr && IsOutdatedFor(*image, config_.erase_timeout / 4);
    const std::pair rank(is_outdated ? runtime_.GetMonotonicTime() - *image->GetOutdatedTime() : Duration(),
                         candidate.standby_id ? image->GetReplayCost() : 0);
    if (rewrite && rank <= best_rank) return;
    rewrite = candidate;
    best_rank = rank;
  };
  for (const auto& [id, image] : images_) {
    if (IsMergeDue(image)) add_candidate({id}, &image);
  }
  for (const auto& [key, region] : dependencies_.member->GetRegions()) {
    if (region.HasHiddenRows() || region.HasUnmergedRows() || !CheckOwnImage(key, region)) continue;
    const auto image = std::ranges::find_if(images_, [&](const auto& entry) {
      return entry.second.GetDescriptor().is_own && FindRegion(entry.second.GetDescriptor()) == &region;
    });
    add_candidate({.region = key}, image == images_.end() ? nullptr : &image->second);
  }
  return rewrite;
}

RegionPartitions* ImageManager::FindUnmergedRegion() const {
  GroupMember& member = *dependencies_.member;
  if (!member.IsComplete() || member.HasLostRows() ||
      runtime_.GetMonotonicTime() < restore_time_ + kSettlingTime)
    return nullptr;
  for (const auto& [key, region] : member.GetRegions()) {
    if (region.HasUnmergedRows() && !region.HasStaleRows()) return member.FindRegion(key);
  }
  return nullptr;
}

Task<> ImageManager::RunBetweenRounds(std::function<Task<>()> action) {
  for (bool has_run = false; !has_run;) {
    co_await changed_.WaitUntil([&] { return !open_round_; });
    co_await dependencies_.state_lock.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
      if (open_round_) co_return;
      has_run = true;
      UpdateClocks();
      co_await action();
    });
  }
}

Task<> ImageManager::RunRewrites() {
  while (true) {
    co_await changed_.WaitUntil([&] { return needs_rewrite_; });
    std::optional<Rewrite> rewrite;
    bool has_unmerged_rows = false;
    co_await RunBetweenRounds([&]() -> Task<> {
      rewrite = ChooseRewrite();
      has_unmerged_rows = FindUnmergedRegion() != nullptr;
      needs_rewrite_ = rewrite || has_unmerged_rows;
      UpdateReport();
      co_return;
    });
    // An unfinished base may have the data of deleted users too.
    rewrite_deadline_ = runtime_.GetMonotonicTime() + config_.erase_timeout / 2;
    if (!rewrite && !has_unmerged_rows) continue;
    const std::optional<Error> error =
        co_await CatchError(!rewrite              ? MergeAdoptedRows()
                            : rewrite->standby_id ? MergeStandbyImage(*rewrite->standby_id)
                                                  : WriteOwnImage(rewrite->region));
    if (error) RecordFailure(error->what());
    if (unfinished_base_) context_.directory.EnqueueRemoval(*std::exchange(unfinished_base_, std::nullopt));
    context_.directory.StartQueue();
  }
}

Task<> ImageManager::MergeAdoptedRows() {
  // One thread extracts the rows.
  constexpr size_t kMaxThreadCount = 8;
  constexpr int kPauseTimePerMergeTime = 2;
  ParallelRunner& runner = runtime_.GetParallelRunner();
  const size_t row_count =
      tuning_.index.migrated_rows_per_thread * std::min(runner.GetThreadCount(), kMaxThreadCount);
  Duration duration{};
  co_await RunBetweenRounds([&]() -> Task<> {
    RegionPartitions* region = FindUnmergedRegion();
    if (region == nullptr) co_return;
    co_await RunJob(runtime_, Pool::kCompute, [&] { region->MergeRows(row_count, runner); });
    duration = runtime_.GetMonotonicTime() - context_.time;
  });
  co_await SleepFor(runtime_, kPauseTimePerMergeTime * duration);
}

Task<> ImageManager::AppendSections(uint64_t id, ImageBase& base, std::vector<std::string> sections) {
  if (sections.empty()) co_return;
  if (runtime_.GetMonotonicTime() > rewrite_deadline_)
    throw Error(ErrorCode::kStorage, "writing an image takes longer than half of --erase-timeout");
  const std::string name =
      unfinished_base_.emplace(ImageFileName{id, base.sequence, /*is_base=*/true}.Format());
  co_await RunJob(runtime_, Pool::kStorage, [&] {
    for (const std::string& bytes : sections) {
      const uint64_t offset = base.AddSection(bytes, context_.GetChecksumSeed(id));
      // The syncs keep the base from filling the page cache, and from delaying those of the segments.
      context_.directory.AppendToFile(name, offset, bytes, /*syncs=*/&bytes == &sections.back());
    }
  });
}

// The merge works on a private copy, so only its start and its end need the state lock.
Task<> ImageManager::MergeStandbyImage(uint64_t id) {
  ImageBase base;
  bool refits_balls = false;
  // Without a refit, the new base keeps the fit of the old one.
  std::optional<Duration> outdated_time;
  co_await RunBetweenRounds([&]() -> Task<> {
    const auto image = images_.find(id);
    if (image == images_.end() || !IsMergeDue(image->second)) co_return;
    const auto shards = std::views::keys(image->second.GetDescriptor().partitions);
    merge_ = std::make_unique<ImageReplayer>(context_, image->second.GetContents(),
                                             std::vector(shards.begin(), shards.end()), config_.space,
                                             dependencies_.row_cache, tuning_.index);
    base = image->second.StartLog();
    merged_id_ = id;
    const uint64_t previous_merge_bytes = GetMergeMemoryBytes();
    const uint64_t required_bytes = runtime_.GetResourceUsage().required_memory_bytes;
    memory_bytes_before_merge_ = required_bytes - std::min(required_bytes, previous_merge_bytes);
    max_merge_bytes_ = std::max<uint64_t>(
        previous_merge_bytes, image->second.EstimateRowCount() * partition::GetIndexRowBytes(config_.space));
    merge_memory_end_time_ = Duration::max();
    outdated_time = image->second.GetOutdatedTime();
    refits_balls = outdated_time && IsBallRefitDue(*outdated_time);
  });
  if (!merge_) co_return;

  const Duration start_time = runtime_.GetMonotonicTime();
  ParallelRunner runner;
  bool is_replayed = false;
  const auto replay_and_write = [&]() -> Task<> {
    co_await context_.directory.WaitForQueue(0, kNoTimeout);
    while (!is_replayed && CanContinueMerge()) {
      uint64_t merge_bytes = 0;
      co_await RunJob(runtime_, Pool::kBackground, [&] {
        const index::Tag::TemporaryScope scope;
        is_replayed = merge_->RunStep(false, runner);
        merge_bytes = EstimateMergeBytes(merge_->GetPartitions(), config_.space);
      });
      max_merge_bytes_ = std::max(max_merge_bytes_, merge_bytes);
    }
    RegionPartitions& region = merge_->GetPartitions();
    if (is_replayed) region.StartImage(tuning_.image_section_bytes, refits_balls);
    while (CanContinueMerge() && !region.GetImageWriter()->IsFinished()) {
      std::vector<std::string> sections;
      co_await RunJob(runtime_, Pool::kBackground, [&] {
        sections = region.GetImageWriter()->WriteSections(kSectionsPerJob * tuning_.image_section_bytes,
                                                          /*may_finish=*/true, runner);
      });
      co_await AppendSections(id, base, std::move(sections));
    }
    DescribeRows(base, region, merge_->GetShards());
    if (merged_id_ && !region.GetImageWriter()->HasOutdatedBallFit()) outdated_time.reset();
  };
  const std::optional<Error> error = co_await CatchError(replay_and_write());
  co_await RunJob(runtime_, Pool::kBackground, [&] { merge_.reset(); });
  merge_memory_end_time_ = runtime_.GetMonotonicTime() + kMemoryReleaseDelay;

  co_await dependencies_.state_lock.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    if (!std::exchange(merged_id_, std::nullopt)) co_return;
    if (error) {
      if (!is_replayed)
        DropImagesIf([&](const PartitionImage& image) { return image.GetContents().id == id; });
      throw Error(*error);
    }
    CountProbe("standby_image_merged");
    spdlog::info("merged a standby image of {} rows in {} ms", base.row_count,
                 (runtime_.GetMonotonicTime() - start_time) / 1ms);
    UpdateClocks();
    images_.at(id).ReplaceBase(std::move(base), outdated_time);
    unfinished_base_.reset();
  });
}

Task<> ImageManager::WriteOwnImage(BatchTarget key) {
  // A job waits this long for the end of a round, and then delays the round instead of starving.
  constexpr Duration kMaxRoundWait = 500ms;
  const uint64_t id = runtime_.GetRandom();
  const Duration start_time = runtime_.GetMonotonicTime();
  ImageDescriptor descriptor{.plan = key.plan, .region = key.region, .is_own = true};
  ParallelRunner& runner = runtime_.GetParallelRunner();
  bool has_started = false;
  bool has_ended = false;
  Duration fit_time = start_time;
  std::vector<std::string> sections;
  const auto write_sections = [&]() -> Task<> {
    RegionPartitions* region = dependencies_.member->FindRegion(key);
    if (region != nullptr && !std::exchange(has_started, true) && dependencies_.member->IsComplete() &&
        !region->HasHiddenRows() && !region->HasUnmergedRows()) {
      const bool refits_balls = !region->GetBallFitTime() || IsBallRefitDue(*region->GetBallFitTime());
      if (!refits_balls) fit_time = *region->GetBallFitTime();
      region->StartImage(tuning_.image_section_bytes, refits_balls);
    }
    index::IndexImageWriter* writer = region == nullptr ? nullptr : region->GetImageWriter();
    has_ended = writer == nullptr || !topology_ || dependencies_.member->HasLostRows();
    if (has_ended) co_return;
    co_await RunJob(runtime_, Pool::kCompute, [&] {
      sections = writer->WriteSections(kSectionsPerJob * tuning_.image_section_bytes, !open_round_, runner);
    });
    has_ended = writer->IsFinished();
    if (!has_ended) co_return;

    // The log must get the next round, so the last sections go through the queue.
    const std::vector<uint32_t> shards = region->ListOwnedShards();
    for (const uint32_t shard : shards) descriptor.partitions[shard].is_complete = true;
    DescribeRows(descriptor.base, *region, shards);
    const std::string name = ImageFileName{id, 0, /*is_base=*/true}.Format();
    for (std::string& bytes : std::exchange(sections, {})) {
      const uint64_t offset = descriptor.base.AddSection(bytes, context_.GetChecksumSeed(id));
      context_.directory.EnqueueAppend(name, offset, std::move(bytes));
    }
    UpdateClocks();
    DropImagesIf([&](const PartitionImage& image) {
      return image.GetDescriptor().is_own && FindRegion(image.GetDescriptor()) == region;
    });
    std::optional<Duration> outdated_time;
    if (writer->HasRewrittenBalls()) outdated_time = start_time;
    if (writer->HasOutdatedBallFit()) outdated_time = fit_time;
    images_.try_emplace(id, context_, id, descriptor, committed_round_, outdated_time);
    region->SetBallFitTime(fit_time);
    unfinished_base_.reset();
    CountProbe("own_image_written");
    spdlog::info("wrote an image of {} rows of region {} in {} ms", descriptor.base.row_count, key.region,
                 (context_.time - start_time) / 1ms);
  };
  const auto write_image = [&]() -> Task<> {
    while (!has_ended) {
      co_await changed_.WaitUntil([&] { return !open_round_; }, kMaxRoundWait);
      co_await dependencies_.state_lock.RunExclusively(StateLock::Priority::kBackground, write_sections);
      // The pause leaves the disk to the rounds for half of the time.
      const Duration append_time = runtime_.GetMonotonicTime();
      co_await AppendSections(id, descriptor.base, std::exchange(sections, {}));
      co_await SleepFor(runtime_, runtime_.GetMonotonicTime() - append_time);
    }
  };
  const std::optional<Error> error = co_await CatchError(write_image());
  co_await dependencies_.state_lock.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    if (RegionPartitions* region = dependencies_.member->FindRegion(key)) region->StopImage();
    co_return;
  });
  if (error) throw Error(*error);
}

}  // namespace snapknn::engine
