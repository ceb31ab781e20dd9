// The segments on this node's disk.
#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "base/file_system.h"
#include "protocol/tuning.h"
#include "rpc/rpc.h"
#include "segments/segment_assembler.h"

namespace snapknn::segments {

constexpr rpc::Method GetWriteMethod(Priority priority) {
  return priority == Priority::kForeground ? rpc::Method::kWriteSegment
                                           : rpc::Method::kWriteBackgroundSegment;
}

constexpr rpc::Method GetReadMethod(Priority priority) {
  return priority == Priority::kForeground ? rpc::Method::kReadSegment : rpc::Method::kReadBackgroundSegment;
}

// Methods run on the event loop and throw Error(kStorage). Serves the segment methods other than
// kCopySegment.
class SegmentStore {
 public:
  SegmentStore(Runtime& runtime, FileSystem& file_system, rpc::Rpc& rpc, const Tuning& tuning = {});

  // A larger segment travels in parts.
  uint64_t GetMaxMessageBytes() const { return max_message_bytes_; }
  // The same for a receiver with `memory_limit_bytes`. A limit of 0 stands for that of this node.
  uint64_t GetMaxMessageBytesForPeer(uint64_t memory_limit_bytes) const;
  // The event loop copies each part, which must take well under a millisecond.
  uint64_t GetPartBytes() const { return std::min<uint64_t>(max_message_bytes_ / 2, 2 << 20); }

  // Verifies `bytes` and returns once the file is durable.
  Task<> WriteSegment(SharedBytes bytes, Priority priority);
  // The last part returns once the file is verified and durable.
  Task<> WritePart(PartHeader header, std::string_view part, Priority priority);
  // Returns the verified file, one verified section of it, or a range. An absent section is empty.
  Task<std::string> ReadSegment(pb::ReadSegmentRequest request, Priority priority);
  // Throws Error(kTryAgain) if a later fence was observed, since a coordinator may then count these copies.
  Task<> RemoveSegments(pb::RemoveSegmentsRequest request);
  Task<std::vector<SegmentId>> ListSegments();
  // Each inventory request calls this too.
  void ObserveFence(const pb::Fence& fence);

  // Verifies every segment periodically, and faster after a start or a failed read. Never returns.
  Task<> RunScrubber(Tuning tuning);

  // Returns how many reads have failed. A change tells the coordinator to fetch the inventory.
  uint64_t GetCorruptSegmentCount() const { return corrupt_segment_count_; }
  // Segments from before the process started count once an inventory has been taken.
  uint64_t GetDiskBytes() const { return disk_bytes_; }

 private:
  // Keeps inventories and removals apart. An inventory would count a file that is being removed, or report it
  // as corrupt.
  template <typename T>
  Task<T> RunExclusively(Task<T> task);
  Task<pb::Inventory> GetInventory(pb::InventoryRequest request);
  Task<> RegisterFiles(std::span<const SegmentId> ids);
  // Returns ascending IDs. It runs on the storage pool.
  std::vector<SegmentId> ReadDirectory();
  std::vector<SegmentId> ListKnownIds() const;
  std::string ReadSelectedBytes(SegmentId id, const pb::ReadSegmentRequest& request);
  uint64_t GetMaxReadBytes(const pb::ReadSegmentRequest& request) const;
  void VerifyFile(SegmentId id);
  // Updates corrupt_ids_, and throws nothing.
  Task<> ScrubSegment(SegmentId id);
  SegmentHeader ReadHeader(SegmentId id);
  void RequestScrub();
  void MarkCorrupt(SegmentId id, const Error& error);
  Task<> RecheckSegment(SegmentId id);
  void SetSize(SegmentId id, uint64_t size);

  Runtime& runtime_;
  FileSystem& file_system_;
  const uint64_t max_message_bytes_;
  DiskScheduler scheduler_{runtime_};
  SegmentAssembler assembler_;
  // A corrupt file stays on disk until it is replaced or unreferenced, because its other sections may be
  // good.
  std::set<SegmentId> corrupt_ids_;
  uint64_t corrupt_segment_count_ = 0;
  absl::btree_map<SegmentId, uint64_t> sizes_;
  uint64_t disk_bytes_ = 0;
  pb::Fence fence_;  // The latest one observed. Calls name an incarnation, so it need not be durable.
  bool has_given_inventory_ = false;
  bool is_scrub_urgent_ = false;
  Signal scrub_requested_;
  bool is_directory_in_use_ = false;
  Signal directory_released_;
};

}  // namespace snapknn::segments
