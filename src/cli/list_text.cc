#include "cli/list_text.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>

#include "base/thread_pool.h"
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

void AppendUser(std::string& text, uint64_t user_id, const std::optional<client::UserList>& list,
                ListStyle style) {
  text.append(style.is_json ? R"({"user_id":")" : "user ")
      .append(formats::FormatId(user_id, style.has_signed_ids).c_str());
  style.is_json ? AppendJsonMembers(text.append("\","), list, style) : AppendTable(text, list, style);
}

}  // namespace

std::vector<std::string> FormatLookup(std::span<const uint64_t> user_ids, const client::NeighborLists& result,
                                      ListStyle style) {
  constexpr size_t kUsersPerPiece = 128;
  constexpr size_t kMaxThreadCount = 8;
  std::vector<std::string> pieces(user_ids.size() / kUsersPerPiece + 1);
  pieces.front() = style.is_json ? fmt::format(R"({{"snapshot":{},"users":[)", result.snapshot)
                                 : fmt::format("snapshot {}\n", result.snapshot);
  ThreadPool pool(std::min<size_t>({pieces.size(), CountUsableCores(), kMaxThreadCount}));
  pool.RunTasks(pieces.size(), [&](size_t piece_index) {
    std::string text = std::move(pieces[piece_index]);  // Adjacent pieces share a cache line.
    const size_t begin = piece_index * kUsersPerPiece;
    for (size_t index = begin; index < std::min(begin + kUsersPerPiece, user_ids.size()); ++index) {
      if (style.is_json && index > 0) text += ',';
      AppendUser(text, user_ids[index], result.lists[index], style);
    }
    pieces[piece_index] = std::move(text);
  });
  if (style.is_json) pieces.back() += "]}\n";
  return pieces;
}

std::string FormatSearch(const client::SearchResult& result, ListStyle style) {
  std::string text = style.is_json ? fmt::format(R"({{"snapshot":{},)", result.snapshot)
                                   : fmt::format("snapshot {}\nquery", result.snapshot);
  style.is_json ? AppendJsonMembers(text, result.list, style) : AppendTable(text, result.list, style);
  return style.is_json ? text + '\n' : text;
}

}  // namespace snapknn::cli
