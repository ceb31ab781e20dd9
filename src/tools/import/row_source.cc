#include "tools/import/row_source.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <regex>

#include "base/error.h"
#include "tools/formats/array_table.h"
#include "tools/formats/csv_table.h"
#include "tools/formats/file_format.h"
#include "tools/formats/json_lines.h"
#include "tools/formats/output_file.h"
#include "tools/formats/parquet_table.h"
#include "tools/import/manifest.h"

namespace snapknn::transfer {
namespace {

using formats::FileFormat;

void AddPartitions(const std::filesystem::path& path, RowSource& source) {
  for (const std::filesystem::path& directory :
       {absolute(path).parent_path(), canonical(absolute(path).parent_path()),
        canonical(path).parent_path()}) {
    for (const std::string name : directory) {
      const size_t size = name.find('=');
      if (size == std::string::npos) continue;
      source.partition_values_by_path[path].emplace(name.substr(0, size), name.substr(size + 1));
    }
  }
}

// A file with such a name is still read if it starts with a valid row.
bool IsDescriptionFile(const std::filesystem::path& path, const formats::TableOptions& options) {
  static const std::regex kPattern(
      R"((readme|licen[cs]e|notice)([.]txt)?|.*[.](md|rst|ya?ml|metadata)|.*manifest([.](json|csv|txt))?|)"
      R"((dataset_(infos?|dict)|metadata|schema|state)[.]json)",
      std::regex::icase);
  if (!std::regex_match(path.filename().native(), kPattern) || !is_regular_file(path)) return false;
  bool has_row = false;
  try {
    const FileFormat format = formats::DetectFormat(path);
    if (format == FileFormat::kArray || format == FileFormat::kParquet) return false;
    const auto open_table = format == FileFormat::kCsv ? formats::OpenCsvTable : formats::OpenJsonLines;
    if (const formats::TableChunk chunk = open_table(path, options, {.text_bytes = 4096})->ReadChunk())
      chunk([&](const formats::TableRow&) { has_row = true; });
  } catch (const Error&) {
    return !has_row;
  }
  return !has_row;
}

// Flink, rsync and editors write to a name such as .part-0.jsonl.inprogress, and rename the complete file.
void CheckIsNoTemporaryFile(const std::filesystem::path& path, const PathList& arguments) {
  static const std::regex kFormatExtension("[.]([ct]sv|jsonl?|ndjson|parquet|npy|fvecs|fbin)",
                                           std::regex::icase);
  if (!path.filename().native().starts_with('.') ||
      std::regex_match(RemoveCodecExtension(path).extension().native(), kFormatExtension) ||
      std::ranges::find(arguments, path) != arguments.end())
    return;
  throw Error(ErrorCode::kInvalid,
              "{} is a hidden file without the extension of a format, so it may be incomplete; rename it, or "
              "move it out of the directory",
              path.string());
}

PathList ListDataFiles(const PathList& arguments, const formats::TableOptions& options,
                       const std::filesystem::path& progress_file, PathList& skipped_files) {
  PathList paths = ExpandDirectories(arguments, skipped_files);
  std::erase_if(paths, [&](const auto& path) { return formats::IsFileOfOutput(path, progress_file); });
  if (paths.empty() && !arguments.empty()) {
    throw Error(ErrorCode::kInvalid, "{} has no other file than --progress-file {}", arguments[0].string(),
                progress_file.string());
  }
  PathList data_files;
  PathList description_files;
  for (const auto& path : paths)
    (IsDescriptionFile(path, options) ? description_files : data_files).push_back(path);
  if (data_files.empty()) return paths;  // Their readers say why these files have no rows.
  for (const auto& path : data_files) CheckIsNoTemporaryFile(path, arguments);
  std::ranges::move(description_files, std::back_inserter(skipped_files));
  return data_files;
}

// Returns false if a directory among `arguments` stands for several of `files`.
bool HasGivenOrder(const PathList& arguments, const PathList& files) {
  return files.size() <= arguments.size();
}

// Returns the options of a format whose column names match in any case.
formats::TableOptions AdaptTableOptions(formats::TableOptions options, const RowSource& source) {
  for (const std::string& column : options.ignored_columns) {
    if (absl::EqualsIgnoreCase(column, options.expire_column)) options.expire_column.clear();
  }
  // If the IDs are in the directory names, an index cannot hold them.
  for (const auto& [path, values] : source.partition_values_by_path) {
    for (const auto& [column, value] : values) {
      if (absl::EqualsIgnoreCase(column, options.id_column)) options.may_infer_ids = false;
    }
  }
  return options;
}

bool IsExportedTimeFile(const std::filesystem::path& path) {
  if (path.filename() != kExpireTimesFile) return false;
  try {
    const Manifest manifest = ReadManifest(path.parent_path());
    const auto checksum = manifest.file_checksums.find(kExpireTimesFile);
    return checksum != manifest.file_checksums.end() && checksum->second == ComputeFileChecksum(path);
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

PartitionValues RowSource::GetPartitionValues(std::string_view path) const {
  const auto entry = partition_values_by_path.find(path);
  return entry == partition_values_by_path.end() ? PartitionValues() : entry->second;
}

RowSource CreateBackupSource(RowKind kind, const InputFiles& files, const formats::TableOptions& options,
                             formats::ChunkSize chunk_size) {
  const formats::ArrayPaths paths{
      files.vectors.at(0), files.ids.at(0),
      files.expire_times.empty() ? std::filesystem::path() : files.expire_times[0],
      files.labels.empty() ? std::filesystem::path() : files.labels[0]};
  return {.kind = kind,
          .name = paths.vectors,
          .is_array = true,
          .has_labels = !files.labels.empty(),
          .has_exported_times = true,
          .open_reader = std::bind_front(formats::OpenArrayTable, paths, options, chunk_size)};
}

std::vector<RowSource> ListRowSources(RowKind kind, const InputFiles& files,
                                      const formats::TableOptions& options, formats::ChunkSize chunk_size,
                                      const std::filesystem::path& progress_file, PathList& skipped_files) {
  const PathList paths = ListDataFiles(files.vectors, options, progress_file, skipped_files);
  std::vector<FileFormat> file_formats(paths.size());
  std::ranges::transform(paths, file_formats.begin(), formats::DetectFormat);

  const auto is_array = [](FileFormat format) { return format == FileFormat::kArray; };
  const auto pair_files = [&](const PathList& arguments, const std::string& flag) {
    if (arguments.empty()) return PathList(paths.size());
    if (const auto table = std::ranges::find_if_not(file_formats, is_array); table != file_formats.end()) {
      throw Error(ErrorCode::kInvalid, "{} does not apply to {}: a table has its own columns", flag,
                  paths[table - file_formats.begin()].string());
    }
    const PathList companions = ListDataFiles(arguments, options, progress_file, skipped_files);
    if (companions.size() != paths.size()) {
      throw Error(ErrorCode::kInvalid, "{} names {} files, but --{}s names {}", flag, companions.size(),
                  GetKindName(kind), paths.size());
    }
    return PairFiles(paths, companions, flag,
                     HasGivenOrder(files.vectors, paths) && HasGivenOrder(arguments, companions));
  };
  const PathList id_paths = pair_files(files.ids, fmt::format("--{}-ids", GetKindName(kind)));
  const PathList time_paths = pair_files(files.expire_times, "--expire-times");
  const PathList label_paths =
      pair_files(files.labels, kind == RowKind::kItem ? "--item-labels" : "--user-filters");
  if (paths.size() > 1 && files.ids.empty() && std::ranges::any_of(file_formats, is_array)) {
    throw Error(ErrorCode::kInvalid,
                "--{0}s names {1} files without --{0}-ids, so their row indices would collide",
                GetKindName(kind), paths.size());
  }

  std::vector<RowSource> sources;
  for (size_t index = 0; index < paths.size(); ++index) {
    const FileFormat format = file_formats[index];
    RowSource& source =
        sources.emplace_back(RowSource{.kind = kind, .name = paths[index], .is_array = is_array(format)});
    AddPartitions(paths[index], source);
    source.has_labels = !files.labels.empty() || !files.label_column.empty();
    source.label_column = files.label_column;
    source.ignored_columns = files.ignored_columns;
    source.ignore_flag = options.flag_prefix + "ignore-column";
    if (source.is_array) {
      source.has_ids = !files.ids.empty();
      source.has_exported_times = IsExportedTimeFile(time_paths[index]);
      source.open_reader = std::bind_front(
          formats::OpenArrayTable,
          formats::ArrayPaths{paths[index], id_paths[index], time_paths[index], label_paths[index]}, options,
          chunk_size);
    } else if (format == FileFormat::kJsonLines) {
      source.open_reader = std::bind_front(formats::OpenJsonLines, paths[index], options, chunk_size);
    } else if (format == FileFormat::kCsv) {
      source.open_reader = std::bind_front(formats::OpenCsvTable, paths[index],
                                           AdaptTableOptions(options, source), chunk_size);
    } else {
      PathList group = {paths[index]};
      while (index + 1 < paths.size() && file_formats[index + 1] == format) group.push_back(paths[++index]);
      for (const auto& path : group) AddPartitions(path, source);
      if (group.size() > 1) source.name += " to " + group.back().string();
      source.open_reader =
          std::bind_front(formats::OpenParquetTables, group, AdaptTableOptions(options, source), chunk_size);
    }
  }
  return sources;
}

}  // namespace snapknn::transfer
