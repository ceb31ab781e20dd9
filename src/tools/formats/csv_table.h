// Reads rows from CSV and TSV files.
#pragma once

#include <filesystem>
#include <memory>

#include "tools/formats/table.h"

namespace snapknn::formats {

// The file may be compressed. Errors name the one-based line on which a row starts. A record that spans lines
// is refused if its quotes are irregular, or if `options.quoting` is unset and its lines are rows themselves.
std::unique_ptr<TableReader> OpenCsvTable(const std::filesystem::path& path, const TableOptions& options,
                                          ChunkSize chunk_size);

}  // namespace snapknn::formats
