#include "server/json_reader.h"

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

namespace ondemand = simdjson::ondemand;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kGzipMagic = "\x1F\x8B";
constexpr size_t kMaxFieldCount = 16;

std::string_view StripTrailingSpaces(std::string_view token) {
  while (!token.empty() && absl::ascii_isspace(token.back())) token.remove_suffix(1);
  return token;
}

std::string JoinNames(std::initializer_list<JsonField> fields) {
  std::vector<std::string_view> names;
  for (const JsonField& field : fields) names.push_back(field.name);
  return fmt::to_string(fmt::join(names, ", "));
}

[[noreturn]] void RejectSyntax(std::string_view cause) {
  throw Error(ErrorCode::kInvalid, "the body is not JSON: {}", cause);
}

// Returns the nearest float64 value, or NaN if `value` is not a number.
double ConvertNumber(ondemand::value value) {
  // The faster get_double of simdjson 3.0 misreads a number below 1 that has over 19 significant digits.
  constexpr size_t kMaxSafeBytes = 21;
  const std::string_view token = value.raw_json_token();
  if (token.size() > kMaxSafeBytes) return ConvertToDouble(StripTrailingSpaces(token));
  double number = 0;
  return value.get_double().get(number) == simdjson::SUCCESS ? number : NAN;
}

std::string DescribeLocation(std::string_view body, ondemand::document& document) {
  constexpr size_t kQuotedBytes = 24;
  const char* location = nullptr;
  const bool is_inside = document.current_location().get(location) == simdjson::SUCCESS;
  const size_t offset = is_inside ? location - body.data() : body.size();
  const size_t quoted_size = std::min(offset, kQuotedBytes);
  return fmt::format("near byte {}, after '{}'", offset, body.substr(offset - quoted_size, quoted_size));
}

}  // namespace

std::string_view JsonValue::GetToken() {
  const std::string_view token = StripTrailingSpaces(value_.raw_json_token());
  if (token.empty() || token[0] == ',' || token[0] == ':' || token[0] == ']' || token[0] == '}')
    throw simdjson::simdjson_error(simdjson::TAPE_ERROR);
  return token;
}

void JsonValue::RejectValue(std::string_view expected) {
  const std::string_view token = GetToken();
  throw Error(ErrorCode::kInvalid, "{} must be {}, but is {}", name_, expected,
              token == "{" ? "an object" : (token == "[" ? "an array" : TruncateText(token)));
}

void JsonValue::ReadObject(std::initializer_list<JsonField> fields) {
  if (GetToken() != "{") RejectValue("an object");
  std::bitset<kMaxFieldCount> is_seen;
  for (ondemand::field member : value_.get_object()) {
    const std::string_view key = member.unescaped_key();
    const JsonField* field = std::ranges::find(fields, key, &JsonField::name);
    if (field == fields.end()) {
      throw Error(ErrorCode::kInvalid, "{} has the field '{}', but takes only {}", name_, TruncateText(key),
                  JoinNames(fields));
    }
    if (is_seen.test(field - fields.begin()))
      throw Error(ErrorCode::kInvalid, "{} has the field '{}' twice", name_, key);
    is_seen.set(field - fields.begin());
    JsonValue value(field->name, member.value());
    if (field->presence == JsonField::kRequired || value.GetToken() != "null") field->read(value);
  }
  for (const JsonField& field : fields) {
    if (field.presence == JsonField::kRequired && !is_seen.test(&field - fields.begin()))
      throw Error(ErrorCode::kInvalid, "{} has no field '{}'", name_, field.name);
  }
}

void JsonValue::ReadRows(absl::FunctionRef<void(JsonValue)> read_row) {
  if (GetToken() != "[") RejectValue("an array");
  size_t index = 0;
  try {
    for (ondemand::value row : value_.get_array()) {
      read_row({"the value", row});
      ++index;
    }
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalid, "{} row {}: {}", name_, index, error.what());
  }
}

uint64_t JsonValue::ReadInteger(uint64_t minimum, uint64_t maximum) {
  const std::string_view token = GetToken();
  return ParseNumber(name_, token.starts_with('"') ? value_.get_string().value() : token, minimum, maximum);
}

int64_t JsonValue::ReadTime(int64_t minimum, int64_t maximum) {
  const std::string_view token = GetToken();
  const bool is_integer_notation = token.starts_with('"') || token.find_first_of("-.eE") == token.npos;
  if (is_integer_notation) return static_cast<int64_t>(ReadInteger(0, maximum));
  const double time = ConvertToDouble(token);
  if (time != std::trunc(time) || time < minimum || time >= 0x1p53)
    RejectValue("a whole number of Unix milliseconds");
  return static_cast<int64_t>(time);
}

double JsonValue::ReadScore() { return ParseScore(name_, GetToken()); }

bool JsonValue::ReadBoolean() {
  const std::string_view token = GetToken();
  if (token != "true" && token != "false") RejectValue("true or false");
  return token == "true";
}

std::string JsonValue::ReadString() {
  if (!GetToken().starts_with('"')) RejectValue("a string");
  return std::string(value_.get_string().value());
}

void JsonValue::ReadVector(uint32_t dimension, std::string& vectors) {
  if (GetToken() != "[") RejectValue("an array of numbers");
  const size_t offset = vectors.size();
  vectors.resize(offset + dimension * sizeof(float));
  size_t count = 0;
  for (ondemand::value element : value_.get_array()) {
    const auto component = static_cast<float>(ConvertNumber(element));
    if (!std::isfinite(component))
      JsonValue(fmt::format("{}[{}]", name_, count), element).RejectValue("a finite float32 value");
    if (count < dimension) std::memcpy(&vectors[offset + count * sizeof(float)], &component, sizeof(float));
    ++count;
  }
  if (count != dimension)
    throw Error(ErrorCode::kInvalid, "{} has {} values, but the dimension is {}", name_, count, dimension);
}

void ReadJsonBody(std::string body, std::initializer_list<JsonField> fields) {
  if (body.starts_with(kGzipMagic)) RejectSyntax("it is compressed with gzip; send it uncompressed");
  // Spaces keep the byte offsets of the remaining text.
  if (body.starts_with(kByteOrderMark)) std::fill_n(body.begin(), kByteOrderMark.size(), ' ');
  if (body.empty()) body = "{}";
  const size_t size = body.size();
  body.resize(size + kJsonPaddingBytes);
  const std::string_view text(body.data(), size);

  ondemand::parser parser;
  ondemand::document document;
  if (const simdjson::error_code error = parser.iterate(text, body.size()).get(document))
    RejectSyntax(simdjson::error_message(error));
  if (text[text.find_first_not_of(" \t\r\n")] != '{')
    throw Error(ErrorCode::kInvalid, "the body must be an object, but starts with '{}'", TruncateText(text));
  if (text[text.find_last_not_of(" \t\r\n")] != '}')
    RejectSyntax(fmt::format("it ends at byte {} without closing its object", size));
  try {
    JsonValue("the body", document.get_value()).ReadObject(fields);
  } catch (const simdjson::simdjson_error&) {
    RejectSyntax("there is a syntax error " + DescribeLocation(text, document));
  }
  if (document.current_location().error() == simdjson::SUCCESS)
    RejectSyntax("more text follows its object " + DescribeLocation(text, document));
}

}  // namespace snapknn::server
