#include "engine/images/partition_image.h"

#include <ranges>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// These costs are in units of one indexed row.
constexpr size_t kRemovalsPerIndexedRow = 4;
constexpr size_t kDigestsPerIndexedRow = 16;
constexpr size_t kFrameCost = 1;

}  // namespace

PartitionImage::PartitionImage(const ImageContext& context, uint64_t id, ImageDescriptor descriptor,
                               LoggedRound round, std::optional<Duration> outdated_time)
    : context_(context), contents_{id, context.GetChecksumSeed(id), std::move(descriptor)}, round_(round) {
  if (!GetDescriptor().base.sections.empty())
    file_names_.push_back(contents_.GetFileName(0, /*is_base=*/true));
  WriteDescriptor(outdated_time);
}

PartitionImage::PartitionImage(const ImageContext& context, const std::map<std::string, uint64_t>& files,
                               Duration time, int64_t unix_time_ms)
    : context_(context) {
  contents_.id = ImageFileName::Parse(files.begin()->first).value().image_id;
  contents_.checksum_seed = context.GetChecksumSeed(contents_.id);
  constexpr int64_t kMaxAgeMs = int64_t{1} << 40;
  std::optional<ImageFrame> descriptor_frame;
  uint64_t first_frame = 1;  // The logs have no gap from this frame on.
  for (const auto& [name, size] : files) {
    file_names_.push_back(name);
    const ImageFileName file = ImageFileName::Parse(name).value();
    // The last log may end inside a frame, so this process starts another one.
    sequence_ = file.sequence + 1;
    if (file.is_base) continue;
    ReadLog(name, size, [&](const FrameHeader& header, uint64_t offset) {
      if (!SettleLoggedRound(header) || header.number != next_frame_) first_frame = header.number;
      round_ = header.committed_round;
      next_frame_ = header.number + 1;
      const std::chrono::milliseconds age(
          std::clamp<int64_t>(unix_time_ms - header.unix_time_ms, 0, kMaxAgeMs));
      const ImageFrame frame{header.number, offset,       sizeof(header) + header.payload_bytes,
                             file.sequence, header.flags, header.cost,
                             time - age};
      if (header.HasFlag(FrameHeader::kDescriptor)) descriptor_frame = frame;
      if (header.HasFlag(FrameHeader::kRoundStart)) open_round_ = header.open_round;
      RecordFrame(frame);
    });
  }
  if (!descriptor_frame)
    throw Error(ErrorCode::kStorage, "it is corrupt, or of another build, kernel or configuration");
  const std::string bytes =
      context.directory.ReadFile(contents_.GetFileName(descriptor_frame->sequence, false),
                                 descriptor_frame->offset, descriptor_frame->size);
  contents_.descriptor =
      ImageDescriptor::Parse(VerifyFrame(bytes, *descriptor_frame, contents_.checksum_seed));
  const ImageBase& base = GetDescriptor().base;
  if (first_frame > base.first_frame)
    throw Error(ErrorCode::kStorage, "its log lacks frame {}", first_frame - 1);
  if (!base.sections.empty()) {
    const auto file = files.find(contents_.GetFileName(base.sequence, /*is_base=*/true));
    if (file == files.end() || file->second != base.GetBytes())
      throw Error(ErrorCode::kStorage, "its base is missing or truncated");
  }
  DropFramesBeforeBase();
}

void PartitionImage::ReadLog(const std::string& name, uint64_t size,
                             absl::FunctionRef<void(const FrameHeader&, uint64_t)> visit) const {
  constexpr size_t kWindowBytes = 64 << 10;
  std::string window;
  for (uint64_t offset = 0, window_offset = 0; offset + sizeof(FrameHeader) <= size;) {
    if (offset + sizeof(FrameHeader) > window_offset + window.size())
      window = context_.directory.ReadFile(name, window_offset = offset, kWindowBytes);
    if (window.size() < sizeof(FrameHeader)) return;
    const auto header = LoadValue<FrameHeader>(std::string_view(window).substr(offset - window_offset));
    if (header.checksum != header.ComputeChecksum(contents_.checksum_seed) ||
        header.payload_bytes > size - offset - sizeof(header))
      return;
    visit(header, offset);
    offset += sizeof(header) + header.payload_bytes;
  }
}

// Only a descriptor may be written while a round is open, without being part of it.
bool PartitionImage::SettleLoggedRound(const FrameHeader& header) {
  const bool continues_round = open_round_ == header.open_round && !header.HasFlag(FrameHeader::kRoundStart);
  return continues_round || SettleRound(header.committed_round);
}

bool PartitionImage::IsLost() const {
  return std::ranges::any_of(file_names_, [&](const auto& name) { return context_.directory.IsLost(name); });
}

void PartitionImage::RecordFrame(const ImageFrame& frame) {
  if (open_round_ && (frame.flags & FrameHeader::kDescriptor) == 0) return open_frames_.push_back(frame);
  contents_.frames.push_back(frame);
  replay_cost_ += frame.cost;
  has_pages_ |= (frame.flags & FrameHeader::kPage) != 0;
  if ((frame.flags & FrameHeader::kOutdatesUsers) != 0)
    outdated_time_ = std::min(frame.time, outdated_time_.value_or(frame.time));
}

void PartitionImage::EnqueueFrame(std::string bytes, uint32_t flags, uint32_t cost, Duration time) {
  const std::string_view payload = std::string_view(bytes).substr(sizeof(FrameHeader));
  FrameHeader header{.payload_checksum = ComputeImageChecksum(payload, contents_.checksum_seed),
                     .payload_bytes = payload.size(),
                     .number = next_frame_++,
                     .committed_round = round_,
                     .open_round = open_round_.value_or(LoggedRound()),
                     .unix_time_ms = context_.unix_time_ms - (context_.time - time) / 1ms,
                     .flags = flags,
                     .cost = cost};
  header.checksum = header.ComputeChecksum(contents_.checksum_seed);
  std::memcpy(bytes.data(), &header, sizeof(header));
  const ImageFrame frame{header.number, log_bytes_, bytes.size(), sequence_, flags, cost, time};
  RecordFrame(frame);
  std::string name = contents_.GetFileName(sequence_, /*is_base=*/false);
  if (log_bytes_ == 0) file_names_.push_back(name);
  log_bytes_ += frame.size;
  context_.directory.EnqueueAppend(std::move(name), frame.offset, std::move(bytes));
}

void PartitionImage::WriteDescriptor(std::optional<Duration> outdated_time) {
  EnqueueFrame(std::string(sizeof(FrameHeader), '\0') + GetDescriptor().Serialize(),
               FrameHeader::kDescriptor | (outdated_time ? FrameHeader::kOutdatesUsers : 0), 0,
               outdated_time.value_or(context_.time));
}

void PartitionImage::WriteFrame(uint32_t flags) {
  flags |= std::exchange(frame_flags_, 0);
  if (frame_.empty() && flags == 0) return;
  if (frame_.empty()) frame_.resize(sizeof(FrameHeader));
  EnqueueFrame(std::exchange(frame_, {}), open_round_ ? flags : flags | FrameHeader::kPage,
               kFrameCost + std::exchange(frame_cost_, 0), context_.time);
}

void PartitionImage::AddPartitions(std::span<const uint32_t> shards) {
  for (const uint32_t shard : shards) contents_.descriptor.partitions[shard] = {next_frame_};
  WriteDescriptor();
}

void PartitionImage::CompletePartitions(std::span<const uint32_t> shards) {
  for (const uint32_t shard : shards) {
    contents_.descriptor.partitions.at(shard).is_complete = true;
    installed_pages_.RemoveShard(shard);
  }
  WriteDescriptor();
}

void PartitionImage::RemovePartitionsIf(absl::FunctionRef<bool(uint32_t, bool)> predicate) {
  const auto is_removed = [&](const auto& entry) {
    if (!predicate(entry.first, entry.second.is_complete)) return false;
    installed_pages_.RemoveShard(entry.first);
    return true;
  };
  // The log no longer learns which users of these partitions are deleted.
  if (std::erase_if(contents_.descriptor.partitions, is_removed) > 0)
    WriteDescriptor(/*outdated_time=*/context_.time);
}

void PartitionImage::BeginRound(LoggedRound round) {
  open_round_ = round;
  frame_flags_ = FrameHeader::kRoundStart;
}

void PartitionImage::AddBatch(const RawBatch& batch, size_t cost) {
  if (frame_.empty()) frame_.resize(sizeof(FrameHeader));
  batch.AppendTo(frame_);
  frame_cost_ += cost;
  if (frame_.size() >= context_.frame_bytes) WriteFrame(0);
}

void PartitionImage::AddDigests(std::span<const uint32_t> shards,
                                absl::FunctionRef<RowDigest(uint32_t)> get_digest) {
  Rows<RowDigest> rows;
  for (const uint32_t shard : shards) rows.AddRow(shard, {}, get_digest(shard));
  if (rows.IsEmpty()) return;
  AddBatch({.kind = LoggedDigests::kKind, .columns = {ViewBytes(rows.ids), {}, ViewBytes(rows.attributes)}},
           rows.GetSize() / kDigestsPerIndexedRow);
}

template <typename Type>
void PartitionImage::AddRows(RowSpan<typename Type::Attribute> rows) {
  std::vector<bool> is_covered(context_.shard_map.GetShardCount());
  for (const uint32_t shard : std::views::keys(GetDescriptor().partitions)) is_covered[shard] = true;
  std::vector<uint32_t> covered_rows;
  for (uint32_t row = 0; row < rows.GetSize(); ++row) {
    if (is_covered[context_.shard_map.GetShard(rows.ids[row])]) covered_rows.push_back(row);
  }
  if (covered_rows.empty()) return;
  Rows<typename Type::Attribute> copy;
  if (covered_rows.size() < rows.GetSize()) rows = (copy = SelectRows(rows, covered_rows)).GetSpan();
  const RawBatch batch{.kind = Type::kKind,
                       .columns = {ViewBytes(rows.ids), ViewBytes(rows.vectors), ViewBytes(rows.attributes)}};
  batch.AttachTags(rows.tags, [&](const RawBatch& part) {
    if (std::is_same_v<Type, RemovedBalls>) frame_flags_ |= FrameHeader::kOutdatesUsers;
    AddBatch(part, part.GetRowCount() / (rows.vectors.empty() ? kRemovalsPerIndexedRow : 1));
  });
}

template void PartitionImage::AddRows<RemovedItems>(RowSpan<NoAttribute>);
template void PartitionImage::AddRows<RemovedBalls>(RowSpan<NoAttribute>);
template void PartitionImage::AddRows<LoggedItems>(RowSpan<index::ItemVersion>);
template void PartitionImage::AddRows<LoggedBalls>(RowSpan<Neighbor>);

void PartitionImage::EndRound(bool publishes) {
  WriteFrame(FrameHeader::kRoundEnd | (publishes ? FrameHeader::kPublishes : 0));
}

bool PartitionImage::SettleRound(LoggedRound committed_round) {
  const std::vector<ImageFrame> frames = std::exchange(open_frames_, {});
  const bool has_ended = !frames.empty() && (frames.back().flags & FrameHeader::kRoundEnd) != 0;
  frame_.clear();
  frame_flags_ = frame_cost_ = 0;
  if (std::exchange(open_round_, std::nullopt) == committed_round && has_ended) {
    round_ = committed_round;
    for (const ImageFrame& frame : frames) RecordFrame(frame);
  } else if (!frames.empty()) {
    // No removal follows a ball that was never committed.
    RecordFrame({.number = frames.back().number,
                 .flags = FrameHeader::kDescriptor | FrameHeader::kOutdatesUsers,
                 .time = frames.front().time});
  }
  return round_ == committed_round;
}

ImageBase PartitionImage::StartLog() {
  ++sequence_;
  log_bytes_ = 0;
  return {.sequence = sequence_, .first_frame = next_frame_};
}

void PartitionImage::ReplaceBase(ImageBase base, std::optional<Duration> outdated_time) {
  contents_.descriptor.base = std::move(base);
  file_names_.push_back(contents_.GetFileName(GetDescriptor().base.sequence, /*is_base=*/true));
  WriteDescriptor(outdated_time);
  DropFramesBeforeBase();
}

void PartitionImage::DropFramesBeforeBase() {
  const ImageBase& base = GetDescriptor().base;
  const std::optional<LoggedRound> open_round = std::exchange(open_round_, std::nullopt);
  replay_cost_ = 0;
  has_pages_ = false;
  outdated_time_.reset();
  for (const ImageFrame& frame : std::exchange(contents_.frames, {})) {
    if (frame.number >= base.first_frame) RecordFrame(frame);
  }
  open_round_ = open_round;
  std::erase_if(file_names_, [&](const std::string& name) {
    const ImageFileName file = ImageFileName::Parse(name).value();
    const bool is_obsolete = file.is_base ? file.sequence != base.sequence || base.sections.empty()
                                          : file.sequence < base.sequence;
    if (is_obsolete) context_.directory.EnqueueRemoval(name);
    return is_obsolete;
  });
}

void PartitionImage::RemoveFiles() {
  for (std::string& name : std::exchange(file_names_, {})) context_.directory.EnqueueRemoval(std::move(name));
}

std::string_view VerifyFrame(std::string_view bytes, const ImageFrame& frame, uint64_t checksum_seed) {
  if (bytes.size() >= frame.size) {
    const auto header = LoadValue<FrameHeader>(bytes);
    const std::string_view payload = bytes.substr(sizeof(header), frame.size - sizeof(header));
    if (header.checksum == header.ComputeChecksum(checksum_seed) && header.number == frame.number &&
        header.payload_checksum == ComputeImageChecksum(payload, checksum_seed))
      return payload;
  }
  throw Error(ErrorCode::kStorage, "frame {} of its log is truncated or has a wrong checksum", frame.number);
}

}  // namespace snapknn::engine
