#include "tools/import/backup_copies.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>
#include <regex>
#include <set>
#include <string>

#include "base/error.h"

namespace snapknn::transfer {
namespace {

namespace fs = std::filesystem;

// Returns the absolute path without a trailing separator.
fs::path NormalizePath(const fs::path& path) {
  return (absolute(path) / "").lexically_normal().parent_path();
}

constexpr char kDataExtensions[] = "[ct]sv|jsonl?|ndjson|parquet|npy|fvecs|fbin";
constexpr char kMarkerWords[] = "bak|bkp|backup|orig|original|old|prev|copy";

std::string RemoveFormatExtensions(const fs::path& name) {
  static const std::regex kExtension(fmt::format("[.]({})$", kDataExtensions), std::regex::icase);
  return RemoveCodecExtension(std::regex_replace(RemoveCodecExtension(name).string(), kExtension, ""));
}

// Returns the names of which `name` may denote a backup copy. A name without format extensions matches any.
std::set<std::string> ListOriginalNames(const std::string& name) {
  static const std::regex kBackupMarker(
      fmt::format(R"(^#|#$|^copy of |([.]~\d+)?~$|[._ (-]+({})[\d_ ()-]*(?=[.]|$))", kMarkerWords),
      std::regex::icase);
  static const std::regex kDataExtension(fmt::format("[.]({})(?=[^a-z0-9])", kDataExtensions),
                                         std::regex::icase);
  // In a partition such as brand=a_original, an ordinary word after a letter belongs to the value.
  static const std::regex kPartition(R"(\w+=[^.~]*[a-z][_ -](original|old|prev)[\d_ -]*)", std::regex::icase);
  if (std::regex_match(name, kPartition)) return {};
  std::set<std::string> names;
  if (std::smatch match; std::regex_search(name, match, kBackupMarker))
    names = {RemoveFormatExtensions(std::regex_replace(name, kBackupMarker, "")),
             RemoveFormatExtensions(match.prefix().str())};
  // Any suffix after a complete file name denotes a copy, as in items.csv.20270108 or items.csv.gz.
  if (std::smatch match; std::regex_search(name, match, kDataExtension)) {
    for (size_t size = match.position() + match.length(); size < name.size(); ++size) {
      if (!absl::ascii_isalnum(name[size])) names.insert(name.substr(0, size));
    }
  }
  names.erase("");
  return names;
}

// The same for a marker at the start of `name`, or with any text after it.
std::set<std::string> ListPossibleOriginalNames(const std::string& name) {
  static const std::regex kMarker(
      fmt::format(R"((^|[._ (-]+)(copy[_ -]of|previous|{})(?![a-z])[\d._ ()-]*)", kMarkerWords),
      std::regex::icase);
  if (name.find('=') != std::string::npos) return {};
  std::set<std::string> names;
  auto flags = std::regex_constants::match_default;
  std::smatch match;
  for (auto start = name.begin(); std::regex_search(start, name.end(), match, kMarker, flags);
       start = match[2].second) {
    flags = std::regex_constants::match_not_bol;
    if (match[0].first != name.begin()) {
      names.insert(RemoveFormatExtensions(std::string(name.begin(), match[0].first)));
      continue;
    }
    // Digits after a leading marker may belong to the original's name, as in old_2027-01-08.csv.
    for (auto offset = match.position(2) + match.length(2); offset <= match.length(); ++offset)
      names.insert(RemoveFormatExtensions(name.substr(offset)));
  }
  return names;
}

std::optional<Error> FindBackupCopy(const PathList& arguments, const PathList& files,
                                    bool uses_ambiguous_markers) {
  std::set<fs::path> argument_paths;
  for (const fs::path& argument : arguments) argument_paths.insert(NormalizePath(argument));
  // Maps each file, and each directory up to its argument, to the index of its last file.
  std::map<fs::path, size_t> last_indices;
  for (size_t index = 0; index < files.size(); ++index) {
    for (fs::path path = NormalizePath(files[index]); path.has_filename(); path = path.parent_path()) {
      last_indices[path] = index;
      if (argument_paths.contains(path)) break;
    }
  }
  std::map<fs::path, fs::path> originals;
  for (const auto& [path, index] : last_indices) {
    originals.try_emplace(path, path);
    originals.try_emplace(path.parent_path() / RemoveFormatExtensions(path.filename()), path);
  }
  for (const auto& [path, index] : last_indices) {
    const auto list_names = uses_ambiguous_markers ? ListPossibleOriginalNames : ListOriginalNames;
    for (const std::string& name : list_names(path.filename())) {
      const auto original = originals.find(path.parent_path() / name);
      if (original == originals.end() || original->second == path) continue;
      if ((uses_ambiguous_markers || argument_paths.contains(path)) &&
          index < last_indices.at(original->second))
        continue;
      return Error(
          ErrorCode::kInvalid,
          "{} looks like a backup copy of {}; its rows may be stale, so move it out of the input, or "
          "list it before the original on the command line",
          path.string(), original->second.string());
    }
  }
  return std::nullopt;
}

}  // namespace

void CheckNoBackupCopies(const PathList& arguments, const PathList& files) {
  if (const auto error = FindBackupCopy(arguments, files, /*uses_ambiguous_markers=*/false))
    throw Error(*error);
}

std::optional<Error> FindPossibleBackupCopy(const PathList& arguments, const PathList& files) {
  return FindBackupCopy(arguments, files, /*uses_ambiguous_markers=*/true);
}

}  // namespace snapknn::transfer
