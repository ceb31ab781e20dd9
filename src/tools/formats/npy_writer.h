// Writes a .npy file whose row count is not known in advance.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "tools/formats/array_layout.h"
#include "tools/formats/output_file.h"

namespace snapknn::formats {

// The file must not exist, and appears only on Commit, with mode 0600. Methods throw Error(kStorage).
template <typename T>
  requires std::is_arithmetic_v<T>
class NpyWriter {
 public:
  // Without `column_count` the array has one dimension.
  explicit NpyWriter(std::filesystem::path path, std::optional<uint64_t> column_count = std::nullopt)
      : file_(std::move(path), OutputFile::Mode::kCreatePrivate), shape_{0} {
    if (column_count) shape_.push_back(*column_count);
    file_.AppendBytes(FormatNpyHeader(kType, shape_));
  }

  uint64_t GetRowCount() const { return shape_[0]; }

  // `values` is row-major. `row_count` is explicit because a row may have no columns.
  void AppendRows(uint64_t row_count, std::span<const T> values) {
    SNAPKNN_CHECK(values.size() == row_count * (shape_.size() == 2 ? shape_[1] : 1));
    file_.AppendBytes(ViewBytes(values));
    shape_[0] += row_count;
  }

  void Commit() {
    file_.WriteBytes(0, FormatNpyHeader(kType, shape_));
    file_.Commit();
  }

 private:
  static constexpr ElementType kType = {std::is_floating_point_v<T> ? ElementKind::kFloat
                                        : std::is_signed_v<T>       ? ElementKind::kSigned
                                                                    : ElementKind::kUnsigned,
                                        sizeof(T)};

  OutputFile file_;
  std::vector<uint64_t> shape_;
};

}  // namespace snapknn::formats
