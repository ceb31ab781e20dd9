#include "base/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/directories.h"
#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn {
namespace {

using std::filesystem::path;

constexpr std::string_view kTemporaryPrefix = ".temporary-";
constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY;
// The kernel may not be preemptible while it copies to or from the page cache.
constexpr size_t kMaxTransferBytes = 256 << 10;

bool IsTemporaryName(std::string_view name) {
  return name.starts_with(kTemporaryPrefix) && name.size() > kTemporaryPrefix.size() &&
         name.find_first_not_of("0123456789", kTemporaryPrefix.size()) == std::string_view::npos;
}

uint64_t RoundUpToBlocks(uint64_t byte_count) {
  constexpr uint64_t kBlockBytes = 4096;
  return (byte_count + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

std::vector<std::string> ListRegularFiles(const path& directory) {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (entry.is_regular_file()) names.push_back(entry.path().filename());
    }
  } catch (const std::filesystem::filesystem_error& error) {
    ThrowSystemError("list", directory, error.code().value());
  }
  return names;
}

// Any system call can be the one that finds the file system full: XFS refuses the open, and ext4 the write.
// `operation` writes `byte_count` bytes. It is repeated even if the reserve was empty, since another thread
// may have just released it.
void RunWithReserve(DiskQuota& quota, uint64_t byte_count, const auto& operation) {
  constexpr uint64_t kMetadataBytes = 64 << 10;  // For the inode and the directory entry.
  for (bool has_reserve = true; has_reserve;) {
    try {
      return operation();
    } catch (const NoSpaceError&) {
      has_reserve = quota.ReleaseReserve(RoundUpToBlocks(byte_count) + kMetadataBytes);
    }
  }
  operation();
}

}  // namespace

PosixFileSystem::File::File(path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) ThrowSystemError("open", path_);
}

PosixFileSystem::File::~File() { close(descriptor_); }

void PosixFileSystem::File::Write(std::string_view contents) const {
  while (!contents.empty()) {
    YieldIfDue();
    const ssize_t count =
        TEMP_FAILURE_RETRY(write(descriptor_, contents.data(), std::min(contents.size(), kMaxTransferBytes)));
    if (count < 0) ThrowSystemError("write", path_);
    contents.remove_prefix(count);
  }
}

std::string PosixFileSystem::File::Read(uint64_t offset, uint64_t size) const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) ThrowSystemError("stat", path_);
  const uint64_t file_size = status.st_size;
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
void PosixFileSystem::File::Sync() const {
  if (fsync(descriptor_) != 0) ThrowSystemError("sync", path_);
}

// Most segments are never read, and the next write can reuse their pages.
void PosixFileSystem::File::DropCache() const { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

PosixFileSystem::PosixFileSystem(const path& directory, uint64_t limit_bytes)
    : directory_(CreateDirectory(directory)),
      lock_(directory_),
      quota_(RemoveTemporaryFiles(directory_), limit_bytes) {
  for (const std::string& name : ListRegularFiles(directory_)) {
    const uint64_t byte_count = RoundUpToBlocks(file_size(directory_ / name));
    quota_.AddExistingFile(byte_count);
    SetChargedBytes(name, byte_count);
  }
  quota_.RefreshCapacity();
  // A process that was killed between a rename and its sync left a name that is visible but not durable.
  SyncPath(directory_);
}

path PosixFileSystem::CreateDirectory(const path& directory) {
  CreateDurableDirectory(directory);
  return absolute(directory);
}

// This precedes the creation of the quota's reserve, which may need the space.
path PosixFileSystem::RemoveTemporaryFiles(const path& directory) {
  for (const std::string& name : ListRegularFiles(directory)) {
    if (IsTemporaryName(name) || IsOrphanedUnlinkedFile(name)) unlink((directory / name).c_str());
  }
  return directory;
}

path PosixFileSystem::GetPath(const std::string& name) const {
  if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
    throw Error(ErrorCode::kStorage,
                "file name is '{}', but must not be empty, start with '.' or contain '/'", name);
  }
  return directory_ / name;
}

void PosixFileSystem::SetChargedBytes(const std::string& name, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  quota_.ReleaseFile(std::exchange(charged_bytes_[name], byte_count));
  if (byte_count == 0) charged_bytes_.erase(name);
}

void PosixFileSystem::WriteFile(const std::string& name, std::string_view contents) {
  RunWithReserve(quota_, contents.size(), [&] { ReplaceFile(name, contents); });
}

void PosixFileSystem::ReplaceFile(const std::string& name, std::string_view contents) {
  const path target = GetPath(name);
  const bool is_new_name = access(target.c_str(), F_OK) != 0 && errno == ENOENT;
  const path temporary = directory_ / fmt::format("{}{}", kTemporaryPrefix, ++temporary_file_count_);
  // Each open file reports a writeback failure once, so concurrent writers must not share this one.
  const File directory(directory_, kDirectoryFlags);
  const uint64_t byte_count = RoundUpToBlocks(contents.size());
  quota_.ChargeFile(byte_count);
  try {
    const File file(temporary, O_WRONLY | O_CREAT | O_TRUNC);
    file.Write(contents);
    file.Sync();
    file.DropCache();
    if (rename(temporary.c_str(), target.c_str()) != 0) ThrowSystemError("replace", target);
  } catch (const Error&) {
    unlink(temporary.c_str());
    quota_.ReleaseFile(byte_count);
    throw;
  }
  SetChargedBytes(name, byte_count);
  try {
    directory.Sync();
  } catch (const Error&) {
    // The name may not be durable, so an inventory must not count it. A later write syncs its own name.
    if (is_new_name && unlink(target.c_str()) == 0) SetChargedBytes(name, 0);
    throw;
  }
}

std::string PosixFileSystem::ReadFile(const std::string& name, uint64_t offset, uint64_t size) {
  return File(GetPath(name), O_RDONLY).Read(offset, size);
}

void PosixFileSystem::RemoveFile(const std::string& name) {
  const path file = GetPath(name);
  RunWithReserve(quota_, 0, [&] {
    if (unlink(file.c_str()) != 0 && errno != ENOENT) ThrowSystemError("remove", file);
  });
  SetChargedBytes(name, 0);
}

std::vector<std::string> PosixFileSystem::ListFiles() {
  std::vector<std::string> names = ListRegularFiles(directory_);
  std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
  std::ranges::sort(names);
  return names;
}

}  // namespace snapknn
