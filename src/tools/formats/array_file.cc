#include "tools/formats/array_file.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "protocol/time_limits.h"
#include "tools/formats/field_text.h"

namespace snapknn::formats {
namespace {

constexpr int64_t kNotATime = std::numeric_limits<int64_t>::min();

ArrayLayout ParseLayout(const MappedFile& file) {
  try {
    if (GetExtension(file.GetPath()) == ".fvecs") return ParseFvecsLayout(file.GetBytes());
    if (GetExtension(file.GetPath()) == ".fbin") return ParseFbinLayout(file.GetBytes());
    return ParseNpyLayout(file.GetBytes());
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalid, "{}: {}", file.GetPath().string(), error.what());
  }
}

// Calls `visit` with a zero of the C++ type that stores `type`.
template <typename Visit>
void VisitElementType(const ElementType& type, Visit visit) {
  const auto visit_by_size = [&](auto... zeros) {
    ((sizeof(zeros) == type.size ? visit(zeros) : void()), ...);
  };
  if (type.kind == ElementKind::kFloat) return visit_by_size(_Float16{}, float{}, double{});
  if (type.kind == ElementKind::kUnsigned)
    return visit_by_size(uint8_t{}, uint16_t{}, uint32_t{}, uint64_t{});
  visit_by_size(int8_t{}, int16_t{}, int32_t{}, int64_t{});
}

template <typename T>
T LoadElement(const char* address, bool is_big_endian) {
  std::array<char, sizeof(T)> bytes;
  std::memcpy(bytes.data(), address, sizeof(T));
  if (is_big_endian) std::ranges::reverse(bytes);
  return std::bit_cast<T>(bytes);
}

}  // namespace

ArrayFile::ArrayFile(std::filesystem::path path) : file_(std::move(path)), layout_(ParseLayout(file_)) {}

template <typename Output, typename Convert>
std::vector<Output> ArrayFile::ConvertRows(uint64_t first_row, uint64_t row_count, Convert convert) const {
  SNAPKNN_CHECK(first_row <= layout_.row_count && row_count <= layout_.row_count - first_row);
  std::vector<Output> values(row_count * layout_.column_count);
  if (values.empty()) return values;
  VisitElementType(layout_.type, [&, layout = layout_]<typename Element>(Element) {
    Output* output = values.data();
    for (uint64_t row = first_row; row < first_row + row_count; ++row) {
      const char* address = file_.GetBytes().data() + layout.offset + row * layout.row_stride;
      const auto convert_row = [&](uint64_t stride, bool is_big_endian) {
        for (uint64_t column = 0; column < layout.column_count; ++column) {
          *output++ = convert(LoadElement<Element>(address + column * stride, is_big_endian), row, column);
        }
      };
      if (layout.column_stride == sizeof(Element) && !layout.type.is_big_endian) {
        convert_row(sizeof(Element), false);  // With constant arguments, the loop is vectorized.
      } else {
        convert_row(layout.column_stride, layout.type.is_big_endian);
      }
    }
  });
  return values;
}

std::vector<float> ArrayFile::ReadVectors(uint64_t first_row, uint64_t row_count,
                                          std::span<const uint64_t> ids) const {
  if (layout_.is_one_dimensional || layout_.type.kind == ElementKind::kDatetime) {
    throw Error(ErrorCode::kInvalid, "{}: expected a numeric array of shape (rows, dimension), found {}",
                GetPath().string(), DescribeArray());
  }
  if (layout_.has_row_prefix) CheckRowPrefixes(first_row, row_count);
  std::vector<float> vectors = ConvertRows<float>(
      first_row, row_count, [](auto value, uint64_t, uint64_t) { return static_cast<float>(value); });
  if (std::ranges::count_if(vectors, [](float value) { return !std::isfinite(value); }) == 0) return vectors;
  // A slower pass names the first invalid value.
  return ConvertRows<float>(first_row, row_count, [&](auto value, uint64_t row, uint64_t column) {
    const auto rounded = static_cast<float>(value);
    if (!std::isfinite(rounded)) {
      const auto original = static_cast<double>(value);
      throw Error(ErrorCode::kInvalid, "{}: row {}{}, column {}: {} {}", GetPath().string(), row,
                  ids.empty() ? "" : fmt::format(" (ID {})", ids[row - first_row]), column, original,
                  std::isfinite(original) ? "overflows float32" : "is not finite");
    }
    return rounded;
  });
}

std::vector<uint64_t> ArrayFile::ReadIds(uint64_t first_row, uint64_t row_count, bool has_signed_ids) const {
  if (layout_.column_count != 1 || layout_.type.kind == ElementKind::kFloat ||
      layout_.type.kind == ElementKind::kDatetime) {
    throw Error(ErrorCode::kInvalid, "{}: expected one column of integer IDs, found {}", GetPath().string(),
                DescribeArray());
  }
  return ConvertRows<uint64_t>(first_row, row_count, [&](auto value, uint64_t row, uint64_t) {
    try {
      return value < 0 ? ConvertSignedId(static_cast<int64_t>(value), has_signed_ids)
                       : static_cast<uint64_t>(value);
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{}: row {}: {}", GetPath().string(), row, error.what());
    }
  });
}

std::vector<int64_t> ArrayFile::ReadTimes(uint64_t first_row, uint64_t row_count) const {
  if (layout_.column_count != 1 || layout_.type.kind == ElementKind::kFloat) {
    throw Error(ErrorCode::kInvalid,
                "{}: expected one column of integer Unix milliseconds or of datetime64, found {}",
                GetPath().string(), DescribeArray());
  }
  const bool is_datetime = layout_.type.kind == ElementKind::kDatetime;
  return ConvertRows<int64_t>(first_row, row_count, [&](auto value, uint64_t row, uint64_t) {
    auto time_ms = static_cast<__int128>(value);  // NOLINT(bugprone-signed-char-misuse): int8 is a number.
    if (time_ms == (is_datetime ? kNotATime : kNeverExpires)) return kNeverExpires;
    if (is_datetime) time_ms = time_ms * layout_.type.unit_ns / 1'000'000;
    if (value < 0 || time_ms > std::numeric_limits<int64_t>::max()) {
      throw Error(ErrorCode::kInvalid, "{}: row {}: expire time {} ms is neither -1 (never) nor in [0, 2^63)",
                  GetPath().string(), row, time_ms);
    }
    return static_cast<int64_t>(time_ms);
  });
}

void ArrayFile::CheckRowPrefixes(uint64_t first_row, uint64_t row_count) const {
  for (uint64_t row = first_row; row < first_row + row_count; ++row) {
    const auto dimension = LoadValue<uint32_t>(file_.GetBytes().substr(row * layout_.row_stride));
    if (dimension != layout_.column_count) {
      throw Error(ErrorCode::kInvalid, "{}: row {}: dimension {} differs from the first row's {}",
                  GetPath().string(), row, dimension, layout_.column_count);
    }
  }
}

std::string ArrayFile::DescribeArray() const {
  return fmt::format("{} of shape ({},{})", GetElementTypeName(layout_.type), layout_.row_count,
                     layout_.is_one_dimensional ? "" : fmt::format(" {}", layout_.column_count));
}

}  // namespace snapknn::formats
