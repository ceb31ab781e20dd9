// Reads the decimal numbers that clients send. The parsers throw Error(kInvalid), whose message starts with
// `name`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace snapknn::server {

// Returns the start of a client's text, for an error message.
std::string_view TruncateText(std::string_view text);

uint64_t ParseNumber(std::string_view name, std::string_view text, uint64_t minimum = 0,
                     uint64_t maximum = UINT64_MAX);
// Returns the nearest float64 value, or NaN if `text` is not a decimal number.
double ConvertToDouble(std::string_view text);
// Returns the nearest float64 value, which must be finite.
double ParseScore(std::string_view name, std::string_view text);

// The element type of a blob: uint64 IDs, float32 vector components, or int64 expire times.
enum class BlobType : uint8_t { kIds, kVectors, kTimes };

// Converts comma-separated numbers into a blob. A vector component is rounded to float64 and then to float32,
// as in NumPy. A large text is freed meanwhile, and gets Error(kBusy) if the node lacks memory.
std::string ParseDecimalList(std::string_view name, std::string text, BlobType type);

// Returns whether `bytes` is not empty and has only the characters of such a list.
bool ResemblesDecimalList(std::string_view bytes, BlobType type);

}  // namespace snapknn::server
