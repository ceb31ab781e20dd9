#include "base/posix_file_system.h"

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

// Writes into `spare_file` if it is given, and otherwise into a new temporary file. Then renames that file.
class PosixFileSystem::Writer : public FileWriter {
 public:
  Writer(PosixFileSystem& files, const std::string& name, uint64_t size,
         const std::optional<path>& spare_file)
      : files_(files),
        target_(files.GetPath(name)),
        temporary_(spare_file.value_or(files.directory_ /
                                       fmt::format("{}{}", kTemporaryPrefix, ++files.temporary_file_count_))),
        size_(size),
        is_spare_(spare_file.has_value()) {}

  ~Writer() override {
    file_.reset();
    if (!is_committed_) unlink(temporary_.c_str());
    files_.quota_.ReleaseFile(charged_bytes_);
  }

  void OpenFile() {
    directory_.emplace(files_.directory_, kDirectoryFlags);
    files_.quota_.ChargeFile(RoundUpToBlocks(size_));
    charged_bytes_ = RoundUpToBlocks(size_);
    file_.emplace(temporary_, is_spare_ ? O_WRONLY : O_WRONLY | O_CREAT | O_TRUNC);
  }

  void AllocateBlocks() { file_->AllocateBlocks(size_); }
  void AppendBytes(std::string_view bytes) override { file_->Write(bytes); }

  void CommitFile() override {
    if (is_spare_) file_->LimitSize(size_);
    file_->Sync();
    file_->DropCache();
    const bool is_new_name = access(target_.c_str(), F_OK) != 0 && errno == ENOENT;
    // The replaced file becomes the spare one, so files that are rewritten every second use none up.
    const bool exchanges_files = is_spare_ && !is_new_name;
    const int result =
        exchanges_files ? renameat2(AT_FDCWD, temporary_.c_str(), AT_FDCWD, target_.c_str(), RENAME_EXCHANGE)
                        : rename(temporary_.c_str(), target_.c_str());
    if (result != 0) ThrowSystemError("replace", target_);
    files_.SetChargedBytes(target_.filename(), std::exchange(charged_bytes_, 0));
    try {
      directory_->Sync();
    } catch (const Error&) {
      // The name may not be durable, so an inventory must not count it. A later write syncs its own name.
      if (is_new_name && unlink(target_.c_str()) == 0) files_.SetChargedBytes(target_.filename(), 0);
      throw;
    }
    is_committed_ = true;
    if (exchanges_files) files_.quota_.GetSpareFiles().AddFile(temporary_);
  }

 private:
  PosixFileSystem& files_;
  const path target_;
  const path temporary_;
  const uint64_t size_;
  const bool is_spare_;
  // Each open file reports a writeback failure once, so concurrent writers must not share this one.
  std::optional<PosixFile> directory_;
  std::optional<PosixFile> file_;
  uint64_t charged_bytes_ = 0;  // The quota counts these for the temporary name.
  bool is_committed_ = false;
};

std::unique_ptr<PosixFileSystem::Writer> PosixFileSystem::OpenWriter(
    const std::string& name, uint64_t size, absl::FunctionRef<void(Writer&)> fill_file) {
  quota_.EnableSpareFiles();
  std::unique_ptr<Writer> filled_writer;
  // If the second attempt fails too, another program has taken the space that the first one has released.
  int attempt_count = 0;
  RunWithReserve(quota_, size, [&] {
    auto writer = std::make_unique<Writer>(
        *this, name, size, ++attempt_count == 3 ? quota_.GetSpareFiles().TakeFile(size) : std::nullopt);
    writer->OpenFile();
    fill_file(*writer);
    filled_writer = std::move(writer);
  });
  return filled_writer;
}

void PosixFileSystem::WriteFile(const std::string& name, std::string_view contents) {
  OpenWriter(name, contents.size(), [&](Writer& writer) {
    writer.AppendBytes(contents);
    writer.CommitFile();
  });
}

std::unique_ptr<FileWriter> PosixFileSystem::CreateWriter(const std::string& name, uint64_t size) {
  return OpenWriter(name, size, [](Writer& writer) { writer.AllocateBlocks(); });
}

void PosixFileSystem::AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes,
                                   bool syncs) {
  const PosixFile file(GetPath(name), O_WRONLY | O_APPEND | (offset == 0 ? O_CREAT : 0));
  RequireFileSize(name, file.GetSize(), offset);
  const uint64_t added_bytes = RoundUpToBlocks(offset + bytes.size()) - RoundUpToBlocks(offset);
  if (added_bytes > 0) {
    quota_.ChargeFile(added_bytes);
    const MutexLock lock(mutex_);
    charged_bytes_[name] += added_bytes;
  }
  file.Write(bytes);
  if (!syncs) return;
  file.Sync();
  file.DropCache();
}

uint64_t PosixFileSystem::GetFileSize(const std::string& name) {
  return PosixFile(GetPath(name), O_RDONLY).GetSize();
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
