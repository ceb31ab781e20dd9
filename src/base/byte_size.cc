#include "base/byte_size.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <array>
#include <charconv>
#include <cmath>

#include "base/error.h"

namespace snapknn {
namespace {

// The index of a unit is its exponent.
constexpr std::array kDecimalUnits{"B", "kB", "MB", "GB", "TB"};
constexpr std::array kBinaryUnits{"B", "KiB", "MiB", "GiB", "TiB"};

// Returns 0 for an unknown unit.
double GetUnitBytes(const std::string& unit) {
  for (size_t exponent = 0; exponent < kDecimalUnits.size(); ++exponent) {
    if (absl::EqualsIgnoreCase(unit, kDecimalUnits[exponent])) return std::pow(1000, exponent);
    if (absl::EqualsIgnoreCase(unit, kBinaryUnits[exponent])) return std::pow(1024, exponent);
  }
  return 0;
}

}  // namespace

uint64_t ParseByteSize(std::string_view text) {
  constexpr double kMaxBytes = 0x1p53;
  double count = 0;
  std::string unit(std::from_chars(text.begin(), text.end(), count, std::chars_format::fixed).ptr,
                   text.end());
  absl::StripAsciiWhitespace(&unit);
  const double byte_count = std::round(count * GetUnitBytes(unit));
  if (byte_count >= 1 && byte_count < kMaxBytes) return static_cast<uint64_t>(byte_count);
  throw Error(
      ErrorCode::kInvalid,
      "size is '{}', but must be a positive number and a unit, such as 850MB or 100GiB, below 8192TiB", text);
}

std::string FormatByteSize(double byte_count) {
  size_t exponent = 0;
  for (; std::abs(byte_count) >= 1000 && exponent + 1 < kDecimalUnits.size(); ++exponent) byte_count /= 1000;
  const int decimal_count = exponent == 0 ? 0 : (std::abs(byte_count) < 100) + (std::abs(byte_count) < 10);
  return fmt::format("{:.{}f} {}", byte_count, decimal_count, kDecimalUnits[exponent]);
}

}  // namespace snapknn
