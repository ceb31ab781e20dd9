// Refuses part files whose rows may be deleted or uncommitted according to the metadata of their table.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace snapknn::transfer {

// Recognizes the files _started_ID and _committed_ID of a Databricks job.
bool IsTransactionMarker(const std::string& name);

// Throws Error(kInvalid) if `path` is where an unfinished job stages its output.
void CheckIsNoStagingDirectory(const std::filesystem::path& path);

// Throws Error(kInvalid) if one of `files` belongs to a Delta Lake, Hudi, Iceberg or Spark streaming table or
// to an unfinished Spark job, or if Databricks has replaced it or not committed it. The metadata is searched
// in the directories above each file, so it does not matter how the command line selected the files.
void CheckFilesAreCommitted(std::span<const std::filesystem::path> files);

}  // namespace snapknn::transfer
