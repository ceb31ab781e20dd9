// Reads rows from JSON Lines: one object per line, such as
//   {"id": "7", "vector": [0.5, -1], "expire_time_ms": 1800000000000}
// `id` is an integer or a string of digits. `expire_time_ms` is optional. Other fields are ignored. Blank
// lines, CRLF and a UTF-8 byte order mark are allowed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/formats/mapped_file.h"

namespace snapknn::formats {

struct JsonRow {
  uint64_t id = 0;
  std::vector<float> vector;  // Finite.
  std::optional<int64_t> expire_time_ms;
  std::vector<std::string> ignored_fields;
};

// The file is mapped and divided into chunks of whole lines, which threads can read concurrently.
class JsonLinesFile {
 public:
  JsonLinesFile(std::filesystem::path path, size_t chunk_bytes);

  const std::filesystem::path& GetPath() const { return file_.GetPath(); }
  size_t GetChunkCount() const { return chunks_.size(); }

  // Calls `visit` for each row of the chunk. Throws Error(kInvalid), naming the file and the one-based line,
  // if a line is invalid or `visit` throws an Error.
  void VisitRows(size_t chunk_index, const std::function<void(const JsonRow&)>& visit) const;

 private:
  MappedFile file_;
  std::vector<std::string_view> chunks_;
};

}  // namespace snapknn::formats
