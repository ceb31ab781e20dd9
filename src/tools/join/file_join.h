// Computes the exact lists of the users in some files once, without a cluster.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/space.h"
#include "base/system_limits.h"
#include "tools/backup/export.h"
#include "tools/import/import_plan.h"

namespace snapknn::transfer {

struct FileJoinOptions {
  ImportInput input;
  size_t cache_bytes = 64 << 20;
  std::filesystem::path directory;  // It must be missing or empty.
  ListFormat list_format = ListFormat::kNpy;
  uint32_t k = 50;
  Metric metric = Metric::kL2;
  size_t thread_count = CountUsableCores();
};

// Writes nothing unless every row is valid. Keeps the items in memory, and searches the users in groups.
// Reports to the user on the standard streams.
void RunFileJoin(const FileJoinOptions& options);

}  // namespace snapknn::transfer
