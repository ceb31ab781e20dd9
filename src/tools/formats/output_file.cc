#include "tools/formats/output_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <random>
#include <regex>

#include "base/directories.h"
#include "base/error.h"

namespace snapknn::formats {

bool IsFileOfOutput(const std::filesystem::path& path, const std::filesystem::path& output_path) {
  static const std::regex kTemporarySuffix("[.][0-9a-f]{8}[.]partial$");
  std::error_code error;
  return output_path.has_filename() &&
         std::regex_replace(path.filename().native(), kTemporarySuffix, "") ==
             output_path.filename().native() &&
         equivalent(absolute(path).parent_path(), absolute(output_path).parent_path(), error);
}

OutputFile::OutputFile(std::filesystem::path path, Mode mode)
    : mode_(mode),
      path_(std::move(path)),
      temporary_path_(fmt::format("{}.{:08x}.partial", path_.string(), std::random_device()())) {
  if (std::error_code error; mode_ == Mode::kCreatePrivate && exists(symlink_status(path_, error)))
    ThrowSystemError("create", path_, EEXIST);
  // rename would replace a device or a pipe instead of writing to it.
  if (std::error_code error; exists(path_, error) && !is_regular_file(path_))
    throw Error(ErrorCode::kStorage, "cannot replace {}: not a regular file", path_.string());
  descriptor_ = open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                     mode_ == Mode::kReplace ? 0666 : 0600);
  if (descriptor_ < 0) ThrowSystemError("create", path_);
}

OutputFile::~OutputFile() {
  close(descriptor_);
  unlink(temporary_path_.c_str());
}

void OutputFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written_size = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    if (written_size < 0) ThrowSystemError("write", path_);
    bytes.remove_prefix(written_size);
    offset += written_size;
  }
  size_ = std::max(size_, offset);
}

void OutputFile::SyncContents() {
  if (fsync(descriptor_) != 0) ThrowSystemError("sync", path_);
}

void OutputFile::Commit() {
  SyncContents();
  // The name is reserved first, because NFS and FUSE file systems lack RENAME_NOREPLACE.
  if (mode_ == Mode::kCreatePrivate) {
    const int descriptor = open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (descriptor < 0) ThrowSystemError("create", path_);
    close(descriptor);
  }
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) ThrowSystemError("replace", path_);
  SyncPath(absolute(path_).parent_path());
}

}  // namespace snapknn::formats
