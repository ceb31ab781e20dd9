#include "tools/formats/mapped_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/error.h"

namespace snapknn::formats {

MappedFile::MappedFile(std::filesystem::path path) : path_(std::move(path)) {
  const auto make_error = [&] {
    return Error(ErrorCode::kInvalid, "{}: {}", path_.string(), std::generic_category().message(errno));
  };
  // Without O_NONBLOCK, opening a FIFO waits for a writer.
  const int descriptor = open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw make_error();
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };

  struct stat status{};
  if (fstat(descriptor, &status) != 0) throw make_error();
  if (!S_ISREG(status.st_mode)) throw Error(ErrorCode::kInvalid, "{}: not a regular file", path_.string());
  size_ = status.st_size;
  if (size_ == 0) return;

  void* const address = mmap(nullptr, size_, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (address == MAP_FAILED) throw make_error();
  data_.reset(static_cast<char*>(address), [size = size_](char* data) { munmap(data, size); });
}

std::string GetExtension(const std::filesystem::path& path) {
  return absl::AsciiStrToLower(path.extension().string());
}

}  // namespace snapknn::formats
