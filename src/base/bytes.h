// Conversions between packed little-endian arrays and byte strings.
#pragma once

#include <bit>
#include <cstring>
#include <memory>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace snapknn {

static_assert(std::endian::native == std::endian::little);

// An immutable buffer that several messages can share.
using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes ShareBytes(std::string bytes) { return std::make_shared<std::string>(std::move(bytes)); }

template <std::ranges::contiguous_range Range>
std::string_view ViewBytes(const Range& values) {
  return {reinterpret_cast<const char*>(std::ranges::data(values)),
          std::ranges::size(values) * sizeof(std::ranges::range_value_t<Range>)};
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void AppendValue(std::string& bytes, const T& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

// Returns element `index` of a packed array of any alignment.
template <typename T>
T LoadValue(std::string_view bytes, size_t index = 0) {
  T value;
  std::memcpy(&value, bytes.data() + index * sizeof(T), sizeof(T));
  return value;
}

// Appends the elements of a packed array of any alignment to `values`.
template <typename T>
void AppendArray(std::vector<T>& values, std::string_view bytes) {
  const size_t old_size = values.size();
  const size_t count = bytes.size() / sizeof(T);
  values.resize(old_size + count);
  if (count > 0) std::memcpy(values.data() + old_size, bytes.data(), count * sizeof(T));
}

template <typename T>
std::vector<T> CopyArray(std::string_view bytes) {
  std::vector<T> values;
  AppendArray(values, bytes);
  return values;
}

}  // namespace snapknn
