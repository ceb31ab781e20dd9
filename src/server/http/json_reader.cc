#include "server/http/json_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <bitset>
#include <cmath>
#include <cstring>
#include <vector>

#include "base/error.h"
#include "server/decimal_text.h"

namespace snapknn::server {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kGzipMagic = "\x1F\x8B";
constexpr size_t kMaxFieldCount = 16;

std::string JoinNames(std::initializer_list<JsonField> fields) {
  std::vector<std::string_view> names;
  for (const JsonField& field : fields) names.push_back(field.name);
  return fmt::to_string(fmt::join(names, ", "));
}

[[noreturn]] void RejectSyntax(std::string_view cause) {
  throw Error(ErrorCode::kInvalid, "the body is not JSON: {}", cause);
}

// Returns the nearest float64 value, or NaN if `token` is not a JSON number.
// ConvertToDouble also accepts leading zeros, and a point without a digit on one side.
double DecodeJsonNumber(std::string_view token) {
  const auto has_digit = [&](size_t index) {
    return index < token.size() && absl::ascii_isdigit(token[index]);
  };
  const size_t start = token.starts_with('-') ? 1 : 0;
  size_t end = start;
  while (has_digit(end)) ++end;
  const bool is_valid = end > start && (token[start] != '0' || end == start + 1) &&
                        (!token.substr(end).starts_with('.') || has_digit(end + 1));
  return is_valid ? ConvertToDouble(token) : NAN;
}

}  // namespace

std::string_view JsonValue::TakeToken() {
  const std::string_view token = GetToken();
  scanner_.SkipToken();
  return token;
}

void JsonValue::ReadElements(char closing_bracket, absl::FunctionRef<void()> read_element) {
  scanner_.SkipToken();
  if (scanner_.AcceptToken(closing_bracket)) return;
  do {
    read_element();
  } while (scanner_.AcceptToken(','));
  scanner_.RequireToken(closing_bracket);
}

void JsonValue::RejectValue(std::string_view expected) {
  const std::string_view token = GetToken();
  throw Error(ErrorCode::kInvalid, "{} must be {}, but is {}", name_, expected,
              token == "{" ? "an object" : (token == "[" ? "an array" : TruncateText(token)));
}

void JsonValue::ReadObject(std::initializer_list<JsonField> fields) {
  if (GetToken() != "{") RejectValue("an object");
  std::bitset<kMaxFieldCount> is_seen;
  ReadElements('}', [&] {
    std::string key_buffer;
    const std::string_view key = DecodeJsonString(TakeToken(), key_buffer);
    scanner_.RequireToken(':');
    const JsonField* field = std::ranges::find(fields, key, &JsonField::name);
    if (field == fields.end()) {
      throw Error(ErrorCode::kInvalid, "{} has the field '{}', but takes only {}", name_, TruncateText(key),
                  JoinNames(fields));
    }
    if (is_seen.test(field - fields.begin()))
      throw Error(ErrorCode::kInvalid, "{} has the field '{}' twice", name_, key);
    is_seen.set(field - fields.begin());
    JsonValue value(field->name, scanner_);
    field->presence == JsonField::kRequired || value.GetToken() != "null" ? field->read(value)
                                                                          : scanner_.SkipToken();
  });
  for (const JsonField& field : fields) {
    if (field.presence == JsonField::kRequired && !is_seen.test(&field - fields.begin()))
      throw Error(ErrorCode::kInvalid, "{} has no field '{}'", name_, field.name);
  }
}

void JsonValue::ReadRows(absl::FunctionRef<void(JsonValue)> read_row) {
  if (GetToken() != "[") RejectValue("an array");
  size_t index = 0;
  ReadElements(']', [&] {
    try {
      read_row({"the value", scanner_});
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalid, "{} row {}: {}", name_, index, error.what());
    }
    ++index;
    scanner_.ReleaseSkippedText();
  });
}

uint64_t JsonValue::ReadInteger(uint64_t minimum, uint64_t maximum) {
  if (GetToken().starts_with('"')) return ParseNumber(name_, ReadString(), minimum, maximum);
  return ParseNumber(name_, TakeToken(), minimum, maximum);
}

int64_t JsonValue::ReadTime(int64_t minimum, int64_t maximum) {
  const std::string_view token = GetToken();
  const bool is_integer_notation = token.starts_with('"') || token.find_first_of("-.eE") == token.npos;
  if (is_integer_notation) return static_cast<int64_t>(ReadInteger(0, maximum));
  const double time = ConvertToDouble(token);
  if (time != std::trunc(time) || time < minimum || time >= 0x1p53)
    RejectValue("a whole number of Unix milliseconds");
  scanner_.SkipToken();
  return static_cast<int64_t>(time);
}

double JsonValue::ReadScore() { return ParseScore(name_, TakeToken()); }

bool JsonValue::ReadBoolean() {
  const std::string_view token = GetToken();
  if (token != "true" && token != "false") RejectValue("true or false");
  return TakeToken() == "true";
}

std::string JsonValue::ReadString() {
  if (!GetToken().starts_with('"')) RejectValue("a string");
  std::string buffer;
  return std::string(DecodeJsonString(TakeToken(), buffer));
}

void JsonValue::ReadVector(uint32_t dimension, std::string& vectors) {
  if (GetToken() != "[") RejectValue("an array of numbers");
  const size_t offset = vectors.size();
  ReserveAdditionalBytes(vectors, dimension * sizeof(float));
  vectors.resize(offset + dimension * sizeof(float));
  size_t count = 0;
  ReadElements(']', [&] {
    const auto component = static_cast<float>(DecodeJsonNumber(GetToken()));
    if (!std::isfinite(component))
      JsonValue(fmt::format("{}[{}]", name_, count), scanner_).RejectValue("a finite float32 value");
    if (count < dimension) std::memcpy(&vectors[offset + count * sizeof(float)], &component, sizeof(float));
    ++count;
    scanner_.SkipToken();
  });
  if (count != dimension)
    throw Error(ErrorCode::kInvalid, "{} has {} values, but the dimension is {}", name_, count, dimension);
}

void ReadJsonBody(std::string body, std::initializer_list<JsonField> fields) {
  if (body.starts_with(kGzipMagic)) RejectSyntax("it is compressed with gzip; send it uncompressed");
  // Spaces keep the byte offsets of the remaining text.
  if (body.starts_with(kByteOrderMark)) std::fill_n(body.begin(), kByteOrderMark.size(), ' ');
  if (body.empty()) body = "{}";
  const size_t start = body.find_first_not_of(" \t\r\n");
  if (start == std::string::npos) RejectSyntax("it has only white space");
  if (body[start] != '{')
    throw Error(ErrorCode::kInvalid, "the body must be an object, but starts with '{}'", TruncateText(body));
  if (body[body.find_last_not_of(" \t\r\n")] != '}')
    RejectSyntax(fmt::format("it ends at byte {} without closing its object", body.size()));
  JsonScanner scanner(body);
  try {
    JsonValue("the body", scanner).ReadObject(fields);
    if (!scanner.PeekToken().empty())
      RejectSyntax("more text follows its object " + scanner.DescribeLocation());
  } catch (const JsonScanner::SyntaxError&) {
    RejectSyntax("there is a syntax error " + scanner.DescribeLocation());
  }
}

}  // namespace snapknn::server
