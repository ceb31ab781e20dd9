// Writes one snapshot as .npy files. A backup is an export with the vectors and without the lists.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "tools/client/client_options.h"

namespace snapknn::transfer {

struct ExportOptions {
  client::ClientOptions client;
  size_t connection_count = 4;
  std::filesystem::path directory;   // Missing or empty.
  std::optional<uint64_t> snapshot;  // By default the newest one.
  bool with_lists = true;
  bool with_vectors = false;  // Of users and items, with the expire times.
};

// Holds up to `connection_count` shards in memory. Reports to the user on the standard streams.
void RunExport(const ExportOptions& options);

}  // namespace snapknn::transfer
