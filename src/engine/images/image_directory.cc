#include "engine/images/image_directory.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"

namespace snapknn::engine {

// The periodic check of the fill needs the state lock, so it cannot run while a step spills rows.
ImageDirectory::ImageDirectory(Runtime& runtime, FileSystem& files)
    : runtime_(runtime), files_(files), changed_(runtime) {
  files_.SetScratchSpaceReleaser(std::bind_front(&ImageDirectory::ReleaseSpace, this));
}

bool ImageDirectory::HasRoom(uint64_t byte_count, double max_fill) const {
  const DiskUsage usage = files_.GetDiskUsage();
  return usage.limit_bytes == 0 || usage.used_bytes + byte_count <= max_fill * usage.limit_bytes;
}

bool ImageDirectory::IsLost(const std::string& name) const {
  const MutexLock lock(mutex_);
  return lost_names_.contains(name);
}

void ImageDirectory::MarkLost(const std::string& name) {
  const MutexLock lock(mutex_);
  lost_names_.insert(name);
}

void ImageDirectory::SetFileSize(const std::string& name, uint64_t size) {
  const MutexLock lock(mutex_);
  image_bytes_ += size - std::exchange(file_sizes_[name], size);
  if (size == 0) file_sizes_.erase(name);
}

std::map<std::string, uint64_t> ImageDirectory::ListFiles() {
  std::map<std::string, uint64_t> sizes;
  for (const std::string& name : files_.ListFiles()) {
    if (name.starts_with(kFilePrefix)) SetFileSize(name, sizes[name] = files_.GetFileSize(name));
  }
  return sizes;
}

void ImageDirectory::AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes,
                                  bool syncs) {
  if (!HasRoom(bytes.size())) throw Error(ErrorCode::kStorage, "the disk has no room for '{}'", name);
  files_.AppendToFile(name, offset, bytes, syncs);
  SetFileSize(name, offset + bytes.size());
}

bool ImageDirectory::TryRemoveFile(const std::string& name) try {
  files_.RemoveFile(name);
  SetFileSize(name, 0);
  return true;
} catch (const Error&) {
  return false;
}

void ImageDirectory::ReleaseSpace(uint64_t byte_count) {
  constexpr double kMaxFillBesideImages = 0.85;
  if (image_bytes_ == 0 || HasRoom(byte_count, kMaxFillBesideImages)) return;
  CountProbe("images_released_space");
  std::map<std::string, uint64_t> sizes;
  {
    const MutexLock lock(mutex_);
    sizes = file_sizes_;
  }
  for (const std::string& name : std::views::keys(sizes)) {
    MarkLost(name);
    TryRemoveFile(name);
  }
}

void ImageDirectory::EnqueueAppend(std::string name, uint64_t offset, std::string bytes) {
  const MutexLock lock(mutex_);
  enqueued_bytes_ += bytes.size();
  appends_.push_back({std::move(name), offset, std::move(bytes)});
}

void ImageDirectory::EnqueueRemoval(std::string name) {
  const MutexLock lock(mutex_);
  // The queue then skips the file's appends.
  lost_names_.insert(name);
  removals_.push_back(std::move(name));
}

void ImageDirectory::StartQueue() {
  if (!std::exchange(is_queue_running_, true)) SpawnTask(runtime_, [this] { return RunQueue(); });
}

Task<bool> ImageDirectory::WaitForQueue(uint64_t max_bytes, Duration timeout) {
  StartQueue();
  const uint64_t end_bytes = enqueued_bytes_;
  co_return co_await changed_.WaitUntil([&] { return dequeued_bytes_ + max_bytes >= end_bytes; }, timeout);
}

Task<> ImageDirectory::RunQueue() {
  for (std::vector<Append> appends;; appends.clear()) {
    std::vector<std::string> removals;
    {
      const MutexLock lock(mutex_);
      appends.swap(appends_);
      removals.swap(removals_);
    }
    if (appends.empty() && removals.empty()) break;
    co_await RunJob(runtime_, Pool::kStorage, [&] {
      for (const auto& [name, offset, bytes] : appends) {
        try {
          if (!IsLost(name)) AppendToFile(name, offset, bytes, /*syncs=*/false);
        } catch (const Error& error) {
          spdlog::warn("an index image is lost: {}", error.what());
          MarkLost(name);
        }
        dequeued_bytes_ += bytes.size();
      }
    });
    changed_.NotifyAll();
    // The removal of a large file takes seconds, which must not delay the logs.
    if (!removals.empty()) SpawnTask(runtime_, [this, removals] { return RemoveFiles(removals); });
  }
  is_queue_running_ = false;
}

Task<> ImageDirectory::RemoveFiles(std::vector<std::string> names) {
  for (Duration delay = 1s;; delay = std::min<Duration>(2 * delay, 8s)) {
    co_await RunJob(runtime_, Pool::kStorage, [&] {
      std::erase_if(names, [&](const std::string& name) {
        const bool is_removed = TryRemoveFile(name);
        const MutexLock lock(mutex_);
        lost_names_.erase(name);
        return is_removed;
      });
    });
    if (names.empty()) co_return;
    co_await SleepFor(runtime_, delay);
  }
}

}  // namespace snapknn::engine
