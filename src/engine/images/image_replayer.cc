#include "engine/images/image_replayer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace snapknn::engine {

template <typename Attribute>
void ImageReplayer::NetChanges<Attribute>::RemoveIds(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) rows_by_id.erase(id);
  removed_ids.insert(removed_ids.end(), ids.begin(), ids.end());
}

template <typename Attribute>
void ImageReplayer::NetChanges<Attribute>::AddRow(const RowSpan<Attribute>& source, size_t row) {
  if (rows_by_id.try_emplace(source.ids[row], rows.GetSize()).second) rows.CopyRow(source, row);
}

template <typename Attribute>
Rows<Attribute> ImageReplayer::NetChanges<Attribute>::TakeRows() {
  NetChanges changes = std::exchange(*this, {});
  if (changes.rows_by_id.size() == changes.rows.GetSize()) return std::move(changes.rows);
  std::vector<uint32_t> remaining_rows;
  for (const auto& [id, row] : changes.rows_by_id) remaining_rows.push_back(row);
  std::ranges::sort(remaining_rows);
  return SelectRows(changes.rows.GetSpan(), remaining_rows);
}

ImageReplayer::ImageReplayer(const ImageContext& context, ImageContents contents,
                             std::vector<uint32_t> shards, Space space, row_store::RowCache& cache,
                             const IndexTuning& tuning)
    : directory_(context.directory),
      shard_map_(context.shard_map),
      batch_bytes_(4 * context.frame_bytes),
      indexed_rows_per_thread_(2 * tuning.migrated_rows_per_thread),
      contents_(std::move(contents)),
      shards_(std::move(shards)),
      first_frames_(shard_map_.GetShardCount(), UINT64_MAX),
      region_(space, shard_map_, cache, tuning),
      is_base_loaded_(contents_.descriptor.base.sections.empty()) {
  std::vector roles(shard_map_.GetShardCount(), RegionPartitions::Role::kNone);
  for (const uint32_t shard : shards_) {
    first_frames_[shard] = contents_.descriptor.partitions.at(shard).first_frame;
    roles[shard] = RegionPartitions::Role::kIncoming;
  }
  region_.SetRoles(roles);
}

bool ImageReplayer::TryUpdateLog(const ImageContents& contents, std::span<const uint32_t> shards) {
  const ImageDescriptor& descriptor = contents.descriptor;
  const auto is_unchanged = [&](uint32_t shard) {
    return descriptor.partitions.at(shard).first_frame == first_frames_[shard];
  };
  if (descriptor.base.first_frame != contents_.descriptor.base.first_frame ||
      shards.size() != shards_.size() || !std::ranges::all_of(shards, is_unchanged))
    return false;
  contents_.frames = contents.frames;
  return true;
}

void ImageReplayer::PlanReplay() {
  applies_publication_.resize(contents_.frames.size());
  // A publication matters only if it is the last one before a page, the verification or the end.
  bool needs_publication = true;
  for (size_t index = contents_.frames.size(); index-- > 0;) {
    const ImageFrame& frame = contents_.frames[index];
    remaining_cost_ += frame.cost;
    if ((frame.flags & FrameHeader::kPublishes) != 0)
      applies_publication_[index] = std::exchange(needs_publication, false);
    if ((frame.flags & FrameHeader::kRoundStart) != 0 && verified_frame_ == SIZE_MAX) verified_frame_ = index;
    needs_publication |= (frame.flags & FrameHeader::kPage) != 0 || index == verified_frame_;
  }
}

std::string ImageReplayer::ReadSection(uint32_t index) const {
  const ImageBase& base = contents_.descriptor.base;
  const ImageBase::Section& section = base.sections.at(index);
  std::string bytes = directory_.ReadFile(contents_.GetFileName(base.sequence, /*is_base=*/true),
                                          section.offset, section.size);
  if (ComputeImageChecksum(bytes, contents_.checksum_seed) != section.checksum)
    throw Error(ErrorCode::kStorage, "section {} of its base is truncated or has a wrong checksum", index);
  return bytes;
}

// Only a bug or faulty hardware causes a mismatch. The tests fail on this probe and on this log line.
void ImageReplayer::VerifyDigest(uint32_t shard, RowDigest expected) const {
  const RowDigest digest = region_.GetDigest(shard);
  if (digest == expected) return;
  CountProbe("transfer_mismatch");
  spdlog::error(
      "transfer mismatch in the image of region {} of shard {}: {} rows with checksum {:016x}, expected {} "
      "with {:016x}",
      contents_.descriptor.region, shard, digest.row_count, digest.checksum, expected.row_count,
      expected.checksum);
  throw Error(ErrorCode::kStorage, "its rows of shard {} differ from their owner's", shard);
}

void ImageReplayer::InsertRows(const Rows<index::ItemVersion>& items, const BallRows& balls,
                               ParallelRunner& runner) {
  if (items.IsEmpty() && balls.IsEmpty()) return;
  const RowBatch<index::ItemVersion> item_batch{items.GetSpan()};
  const RowBatch<Neighbor> ball_batch{balls.GetSpan()};
  region_.InsertPage({&item_batch, 1}, {&ball_batch, 1}, std::nullopt, runner);
  unindexed_row_count_ += items.GetSize() + balls.GetSize();
}

void ImageReplayer::ApplyChanges(ParallelRunner& runner) {
  if (std::exchange(changed_bytes_, 0) == 0) return;
  region_.RemoveItems(item_changes_.removed_ids);
  region_.CommitRound();
  region_.RemoveBalls(ball_changes_.removed_ids);
  InsertRows(item_changes_.TakeRows(), ball_changes_.TakeRows(), runner);
}

template <typename Attribute>
void ImageReplayer::ReplayRows(const RawBatch& batch, const ImageFrame& frame, NetChanges<Attribute>& changes,
                               ParallelRunner& runner) {
  const RowBatch<Attribute> rows = ViewBatch<Attribute>(batch, nullptr);
  // A page may have two versions of an ID.
  Rows<Attribute> page;
  for (size_t row = 0; row < rows.GetSize(); ++row) {
    if (!IsCovered(shard_map_.GetShard(rows.ids[row]), frame.number)) continue;
    (frame.flags & FrameHeader::kPage) != 0 ? page.CopyRow(rows, row) : changes.AddRow(rows, row);
  }
  if constexpr (std::is_same_v<Attribute, Neighbor>) {
    InsertRows({}, page, runner);
  } else {
    InsertRows(page, {}, runner);
  }
}

void ImageReplayer::ReplayFrame(size_t index, std::string_view payload, ParallelRunner& runner) {
  const ImageFrame& frame = contents_.frames[index];
  const bool is_page = (frame.flags & FrameHeader::kPage) != 0;
  if (is_page || index == verified_frame_) ApplyChanges(runner);
  if (!is_page) changed_bytes_ += payload.size();
  while (!payload.empty()) {
    const RawBatch batch = RawBatch::ParseBatch(payload);
    const auto ids = ViewArray<uint64_t>(batch.columns[0]);
    if (batch.kind == RemovedItems::kKind) item_changes_.RemoveIds(ids);
    if (batch.kind == RemovedBalls::kKind) ball_changes_.RemoveIds(ids);
    if (batch.kind == LoggedItems::kKind) ReplayRows(batch, frame, item_changes_, runner);
    if (batch.kind == LoggedBalls::kKind) ReplayRows(batch, frame, ball_changes_, runner);
    if (batch.kind != LoggedDigests::kKind || (!is_page && index != verified_frame_)) continue;
    for (size_t row = 0; row < ids.size(); ++row) {
      if (IsCovered(ids[row], frame.number))
        VerifyDigest(ids[row], LoadValue<RowDigest>(batch.columns[2], row));
    }
  }
  if (applies_publication_[index] || changed_bytes_ >= batch_bytes_) ApplyChanges(runner);
  if (applies_publication_[index]) region_.PublishItems(runner);
}

void ImageReplayer::ReplayFrames(ParallelRunner& runner) {
  const std::vector<ImageFrame>& frames = contents_.frames;
  std::string window;
  const ImageFrame* first = nullptr;
  for (; next_frame_ < frames.size(); ++next_frame_) {
    const ImageFrame& frame = frames[next_frame_];
    if ((frame.flags & FrameHeader::kDescriptor) != 0) continue;
    if (first == nullptr) {
      first = &frame;
      window = directory_.ReadFile(contents_.GetFileName(frame.sequence, /*is_base=*/false), frame.offset,
                                   std::max<uint64_t>(frame.size, batch_bytes_ / 8));
    } else if (frame.sequence != first->sequence ||
               frame.offset + frame.size > first->offset + window.size()) {
      return;
    }
    const std::string_view bytes = std::string_view(window).substr(frame.offset - first->offset);
    ReplayFrame(next_frame_, VerifyFrame(bytes, frame, contents_.checksum_seed), runner);
    remaining_cost_ -= frame.cost;
  }
}

bool ImageReplayer::LoadBase(size_t max_section_count, ParallelRunner& runner) {
  if (is_base_loaded_) return true;
  const ImageBase& base = contents_.descriptor.base;
  const auto is_in_base = [this, &base](uint32_t shard) { return IsCovered(shard, base.first_frame - 1); };
  if (!loader_) {
    std::function<bool(uint64_t)> is_selected;
    if (!std::ranges::all_of(std::views::keys(base.digests), is_in_base))
      is_selected = [this, is_in_base](uint64_t id) { return is_in_base(shard_map_.GetShard(id)); };
    loader_.emplace(region_.GetItems(), region_.GetBalls(), base.sections.size(),
                    std::bind_front(&ImageReplayer::ReadSection, this), std::move(is_selected));
  }
  if (!loader_->LoadSections(max_section_count, runner)) return false;
  loader_.reset();
  for (const auto& [shard, digest] : base.digests) {
    if (is_in_base(shard)) VerifyDigest(shard, digest);
  }
  return is_base_loaded_ = true;
}

bool ImageReplayer::RunStep(bool finishes, ParallelRunner& runner) {
  if (!LoadBase(finishes ? SIZE_MAX : kSectionsPerStep, runner)) return false;
  if (next_frame_ == 0) PlanReplay();
  while (next_frame_ < contents_.frames.size()) {
    ReplayFrames(runner);
    // A step has a bounded length. Otherwise one large insertion is fastest.
    if (finishes || unindexed_row_count_ < indexed_rows_per_thread_ * runner.GetThreadCount()) continue;
    unindexed_row_count_ = 0;
    region_.IndexRows(remaining_cost_, runner);
    return false;
  }
  ApplyChanges(runner);
  region_.IndexRows(0, runner);
  return true;
}

}  // namespace snapknn::engine
