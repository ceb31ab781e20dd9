#include "base/directory_lock.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <thread>

#include "base/directories.h"
#include "base/error.h"

namespace snapknn {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{10};

}  // namespace

DirectoryLock::DirectoryLock(const std::filesystem::path& directory, std::chrono::milliseconds timeout)
    : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (descriptor_ < 0) ThrowSystemError("open", directory);
  absl::Cleanup close_descriptor = [this] { close(descriptor_); };
  for (int retry_count = 0; flock(descriptor_, LOCK_EX | LOCK_NB) != 0; ++retry_count) {
    if (errno != EWOULDBLOCK) ThrowSystemError("lock", directory);
    const std::string problem =
        fmt::format("data directory {} is in use by another process", directory.string());
    if (retry_count * kRetryDelay >= timeout) throw Error(ErrorCode::kStorage, "{}", problem);
    if (retry_count == 0)
      spdlog::warn("{}; waiting up to {} s for it to exit", problem, timeout.count() / 1000);
    std::this_thread::sleep_for(kRetryDelay);
  }
  std::move(close_descriptor).Cancel();
}

DirectoryLock::~DirectoryLock() { close(descriptor_); }

}  // namespace snapknn
