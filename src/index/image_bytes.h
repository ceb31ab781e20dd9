// The byte streams of an index image. Both classes have the same methods, so one function template describes
// the writing and the reading of a structure. Only the build that wrote an image reads it.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace snapknn::index {

// The values must have no padding.
class ImageOutput {
 public:
  static constexpr bool kIsReading = false;

  void TransferValues(const auto&... values) { (AppendValue(bytes_, values), ...); }
  // The reader must know the size.
  void TransferArray(const auto& values) { bytes_ += ViewBytes(values); }
  void TransferSize(const auto& values) { TransferValues(uint64_t{values.size()}); }
  void TransferVector(const auto& values) {
    TransferSize(values);
    TransferArray(values);
  }

  std::string& GetBytes() { return bytes_; }

 private:
  std::string bytes_;
};

// The bytes must have passed their checksum. The methods throw Error(kStorage) at the end of the bytes.
class ImageInput {
 public:
  static constexpr bool kIsReading = true;

  explicit ImageInput(std::string_view bytes) : bytes_(bytes) {}

  bool IsFinished() const { return bytes_.empty(); }
  std::string_view TakeBytes(size_t size) {
    RequireBytes(size);
    return std::exchange(bytes_, bytes_.substr(size)).substr(0, size);
  }
  template <typename T>
  T TakeValue() {
    return LoadValue<T>(TakeBytes(sizeof(T)));
  }

  template <typename... Values>
  void TransferValues(Values&... values) {
    ((values = TakeValue<Values>()), ...);
  }
  void TransferArray(auto& values) {
    const std::string_view bytes = TakeBytes(ViewBytes(values).size());
    if (!bytes.empty()) std::memcpy(values.data(), bytes.data(), bytes.size());
  }
  // Each element takes at least one byte.
  void TransferSize(auto& values) {
    const auto size = TakeValue<uint64_t>();
    RequireBytes(size);
    values.resize(size);
  }
  void TransferVector(auto& values) {
    TransferSize(values);
    TransferArray(values);
  }

 private:
  void RequireBytes(size_t size) const {
    if (size > bytes_.size())
      throw Error(ErrorCode::kStorage, "an image needs {} bytes, but {} remain", size, bytes_.size());
  }

  std::string_view bytes_;
};

}  // namespace snapknn::index
