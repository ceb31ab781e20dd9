#include "tools/transfer/backup_copies.h"

#include <absl/strings/ascii.h>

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

// Returns the names of which `name` may denote a backup copy.
std::set<std::string> ListOriginalNames(const std::string& name) {
  static const std::regex kBackupMarker(
      R"(^#|#$|^copy of |([.]~\d+)?~$|[._ (-]+(bak|bkp|backup|orig|original|old|prev|copy)[\d_ ()-]*(?=[.]|$))",
      std::regex::icase);
  static const std::regex kDataExtension(R"([.]([ct]sv|jsonl?|ndjson|parquet|npy|fvecs|fbin)(?=[^a-z0-9]))",
                                         std::regex::icase);
  std::set<std::string> names = {std::regex_replace(name, kBackupMarker, "")};
  // Any suffix after a complete file name denotes a copy, as in items.csv.20270108 or items.csv.gz.
  if (std::smatch match; std::regex_search(name, match, kDataExtension)) {
    for (size_t size = match.position() + match.length(); size < name.size(); ++size) {
      if (!absl::ascii_isalnum(name[size])) names.insert(name.substr(0, size));
    }
  }
  names.erase(name);
  return names;
}

}  // namespace

void CheckNoBackupCopies(const PathList& arguments, const PathList& files) {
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
  for (const auto& [path, index] : last_indices) {
    for (const std::string& name : ListOriginalNames(path.filename())) {
      const auto original = last_indices.find(path.parent_path() / name);
      if (original == last_indices.end() || (argument_paths.contains(path) && index < original->second))
        continue;
      throw Error(ErrorCode::kInvalid,
                  "{} looks like a backup copy of {}; its rows may be stale, so move it out of the input, or "
                  "list it before the original on the command line",
                  path.string(), original->first.string());
    }
  }
}

}  // namespace snapknn::transfer
