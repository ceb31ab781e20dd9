#include "base/directory_lock.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/directories.h"
#include "base/error.h"

namespace snapknn {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{10};
constexpr std::chrono::milliseconds kHeartbeatInterval{100};
// A holder with this many heartbeats is running. The 5 s that they take cover an ordinary shutdown.
constexpr int kMaxHeartbeatCount = 50;

// A heartbeat sets or clears a record lock, which is independent of flock. That needs no disk access, is
// visible from other PID namespaces, and stops as soon as the process is killed.
void SendHeartbeats(const std::stop_token& stop, int descriptor) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  for (bool is_set = true; !stop.stop_requested(); is_set = !is_set) {
    struct flock record = {.l_type = static_cast<int16_t>(is_set ? F_RDLCK : F_UNLCK)};
    fcntl(descriptor, F_OFD_SETLK, &record);
    stopped.wait_for(lock, stop, kHeartbeatInterval, [] { return false; });
  }
}

bool HasRecordLock(int descriptor) {
  struct flock record = {.l_type = F_WRLCK};
  return fcntl(descriptor, F_OFD_GETLK, &record) == 0 && record.l_type != F_UNLCK;
}

}  // namespace

DirectoryLock::DirectoryLock(const std::filesystem::path& directory, std::chrono::milliseconds timeout)
    : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (descriptor_ < 0) ThrowSystemError("open", directory);
  absl::Cleanup close_descriptor = [this] { close(descriptor_); };
  int heartbeat_count = 0;
  bool has_record_lock = false;
  for (int retry_count = 0; flock(descriptor_, LOCK_EX | LOCK_NB) != 0; ++retry_count) {
    if (errno != EWOULDBLOCK) ThrowSystemError("lock", directory);
    const std::string problem =
        fmt::format("data directory {} is in use by another process", directory.string());
    const bool had_record_lock = std::exchange(has_record_lock, HasRecordLock(descriptor_));
    if (had_record_lock != has_record_lock && ++heartbeat_count >= kMaxHeartbeatCount)
      throw Error(ErrorCode::kStorage, "{}, which is running", problem);
    if (retry_count * kRetryDelay >= timeout) throw Error(ErrorCode::kStorage, "{}", problem);
    if (retry_count == 0) spdlog::warn("{}; waiting for it to exit", problem);
    std::this_thread::sleep_for(kRetryDelay);
  }
  heartbeat_thread_ = std::jthread(SendHeartbeats, descriptor_);
  std::move(close_descriptor).Cancel();
}

DirectoryLock::~DirectoryLock() {
  heartbeat_thread_ = {};
  close(descriptor_);
}

}  // namespace snapknn
