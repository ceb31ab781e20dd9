#include "formats/output_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/error.h"

namespace snapknn {

OutputFile::OutputFile(std::filesystem::path path)
    : path_(std::move(path)),
      temporary_path_(fmt::format("{}.{}.partial", path_.string(), getpid())),
      descriptor_(open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666)) {
  CheckResult(descriptor_, "open");
}

OutputFile::~OutputFile() {
  close(descriptor_);
  unlink(temporary_path_.c_str());
}

void OutputFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written_size = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    CheckResult(written_size, "write");
    bytes.remove_prefix(written_size);
    offset += written_size;
  }
  size_ = std::max(size_, offset);
}

void OutputFile::Commit() {
  CheckResult(fsync(descriptor_), "fsync");
  CheckResult(rename(temporary_path_.c_str(), path_.c_str()), "rename");
  const int directory = open(absolute(path_).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  CheckResult(directory, "open of the directory");
  const absl::Cleanup close_directory = [directory] { close(directory); };
  CheckResult(fsync(directory), "fsync of the directory");
}

void OutputFile::CheckResult(int64_t result, std::string_view operation) const {
  if (result >= 0) return;
  throw Error(ErrorCode::kStorage, "{}: {} failed: {}", path_.string(), operation,
              std::generic_category().message(errno));
}

}  // namespace snapknn
