#include "tools/formats/label_text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/error.h"
#include "protocol/json_scanner.h"
#include "protocol/labels.h"
#include "tools/formats/field_text.h"

namespace snapknn::formats {
namespace {

// Removes the quoted string at the start of `text`, and returns its contents with their backslash escapes.
std::string_view TakeQuotedText(std::string_view& text) {
  size_t end = 1;
  while (end < text.size() && text[end] != text[0]) end += text[end] == '\\' ? 2 : 1;
  if (end >= text.size()) throw Error(ErrorCode::kInvalid, "the quote of {} is not closed", QuoteText(text));
  const std::string_view contents = text.substr(1, end - 1);
  text.remove_prefix(end + 1);
  return contents;
}

// JSON has no single quote outside its strings.
bool IsPythonLiteral(std::string_view text) {
  while (true) {
    text.remove_prefix(std::min(text.find_first_of("\"'"), text.size()));
    if (!text.starts_with('"')) return !text.empty();
    TakeQuotedText(text);
  }
}

// In Python, \xNN is a code point, and in C it is a byte.
std::string DecodePythonString(std::string_view contents) {
  std::string decoded;
  if (absl::CUnescape(absl::StrReplaceAll(std::string(contents), {{"\\\\", "\\\\"}, {"\\x", "\\u00"}}),
                      &decoded))
    return decoded;
  throw Error(ErrorCode::kInvalid, "{} has an invalid escape", QuoteText(contents));
}

std::string ConvertPythonLiteral(std::string_view text) {
  std::string json;
  for (text = StripWhitespace(text); !text.empty(); text = StripWhitespace(text)) {
    if (text.starts_with('\'') || text.starts_with('"')) {
      if (json.ends_with('"')) json += ',';  // NumPy separates the elements of an array by spaces.
      AppendJsonString(json, DecodePythonString(TakeQuotedText(text)));
    } else if (text.starts_with("None")) {
      json += "null";
      text.remove_prefix(4);
    } else {
      json += text[0];
      text.remove_prefix(1);
    }
  }
  return json;
}

// `text` is between the braces of {a,"b c"}.
std::string ParsePostgresArray(std::string_view text) {
  LabelSetEncoder encoder;
  for (bool has_label = !text.empty(); has_label;) {
    if (text.starts_with('"')) {
      encoder.AddLabel(
          absl::StrReplaceAll(std::string(TakeQuotedText(text)), {{"\\\\", "\\"}, {"\\\"", "\""}}));
    } else {
      const std::string_view label = text.substr(0, text.find_first_of(",{}\"\\ \t\r\n"));
      if (label == "NULL") throw Error(ErrorCode::kInvalid, "each label must be a string, but one is NULL");
      encoder.AddLabel(label);
      text.remove_prefix(label.size());
    }
    has_label = !text.empty();
    if (has_label && !text.starts_with(','))
      throw Error(ErrorCode::kInvalid, "expected a comma in the PostgreSQL array, but found {}",
                  QuoteText(text));
    text.remove_prefix(has_label ? 1 : 0);
  }
  return encoder.FinishSet();
}

}  // namespace

std::string ParseLabelText(LabelKind kind, std::string_view text) {
  text = StripWhitespace(text);
  const bool is_filter = kind == LabelKind::kFilter;
  if (!text.starts_with('[') && !text.starts_with('{')) {
    if (IsMissingValue(text)) return {};
    throw Error(
        ErrorCode::kInvalid, "the value is {}, but must be {}", QuoteText(text),
        is_filter ? R"(an object such as {"any_of": [["lang:de"]]})" : R"(a list such as ["lang:de"])");
  }
  // PostgreSQL does not quote a single quote, but Python's sets start with one.
  if (!is_filter && text.starts_with('{') && text.ends_with('}') && !text.starts_with("{'"))
    return ParsePostgresArray(text.substr(1, text.size() - 2));
  return ParseLabelJson(kind, IsPythonLiteral(text) ? ConvertPythonLiteral(text) : text,
                        /*allows_null_keys=*/true);
}

}  // namespace snapknn::formats
