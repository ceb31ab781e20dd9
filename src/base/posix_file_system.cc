#include "base/posix_file_system.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/directories.h"
#include "base/error.h"
#include "base/posix_file.h"

namespace snapknn {
namespace {

using std::filesystem::path;

constexpr std::string_view kTemporaryPrefix = ".temporary-";
constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY;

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
// `operation` writes `byte_count` bytes. It gets three attempts even if the reserve is empty, since another
// thread may have just released it.
void RunWithReserve(DiskQuota& quota, uint64_t byte_count, const auto& operation) {
  constexpr uint64_t kMetadataBytes = 64 << 10;  // For the inode and the directory entry.
  bool has_reserve = true;
  for (int attempt_count = 0; has_reserve || attempt_count < 2; ++attempt_count) {
    try {
      return operation();
    } catch (const NoSpaceError&) {
      has_reserve = quota.ReleaseReserve(RoundUpToBlocks(byte_count) + kMetadataBytes);
    }
  }
  operation();
}

}  // namespace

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
  quota_.EnableSpareFiles();
  // If the second attempt fails too, another program has taken the space that the first one has released.
  int attempt_count = 0;
  RunWithReserve(quota_, contents.size(), [&] {
    ReplaceFile(name, contents,
                ++attempt_count == 3 ? quota_.GetSpareFiles().TakeFile(contents.size()) : std::nullopt);
  });
}

void PosixFileSystem::ReplaceFile(const std::string& name, std::string_view contents,
                                  const std::optional<path>& spare_file) {
  const path target = GetPath(name);
  const bool is_new_name = access(target.c_str(), F_OK) != 0 && errno == ENOENT;
  const path temporary =
      spare_file.value_or(directory_ / fmt::format("{}{}", kTemporaryPrefix, ++temporary_file_count_));
  absl::Cleanup remove_temporary = [&] { unlink(temporary.c_str()); };
  // The replaced file becomes the spare one, so files that are rewritten every second use none up.
  const bool exchanges_files = spare_file && !is_new_name;
  // Each open file reports a writeback failure once, so concurrent writers must not share this one.
  const PosixFile directory(directory_, kDirectoryFlags);
  const uint64_t byte_count = RoundUpToBlocks(contents.size());
  quota_.ChargeFile(byte_count);
  try {
    const PosixFile file(temporary, spare_file ? O_WRONLY : O_WRONLY | O_CREAT | O_TRUNC);
    file.Write(contents);
    if (spare_file) file.LimitSize(contents.size());
    file.Sync();
    file.DropCache();
    const int result = exchanges_files
                           ? renameat2(AT_FDCWD, temporary.c_str(), AT_FDCWD, target.c_str(), RENAME_EXCHANGE)
                           : rename(temporary.c_str(), target.c_str());
    if (result != 0) ThrowSystemError("replace", target);
  } catch (const Error&) {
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
  std::move(remove_temporary).Cancel();
  if (exchanges_files) quota_.GetSpareFiles().AddFile(temporary);
}

std::string PosixFileSystem::ReadFile(const std::string& name, uint64_t offset, uint64_t size) {
  return PosixFile(GetPath(name), O_RDONLY).Read(offset, size);
}

void PosixFileSystem::RemoveFile(const std::string& name) {
  const path file = GetPath(name);
  RunWithReserve(quota_, 0, [&] {
    if (quota_.GetSpareFiles().TryRecycleFile(file)) return;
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
