#include "store/scratch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/directories.h"
#include "base/error.h"

namespace snapknn::store {
namespace {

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
    for (const FileRange& range : ranges)
      posix_fadvise(descriptor_, range.offset, range.size, POSIX_FADV_WILLNEED);
  }

  void DiscardRange(FileRange range) override {
    if (fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, range.offset, range.size) != 0)
      ThrowSystemError("punch a hole in");
  }

 private:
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

std::unique_ptr<ScratchFile> CreateScratchFile(const std::filesystem::path& directory) {
  return std::make_unique<PosixScratchFile>(directory);
}

}  // namespace snapknn::store
