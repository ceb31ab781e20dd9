#include "tools/formats/json_array.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"
#include "tools/formats/field_text.h"

namespace snapknn::formats {
namespace {

// Returns the size of the object at the start of `text`, or 0 if `text` ends within it.
size_t MeasureObject(std::string_view text) {
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (character == '\\') ++index;
    } else if (character == '{') {
      ++depth;
    } else if (character == '}' && --depth == 0) {
      return index + 1;
    }
  }
  return 0;
}

}  // namespace

bool IsJsonArray(const std::filesystem::path& path) {
  const LineBlock block = LineReader(path).ReadBytes(4096);
  const size_t index = block.text.find_first_not_of(fmt::format(" \t\r\n{}", kByteOrderMark));
  return index != std::string_view::npos && block.text[index] == '[';
}

JsonObjects JsonArrayReader::ReadObjects(size_t min_size) {
  const auto create_error = [&](std::string_view problem) {
    return Error(ErrorCode::kInvalid, "{}: row {}: invalid JSON array: {}", path_.string(), row_count_,
                 problem);
  };
  JsonObjects result{.first_row = row_count_};
  std::string_view& text = unread_.text;
  while (result.objects.empty()) {
    // Doubling the text of a long object bounds the time of scanning it again.
    if (!unread_.AppendBlock(file_.ReadBytes(std::max({min_size, text.size(), kByteOrderMark.size()})))) {
      if (text.empty() && expected_characters_ == "[") break;
      throw create_error("the file ends within the array, so it may be truncated");
    }
    if (expected_characters_ == "[" && text.starts_with(kByteOrderMark))
      text.remove_prefix(kByteOrderMark.size());
    for (size_t size = 0; !text.empty(); text.remove_prefix(size)) {
      const char character = text.front();
      size = character == '{' ? MeasureObject(text) : 1;
      if (absl::ascii_isspace(character)) continue;
      if (expected_characters_.find(character) == std::string_view::npos) {
        throw create_error(fmt::format(
            "expected one of {} before {}; each element must be an object with an ID and a vector",
            QuoteText(expected_characters_), QuoteText(text)));
      }
      if (size == 0) break;
      if (character == '{') {
        result.objects.push_back(text.substr(0, size));
        ++row_count_;
        expected_characters_ = ",]";
      } else {
        expected_characters_ = character == ']' ? "[" : "{]";
      }
    }
    if (text.size() > kMaxLineBytes)
      throw create_error(fmt::format("the object does not end within {} MiB", kMaxLineBytes >> 20));
  }
  result.owner = unread_.owner;
  return result;
}

}  // namespace snapknn::formats
