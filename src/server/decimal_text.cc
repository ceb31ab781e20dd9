#include "server/decimal_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <charconv>
#include <cmath>

#include "base/large_strings.h"
#include "base/memory_pressure.h"
#include "protocol/write_request.h"

namespace snapknn::server {
namespace {

float ParseComponent(std::string_view name, std::string_view text) {
  const auto value = static_cast<float>(ConvertToDouble(text));
  if (std::isfinite(value)) return value;
  throw Error(ErrorCode::kInvalid, "{} is '{}', but must be a finite float32 value", name,
              TruncateText(text));
}

void AppendElement(std::string& blob, std::string_view text, BlobType type) {
  switch (type) {
    case BlobType::kIds:
      return AppendToLargeString(blob, ParseNumber("the ID", text));
    case BlobType::kVectors:
      return AppendToLargeString(blob, ParseComponent("the component", text));
    case BlobType::kTimes:
      return AppendToLargeString<int64_t>(
          blob, text == "-1" ? kNeverExpires : ParseNumber("the time", text, 0, INT64_MAX));
  }
}

}  // namespace

std::string_view TruncateText(std::string_view text) {
  return text.substr(0, std::min<size_t>(text.find('\0'), 64));
}

uint64_t ParseNumber(std::string_view name, std::string_view text, uint64_t minimum, uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value < minimum || value > maximum) {
    throw Error(ErrorCode::kInvalid, "{} is '{}', but must be a decimal integer from {} to {}", name,
                TruncateText(text), minimum, maximum);
  }
  return value;
}

double ConvertToDouble(std::string_view text) {
  double value = NAN;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (end != text.data() + text.size()) return NAN;
  // Unlike from_chars, strtod gives zero or infinity outside the range of float64.
  return error == std::errc::result_out_of_range ? std::strtod(std::string(text).c_str(), nullptr) : value;
}

double ParseScore(std::string_view name, std::string_view text) {
  const double value = ConvertToDouble(text);
  if (std::isfinite(value)) return value;
  throw Error(ErrorCode::kInvalid, "{} is '{}', but must be a finite float64 value", name,
              TruncateText(text));
}

std::string ParseDecimalList(std::string_view name, std::string text, BlobType type) {
  std::string blob;
  if (text.empty()) return blob;
  size_t index = 0;
  PrefixReleaser releaser(text);
  for (absl::string_view element : absl::StrSplit(text, ',')) {
    if (releaser.ReleasePrefix(element.data() - text.data()) && IsMemoryNearLimit())
      throw CreateMemoryPressureError();
    element = absl::StripAsciiWhitespace(element);
    try {
      AppendElement(blob, {element.data(), element.size()}, type);
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{} element {} (FORMAT TEXT): {}", name, index, error.what());
    }
    ++index;
  }
  return blob;
}

bool ResemblesDecimalList(std::string_view bytes, BlobType type) {
  return !bytes.empty() &&
         bytes.find_first_not_of(type == BlobType::kIds ? "0123456789, " : "0123456789, .-") == bytes.npos;
}

}  // namespace snapknn::server
