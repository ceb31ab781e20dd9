#include "cli/list_text.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>

#include "tools/formats/field_text.h"

namespace snapknn::cli {
namespace {

// A formatted number. A lookup prints up to 2.5 million of them, so they avoid the heap.
class NumberText {
 public:
  explicit NumberText(std::string_view text) : size_(text.copy(characters_.data(), characters_.size())) {}
  explicit NumberText(const fmt::format_int& digits)
      : NumberText(std::string_view(digits.data(), digits.size())) {}
  explicit NumberText(double score)
      : size_(fmt::format_to(characters_.data(), FMT_COMPILE("{}"), score) - characters_.data()) {}

  std::string_view GetText() const { return {characters_.data(), size_}; }

 private:
  std::array<char, 32> characters_;
  size_t size_;
};

void AppendTable(std::string& text, const std::optional<client::UserList>& list, ListStyle style) {
  if (!list || list->item_ids.empty()) {
    text += list ? ": no items\n" : ": not in this snapshot\n";
    return;
  }
  constexpr size_t kColumnCount = 3;
  constexpr size_t kColumnGap = 2;
  std::vector<std::array<NumberText, kColumnCount>> rows;
  rows.reserve(list->item_ids.size() + 1);
  rows.push_back({NumberText("RANK"), NumberText("ITEM"), NumberText("SCORE")});
  for (size_t index = 0; index < list->item_ids.size(); ++index) {
    rows.push_back({NumberText(fmt::format_int(index + 1)),
                    NumberText(formats::FormatId(list->item_ids[index], style.has_signed_ids)),
                    NumberText(list->scores[index])});
  }
  std::array<size_t, kColumnCount> column_ends{};
  for (size_t column = 0; column < kColumnCount; ++column) {
    for (const auto& row : rows)
      column_ends[column] = std::max(column_ends[column], row[column].GetText().size());
    if (column > 0) column_ends[column] += column_ends[column - 1] + kColumnGap;
  }
  text += ":\n";
  for (const auto& row : rows) {
    const size_t line_start = text.size();
    text.append(column_ends.back(), ' ').push_back('\n');
    for (size_t column = 0; column < kColumnCount; ++column) {
      std::ranges::copy_backward(row[column].GetText(), &text[line_start + column_ends[column]]);
    }
  }
}

// Appends the last two members of a JSON object, and closes it.
void AppendJsonMembers(std::string& text, const std::optional<client::UserList>& list, ListStyle style) {
  if (!list) {
    text += R"("item_ids":null,"scores":null})";
    return;
  }
  text += R"("item_ids":[)";
  for (size_t index = 0; index < list->item_ids.size(); ++index) {
    text.append(index > 0 ? ",\"" : "\"")
        .append(formats::FormatId(list->item_ids[index], style.has_signed_ids).c_str())
        .push_back('"');
  }
  text += R"(],"scores":[)";
  for (size_t index = 0; index < list->scores.size(); ++index) {
    const NumberText score(list->scores[index]);
    text.append(index > 0 ? "," : "").append(score.GetText());
    // Without a fraction or an exponent, a parser may return an integer, and lose the sign of -0.
    if (score.GetText().find_first_of(".e") == std::string_view::npos) text += ".0";
  }
  text += "]}";
}

}  // namespace

std::string FormatLookup(std::span<const uint64_t> user_ids, const client::NeighborLists& result,
                         ListStyle style) {
  std::string text = style.is_json ? fmt::format(R"({{"snapshot":{},"users":[)", result.snapshot)
                                   : fmt::format("snapshot {}\n", result.snapshot);
  for (size_t index = 0; index < user_ids.size(); ++index) {
    const fmt::format_int user_id = formats::FormatId(user_ids[index], style.has_signed_ids);
    if (style.is_json) {
      text += fmt::format(R"({}{{"user_id":"{}",)", index > 0 ? "," : "", user_id.c_str());
      AppendJsonMembers(text, result.lists[index], style);
    } else {
      text.append("user ").append(user_id.c_str());
      AppendTable(text, result.lists[index], style);
    }
  }
  if (style.is_json) text += "]}\n";
  return text;
}

std::string FormatSearch(const client::SearchResult& result, ListStyle style) {
  std::string text = style.is_json ? fmt::format(R"({{"snapshot":{},)", result.snapshot)
                                   : fmt::format("snapshot {}\nquery", result.snapshot);
  style.is_json ? AppendJsonMembers(text, result.list, style) : AppendTable(text, result.list, style);
  return style.is_json ? text + '\n' : text;
}

}  // namespace snapknn::cli
