// Reads the JSON body of a request in one pass, without building a tree. Every function throws
// Error(kInvalid), whose message names the field and the row, or the byte offset of a syntax error. A large
// body may also get Error(kBusy).
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "protocol/json_scanner.h"

namespace snapknn::server {

struct JsonField;

// A value must be read once, inside the callback that received it.
class JsonValue {
 public:
  JsonValue(std::string_view name, JsonScanner& scanner) : name_(name), scanner_(scanner) {}

  // An unknown or repeated field is an error, since ignoring it would lose the caller's data.
  void ReadObject(std::initializer_list<JsonField> fields);
  void ReadRows(absl::FunctionRef<void(JsonValue)> read_row);
  // Accepts a decimal string too, but no fraction or exponent: such a number may have lost digits.
  uint64_t ReadInteger(uint64_t minimum = 0, uint64_t maximum = UINT64_MAX);
  // Also accepts -1 if `minimum` does, and a whole number below 2^53 in any notation, such as 1.9e12.
  int64_t ReadTime(int64_t minimum, int64_t maximum);
  double ReadScore();
  bool ReadBoolean();
  std::string ReadString();
  // The text is valid until the end of the enclosing row.
  std::string_view ReadText() { return scanner_.TakeValueText(); }
  // Appends the array's numbers to `vectors`. Each is rounded to float64 and then to float32, as in NumPy.
  void ReadVector(uint32_t dimension, std::string& vectors);

 private:
  // Returns the text of a scalar, or the opening bracket of an array or object.
  std::string_view GetToken() { return scanner_.PeekValueToken(); }
  std::string_view TakeToken();
  [[noreturn]] void RejectValue(std::string_view expected);
  // Calls `read_element` for each element of an array or object, and skips its punctuation.
  void ReadElements(char closing_bracket, absl::FunctionRef<void()> read_element);

  std::string_view name_;
  JsonScanner& scanner_;
};

// `read` is called if the object has the field and its value is not null.
struct JsonField {
  enum Presence : uint8_t { kOptional, kRequired };

  std::string_view name;
  absl::FunctionRef<void(JsonValue)> read;
  Presence presence = kOptional;
};

// Reads `body` as one object. An empty body stands for an empty object.
void ReadJsonBody(std::string body, std::initializer_list<JsonField> fields);

}  // namespace snapknn::server
