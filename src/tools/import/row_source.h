// Selects a reader for each input file of an import.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tools/formats/table.h"
#include "tools/import/input_files.h"

namespace snapknn::transfer {

using NameSet = std::set<std::string, std::less<>>;

// Pairs of a column and its value, from directory names such as day=1.
using PartitionValues = std::set<std::pair<std::string, std::string>>;

enum class RowKind : uint8_t { kItem, kUser };

constexpr std::string_view GetKindName(RowKind kind) { return kind == RowKind::kItem ? "item" : "user"; }

constexpr LabelKind GetLabelKind(RowKind kind) {
  return kind == RowKind::kItem ? LabelKind::kLabels : LabelKind::kFilter;
}

// The files and directories of one kind of row. `ids`, `expire_times` and `labels` apply only to array files.
struct InputFiles {
  PathList vectors;
  PathList ids;
  PathList expire_times;
  PathList labels;           // The labels of items, or the filters of users.
  std::string label_column;  // The same for tables.
  // These replace the columns of TableOptions for this kind of row.
  std::optional<std::string> id_column;
  std::optional<std::string> vector_column;
  NameSet ignored_columns;  // They are ignored for this kind of row only.
};

// One input file, or consecutive files that share a reader.
struct RowSource {
  PartitionValues GetPartitionValues(std::string_view path) const;

  RowKind kind = RowKind::kItem;
  std::string name;
  bool is_array = false;
  bool has_ids = true;       // Otherwise the row indices are the IDs.
  bool has_labels = false;   // A flag has selected the labels of its items, or the filters of its users.
  std::string label_column;  // It is InputFiles::label_column.
  // The expire times come unchanged from an export or a backup.
  bool has_exported_times = false;
  // Spark and Hive store these columns in directory names such as day=1, and not in the files.
  std::map<std::string, PartitionValues, std::less<>> partition_values_by_path;
  NameSet ignored_columns;  // It is InputFiles::ignored_columns.
  std::string ignore_flag;  // Errors advise it for dropping a column.
  // Every reader returns the same chunks, unless the files change.
  std::function<std::unique_ptr<formats::TableReader>()> open_reader;
};

// Returns the source of a backup's arrays, whose directory names mean nothing.
RowSource CreateBackupSource(RowKind kind, const InputFiles& files, const formats::TableOptions& options,
                             formats::ChunkSize chunk_size);

// Returns the sources in the order of their rows. Throws Error(kInvalid) if a file has an unknown format, or
// the lists of `files` do not match each other. Appends the files that only describe a data set, such as
// README.md, to `skipped_files`. Omits `progress_file`.
std::vector<RowSource> ListRowSources(RowKind kind, const InputFiles& files,
                                      const formats::TableOptions& options, formats::ChunkSize chunk_size,
                                      const std::filesystem::path& progress_file, PathList& skipped_files);

}  // namespace snapknn::transfer
