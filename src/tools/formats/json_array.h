// Divides a JSON array of objects into its objects, without holding the whole file in memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "tools/formats/line_reader.h"

namespace snapknn::formats {

struct JsonObjects {
  std::shared_ptr<const void> owner;  // It keeps `objects` valid.
  std::vector<std::string_view> objects;
  uint64_t first_row = 0;
};

// Returns whether the file, which may be compressed, starts with a bracket.
bool IsJsonArray(const std::filesystem::path& path);

// It checks only the text between the objects. Several arrays may follow each other.
class JsonArrayReader {
 public:
  explicit JsonArrayReader(const std::filesystem::path& path) : path_(path), file_(path) {}

  // Returns the objects of about `min_size` bytes, and none at the end of the file. Throws Error(kInvalid),
  // naming the file and the zero-based row, if the array is truncated or has another element than an object.
  JsonObjects ReadObjects(size_t min_size);

 private:
  std::filesystem::path path_;
  LineReader file_;
  TextBuffer unread_;
  std::string_view expected_characters_ = "[";
  uint64_t row_count_ = 0;
};

}  // namespace snapknn::formats
