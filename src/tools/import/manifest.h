// manifest.json, which describes an exported snapshot. It is written last, so its presence marks a complete
// export. docs/internals/import-files.md has the fields.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace snapknn::transfer {

constexpr const char* kUserIdsFile = "user_ids.npy";
constexpr const char* kUserVectorsFile = "user_vectors.npy";
constexpr const char* kNeighborIdsFile = "neighbor_ids.npy";
constexpr const char* kNeighborScoresFile = "neighbor_scores.npy";
constexpr const char* kItemIdsFile = "item_ids.npy";
constexpr const char* kItemVectorsFile = "item_vectors.npy";
constexpr const char* kExpireTimesFile = "expire_times.npy";
constexpr const char* kListLengthsFile = "list_lengths.npy";
constexpr const char* kNeighborsParquetFile = "neighbors.parquet";
constexpr const char* kExcludedUserIdsFile = "excluded_user_ids.npy";
constexpr const char* kExcludedItemIdsFile = "excluded_item_ids.npy";
constexpr const char* kOffsetsFile = "offsets.txt";
constexpr const char* kItemLabelsFile = "item_labels.jsonl";
constexpr const char* kUserFiltersFile = "user_filters.jsonl";

// Version 1 has no exclusion limit, exclusions, offsets or list lengths. Version 2 has no time source.
// Version 3 has no labels or filters.
constexpr int kManifestVersion = 4;
// Only the export of a cluster with a model has this version, so that release 0.6.0 reads all others.
constexpr int kModelManifestVersion = 5;

struct Manifest {
  int format_version = kManifestVersion;
  uint32_t dimension = 0;
  uint32_t k = 0;
  std::string metric;
  uint64_t window_ms = 0;
  uint32_t exclusion_limit = 0;
  std::string model;

  uint64_t snapshot = 0;
  uint64_t cutoff_position = 0;
  int64_t cutoff_time_ms = 0;
  uint64_t time_source = 0;  // A TimeSource.
  uint64_t user_count = 0;
  uint64_t item_count = 0;

  // The last two fields are the cluster's newest values at the Unix time `export_time_ms`.
  int64_t export_time_ms = 0;
  uint64_t last_snapshot = 0;
  uint64_t last_position = 0;

  std::map<std::string, std::string> file_checksums;  // The keys are file names.

  friend bool operator==(const Manifest&, const Manifest&) = default;
};

// Returns XXH3-128 in hexadecimal, as `xxh128sum` prints it.
std::string ComputeFileChecksum(const std::filesystem::path& path);

void WriteManifest(const std::filesystem::path& directory, const Manifest& manifest);

// Throws Error(kInvalid) if the manifest is missing, damaged or of a newer version.
Manifest ReadManifest(const std::filesystem::path& directory);

}  // namespace snapknn::transfer
