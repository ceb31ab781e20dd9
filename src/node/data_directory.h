// Ties a node's data directory to one cluster, so that no other cluster ever changes it.
#pragma once

#include <atomic>
#include <functional>

#include "base/file_system.h"
#include "base/mutex.h"
#include "protocol/metadata.pb.h"

namespace snapknn::node {

// Refuses writes and removals until BindToCluster has succeeded. The first file that it writes is a marker
// whose name contains the cluster's ID, so corrupt contents cannot hide whose directory it is.
class DataDirectory : public FileSystem {
 public:
  explicit DataDirectory(FileSystem& files);

  // Returns whether the directory belongs to some cluster already.
  bool IsInUse() const { return is_bound_ || has_data_ || !stored_cluster_ids_.empty(); }
  // Returns the ID in the marker that the process found at its start, or 0.
  uint64_t GetStoredClusterId() const { return stored_cluster_ids_.size() == 1 ? stored_cluster_ids_[0] : 0; }
  bool IsBoundTo(uint64_t cluster_id) const { return is_bound_ && cluster_id_ == cluster_id; }

  // Throws Error(kInvalid) unless the directory is unused or belongs to `cluster_id`. `stored_revision` is
  // from the revision file, which identifies a directory from before the marker existed. Runs on the event
  // loop.
  void BindToCluster(uint64_t cluster_id, const pb::Revision& stored_revision);

  // Rewrites the marker and reads it, if it exists. Only a failed read throws Error(kStorage): a node that
  // cannot write still does its part, because other nodes take its copies. Returns the error of the write, or
  // an empty string.
  std::string TestDisk();

  // `release_space` gets the size of each new file that is no image, before it is written.
  void SetSpaceReleaser(std::function<void(uint64_t)> release_space) {
    release_space_ = std::move(release_space);
  }

  void WriteFile(const std::string& name, std::string_view contents) override;
  std::unique_ptr<FileWriter> CreateWriter(const std::string& name, uint64_t size) override;
  void AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes, bool syncs) override;
  uint64_t GetFileSize(const std::string& name) override { return files_.GetFileSize(name); }
  std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) override {
    return files_.ReadFile(name, offset, size);
  }
  void RemoveFile(const std::string& name) override;
  std::vector<std::string> ListFiles() override { return files_.ListFiles(); }
  DiskUsage GetDiskUsage() const override { return files_.GetDiskUsage(); }
  void SetScratchSpaceReleaser(std::function<void(uint64_t)> release_space) override {
    files_.SetScratchSpaceReleaser(std::move(release_space));
  }

 private:
  void RequireCluster() const;
  void PersistMarker();

  FileSystem& files_;
  std::function<void(uint64_t)> release_space_ = [](uint64_t) {};
  // These two describe the directory as the process found it.
  std::vector<uint64_t> stored_cluster_ids_;
  bool has_data_ = false;

  uint64_t cluster_id_ = 0;  // Constant once is_bound_ is set.
  std::atomic<bool> is_bound_ = false;
  // Each process writes the marker again, since an earlier one may have exited before it was durable.
  bool is_marker_durable_ ABSL_GUARDED_BY(marker_mutex_) = false;
  Mutex marker_mutex_;
};

}  // namespace snapknn::node
