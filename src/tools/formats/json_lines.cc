#include "tools/formats/json_lines.h"

#include <algorithm>
#include <array>
#include <boost/json/basic_parser_impl.hpp>
#include <charconv>
#include <cmath>
#include <utility>

#include "base/error.h"

namespace snapknn::formats {
namespace {

namespace json = boost::json;

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr size_t kMaxQuotedBytes = 40;

template <typename Number>
bool ParseNumber(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size();
}

// Returns the float32 nearest to the float64 nearest to `text`. `approximation` is from Boost.JSON 1.81,
// which errs by a few units in the last place of a float64. That matters only next to a midpoint of two
// float32 values.
float RoundToFloat(std::string_view text, double approximation) {
  constexpr double kMaxRelativeError = 1e-12;
  constexpr size_t kMaxShortestBytes = 24;  // The longest shortest representation of a float64.
  const auto rounded = static_cast<float>(approximation * (1 - kMaxRelativeError));
  if (text.size() <= kMaxShortestBytes && std::isnormal(rounded) &&
      rounded == static_cast<float>(approximation * (1 + kMaxRelativeError))) {
    return rounded;
  }
  ParseNumber(text, approximation);  // Leaves it unchanged outside the range of float64.
  return static_cast<float>(approximation);
}

// Builds a JsonRow from the events of one line.
class RowHandler {
 public:
  // NOLINTBEGIN(readability-identifier-naming): json::basic_parser prescribes these names.
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  using Status = json::error_code;

  bool on_document_begin(Status&) { return StartRow(); }
  bool on_document_end(Status&) { return FinishRow(); }
  bool on_object_begin(Status&) { return OpenContainer(depth_ == 0, "an object"); }
  bool on_array_begin(Status&) { return OpenContainer(depth_ == 1 && field_ == kVector, "an array"); }
  bool on_object_end(size_t, Status&) { return CloseContainer(); }
  bool on_array_end(size_t, Status&) { return CloseContainer(); }
  bool on_key_part(json::string_view text, size_t, Status&) { return AppendPart(text); }
  bool on_key(json::string_view text, size_t, Status&) { return StartField(TakeText(text)); }
  bool on_string_part(json::string_view text, size_t, Status&) { return AppendPart(text); }
  bool on_string(json::string_view text, size_t, Status&) { return AddString(TakeText(text)); }
  bool on_number_part(json::string_view, Status&) { return true; }  // The parser receives whole lines.
  bool on_int64(int64_t value, json::string_view text, Status&) { return AddNumber(text, value); }
  bool on_uint64(uint64_t value, json::string_view text, Status&) { return AddNumber(text, value); }
  bool on_double(double value, json::string_view text, Status&) { return AddNumber(text, value); }
  bool on_bool(bool value, Status&) { return RefuseUnlessIgnored(value ? "true" : "false"); }
  bool on_null(Status&) { return field_ == kExpireTime || RefuseUnlessIgnored("null"); }
  bool on_comment_part(json::string_view, Status&) { return true; }
  bool on_comment(json::string_view, Status&) { return true; }
  // NOLINTEND(readability-identifier-naming)

  const JsonRow& GetRow() const { return row_; }

 private:
  enum Field : uint8_t { kNone, kId, kVector, kExpireTime, kIgnored };

  bool StartRow() {
    row_.vector.clear();
    row_.expire_time_ms.reset();
    row_.ignored_fields.clear();
    field_ = kNone;
    has_field_ = {};
    return true;
  }

  bool FinishRow() {
    if (has_field_[kId] && has_field_[kVector]) return true;
    throw Error(ErrorCode::kInvalid, R"(the object has no field "{}")", has_field_[kId] ? "vector" : "id");
  }

  bool OpenContainer(bool is_expected, std::string_view description) {
    if (!is_expected) RefuseUnlessIgnored(description);
    ++depth_;
    return true;
  }

  bool CloseContainer() {
    --depth_;
    return true;
  }

  bool AppendPart(std::string_view text) {
    parts_ += text;
    return true;
  }

  std::string TakeText(std::string_view last_part) { return std::exchange(parts_, {}).append(last_part); }

  bool StartField(const std::string& name) {
    if (depth_ > 1) return true;
    field_ = name == "id"               ? kId
             : name == "vector"         ? kVector
             : name == "expire_time_ms" ? kExpireTime
                                        : kIgnored;
    if (field_ == kIgnored) {
      row_.ignored_fields.push_back(name.substr(0, kMaxQuotedBytes));
    } else if (std::exchange(has_field_[field_], true)) {
      throw Error(ErrorCode::kInvalid, R"(the field "{}" occurs twice)", name);
    }
    return true;
  }

  bool AddString(std::string_view text) {
    return StoreInteger(text) || RefuseUnlessIgnored(fmt::format(R"("{}")", text.substr(0, kMaxQuotedBytes)));
  }

  bool AddNumber(std::string_view text, double approximation) {
    if (field_ != kVector || depth_ != 2) {
      return StoreInteger(text) || RefuseUnlessIgnored(text.substr(0, kMaxQuotedBytes));
    }
    if (!std::isfinite(row_.vector.emplace_back(RoundToFloat(text, approximation)))) {
      throw Error(ErrorCode::kInvalid, "vector[{}]: {} overflows float32", row_.vector.size() - 1,
                  text.substr(0, kMaxQuotedBytes));
    }
    return true;
  }

  bool StoreInteger(std::string_view text) {
    if (field_ == kId) return ParseNumber(text, row_.id);
    // pandas stores an integer column with nulls as float64, which holds a time exactly, but not an ID.
    if (text.ends_with(".0")) text.remove_suffix(2);
    return field_ == kExpireTime && ParseNumber(text, row_.expire_time_ms.emplace()) &&
           row_.expire_time_ms >= -1;
  }

  bool RefuseUnlessIgnored(std::string_view value) const {
    static constexpr std::array<std::string_view, kIgnored> kExpectations = {
        "each line must be one JSON object", R"("id" must be an integer from 0 to 2^64-1)",
        R"("vector" must be an array of numbers)",
        R"("expire_time_ms" must be -1 (never) or Unix milliseconds)"};
    if (field_ == kIgnored) return true;
    throw Error(ErrorCode::kInvalid, "{}, found {}", kExpectations[field_], value);
  }

  JsonRow row_;
  size_t depth_ = 0;
  Field field_ = kNone;
  std::array<bool, kIgnored> has_field_ = {};
  std::string parts_;
};

// Removes the prefix that ends with the first newline at or after `min_size`, and returns it.
std::string_view TakeLines(std::string_view& text, size_t min_size = 0) {
  const std::string_view lines = text.substr(0, std::min(text.find('\n', min_size), text.size()) + 1);
  text.remove_prefix(lines.size());
  return lines;
}

void ParseLine(json::basic_parser<RowHandler>& parser, std::string_view line) {
  json::error_code error;
  parser.reset();
  const size_t size = parser.write_some(/*more=*/false, line.data(), line.size(), error);
  if (!error && size == line.size()) return;
  const std::string_view rest = line.substr(size, kMaxQuotedBytes);
  throw Error(ErrorCode::kInvalid, "invalid JSON at byte {} ({}): {}", size + 1,
              error ? error.message() : "text after the object", rest.substr(0, rest.find_first_of("\r\n")));
}

}  // namespace

JsonLinesFile::JsonLinesFile(std::filesystem::path path, size_t chunk_bytes) : file_(std::move(path)) {
  std::string_view text = file_.GetBytes();
  if (text.substr(0, 4).find('\0') != std::string_view::npos) {
    throw Error(ErrorCode::kInvalid, "{}: the file is UTF-16 or binary; JSON Lines must be UTF-8",
                file_.GetPath().string());
  }
  while (!text.empty()) chunks_.push_back(TakeLines(text, chunk_bytes));
}

void JsonLinesFile::VisitRows(size_t chunk_index, const std::function<void(const JsonRow&)>& visit) const {
  json::basic_parser<RowHandler> parser({});
  for (std::string_view text = chunks_[chunk_index]; !text.empty();) {
    std::string_view line = TakeLines(text);
    // Concatenated files have the mark at the start of any line.
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    if (line.find_first_not_of(" \t\r\n") == std::string_view::npos) continue;
    try {
      ParseLine(parser, line);
      visit(parser.handler().GetRow());
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{}: line {}: {}", file_.GetPath().string(),
                  1 + std::count(file_.GetBytes().data(), line.data(), '\n'), error.what());
    }
  }
}

}  // namespace snapknn::formats
