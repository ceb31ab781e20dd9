// The headers of the array formats: .npy, .fvecs and .fbin. Each format is a strided matrix in a file.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace snapknn::formats {

// The values are NumPy's kind characters.
enum class ElementKind : char { kFloat = 'f', kSigned = 'i', kUnsigned = 'u', kDatetime = 'M' };

struct ElementType {
  ElementKind kind = ElementKind::kFloat;
  uint32_t size = 4;
  bool is_big_endian = false;
  int64_t unit_ns = 0;  // Only kDatetime has a unit.
};

// Returns NumPy's name, such as "float32".
std::string GetElementTypeName(const ElementType& type);

// Element (row, column) starts at byte `offset + row * row_stride + column * column_stride`.
struct ArrayLayout {
  ElementType type;
  uint64_t row_count = 0;
  uint64_t column_count = 1;
  bool is_one_dimensional = false;
  uint64_t offset = 0;
  uint64_t row_stride = 0;
  uint64_t column_stride = 0;
  bool has_row_prefix = false;  // Each row follows its column count, an int32.
};

// Each parser takes the whole file, and throws Error(kInvalid) unless the array fills it exactly.

// Reads header versions 1 to 3, with one or two dimensions of floats, integers or datetime64.
ArrayLayout ParseNpyLayout(std::string_view file);
// Each row is its dimension as an int32, then its float32 values.
ArrayLayout ParseFvecsLayout(std::string_view file);
// The file has the row count and the dimension as uint32, and then float32 rows.
ArrayLayout ParseFbinLayout(std::string_view file);

// Returns the version 1 header of a little-endian C-order array. Its size does not depend on the shape.
std::string FormatNpyHeader(const ElementType& type, std::span<const uint64_t> shape);

}  // namespace snapknn::formats
