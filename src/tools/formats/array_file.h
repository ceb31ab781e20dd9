// Reads vectors, IDs and times from .npy, .fvecs and .fbin files.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "tools/formats/array_layout.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::formats {

// The file is mapped, so it may be larger than memory. Methods are thread-safe. Bad contents throw
// Error(kInvalid), which names the file and the zero-based row. A range must lie within the file's rows.
class ArrayFile {
 public:
  // The extensions .fvecs and .fbin select those formats; any other file is read as .npy.
  explicit ArrayFile(std::filesystem::path path);

  const std::filesystem::path& GetPath() const { return file_.GetPath(); }
  uint64_t GetRowCount() const { return layout_.row_count; }
  uint64_t GetColumnCount() const { return layout_.column_count; }

  // Returns row-major values, rounded to float32. The array has two dimensions and any numeric type. Refuses
  // NaN, infinity and float32 overflow. The error also names the row's ID if `ids` holds those of the range.
  std::vector<float> ReadVectors(uint64_t first_row, uint64_t row_count,
                                 std::span<const uint64_t> ids = {}) const;

  // The array has one column of integers. Refuses negative values without `has_signed_ids`.
  std::vector<uint64_t> ReadIds(uint64_t first_row, uint64_t row_count, bool has_signed_ids = false) const;

  // Returns Unix milliseconds, or -1 for never. The array has one column of integers, which are returned
  // unchanged, or of datetime64, where NaT means never.
  std::vector<int64_t> ReadTimes(uint64_t first_row, uint64_t row_count) const;

 private:
  // Returns convert(value, row, column) for every element of the rows, in row-major order.
  template <typename Output, typename Convert>
  std::vector<Output> ConvertRows(uint64_t first_row, uint64_t row_count, Convert convert) const;
  void CheckRowPrefixes(uint64_t first_row, uint64_t row_count) const;
  std::string DescribeArray() const;

  MappedFile file_;
  ArrayLayout layout_;
};

}  // namespace snapknn::formats
