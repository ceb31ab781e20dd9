#include "node/data_directory.h"

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "segments/segment_format.h"

namespace snapknn::node {
namespace {

constexpr std::string_view kMarkerPrefix = "cluster-";
constexpr std::string_view kMarkerContents = "snapknn node data directory, format version 1\n";

std::string FormatMarkerName(uint64_t cluster_id) {
  return fmt::format("{}{:016x}", kMarkerPrefix, cluster_id);
}

std::optional<uint64_t> ParseMarkerName(const std::string& name) {
  uint64_t cluster_id = 0;
  const bool is_marker = name.starts_with(kMarkerPrefix) &&
                         absl::SimpleHexAtoi(name.substr(kMarkerPrefix.size()), &cluster_id) &&
                         name == FormatMarkerName(cluster_id);
  return is_marker ? std::optional(cluster_id) : std::nullopt;
}

}  // namespace

DataDirectory::DataDirectory(FileSystem& files) : files_(files) {
  for (const std::string& name : files_.ListFiles()) {
    if (const std::optional<uint64_t> cluster_id = ParseMarkerName(name))
      stored_cluster_ids_.push_back(*cluster_id);
    has_data_ |= name == "revision" || segments::SegmentId::FromFileName(name);
  }
}

void DataDirectory::BindToCluster(uint64_t cluster_id, const pb::Revision& stored_revision) {
  std::vector<uint64_t> owner_ids = stored_cluster_ids_;
  if (stored_revision.sequence() > 0) owner_ids.push_back(stored_revision.cluster_id());
  if (is_bound_) owner_ids.push_back(cluster_id_);
  for (const uint64_t owner_id : owner_ids) {
    if (owner_id == cluster_id) continue;
    throw Error(
        ErrorCode::kInvalid,
        "the data directory belongs to another cluster than the metadata: --data-directory is of cluster "
        "{:016x}, but --metadata is of cluster {:016x}",
        owner_id, cluster_id);
  }
  if (has_data_ && owner_ids.empty()) {
    throw Error(
        ErrorCode::kInvalid,
        "--data-directory has data files, but none names its cluster: use an empty directory, or create "
        "the file '{}' there if the data belongs to this cluster",
        FormatMarkerName(cluster_id));
  }
  if (is_bound_) return;
  cluster_id_ = cluster_id;
  is_bound_ = true;
}

void DataDirectory::RequireCluster() const {
  if (!is_bound_)
    throw Error(ErrorCode::kStorage, "the node has not yet matched its data directory with the metadata");
}

std::string DataDirectory::TestDisk() {
  if (!is_bound_) return "";
  if (const MutexLock lock(marker_mutex_); !is_marker_durable_ && stored_cluster_ids_.empty()) return "";
  const std::string name = FormatMarkerName(cluster_id_);
  std::string write_error;
  try {
    files_.WriteFile(name, kMarkerContents);
  } catch (const Error& error) {
    write_error = error.what();
  }
  files_.ReadFile(name, 0, kMarkerContents.size());
  return write_error;
}

void DataDirectory::PersistMarker() {
  RequireCluster();
  if (const MutexLock lock(marker_mutex_); !is_marker_durable_) {
    files_.WriteFile(FormatMarkerName(cluster_id_), kMarkerContents);
    is_marker_durable_ = true;
  }
}

void DataDirectory::WriteFile(const std::string& name, std::string_view contents) {
  PersistMarker();
  release_space_(contents.size());
  files_.WriteFile(name, contents);
}

void DataDirectory::AppendToFile(const std::string& name, uint64_t offset, std::string_view bytes,
                                 bool syncs) {
  PersistMarker();
  files_.AppendToFile(name, offset, bytes, syncs);
}

std::unique_ptr<FileWriter> DataDirectory::CreateWriter(const std::string& name, uint64_t size) {
  PersistMarker();
  release_space_(size);
  return files_.CreateWriter(name, size);
}

void DataDirectory::RemoveFile(const std::string& name) {
  RequireCluster();
  files_.RemoveFile(name);
}

}  // namespace snapknn::node
