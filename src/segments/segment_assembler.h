// Writes the segments that arrive in parts. Each part goes to the disk at once, so a node never holds a large
// segment of another node in memory.
#pragma once

#include <map>

#include "base/file_system.h"
#include "segments/disk_scheduler.h"
#include "segments/segment_format.h"

namespace snapknn::segments {

// Precedes a part in a kWriteSegment request.
struct PartHeader {
  static constexpr uint64_t kMagic = 0x74706e6e6b706e73;  // "snpknnpt", with which no segment starts.

  uint64_t magic = kMagic;
  uint64_t transfer_id = 0;  // Random. The parts of a transfer are sent in order, one at a time.
  SegmentId segment_id;
  uint64_t file_bytes = 0;
  uint64_t offset = 0;
};

// Methods run on the event loop.
class SegmentAssembler {
 public:
  // A transfer is discarded if its next part does not arrive within `part_timeout`.
  SegmentAssembler(Runtime& runtime, FileSystem& file_system, DiskScheduler& scheduler, Duration part_timeout)
      : runtime_(runtime), file_system_(file_system), scheduler_(scheduler), part_timeout_(part_timeout) {}

  // Returns whether the file is now complete, verified and durable. Error(kStorage) ends the transfer.
  Task<bool> WritePart(PartHeader header, std::string_view part, Priority priority);

 private:
  struct Transfer {
    SegmentVerifier verifier;
    std::unique_ptr<FileWriter> writer;  // Only the storage pool may destroy it.
    uint64_t next_offset = 0;
    Runtime::TimerId timer = 0;
  };

  void DiscardTransfer(uint64_t transfer_id);

  Runtime& runtime_;
  FileSystem& file_system_;
  DiskScheduler& scheduler_;
  const Duration part_timeout_;
  std::map<uint64_t, Transfer> waiting_transfers_;
};

}  // namespace snapknn::segments
