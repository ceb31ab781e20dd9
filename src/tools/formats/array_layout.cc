#include "tools/formats/array_layout.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::formats {
namespace {

constexpr std::string_view kNpyMagic = "\x93NUMPY";
constexpr size_t kWrittenNpyHeaderBytes = 128;

// Returns the rest of the header's Python dictionary literal, from the value of `key`.
std::string_view FindHeaderValue(std::string_view header, std::string_view key) {
  const size_t colon = header.find(':', header.find(key));
  const size_t start =
      colon == std::string_view::npos ? colon : header.find_first_not_of(" \t\r\n", colon + 1);
  if (start == std::string_view::npos) throw Error(ErrorCode::kInvalid, "the .npy header has no '{}'", key);
  return header.substr(start);
}

ElementType ParseElementType(std::string_view value) {
  static const std::map<std::string_view, ElementType> kTypes = {
      {"f2", {ElementKind::kFloat, 2}},
      {"f4", {ElementKind::kFloat, 4}},
      {"f8", {ElementKind::kFloat, 8}},
      {"i1", {ElementKind::kSigned, 1}},
      {"i2", {ElementKind::kSigned, 2}},
      {"i4", {ElementKind::kSigned, 4}},
      {"i8", {ElementKind::kSigned, 8}},
      {"u1", {ElementKind::kUnsigned, 1}},
      {"u2", {ElementKind::kUnsigned, 2}},
      {"u4", {ElementKind::kUnsigned, 4}},
      {"u8", {ElementKind::kUnsigned, 8}},
      {"M8[D]", {ElementKind::kDatetime, 8, false, 86'400'000'000'000}},
      {"M8[h]", {ElementKind::kDatetime, 8, false, 3'600'000'000'000}},
      {"M8[m]", {ElementKind::kDatetime, 8, false, 60'000'000'000}},
      {"M8[s]", {ElementKind::kDatetime, 8, false, 1'000'000'000}},
      {"M8[ms]", {ElementKind::kDatetime, 8, false, 1'000'000}},
      {"M8[us]", {ElementKind::kDatetime, 8, false, 1'000}},
      {"M8[ns]", {ElementKind::kDatetime, 8, false, 1}}};

  if (value.starts_with('[')) throw Error(ErrorCode::kInvalid, "structured dtypes are not supported");
  const std::string_view descriptor = value.substr(1, value.find(value[0], 1) - 1);
  const bool has_byte_order = descriptor.find_first_of("<>|=") == 0;
  const std::string_view type_code = descriptor.substr(has_byte_order ? 1 : 0);
  if (type_code.starts_with('O')) {
    throw Error(ErrorCode::kInvalid,
                "the array holds Python objects; save vectors with numpy.stack(column), and IDs with "
                "astype(\"uint64\")");
  }
  if (type_code.starts_with('U') || type_code.starts_with('S')) {
    throw Error(ErrorCode::kInvalid, "the array holds strings; save IDs with astype(\"uint64\")");
  }
  const auto entry = kTypes.find(type_code);
  if (entry == kTypes.end()) {
    throw Error(ErrorCode::kInvalid,
                "dtype '{}' is not supported; expected f2, f4, f8, i1 to i8, u1 to u8, or M8[D] to M8[ns]",
                absl::CEscape(std::string(descriptor.substr(0, 32))));
  }
  ElementType type = entry->second;
  type.is_big_endian = descriptor.starts_with('>');
  return type;
}

std::vector<uint64_t> ParseShape(std::string_view value) {
  const size_t end = value.find(')');
  if (!value.starts_with('(') || end == std::string_view::npos) {
    throw Error(ErrorCode::kInvalid, "the .npy header's shape is not a tuple");
  }
  std::vector<uint64_t> shape;
  // Python 2 wrote long integers with the suffix L.
  for (const auto length : absl::StrSplit(std::string(value.substr(1, end - 1)), absl::ByAnyChar(", \t\r\nL"),
                                          absl::SkipEmpty())) {
    if (!absl::SimpleAtoi(length, &shape.emplace_back())) {
      throw Error(ErrorCode::kInvalid,
                  "the .npy header's shape has a length that is not an unsigned integer");
    }
  }
  if (shape.empty() || shape.size() > 2) {
    throw Error(ErrorCode::kInvalid, "shape ({}) has {} dimensions; expected 1 or 2", fmt::join(shape, ", "),
                shape.size());
  }
  return shape;
}

// Sets the strides of an array without padding that ends where the file ends.
ArrayLayout CompleteDenseLayout(ArrayLayout layout, bool is_fortran_order, uint64_t file_size) {
  const uint64_t data_size = file_size - layout.offset;
  uint64_t expected_size = 0;
  if (__builtin_mul_overflow(layout.row_count, layout.column_count, &expected_size) ||
      __builtin_mul_overflow(expected_size, layout.type.size, &expected_size) || expected_size != data_size) {
    throw Error(ErrorCode::kInvalid, "the header declares {} x {} {} values, but {} bytes follow it",
                layout.row_count, layout.column_count, GetElementTypeName(layout.type), data_size);
  }
  layout.row_stride = layout.type.size * (is_fortran_order ? 1 : layout.column_count);
  layout.column_stride = layout.type.size * (is_fortran_order ? layout.row_count : 1);
  return layout;
}

void CheckHeaderSize(std::string_view file, uint64_t header_size) {
  if (file.size() < header_size) {
    throw Error(ErrorCode::kInvalid, "the file has {} bytes, but its header needs {}", file.size(),
                header_size);
  }
}

}  // namespace

std::string GetElementTypeName(const ElementType& type) {
  static const std::map<ElementKind, std::string_view> kNames = {{ElementKind::kFloat, "float"},
                                                                 {ElementKind::kSigned, "int"},
                                                                 {ElementKind::kUnsigned, "uint"},
                                                                 {ElementKind::kDatetime, "datetime"}};
  return fmt::format("{}{}", kNames.at(type.kind), type.size * 8);
}

ArrayLayout ParseNpyLayout(std::string_view file) {
  if (!file.starts_with(kNpyMagic)) {
    throw Error(ErrorCode::kInvalid, "not a .npy file: it does not start with \\x93NUMPY");
  }
  CheckHeaderSize(file, 12);
  const int version = LoadValue<uint8_t>(file, 6);
  if (version < 1 || version > 3) {
    throw Error(ErrorCode::kInvalid, ".npy version {} is not supported; expected 1 to 3", version);
  }
  const uint64_t header_offset = version == 1 ? 10 : 12;
  const uint64_t header_size =
      version == 1 ? LoadValue<uint16_t>(file.substr(8)) : LoadValue<uint32_t>(file.substr(8));
  CheckHeaderSize(file, header_offset + header_size);
  const std::string_view header = file.substr(header_offset, header_size);

  const ElementType type = ParseElementType(FindHeaderValue(header, "descr"));
  const std::vector<uint64_t> shape = ParseShape(FindHeaderValue(header, "shape"));
  const std::string_view order = FindHeaderValue(header, "fortran_order");
  if (!order.starts_with("True") && !order.starts_with("False")) {
    throw Error(ErrorCode::kInvalid, "the .npy header's fortran_order is neither True nor False");
  }
  return CompleteDenseLayout({.type = type,
                              .row_count = shape[0],
                              .column_count = shape.size() == 2 ? shape[1] : 1,
                              .is_one_dimensional = shape.size() == 1,
                              .offset = header_offset + header_size},
                             order.starts_with("True"), file.size());
}

ArrayLayout ParseFvecsLayout(std::string_view file) {
  if (file.empty()) return {.column_count = 0};
  CheckHeaderSize(file, sizeof(uint32_t));
  const uint64_t dimension = LoadValue<uint32_t>(file);
  const uint64_t row_size = sizeof(uint32_t) + dimension * sizeof(float);
  if (file.size() % row_size != 0) {
    throw Error(ErrorCode::kInvalid, "row {} is incomplete: it has {} bytes, and dimension {} needs {}",
                file.size() / row_size, file.size() % row_size, dimension, row_size);
  }
  return {.row_count = file.size() / row_size,
          .column_count = dimension,
          .offset = sizeof(uint32_t),
          .row_stride = row_size,
          .column_stride = sizeof(float),
          .has_row_prefix = true};
}

ArrayLayout ParseFbinLayout(std::string_view file) {
  constexpr uint64_t kHeaderSize = 2 * sizeof(uint32_t);
  CheckHeaderSize(file, kHeaderSize);
  return CompleteDenseLayout({.row_count = LoadValue<uint32_t>(file, 0),
                              .column_count = LoadValue<uint32_t>(file, 1),
                              .offset = kHeaderSize},
                             /*is_fortran_order=*/false, file.size());
}

std::string FormatNpyHeader(const ElementType& type, std::span<const uint64_t> shape) {
  std::string header = std::string(kNpyMagic) + '\1' + '\0';
  AppendValue<uint16_t>(header, kWrittenNpyHeaderBytes - 10);
  header += fmt::format("{{'descr': '<{}{}', 'fortran_order': False, 'shape': ({},)}}",
                        static_cast<char>(type.kind), type.size, fmt::join(shape, ", "));
  SNAPKNN_CHECK(header.size() < kWrittenNpyHeaderBytes);
  header.resize(kWrittenNpyHeaderBytes - 1, ' ');
  return header + '\n';
}

}  // namespace snapknn::formats
