#include "row_store/scratch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>
#include <tuple>

#include "base/directories.h"
#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::row_store {
namespace {

// While lookups arrive, a background thread has at most two groups of this many reads in flight.
constexpr size_t kReadsPerGroup = 4;

class PosixScratchFile : public ScratchFile {
 public:
  explicit PosixScratchFile(const std::filesystem::path& directory)
      : directory_(directory), descriptor_(CreateUnlinkedFile(directory)) {
    // Readahead would fill the page cache with rows that nobody has requested.
    posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);
  }
  PosixScratchFile(const PosixScratchFile&) = delete;
  PosixScratchFile& operator=(const PosixScratchFile&) = delete;
  ~PosixScratchFile() override { close(descriptor_); }

  void WriteBytes(uint64_t offset, std::span<const std::byte> bytes) override {
    TransferBytes("write", pwrite, {offset, bytes.size()}, bytes.data());
  }

  void ReadRanges(std::span<const FileRange> ranges, std::byte* output) override {
    if (ranges.size() > 1) PrefetchRanges(ranges);
    for (const FileRange& range : ranges) {
      TransferBytes("read", pread, range, output);
      output += range.size;
    }
  }

  void PrefetchRanges(std::span<const FileRange> ranges) override {
    const bool limits_queue_depth = AreYieldsRequested();
    const std::vector<FileRange> requests = CoalesceRequests(ranges);
    for (size_t index = 0; index < requests.size(); ++index) {
      if (limits_queue_depth && index % kReadsPerGroup == 0 && index > kReadsPerGroup)
        WaitForPage(requests[index - kReadsPerGroup - 1].offset);
      posix_fadvise(descriptor_, requests[index].offset, requests[index].size, POSIX_FADV_WILLNEED);
    }
  }

  void DiscardRange(FileRange range) override {
    if (fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.offset, range.size) != 0)
      ThrowSystemError("punch a hole in");
  }

 private:
  // A failure is reported by the read or write that follows.
  void WaitForPage(uint64_t offset) const {
    std::byte byte{};
    std::ignore = pread(descriptor_, &byte, 1, offset);
  }

  [[noreturn]] void ThrowSystemError(std::string_view operation, int code = errno) const {
    throw Error(ErrorCode::kStorage, "cannot {} the scratch file in {}: {}", operation, directory_.string(),
                std::generic_category().message(code));
  }

  void TransferBytes(std::string_view operation, auto system_call, FileRange range, auto* buffer) const {
    for (size_t done = 0; done < range.size;) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(system_call(descriptor_, buffer + done, range.size - done, range.offset + done));
      if (count <= 0) ThrowSystemError(operation, count == 0 ? EIO : errno);
      done += count;
    }
  }

  const std::filesystem::path directory_;
  const int descriptor_;
};

}  // namespace

std::vector<FileRange> CoalesceRequests(std::span<const FileRange> ranges) {
  // A disk reads this many unneeded bytes faster than it serves another request.
  constexpr uint64_t kMaxSkippedBytes = 16 << 10;
  // A lookup's read may have to wait for several requests of this size.
  constexpr uint64_t kMaxRequestBytes = 64 << 10;
  std::vector<FileRange> requests;
  for (const FileRange range : ranges) {
    const uint64_t end = requests.empty() ? UINT64_MAX : requests.back().offset + requests.back().size;
    if (range.offset >= end && range.offset - end <= kMaxSkippedBytes &&
        range.offset + range.size - requests.back().offset <= kMaxRequestBytes) {
      requests.back().size = range.offset + range.size - requests.back().offset;
    } else {
      requests.push_back(range);
    }
  }
  return requests;
}

std::unique_ptr<ScratchFile> CreateScratchFile(const std::filesystem::path& directory) {
  return std::make_unique<PosixScratchFile>(directory);
}

}  // namespace snapknn::row_store
