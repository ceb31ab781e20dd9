#include "tools/formats/expire_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <regex>
#include <string>

namespace snapknn::formats {
namespace {

bool MatchesExpireNamePattern(std::string_view name) {
  constexpr size_t kMaxMatchedBytes = 200;  // std::regex recurses per character.
  // std::regex is too slow for every key of a JSON file. Each match contains one of these.
  constexpr std::array kStems = {"exp", "ttl", "tolive", "deadline", "notafter", "valid", "until"};
  static const std::regex kPattern(kExpireNamePattern);
  std::string letters;
  for (const char character : name.substr(name.size() - std::min(name.size(), kMaxMatchedBytes))) {
    if (!absl::ascii_ispunct(character) && !absl::ascii_isspace(character))
      letters += absl::ascii_tolower(character);
  }
  return std::ranges::any_of(kStems,
                             [&](const char* stem) { return letters.find(stem) != std::string::npos; }) &&
         std::regex_match(letters, kPattern);
}

}  // namespace

bool HasExpireTimeName(std::string_view column) {
  if (MatchesExpireNamePattern(column)) return true;
  return column.find('.') != std::string_view::npos &&
         std::ranges::any_of(std::views::split(column, '.'), [](const auto& component) {
           return MatchesExpireNamePattern({component.begin(), component.end()});
         });
}

}  // namespace snapknn::formats
