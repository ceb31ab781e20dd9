// Splits a JSON text into tokens, and frees the text behind them. It needs no memory of its own, whereas
// simdjson's index takes up to four times the text (journal/fixes/memory/json-parser-memory.md).
#pragma once

#include <string>
#include <string_view>

#include "base/large_strings.h"

namespace snapknn::server {

class JsonScanner {
 public:
  // This is no Error, so that the handlers that name a row let it pass.
  struct SyntaxError : std::exception {};

  explicit JsonScanner(std::string& text) : text_(text), releaser_(text) {}

  // Returns a punctuation character, a string with its quotes, or a run of any other characters. The token is
  // empty at the end of the text.
  std::string_view PeekToken();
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
  PrefixReleaser releaser_;
  size_t offset_ = 0;
  std::string_view token_;  // Empty until PeekToken finds the one at offset_.
};

// Returns the value of a string token. Throws SyntaxError for any other token.
std::string DecodeJsonString(std::string_view token);
// Returns the nearest float64 value, or NaN if `token` is not a JSON number.
double DecodeJsonNumber(std::string_view token);

}  // namespace snapknn::server
