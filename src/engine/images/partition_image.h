// One image: the partitions of one region that it covers, its base, and the log of their later changes.
#pragma once

#include "base/shard_map.h"
#include "engine/images/image_directory.h"
#include "engine/images/image_format.h"
#include "engine/rows/partition_page.h"
#include "engine/rows/row_batch.h"

namespace snapknn::engine {

// What all images of a node share.
struct ImageContext {
  uint64_t GetChecksumSeed(uint64_t image_id) const { return fingerprint ^ image_id; }

  ImageDirectory& directory;
  uint64_t fingerprint;
  size_t frame_bytes;  // A frame ends once it has this size.
  ShardMap shard_map = ShardMap();
  // A job cannot read the clocks, so the event loop sets these two before it.
  Duration time = {};
  int64_t unix_time_ms = 0;
};

struct ImageFrame {
  uint64_t number;
  uint64_t offset;
  uint64_t size;  // With the header.
  uint32_t sequence;
  uint32_t flags;
  uint32_t cost;
  Duration time;
};

// Returns the payload of the frame at the start of `bytes`. Throws Error(kStorage).
std::string_view VerifyFrame(std::string_view bytes, const ImageFrame& frame, uint64_t checksum_seed);

// All that a replay needs. It stays valid while the log grows, until the next base.
struct ImageContents {
  std::string GetFileName(uint32_t sequence, bool is_base) const {
    return ImageFileName{id, sequence, is_base}.Format();
  }

  uint64_t id = 0;
  uint64_t checksum_seed = 0;
  ImageDescriptor descriptor;
  std::vector<ImageFrame> frames;  // These follow the base. The frames of uncommitted rounds are omitted.
};

// Only the second constructor uses the disk. The other methods queue their file operations in the directory.
class PartitionImage {
 public:
  // Starts an image whose descriptor has the state of `round`. Its base may have data of the users that were
  // deleted from `outdated_time` on.
  PartitionImage(const ImageContext& context, uint64_t id, ImageDescriptor descriptor, LoggedRound round,
                 std::optional<Duration> outdated_time = {});
  // Reads the headers of the logs among `files`, which have one ID, and whose values are their sizes. Throws
  // Error(kStorage).
  PartitionImage(const ImageContext& context, const std::map<std::string, uint64_t>& files, Duration time,
                 int64_t unix_time_ms);

  const ImageContents& GetContents() const { return contents_; }
  const ImageDescriptor& GetDescriptor() const { return contents_.descriptor; }
  LoggedRound GetRound() const { return round_; }
  bool HasOpenRound() const { return open_round_.has_value(); }
  bool IsLost() const;
  // Returns the sum of FrameHeader::cost.
  uint64_t GetReplayCost() const { return replay_cost_; }
  uint64_t EstimateRowCount() const { return GetDescriptor().base.row_count + replay_cost_; }
  bool HasPages() const { return has_pages_; }
  // Returns since when the files may have data of deleted users.
  std::optional<Duration> GetOutdatedTime() const { return outdated_time_; }

  // These three methods need no open round. The added partitions are incomplete.
  void AddPartitions(std::span<const uint32_t> shards);
  void CompletePartitions(std::span<const uint32_t> shards);
  void RemovePartitionsIf(absl::FunctionRef<bool(uint32_t shard, bool is_complete)> predicate);
  // It has only incomplete partitions, and is not stored.
  InstalledPages& GetInstalledPages() { return installed_pages_; }

  // Rows are added to a round or to a page. A round's removals must precede its insertions.
  void BeginRound(LoggedRound round);
  void AddDigests(std::span<const uint32_t> shards, absl::FunctionRef<RowDigest(uint32_t shard)> get_digest);
  // Adds the rows of the image's partitions.
  template <typename Type>
  void AddRows(RowSpan<typename Type::Attribute> rows);
  void EndRound(bool publishes);
  void EndPage() { WriteFrame(0); }
  // Commits the open round if it is `committed_round` and has ended, and otherwise aborts it. Returns whether
  // the image now has the state of that round.
  bool SettleRound(LoggedRound committed_round);

  // A merge starts with StartLog, without an open round. That returns the base that GetContents would make,
  // without its contents.
  ImageBase StartLog();
  // `outdated_time` has the same meaning as in the constructor.
  void ReplaceBase(ImageBase base, std::optional<Duration> outdated_time = {});
  void RemoveFiles();

 private:
  void ReadLog(const std::string& name, uint64_t size,
               absl::FunctionRef<void(const FrameHeader&, uint64_t offset)> visit) const;
  // Returns false if the frame does not follow the rounds of the previous ones.
  bool SettleLoggedRound(const FrameHeader& header);
  void RecordFrame(const ImageFrame& frame);
  void AddBatch(const RawBatch& batch, size_t cost);
  void WriteFrame(uint32_t flags);
  void WriteDescriptor(std::optional<Duration> outdated_time = {});
  void EnqueueFrame(std::string bytes, uint32_t flags, uint32_t cost, Duration time);
  void DropFramesBeforeBase();

  const ImageContext& context_;
  ImageContents contents_;
  InstalledPages installed_pages_;
  std::vector<std::string> file_names_;
  uint32_t sequence_ = 0;  // Of the log that grows.
  uint64_t log_bytes_ = 0;
  uint64_t next_frame_ = 1;
  // These three fields summarize contents_.frames.
  uint64_t replay_cost_ = 0;
  bool has_pages_ = false;
  std::optional<Duration> outdated_time_;

  LoggedRound round_;
  std::optional<LoggedRound> open_round_;
  std::vector<ImageFrame> open_frames_;
  // The next frame, with room for its header.
  std::string frame_;
  uint32_t frame_flags_ = 0;
  uint32_t frame_cost_ = 0;
};

// A log stores batches of these kinds.
using LoggedItems = ResidentItems;
using LoggedBalls = Balls;
using LoggedDigests = OwnerDigests;

}  // namespace snapknn::engine
