#include "tools/import/input_files.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>
#include <map>
#include <regex>
#include <set>
#include <string>
#include <utility>

#include "base/error.h"
#include "tools/formats/file_format.h"
#include "tools/formats/mapped_file.h"
#include "tools/import/transaction_logs.h"

namespace snapknn::transfer {
namespace {

namespace fs = std::filesystem;

// The words and numbers of a path. Numbers are padded with zeros, so that they compare by value.
using NameKey = std::vector<std::string>;

bool IsNumber(const std::string& token) { return absl::ascii_isdigit(token.front()); }

NameKey SplitName(std::string_view name) {
  constexpr size_t kNumberWidth = 20;
  NameKey key;
  for (const char* start = name.begin(); start != name.end();) {
    const bool is_number = absl::ascii_isdigit(*start);
    const char* const end = std::find_if(start, name.end(), [&](char character) {
      return absl::ascii_ispunct(character) || absl::ascii_isspace(character) ||
             absl::ascii_isdigit(character) != is_number;
    });
    if (end != start)
      key.push_back(fmt::format("{:0>{}}", std::string_view(start, end), is_number ? kNumberWidth : 0));
    start = std::max(end, start + 1);
  }
  return key;
}

bool IsMarkerFile(const fs::path& path) {
  static const std::regex kMarkerName(
      R"(_SUCCESS|_(common_)?metadata|.*[.]crc|.*_[$]folder[$]|[.](DS_Store|gitignore|gitattributes))");
  constexpr std::string_view kAppleDoubleMagicNumber("\0\5\26\7", 4);
  const std::string name = path.filename();
  if (std::regex_match(name, kMarkerName) || IsTransactionMarker(name)) return true;
  if ((!name.starts_with('.') && !name.starts_with('_')) || !is_regular_file(path)) return false;
  if (!path.has_extension() && fs::is_empty(path)) return true;
  return name.starts_with("._") && formats::MappedFile(path).GetBytes().starts_with(kAppleDoubleMagicNumber);
}

// File systems and tools keep their own data, or deleted and earlier versions of files, in these directories.
bool IsSystemDirectory(const fs::path& path) {
  static const std::regex kName(R"(lost[+]found|[.](git|ipynb_checkpoints|snapshot|zfs|Trash(es|-\d+)?))");
  return std::regex_match(path.filename().native(), kName) || path.native().ends_with("/.cache/huggingface");
}

using SortKey = std::vector<std::pair<NameKey, std::string>>;

// Compares paths by component and without extensions, so that a name precedes every name that extends it.
SortKey ComputeSortKey(fs::path path) {
  path = RemoveCodecExtension(path);
  if (std::ranges::none_of(path.extension().native(), absl::ascii_isdigit)) path.replace_extension();
  path = RemoveCodecExtension(path);
  SortKey key;
  for (const fs::path& component : path) key.emplace_back(SplitName(component.native()), component);
  return key;
}

using SortedFiles = std::set<std::pair<SortKey, fs::path>>;

// The errors of recursive_directory_iterator would not name the subdirectory that cannot be read.
void CollectPartFiles(const fs::path& directory, SortedFiles& files, PathList& skipped_paths) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const fs::path& path = entry.path();
    if (!entry.is_directory()) {
      if (!IsMarkerFile(path)) files.emplace(ComputeSortKey(path), path);
    } else if (IsSystemDirectory(path)) {
      skipped_paths.push_back(path);
    } else {
      CheckIsNoStagingDirectory(path);
      CollectPartFiles(path, files, skipped_paths);
    }
  }
  if (error)
    throw Error(ErrorCode::kInvalid, "{}: cannot list the directory: {}", directory.string(),
                error.message());
}

PathList ListPartFiles(const fs::path& directory, PathList& skipped_paths) {
  SortedFiles sorted_files;
  CollectPartFiles(directory, sorted_files, skipped_paths);
  if (sorted_files.empty())
    throw Error(ErrorCode::kInvalid, "{}: the directory has no part files", directory.string());
  PathList files;
  for (const auto& [key, path] : sorted_files) files.push_back(path);
  return files;
}

// The unit in which names are compared. Numbers are whole in each.
enum class TokenKind : uint8_t { kWords, kLetters, kNumbers };

NameKey SplitStem(fs::path path, TokenKind kind) {
  NameKey key;
  for (const std::string& token : SplitName(path.replace_extension().native())) {
    if (IsNumber(token) || kind == TokenKind::kWords) {
      key.push_back(token);
    } else if (kind == TokenKind::kLetters) {
      for (const char letter : token) key.emplace_back(1, absl::ascii_tolower(letter));
    }
  }
  return key;
}

// Returns the key of each path, without its extension and the first and last tokens that all paths share.
std::vector<NameKey> ExtractVaryingTokens(const PathList& paths, TokenKind kind) {
  std::vector<NameKey> keys;
  for (const fs::path& path : paths) keys.push_back(SplitStem(path, kind));
  // Each pass removes the common suffix and reverses the keys.
  for (int pass = 0; pass < 2; ++pass) {
    while (std::ranges::all_of(
        keys, [&](const NameKey& key) { return !key.empty() && key.back() == keys[0].back(); })) {
      for (NameKey& key : keys) key.pop_back();
    }
    for (NameKey& key : keys) std::ranges::reverse(key);
  }
  return keys;
}

// Returns the companion of each vector file that has one with the same key, and an empty path for the others.
PathList MatchKeys(const std::vector<NameKey>& vector_keys, const std::vector<NameKey>& companion_keys,
                   const PathList& companion_files) {
  std::map<NameKey, PathList> candidates;
  for (size_t index = 0; index < companion_keys.size(); ++index)
    candidates[companion_keys[index]].push_back(companion_files[index]);
  PathList matches;
  for (const NameKey& key : vector_keys) {
    const PathList files = std::exchange(candidates[key], {});
    matches.push_back(files.size() == 1 ? files[0] : fs::path());
  }
  return matches;
}

// Maps each word, and each word with the number after it, to the indices of the paths that have it. Omits
// those that all paths have.
std::map<std::string, std::set<size_t>> IndexVaryingLabels(const PathList& paths) {
  static const std::regex kCaseChange("([a-z])([A-Z])");
  std::map<std::string, std::set<size_t>> indices;
  for (size_t index = 0; index < paths.size(); ++index) {
    std::string word;
    for (const std::string& token :
         SplitStem(std::regex_replace(paths[index].native(), kCaseChange, "$1_$2"), TokenKind::kWords)) {
      if (!IsNumber(token)) {
        word = absl::AsciiStrToLower(token);
        indices[word].insert(index);
      } else if (!word.empty()) {
        indices[std::exchange(word, {}) + token].insert(index);
      }
    }
  }
  std::erase_if(indices, [&](const auto& entry) { return entry.second.size() == paths.size(); });
  return indices;
}

[[noreturn]] void ThrowLabelMismatch(std::string_view flag, const fs::path& vector_file) {
  throw Error(ErrorCode::kInvalid,
              "the names do not show which {} file belongs to {}; give the files of each pair the same words "
              "and numbers, in the same order",
              flag, vector_file.string());
}

// Throws if a label that varies in both lists is in only one file of a pair.
void CheckLabelsAgree(const PathList& vector_files, const PathList& matches, std::string_view flag) {
  const auto companion_labels = IndexVaryingLabels(matches);
  for (const auto& [label, indices] : IndexVaryingLabels(vector_files)) {
    const auto entry = companion_labels.find(label);
    if (entry == companion_labels.end() || entry->second == indices) continue;
    ThrowLabelMismatch(flag, vector_files[*indices.begin()]);
  }
}

// The numbers at one position of several paths.
struct NumberColumn {
  std::string label;  // It is the lower-case token before the number in the first path that has it.
  NameKey values;
};

std::vector<NumberColumn> ListVaryingNumbers(const PathList& paths) {
  std::vector<NumberColumn> columns;
  for (const fs::path& path : paths) {
    size_t index = 0;
    std::string label;
    for (const std::string& token : SplitStem(path, TokenKind::kWords)) {
      if (IsNumber(token)) {
        if (index == columns.size()) columns.push_back({.label = label});
        columns[index++].values.push_back(token);
      }
      label = absl::AsciiStrToLower(token);
    }
  }
  std::erase_if(columns, [](const NumberColumn& column) {
    return std::ranges::adjacent_find(column.values, std::not_equal_to()) == column.values.end();
  });
  return columns;
}

bool IsAbbreviation(const std::string& left, const std::string& right) {
  const auto [prefix, label] = std::minmax(left, right);
  return !prefix.empty() && label.starts_with(prefix);
}

bool MayBeSwapped(const NumberColumn& first, const NumberColumn& second) {
  return first.values != second.values && std::ranges::is_permutation(first.values, second.values);
}

// Returns whether `label` says what a number counts, as "day" does, and not what the file contains.
bool DescribesNumber(const std::string& label) {
  static const std::regex kContents(
      "|[0-9]+|[vxy]|(vec|emb|feat|item|user|data|key|label|ind|exp|time|ttl).*|.*id[sx]?");
  return !std::regex_match(label, kContents);
}

// Throws if a number that may be swapped with another has different meanings in the two lists.
void CheckNumberLabels(const PathList& vector_files, const PathList& matches, std::string_view flag) {
  const std::vector<NumberColumn> vectors = ListVaryingNumbers(vector_files);
  const std::vector<NumberColumn> companions = ListVaryingNumbers(matches);
  const auto have_labels = [&](size_t index, bool are_related) {
    const std::string& label = vectors[index].label;
    return DescribesNumber(label) && DescribesNumber(companions[index].label) &&
           IsAbbreviation(label, companions[index].label) == are_related;
  };
  const size_t count = std::min(vectors.size(), companions.size());
  for (size_t first = 0; first < count; ++first) {
    for (size_t second = 0; second < count; ++second) {
      if (have_labels(first, /*are_related=*/false) && !have_labels(second, /*are_related=*/true) &&
          MayBeSwapped(vectors[first], vectors[second]))
        ThrowLabelMismatch(flag, vector_files[0]);
    }
  }
}

// Two numbers that take the same values also match if one list has them in the other order. Throws unless
// their labels, which may be abbreviated, show that the order is the same.
void CheckNumberOrder(const PathList& vector_files, const PathList& matches, std::string_view flag) {
  const std::vector<NumberColumn> vectors = ListVaryingNumbers(vector_files);
  const std::vector<NumberColumn> companions = ListVaryingNumbers(matches);
  const auto score_labels = [&](size_t vector_index, size_t companion_index) {
    return IsAbbreviation(vectors[vector_index].label, companions[companion_index].label) ? 1 : 0;
  };
  for (size_t second = 1; second < std::min(vectors.size(), companions.size()); ++second) {
    for (size_t first = 0; first < second; ++first) {
      if (score_labels(first, first) + score_labels(second, second) >
              score_labels(first, second) + score_labels(second, first) ||
          !MayBeSwapped(vectors[first], vectors[second]))
        continue;
      ThrowLabelMismatch(flag, vector_files[0]);
    }
  }
}

// Returns whether `left` follows `right` in the C locale, in locales that ignore case, and by numeric value.
// Locales disagree about characters other than ASCII letters and digits.
bool IsDescendingInEveryLocale(const fs::path& left, const fs::path& right) {
  const auto [left_end, right_end] = std::ranges::mismatch(left.native(), right.native());
  return left_end != left.native().end() && right_end != right.native().end() &&
         absl::ascii_isalnum(*left_end) && absl::ascii_isalnum(*right_end) && *left_end > *right_end &&
         absl::ascii_tolower(*left_end) > absl::ascii_tolower(*right_end) &&
         SplitName(left.native()) > SplitName(right.native());
}

// Returns whether two consecutive pairs may owe their order to a glob in each list.
bool MayBeOrderedByGlobs(const PathList& left, const PathList& right) {
  for (size_t index = 1; index < left.size(); ++index) {
    if (!IsDescendingInEveryLocale(left[index - 1], left[index]) &&
        !IsDescendingInEveryLocale(right[index - 1], right[index]))
      return true;
  }
  return false;
}

}  // namespace

fs::path RemoveCodecExtension(fs::path path) {
  static const std::regex kParquetCodec("[.](snappy|sz|lz4(_?raw|_?hadoop)?|lzo|brotli|uncompressed)",
                                        std::regex::icase);
  // Before the format's extension, "br" may be a country.
  if (formats::HasCompressionExtension(path) || path.native().ends_with(".parquet.br") ||
      std::regex_match(path.extension().string(), kParquetCodec))
    path.replace_extension();
  return path;
}

PathList ExpandDirectories(const PathList& paths, PathList& skipped_paths) {
  PathList files;
  for (const fs::path& path : paths) {
    if (!is_directory(path)) {
      if (!IsMarkerFile(path)) files.push_back(path);
    } else if (paths.size() > 1 && IsSystemDirectory(path)) {  // A glob may have supplied it.
      skipped_paths.push_back(path);
    } else {
      std::ranges::move(ListPartFiles(path, skipped_paths), std::back_inserter(files));
    }
  }
  if (files.empty() && !paths.empty())
    throw Error(ErrorCode::kInvalid, "{} is a marker file without rows", paths[0].string());
  CheckFilesAreCommitted(files);
  return files;
}

PathList PairFiles(const PathList& vector_files, const PathList& companion_files, std::string_view flag,
                   bool has_given_order) {
  const auto match_tokens = [&](TokenKind kind) {
    return MatchKeys(ExtractVaryingTokens(vector_files, kind), ExtractVaryingTokens(companion_files, kind),
                     companion_files);
  };
  const PathList name_matches = match_tokens(TokenKind::kWords);
  if (std::ranges::none_of(name_matches, &fs::path::empty)) {
    CheckNumberLabels(vector_files, name_matches, flag);
    return name_matches;
  }
  const PathList number_matches = match_tokens(TokenKind::kNumbers);
  for (const PathList& matches : {match_tokens(TokenKind::kLetters), number_matches}) {
    if (std::ranges::any_of(matches, &fs::path::empty)) continue;
    CheckLabelsAgree(vector_files, matches, flag);
    CheckNumberLabels(vector_files, matches, flag);
    CheckNumberOrder(vector_files, matches, flag);
    return matches;
  }

  const auto vector_numbers = ExtractVaryingTokens(vector_files, TokenKind::kNumbers);
  const auto companion_numbers = ExtractVaryingTokens(companion_files, TokenKind::kNumbers);
  const auto is_unnumbered = [](const std::vector<NameKey>& numbers) {
    return std::ranges::all_of(numbers, &NameKey::empty);
  };
  const auto is_consistent_with_order = [](const fs::path& match, const fs::path& file) {
    return match.empty() || match == file;
  };
  if ((is_unnumbered(vector_numbers) || is_unnumbered(companion_numbers)) &&
      std::ranges::is_sorted(vector_numbers) && std::ranges::is_sorted(companion_numbers) &&
      std::ranges::equal(name_matches, companion_files, is_consistent_with_order)) {
    CheckLabelsAgree(vector_files, companion_files, flag);
    if (has_given_order && !MayBeOrderedByGlobs(vector_files, companion_files)) return companion_files;
    throw Error(ErrorCode::kInvalid,
                "the names do not show which {} file belongs to {}; give the files of each pair the same "
                "number, import each pair separately, or list the files in matching order, with the vector "
                "files in descending alphabetical order, which a directory or a glob cannot produce",
                flag, vector_files[0].string());
  }
  const size_t index = std::ranges::find_if(number_matches, &fs::path::empty) - number_matches.begin();
  throw Error(
      ErrorCode::kInvalid,
      "the names do not show which {} file belongs to {}; give the files of each pair the same number", flag,
      vector_files[index].string());
}

}  // namespace snapknn::transfer
