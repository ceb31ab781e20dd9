// manifest.json, which describes an exported snapshot. It is written last, so its presence marks a complete
// export. docs/import.md has the fields.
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

struct Manifest {
  uint32_t dimension = 0;
  uint32_t k = 0;
  std::string metric;
  uint64_t window_ms = 0;

  uint64_t snapshot = 0;
  uint64_t cutoff_position = 0;
  int64_t cutoff_time_ms = 0;
  uint64_t user_count = 0;
  uint64_t item_count = 0;

  // The cluster's newest values at the Unix time `export_time_ms`.
  int64_t export_time_ms = 0;
  uint64_t last_snapshot = 0;
  uint64_t last_position = 0;

  std::map<std::string, std::string> file_checksums;  // By file name.

  friend bool operator==(const Manifest&, const Manifest&) = default;
};

// Returns XXH3-128 in hexadecimal, as `xxh128sum` prints it.
std::string ComputeFileChecksum(const std::filesystem::path& path);

void WriteManifest(const std::filesystem::path& directory, const Manifest& manifest);

// Throws Error(kInvalid) if the manifest is missing, damaged or of another version.
Manifest ReadManifest(const std::filesystem::path& directory);

}  // namespace snapknn::transfer
