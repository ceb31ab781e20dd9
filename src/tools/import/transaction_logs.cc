#include "tools/import/transaction_logs.h"

#include <boost/json.hpp>
#include <functional>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "tools/formats/mapped_file.h"

namespace snapknn::transfer {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

// The directories above a file may be unreadable.
std::vector<std::string> ListReadableNames(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error))
    names.push_back(entry.path().filename());
  return names;
}

std::optional<fs::path> FindTransactionLog(const fs::path& directory) {
  static const std::regex kIcebergPattern(R"(v?\d+([-.].*)?\.metadata\.json(\.gz)?)");
  for (const char* name : {"_delta_log", ".hoodie", "_spark_metadata"}) {
    if (std::error_code error; exists(directory / name, error)) return directory / name;
  }
  for (const std::string& name : ListReadableNames(directory / "metadata")) {
    if (std::regex_match(name, kIcebergPattern)) return directory / "metadata" / name;
  }
  return std::nullopt;
}

void CheckHasNoTransactionLog(const fs::path& file) {
  for (fs::path directory = file; directory.has_relative_path();) {
    directory = directory.parent_path();
    if (const auto log = FindTransactionLog(directory)) {
      throw Error(ErrorCode::kInvalid,
                  "{} may hold deleted or uncommitted rows, because {} is a transaction log of Delta Lake, "
                  "Hudi, Iceberg or Spark streaming; read the table with its own library, and write its rows "
                  "as plain Parquet outside {}",
                  file.string(), log->string(), directory.string());
    }
  }
}

bool IsStagingDirectory(const std::string& name) {
  return name == "_temporary" || name.starts_with(".spark-staging-") || name.starts_with(".hive-staging");
}

// A Spark job stages its output in the table's directory, which is above the partitions' directories.
// _SUCCESS proves nothing, because an appending job keeps that of the previous job.
void CheckJobIsFinished(const fs::path& file) {
  bool is_in_table = true;
  for (fs::path directory = file.parent_path(); directory.has_relative_path();
       directory = directory.parent_path()) {
    if (IsStagingDirectory(directory.filename())) {
      throw Error(ErrorCode::kInvalid,
                  "{} is uncommitted output of a Spark job; pass the table's directory, {}", file.string(),
                  directory.parent_path().string());
    }
    if (!is_in_table) continue;
    for (const std::string& name : ListReadableNames(directory)) CheckIsNoStagingDirectory(directory / name);
    is_in_table &= directory.filename().native().find('=') != std::string::npos;
  }
}

// A Databricks job creates _started_ID in each directory, puts "-tid-ID-" in the names of its part files, and
// commits with _committed_ID, which lists the files that it added and those that it removed.
class DatabricksMarkers {
 public:
  explicit DatabricksMarkers(const fs::path& directory) {
    std::vector<std::string> names = ListReadableNames(directory);
    std::erase_if(names, std::not_fn(IsTransactionMarker));
    for (const std::string& name : names) {
      if (name.starts_with(kStartPrefix)) open_markers_[name.substr(kStartPrefix.size())] = name;
    }
    for (const std::string& name : names) {
      if (name.starts_with(kCommitPrefix)) ReadCommit(directory / name, name.substr(kCommitPrefix.size()));
    }
  }

  void CheckFile(const fs::path& file) const {
    static const std::regex kTransactionPattern(R"(-tid-(\d+)-)");
    const std::string name = file.filename();
    std::smatch match;
    const std::string id = std::regex_search(name, match, kTransactionPattern) ? match.str(1) : "";
    // A file without an ID could belong to any open transaction.
    const auto open_marker = id.empty() ? open_markers_.begin() : open_markers_.find(id);
    std::string cause;
    if (const auto removal = removing_markers_.find(name); removal != removing_markers_.end()) {
      cause = removal->second + " removed it";
    } else if (added_files_.contains(id) && !added_files_.at(id).contains(name)) {
      cause = fmt::format("{}{} does not list it", kCommitPrefix, id);
    } else if (open_marker != open_markers_.end()) {
      cause = fmt::format("{} has no {}{} that is complete", open_marker->second, kCommitPrefix,
                          open_marker->first);
    } else {
      return;
    }
    throw Error(
        ErrorCode::kInvalid,
        "{} holds deleted or uncommitted rows of a Databricks job, because {}; let the job finish and "
        "run VACUUM on the directory, or name only the committed files",
        file.string(), cause);
  }

 private:
  static constexpr std::string_view kStartPrefix = "_started_";
  static constexpr std::string_view kCommitPrefix = "_committed_";

  void ReadCommit(const fs::path& path, const std::string& id) {
    const formats::MappedFile file(path);
    try {
      const json::object commit = json::parse(file.GetBytes()).as_object();
      if (const json::value* added = commit.if_contains("added"))
        added_files_[id] = json::value_to<std::set<std::string>>(*added);
      if (const json::value* removed = commit.if_contains("removed")) {
        for (const std::string& name : json::value_to<std::vector<std::string>>(*removed))
          removing_markers_[name] = path.filename();
      }
      open_markers_.erase(id);
    } catch (const std::exception&) {
      added_files_[id] = {};  // A marker that is not written completely commits no file.
    }
  }

  std::map<std::string, std::string> open_markers_;           // The key is a transaction ID.
  std::map<std::string, std::set<std::string>> added_files_;  // The key is a transaction ID.
  std::map<std::string, std::string> removing_markers_;       // The key is a file name.
};

}  // namespace

bool IsTransactionMarker(const std::string& name) {
  static const std::regex kPattern(R"(_(started|committed)_(vacuum)?\d+)");
  return std::regex_match(name, kPattern);
}

void CheckIsNoStagingDirectory(const fs::path& path) {
  if (!IsStagingDirectory(path.filename())) return;
  throw Error(ErrorCode::kInvalid,
              "{} exists, so a Spark job has not finished; let it finish, or if it has failed, delete its "
              "part files and that directory",
              path.string());
}

void CheckFilesAreCommitted(std::span<const fs::path> files) {
  std::map<fs::path, DatabricksMarkers> markers_by_directory;
  for (const fs::path& argument : files) {
    if (!is_regular_file(argument)) continue;  // The file's reader describes that problem.
    // A table may consist of symbolic links, and a symbolic link may point into a table.
    for (const fs::path& file :
         std::set{canonical(absolute(argument).parent_path()) / argument.filename(), canonical(argument)}) {
      const auto [entry, is_new] = markers_by_directory.try_emplace(file.parent_path(), file.parent_path());
      if (is_new) {
        CheckHasNoTransactionLog(file);
        CheckJobIsFinished(file);
      }
      entry->second.CheckFile(file);
    }
  }
}

}  // namespace snapknn::transfer
