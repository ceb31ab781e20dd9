// Reads a vector array, with its ID and expire time arrays and its labels, as one table.
#pragma once

#include <filesystem>
#include <memory>

#include "tools/formats/table.h"

namespace snapknn::formats {

// An empty path is an absent file. Without `ids`, the IDs are the row indices.
struct ArrayPaths {
  std::filesystem::path vectors;
  std::filesystem::path ids;
  std::filesystem::path expire_times;
  std::filesystem::path labels;  // It has one line of JSON per row, with a value of TableOptions::label_kind.
};

// Throws Error(kInvalid) if the row counts differ. Errors name the zero-based row.
std::unique_ptr<TableReader> OpenArrayTable(const ArrayPaths& paths, const TableOptions& options,
                                            ChunkSize chunk_size);

}  // namespace snapknn::formats
