#include "tools/transfer/input_files.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/error.h"
#include "tools/transfer/transaction_logs.h"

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
      return absl::ascii_ispunct(character) || absl::ascii_isdigit(character) != is_number;
    });
    if (end != start)
      key.push_back(fmt::format("{:0>{}}", std::string_view(start, end), is_number ? kNumberWidth : 0));
    start = std::max(end, start + 1);
  }
  return key;
}

bool IsMarkerFile(const fs::path& path) {
  const std::string name = path.filename();
  return name == "_SUCCESS" || name == "_metadata" || name == "_common_metadata" ||
         name.starts_with("_committed_") || name.starts_with("_started_") || name.ends_with(".crc") ||
         name.ends_with("_$folder$");
}

PathList ListPartFiles(const fs::path& directory) {
  std::set<std::pair<NameKey, fs::path>> sorted_files;
  for (fs::recursive_directory_iterator entry(directory, fs::directory_options::follow_directory_symlink),
       end;
       entry != end; ++entry) {
    const fs::path& path = entry->path();
    // Spark hides the same names. A name with "=" is the directory of a partition.
    const std::string name = path.filename();
    if (name.starts_with('.') || (name.starts_with('_') && name.find('=') == std::string::npos) ||
        IsMarkerFile(path)) {
      entry.disable_recursion_pending();
    } else if (!entry->is_directory()) {
      sorted_files.emplace(SplitName(path.native()), path);
    }
  }
  if (sorted_files.empty())
    throw Error(ErrorCode::kInvalid, "{}: the directory has no part files", directory.string());
  PathList files;
  for (const auto& [key, path] : sorted_files) files.push_back(path);
  return files;
}

// Returns the key of each path, without its extension and the first and last tokens that all paths share.
std::vector<NameKey> ExtractVaryingTokens(const PathList& paths, bool keeps_only_numbers) {
  std::vector<NameKey> keys;
  for (fs::path path : paths) {
    keys.push_back(SplitName(path.replace_extension().native()));
    if (keeps_only_numbers) std::erase_if(keys.back(), std::not_fn(IsNumber));
  }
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

}  // namespace

PathList ExpandDirectories(const PathList& paths) {
  PathList files;
  for (const fs::path& path : paths) {
    if (is_directory(path)) {
      std::ranges::move(ListPartFiles(path), std::back_inserter(files));
    } else if (!IsMarkerFile(path)) {
      files.push_back(path);
    }
  }
  if (files.empty() && !paths.empty())
    throw Error(ErrorCode::kInvalid, "{} is a marker file without rows", paths[0].string());
  CheckFilesAreCommitted(files);
  return files;
}

PathList PairFiles(const PathList& vector_files, const PathList& companion_files, std::string_view flag) {
  const auto vector_numbers = ExtractVaryingTokens(vector_files, /*keeps_only_numbers=*/true);
  const auto companion_numbers = ExtractVaryingTokens(companion_files, /*keeps_only_numbers=*/true);
  const PathList name_matches =
      MatchKeys(ExtractVaryingTokens(vector_files, /*keeps_only_numbers=*/false),
                ExtractVaryingTokens(companion_files, /*keeps_only_numbers=*/false), companion_files);
  if (std::ranges::none_of(name_matches, &fs::path::empty)) return name_matches;
  const PathList number_matches = MatchKeys(vector_numbers, companion_numbers, companion_files);
  if (std::ranges::none_of(number_matches, &fs::path::empty)) return number_matches;

  const auto is_unnumbered = [](const std::vector<NameKey>& numbers) {
    return std::ranges::all_of(numbers, &NameKey::empty);
  };
  const auto is_consistent_with_order = [](const fs::path& match, const fs::path& file) {
    return match.empty() || match == file;
  };
  if ((is_unnumbered(vector_numbers) || is_unnumbered(companion_numbers)) &&
      std::ranges::is_sorted(vector_numbers) && std::ranges::is_sorted(companion_numbers) &&
      std::ranges::equal(name_matches, companion_files, is_consistent_with_order)) {
    return companion_files;
  }
  const size_t index = std::ranges::find_if(number_matches, &fs::path::empty) - number_matches.begin();
  throw Error(
      ErrorCode::kInvalid,
      "the names do not show which {} file belongs to {}; give the files of each pair the same number", flag,
      vector_files[index].string());
}

}  // namespace snapknn::transfer
