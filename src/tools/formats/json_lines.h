// Reads rows from JSON Lines: one object per line, such as
//   {"id": "7", "vector": [0.5, -1], "expire_time_ms": 1800000000000}
// A value may also be a string in a form of field_text.h, and a vector may be Spark's vector struct. The
// values of other fields are skipped without validation. Blank lines, CRLF and a UTF-8 byte order mark are
// allowed. A file may also be a JSON array of such objects.
#pragma once

#include <filesystem>
#include <memory>

#include "tools/formats/table.h"

namespace snapknn::formats {

// The file may be compressed. Errors name the one-based line, or the zero-based row of an array.
std::unique_ptr<TableReader> OpenJsonLines(const std::filesystem::path& path, const TableOptions& options,
                                           ChunkSize chunk_size);

}  // namespace snapknn::formats
