#include "formats/output_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/error.h"

namespace snapknn {
namespace {

void CheckResult(int64_t result, const std::filesystem::path& path, std::string_view operation) {
  if (result >= 0) return;
  throw Error(ErrorCode::kStorage, "{}: {} failed: {}", path.string(), operation,
              std::generic_category().message(errno));
}

}  // namespace

OutputFile::OutputFile(std::filesystem::path path)
    : path_(std::move(path)),
      temporary_path_(fmt::format("{}.{}.partial", path_.string(), getpid())),
      descriptor_(open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666)) {
  CheckResult(descriptor_, path_, "open");
}

OutputFile::~OutputFile() {
  close(descriptor_);
  unlink(temporary_path_.c_str());
}

void OutputFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written_size = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    CheckResult(written_size, path_, "write");
    bytes.remove_prefix(written_size);
    offset += written_size;
  }
  size_ = std::max(size_, offset);
}

void OutputFile::Commit() {
  CheckResult(fsync(descriptor_), path_, "fsync");
  CheckResult(rename(temporary_path_.c_str(), path_.c_str()), path_, "rename");
  SyncParentDirectory(path_);
}

void SyncParentDirectory(const std::filesystem::path& path) {
  const std::filesystem::path directory = canonical(path).parent_path();
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  CheckResult(descriptor, directory, "open");
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  CheckResult(fsync(descriptor), directory, "fsync");
}

}  // namespace snapknn
