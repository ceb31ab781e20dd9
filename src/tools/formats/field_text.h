// The text forms of IDs, expire times and vectors, which all input formats and the command line share. The
// parsers ignore surrounding whitespace, and throw Error(kInvalid) with the value and the remedy.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace snapknn::formats {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

std::string_view StripWhitespace(std::string_view text);

// Returns the start of `text` in double quotes, with control characters escaped, for an error message.
std::string QuoteText(std::string_view text);

// Returns the unsigned ID with the same bits. A negative `id` needs `has_signed_ids`.
uint64_t ConvertSignedId(int64_t id, bool has_signed_ids);
uint64_t ParseId(std::string_view text, bool has_signed_ids);
// Returns whether `text` is a number that could be an ID, without the cost of an exception.
bool ResemblesId(std::string_view text);

inline fmt::format_int FormatId(uint64_t id, bool has_signed_ids) {
  return has_signed_ids ? fmt::format_int(static_cast<int64_t>(id)) : fmt::format_int(id);
}

// Recognizes the common spellings of null.
bool IsMissingValue(std::string_view text);

// Parses Unix milliseconds or an ISO 8601 time with a zone, and drops fractions of a millisecond. Returns -1
// for "-1" and "infinity", and nullopt for a missing value.
std::optional<int64_t> ParseExpireTime(std::string_view text);

// Returns the float32 that is nearest to the float64 that is nearest to `text`, as NumPy does. `index` is the
// value's index in its vector.
float ParseVectorValue(std::string_view text, size_t index);

// Replaces `vector` with the numbers of `text`. They are separated by commas or by whitespace, and may be
// enclosed in brackets, braces or parentheses.
void ParseVector(std::string_view text, std::vector<float>& vector);

}  // namespace snapknn::formats
