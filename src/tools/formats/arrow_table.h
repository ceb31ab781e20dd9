// Reads Parquet and CSV files with pyarrow, through read_tables.py in a child process.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "tools/formats/file_format.h"
#include "tools/formats/table.h"

namespace snapknn::formats {

// Reads the files in order. One process serves all of them, because starting it takes longer than reading a
// small part file. Errors name the zero-based row, not counting the header of a CSV file.
std::unique_ptr<TableReader> OpenArrowTables(FileFormat format,
                                             const std::vector<std::filesystem::path>& paths,
                                             const TableOptions& options, ChunkSize chunk_size);

}  // namespace snapknn::formats
