// The image files of a node's data directory. They use only the space that nothing else needs.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "base/async.h"
#include "base/file_system.h"
#include "base/mutex.h"

namespace snapknn::engine {

// StartQueue and WaitForQueue run on the event loop, and the other methods on any thread.
class ImageDirectory {
 public:
  static constexpr std::string_view kFilePrefix = "image-";
  // No image grows while more than this fraction of the disk's limit is used. Up to it, DiskQuota has room to
  // allocate its reserve.
  static constexpr double kMaxFill = 0.8;

  ImageDirectory(Runtime& runtime, FileSystem& files);
  ImageDirectory(const ImageDirectory&) = delete;
  ImageDirectory& operator=(const ImageDirectory&) = delete;
  ~ImageDirectory() { files_.SetScratchSpaceReleaser(nullptr); }

  // These four methods never wait for the disk.
  uint64_t GetImageBytes() const { return image_bytes_; }
  uint64_t GetQueuedBytes() const { return enqueued_bytes_ - dequeued_bytes_; }
  bool HasRoom(uint64_t byte_count, double max_fill = kMaxFill) const;
  // Returns whether a queued write of the file has failed, or ReleaseSpace has removed it.
  bool IsLost(const std::string& name) const;

  // These three methods block, and throw Error(kStorage). ListFiles returns the sizes by name.
  std::map<std::string, uint64_t> ListFiles();
  std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) const {
    return files_.ReadFile(name, offset, size);
  }
  void AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes, bool syncs);
  // Removes all images if the disk would otherwise be nearly full with `byte_count` more of a segment or of
  // the scratch file. Blocks.
  void ReleaseSpace(uint64_t byte_count);

  // The queued operations run in order, from the next StartQueue on. A failed removal is repeated.
  void EnqueueAppend(std::string name, uint64_t offset, std::string bytes);
  void EnqueueRemoval(std::string name);
  void StartQueue();
  // Starts the queue. Returns false if more than `max_bytes` of the earlier appends remain after `timeout`.
  Task<bool> WaitForQueue(uint64_t max_bytes, Duration timeout);

 private:
  struct Append {
    std::string name;
    uint64_t offset;
    std::string bytes;
  };

  void SetFileSize(const std::string& name, uint64_t size);
  void MarkLost(const std::string& name);
  bool TryRemoveFile(const std::string& name);
  Task<> RunQueue();
  Task<> RemoveFiles(std::vector<std::string> names);

  Runtime& runtime_;
  FileSystem& files_;
  Signal changed_;
  bool is_queue_running_ = false;
  std::atomic<uint64_t> image_bytes_ = 0;
  std::atomic<uint64_t> enqueued_bytes_ = 0;
  std::atomic<uint64_t> dequeued_bytes_ = 0;

  mutable Mutex mutex_;
  std::map<std::string, uint64_t> file_sizes_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> lost_names_ ABSL_GUARDED_BY(mutex_);
  std::vector<Append> appends_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> removals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace snapknn::engine
