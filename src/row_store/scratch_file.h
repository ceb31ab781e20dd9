// The file that receives the rows that do not fit in memory. It holds derived data only, so it is never
// synced and does not outlive the process.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

namespace snapknn::row_store {

struct FileRange {
  uint64_t offset;
  size_t size;
};

// Calls may run concurrently. Every method except PrefetchRanges throws Error(kStorage) if it fails. A failed
// write may leave any bytes in its range, and a read may return wrong bytes: the caller has the checksums.
class ScratchFile {
 public:
  virtual ~ScratchFile() = default;

  virtual void WriteBytes(uint64_t offset, std::span<const std::byte> bytes) = 0;
  // Writes the contents of `ranges` to `output`, one after the other. The reads overlap in time.
  virtual void ReadRanges(std::span<const FileRange> ranges, std::byte* output) = 0;
  // Announces that `ranges` will soon be read or written. While lookups arrive, a background thread waits
  // here for all but the last few reads, because the disk serves a lookup's read after those in its queue.
  virtual void PrefetchRanges(std::span<const FileRange> /*ranges*/) {}
  // Replaces the contents of `range` with zeros and releases its disk space.
  virtual void DiscardRange(FileRange range) = 0;
};

// Returns the disk requests for `ranges`. Consecutive ranges that lie close together share a request.
std::vector<FileRange> CoalesceRequests(std::span<const FileRange> ranges);

// Creates an unlinked file in `directory`, which must exist. Throws Error(kStorage).
std::unique_ptr<ScratchFile> CreateScratchFile(const std::filesystem::path& directory);

}  // namespace snapknn::row_store
