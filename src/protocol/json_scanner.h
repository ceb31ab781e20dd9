// Splits a JSON text into tokens, and frees the text behind them. It needs no memory of its own, whereas
// simdjson's index takes up to four times the text (journal/fixes/memory/json-parser-memory.md).
#pragma once

#include <exception>
#include <optional>
#include <string>
#include <string_view>

#include "base/large_strings.h"

namespace snapknn {

class JsonScanner {
 public:
  // This is no Error, so that the handlers that name a row let it pass.
  struct SyntaxError : std::exception {};

  explicit JsonScanner(std::string& text) : text_(text), releaser_(std::in_place, text) {}
  // This scanner frees nothing.
  explicit JsonScanner(std::string_view text) : text_(text) {}

  // Returns a punctuation character, a string with its quotes, or a run of any other characters. The token is
  // empty at the end of the text.
  std::string_view PeekToken();
  // Like PeekToken, but throws SyntaxError unless the token can start a value.
  std::string_view PeekValueToken();
  // Skips one value and returns its text, of which only the nesting depth is checked.
  std::string_view TakeValueText();
  void SkipToken() {
    offset_ += PeekToken().size();
    token_ = {};
  }
  // Skips the next token if it is `punctuation`.
  bool AcceptToken(char punctuation);
  void RequireToken(char punctuation);

  // Invalidates the skipped tokens. Throws Error(kBusy) if the text is large and the node lacks memory.
  void ReleaseSkippedText();
  std::string DescribeLocation() const;

 private:
  std::string_view text_;
  std::optional<PrefixReleaser> releaser_;
  size_t offset_ = 0;
  std::string_view token_;  // Empty until PeekToken finds the one at offset_.
};

// Returns the value of a string token, which is a part of `token` or of `buffer`. Throws SyntaxError for any
// other token.
std::string_view DecodeJsonString(std::string_view token, std::string& buffer);
// Appends the string token of `text`, which is UTF-8.
void AppendJsonString(std::string& json, std::string_view text);

}  // namespace snapknn
