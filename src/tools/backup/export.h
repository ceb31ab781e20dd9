// Writes one snapshot as files. A backup is an export with the vectors and without the lists.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "tools/client/client_options.h"

namespace snapknn::transfer {

enum class ListFormat : uint8_t { kNone, kNpy, kParquet };

struct ExportOptions {
  client::ClientOptions client;
  size_t connection_count = 4;
  std::filesystem::path directory;   // It must be missing or empty.
  std::optional<uint64_t> snapshot;  // The default is the newest snapshot.
  // Unless `snapshot` is set, the export first takes a snapshot if an acknowledged write is not published.
  bool covers_acknowledged_writes = false;
  ListFormat list_format = ListFormat::kNpy;
  bool with_vectors = false;  // This includes everything that a restore needs.
  bool has_signed_ids = false;
};

// Throws Error(kInvalid) unless `directory` is missing or empty.
void CheckOutputDirectory(const std::filesystem::path& directory);

// Holds a few pages per connection in memory. Reports to the user on the standard streams.
void RunExport(const ExportOptions& options);

}  // namespace snapknn::transfer
