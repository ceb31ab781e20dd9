#include "base/posix_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/directories.h"
#include "base/scheduling.h"

namespace snapknn {
namespace {

// The kernel may not be preemptible while it copies to or from the page cache.
constexpr size_t kMaxTransferBytes = 256 << 10;

}  // namespace

PosixFile::PosixFile(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) ThrowSystemError("open", path_);
}

PosixFile::~PosixFile() { close(descriptor_); }

void PosixFile::Write(std::string_view contents) const {
  while (!contents.empty()) {
    YieldIfDue();
    const ssize_t count =
        TEMP_FAILURE_RETRY(write(descriptor_, contents.data(), std::min(contents.size(), kMaxTransferBytes)));
    if (count < 0) ThrowSystemError("write", path_);
    contents.remove_prefix(count);
  }
}

std::string PosixFile::Read(uint64_t offset, uint64_t size) const {
  const uint64_t file_size = GetSize();
  std::string contents(std::min(size, file_size - std::min(offset, file_size)), '\0');
  for (size_t filled = 0; filled < contents.size();) {
    YieldIfDue();
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(descriptor_, &contents[filled],
                                 std::min(contents.size() - filled, kMaxTransferBytes), offset + filled));
    if (count < 0) ThrowSystemError("read", path_);
    if (count == 0) contents.resize(filled);
    filled += count;
  }
  return contents;
}

// Never retried: after a failure Linux marks the pages clean, so a second fsync succeeds without writing
// them.
void PosixFile::Sync() const {
  if (fsync(descriptor_) != 0) ThrowSystemError("sync", path_);
}

// Most segments are never read, and the next write can reuse their pages.
void PosixFile::DropCache() const { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

uint64_t PosixFile::GetSize() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) ThrowSystemError("stat", path_);
  return status.st_size;
}

void PosixFile::LimitSize(uint64_t size) const {
  if (GetSize() > size && ftruncate(descriptor_, size) != 0) ThrowSystemError("truncate", path_);
}

void PosixFile::AllocateBlocks(uint64_t byte_count) const {
  if (fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, 0, byte_count) != 0) ThrowSystemError("allocate", path_);
}

void PosixFile::OverwriteWithZeros() const {
  const uint64_t size = GetSize();
  const std::string zeros(std::min(size, kMaxTransferBytes), '\0');
  for (uint64_t offset = 0; offset < size; offset += zeros.size())
    Write(std::string_view(zeros).substr(0, size - offset));
}

}  // namespace snapknn
