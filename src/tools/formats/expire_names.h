// The names under which tables usually hold expire times. docs/internals/import-files.md lists them.
#pragma once

#include <string_view>

namespace snapknn::formats {

// It matches a whole name in lower case, without ASCII punctuation and whitespace.
constexpr char kExpireNamePattern[] =
    "exp(date|time|ts|ms){0,2}|(.*(ttl|expiry|expiration|expire[sd]?(at|on|in|after|date|time|timestamp|ts))"
    "|expires?|timetolive|deadline|notafter|valid(to|till|through)|(valid|available|visible|live)until)"
    "(at|in|date|time|timestamp|ts|utc|unix|epoch|[mun]?s|secs?|millis|micros|nanos|(milli)?seconds"
    "|minutes|hours|days){0,3}";

// Returns whether kExpireNamePattern matches `column`, or one of its components between periods.
bool HasExpireTimeName(std::string_view column);

}  // namespace snapknn::formats
