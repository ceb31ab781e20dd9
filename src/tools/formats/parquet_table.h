// Reads Parquet files with pyarrow, through read_parquet.py in a child process.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "tools/formats/table.h"

namespace snapknn::formats {

// Reads the files in order. One process serves all of them, because starting it takes longer than reading a
// small part file. Errors name the zero-based row.
std::unique_ptr<TableReader> OpenParquetTables(const std::vector<std::filesystem::path>& paths,
                                               const TableOptions& options, ChunkSize chunk_size);

}  // namespace snapknn::formats
