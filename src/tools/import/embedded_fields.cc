#include "tools/import/embedded_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>

#include "tools/import/time_columns.h"

namespace snapknn::transfer {
namespace {

constexpr std::string_view kQuotes = "\"'";
constexpr std::string_view kPadding = "\"'\\ \t\r\n";
// This limit on the search around each key keeps the time linear in the size of the text.
constexpr size_t kMaxFieldBytes = 256;

std::string_view SkipPadding(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of(kPadding), text.size()));
}

std::string_view StripTrailingPadding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(kPadding) + 1);
}

// Returns whether `text` starts with an object or a list that contains a number.
bool HasNestedNumber(std::string_view text) {
  int depth = 0;
  char previous = 0;
  for (const char character : SkipPadding(text)) {
    if (character == '{' || character == '[') ++depth;
    if (character == '}' || character == ']') --depth;
    if (depth <= 0) return false;
    if (absl::ascii_isdigit(character) && !absl::ascii_isalnum(previous)) return true;
    previous = character;
  }
  return false;
}

bool IsDurationUnit(std::string_view word) {
  constexpr std::array kSymbols = {"ms", "s", "m", "h", "d", "w", "y"};
  constexpr std::array kNames = {"milli", "millisecond", "sec", "second", "min",   "minute",
                                 "hr",    "hour",        "day", "week",   "month", "year"};
  std::string name = absl::AsciiStrToLower(std::string(word));
  if (name.ends_with('s')) name.pop_back();
  return std::ranges::find(kSymbols, word) != kSymbols.end() ||
         std::ranges::find(kNames, name) != kNames.end();
}

// Returns the nonzero duration at the start of `text`, such as "7 days", "1h30m", "1 day 02:00:00" or "P7D",
// or an empty string.
std::string_view FindLeadingDuration(std::string_view text) {
  const auto skip_characters = [&](std::string_view characters, size_t index) {
    return std::min(text.find_first_not_of(characters, index), text.size());
  };
  size_t size = 0;
  if (text.starts_with('P')) {
    size = skip_characters("0123456789.YMWDTHS", 1);
    if (!absl::ascii_isalpha(text[size - 1])) return {};
  }
  for (size_t start = 0; start < text.size() && absl::ascii_isdigit(text[start]);
       start = skip_characters(" ", size)) {
    const size_t number_end = skip_characters("0123456789.:", start);
    const std::string_view suffix = text.substr(skip_characters(" ", number_end));
    const std::string_view unit(suffix.begin(), std::ranges::find_if_not(suffix, absl::ascii_isalpha));
    if (IsDurationUnit(unit)) {
      size = unit.end() - text.begin();
    } else if (std::ranges::count(text.substr(start, number_end - start), ':') == 2) {
      size = number_end;
    } else {
      break;
    }
  }
  text = text.substr(0, size);
  return text.find_first_of("123456789") == std::string_view::npos ? "" : text;
}

// Is stricter than HasDigit, for syntax that also holds tags such as "35mm" and scores such as 0.9.
bool StartsWithTimeOrDuration(std::string_view text) {
  text = SkipPadding(text);
  if (StartsWithWeekdayDate(text)) return true;
  if (text.starts_with("Timedelta(")) return text.find_first_of("123456789") < text.find(')');
  if (text.starts_with("np.")) text = SkipPadding(text.substr(text.find('(') + 1));
  text = StripTrailingPadding(text.substr(0, text.find_first_of("\"',)]}")));
  double number = 0;
  const std::string_view unit(std::from_chars(text.begin(), text.end(), number).ptr, text.end());
  if (number >= 1 && (unit.empty() || IsDurationUnit(unit))) return true;
  return (!text.empty() && FindLeadingDuration(text) == text) || ResemblesTimeValue(text) ||
         text.starts_with("datetime.") || text.starts_with("Timestamp(");
}

// Returns KEY if the text around a colon is {"key": "KEY", "value": TIME}, in either order of the fields.
std::string_view FindEntryKey(std::string_view before, std::string_view after) {
  after = SkipPadding(after);
  const std::string_view key = after.substr(0, after.find_first_of(kQuotes));
  after.remove_prefix(key.size());
  for (const std::string_view fields :
       {after.substr(0, after.find('}')), before.substr(before.rfind('{') + 1)}) {
    for (size_t colon = fields.find(':'); colon != std::string_view::npos;
         colon = fields.find(':', colon + 1)) {
      if (absl::EndsWithIgnoreCase(std::string(StripTrailingPadding(fields.substr(0, colon))), "value") &&
          StartsWithTimeOrDuration(fields.substr(colon + 1)))
        return key;
    }
  }
  return {};
}

// Returns the key of the field that `separator` divides, or an empty string if its value cannot be a time.
std::string_view FindTimeKey(std::string_view before, char separator, std::string_view after) {
  const std::string_view prefix = StripTrailingPadding(before);
  const bool is_quoted = before.find_first_of(kQuotes, prefix.size()) != std::string_view::npos;
  if (!is_quoted && separator != '=') return {};
  const std::string_view key = prefix.substr(prefix.find_last_of(is_quoted ? kQuotes : "\"'{, ") + 1);
  std::string_view context = StripTrailingPadding(prefix.substr(0, prefix.size() - key.size()));
  if (separator == ':') {
    if (key == "key" || key == "Key" || key == "name" || key == "Name") return FindEntryKey(before, after);
    return HasDigit(after) || HasNestedNumber(after) ? key : "";
  }
  if (separator == ',') {
    // Only a pair within a list is a map entry.
    if (!context.ends_with('[') && !context.ends_with('(')) return {};
    context = StripTrailingPadding(context.substr(0, context.size() - 1));
    if (!context.ends_with('[') && !context.ends_with(',')) return {};
  } else if (after.starts_with('>')) {
    after.remove_prefix(1);
  } else if ((!context.ends_with('{') && !context.ends_with(',')) ||
             key.find_first_of("?&/") != std::string_view::npos) {
    return {};  // It is prose, or a parameter of a URL.
  }
  return StartsWithTimeOrDuration(after) ? key : "";
}

bool IsKeyCharacter(char character) {
  return absl::ascii_isalnum(character) || character == '_' || character == '-';
}

bool IsPathCharacter(char character) { return IsKeyCharacter(character) || character == '.'; }

// Returns whether the last component of `key` is spelled as no word of prose is.
bool IsIdentifier(std::string_view key) {
  key.remove_prefix(key.rfind('.') + 1);
  return absl::EqualsIgnoreCase(std::string(key), "ttl") || key.find('_') != std::string_view::npos ||
         std::any_of(std::ranges::find_if(key, absl::ascii_islower), key.end(), absl::ascii_isupper);
}

// Returns whether a key after `context` starts a field. In prose, a word precedes the key.
bool IsFieldStart(std::string_view context, bool has_quoted_assignment) {
  constexpr std::string_view kFieldStarts = "[({,;&|\n";
  const std::string_view prefix = context.substr(0, context.find_last_not_of(" \t") + 1);
  // Only indentation and the dashes of YAML sequences precede the first key of a line.
  const size_t last_index = prefix.find_last_not_of("- \t");
  if (last_index == std::string_view::npos || prefix[last_index] == '\n') return true;
  // The previous value may have spaces if it is quoted. An XML namespace may follow it.
  const std::string_view previous_field =
      prefix.ends_with(':') ? prefix.substr(0, prefix.rfind(' ')) : prefix;
  return kFieldStarts.find(prefix.back()) != std::string_view::npos ||
         prefix.find_first_of("=<", previous_field.rfind(' ') + 1) != std::string_view::npos ||
         (has_quoted_assignment && (previous_field.ends_with('"') || previous_field.ends_with('\'')));
}

// Returns whether `before` ends with a key that a delimiter separates from a URL.
bool EndsWithKeyAfterUrl(std::string_view before) {
  while (!before.empty() && IsPathCharacter(before.back())) before.remove_suffix(1);
  return before.ends_with(',') || before.ends_with('|') ||
         (before.ends_with(';') && !before.ends_with("&amp;") && !before.ends_with("&#38;") &&
          !before.ends_with("&#x26;"));
}

// Is FindTimeKey for <KEY>1, KEY=1 and KEY: 1, which need no enclosing brackets and so must be told from
// prose. `has_quoted_assignment` says whether NAME="VALUE" occurs earlier in the text.
std::string_view FindBareTimeKey(std::string_view before, char separator, std::string_view after,
                                 bool has_quoted_assignment) {
  constexpr std::string_view kFieldEnds = "\"',)]}<;&|\r\n";
  after = SkipPadding(after);
  const std::string_view value =
      after.substr(0, std::min(after.find_first_of(kFieldEnds), after.find_first_of(" \t")));
  const size_t value_size = std::max(value.size(), FindLeadingDuration(after).size());
  if (value.empty() || (!absl::ascii_isdigit(value.front()) && value.front() != 'P') ||
      !StartsWithTimeOrDuration(after.substr(0, value_size)))
    return {};
  if (separator == '>' && !before.ends_with('=') && !before.ends_with('-')) {
    const size_t tag_start = before.find_last_of("<>");
    if (tag_start == std::string_view::npos || before[tag_start] != '<') return {};
    const std::string_view tag = before.substr(tag_start + 1);
    return tag.substr(0, tag.find_first_of("/ \t\r\n"));
  }
  if (separator == '>') before.remove_suffix(1);
  before = StripTrailingPadding(before);
  const std::string_view context(before.begin(),
                                 std::find_if_not(before.rbegin(), before.rend(), IsPathCharacter).base());
  const std::string_view key = before.substr(context.size());
  const std::string_view last_component = key.substr(key.rfind('.') + 1);
  if (last_component.empty() || !absl::ascii_isalpha(last_component.front())) return {};
  // In prose, a word follows the value. Elsewhere, only another field or a comment does.
  std::string_view suffix = after.substr(value_size);
  suffix = SkipPadding(suffix.substr(0, suffix.find_first_of(kFieldEnds)));
  const bool ends_field = suffix.empty() || suffix.starts_with("# ") || suffix.find('=') < suffix.find(' ') ||
                          ResemblesTimeValue(value);
  const bool is_field = IsIdentifier(key) ||
                        ((separator != ':' || absl::ascii_islower(key.front())) && ResemblesTimeValue(value));
  return IsFieldStart(context, has_quoted_assignment) && ends_field && is_field ? key : "";
}

}  // namespace

// A JSON parser would reject the text of a Python dict, and text that still has the escapes of its CSV file.
// A field is therefore recognized by its separator: {"KEY": 1}, [("KEY", 1)], {KEY=1} or hstore's "KEY"=>"1".
void VisitTimeKeys(std::string_view text, absl::FunctionRef<void(std::string_view)> visit_key) {
  std::string unescaped_text;
  if (text.find('\\') != std::string_view::npos) {
    unescaped_text = absl::StrReplaceAll(std::string(text), {{"\\n", "\n"},
                                                             {"\\r", " "},
                                                             {"\\t", " "},
                                                             {"\\u0022", "\""},
                                                             {"\\u0026", "&"},
                                                             {"\\u0027", "'"},
                                                             {"\\u003c", "<"},
                                                             {"\\u003e", ">"},
                                                             {"\\", ""}});
    text = unescaped_text;
  }
  text = SkipPadding(text);
  const bool is_container =
      text.starts_with('{') || text.starts_with('[') || text.find("\"=>") != std::string_view::npos;
  const size_t object_start = text.find('{');
  bool is_in_url = false;  // A signed URL has an expire time of its own among its parameters.
  bool has_quoted_assignment = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char separator = text[index];
    if (separator == '?' || (separator == '/' && (index == 0 || text[index - 1] == '/'))) is_in_url = true;
    if (absl::ascii_isspace(separator) || separator == '"' || separator == '<') is_in_url = false;
    if (separator != ',' && separator != '=' && separator != ':' && separator != '>') continue;
    const size_t prefix_size = std::min(index, kMaxFieldBytes);
    const std::string_view before = text.substr(index - prefix_size, prefix_size);
    const std::string_view after = text.substr(index + 1, kMaxFieldBytes);
    std::string_view key;
    if (is_container && separator != '>' && (separator != ':' || index >= object_start))
      key = FindTimeKey(before, separator, after);
    if (key.empty() && separator != ',' && (!is_in_url || EndsWithKeyAfterUrl(before)))
      key = FindBareTimeKey(before, separator, after, has_quoted_assignment);
    has_quoted_assignment |= separator == '=' && (after.starts_with('"') || after.starts_with('\''));
    if (!key.empty()) visit_key(key);
  }
}

}  // namespace snapknn::transfer
