// Divides a text file, which may be compressed, into blocks of whole lines.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <memory>
#include <string_view>

#include "tools/formats/mapped_file.h"

namespace snapknn::formats {

// Bounds the text that is buffered while searching for the end of a row.
constexpr size_t kMaxLineBytes = 64 << 20;

struct LineBlock {
  // Returns the one-based number of the line of `text` that starts at `line_start`.
  uint64_t ComputeLineNumber(const char* line_start) const;

  std::shared_ptr<const void> owner;  // It keeps `text` and `origin` valid.
  std::string_view text;
  const char* origin = nullptr;  // A line with a known number starts here, at or before `text`.
  uint64_t origin_line_number = 1;
};

// Text that a parser has not consumed yet, since a row may continue in the next block.
struct TextBuffer {
  // Returns false if `block` is empty. It copies the block only if `text` is not empty.
  bool AppendBlock(const LineBlock& block);

  std::shared_ptr<const void> owner;  // It keeps `text` valid.
  std::string_view text;
};

// The methods throw Error(kInvalid), naming the file, if it is unreadable, damaged or truncated.
class LineReader {
 public:
  explicit LineReader(const std::filesystem::path& path);

  // The block ends with the first newline at or after byte `min_size`. It is empty at the end of the file.
  LineBlock ReadBlock(size_t min_size);
  // The block may end within a line. It has `size` bytes, except at the end of the file.
  LineBlock ReadBytes(size_t size);

 private:
  LineBlock DecompressBlock(size_t min_size, bool ends_with_line);

  std::shared_ptr<const MappedFile> file_;
  std::string_view unread_text_;
  std::unique_ptr<std::istream> decompressor_;  // It is null for an uncompressed file.
  bool is_first_block_ = true;
  uint64_t next_line_number_ = 1;
};

}  // namespace snapknn::formats
