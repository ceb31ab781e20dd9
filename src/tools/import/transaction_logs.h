// Refuses part files whose rows may be deleted or uncommitted according to the metadata of their table.
#pragma once

#include <filesystem>
#include <span>

namespace snapknn::transfer {

// Throws Error(kInvalid) if one of `files` belongs to a Delta Lake, Hudi, Iceberg or Spark streaming table or
// to an unfinished Spark job, or if Databricks has replaced it or not committed it. The metadata is searched
// in the directories above each file, so it does not matter how the command line selected the files.
void CheckFilesAreCommitted(std::span<const std::filesystem::path> files);

}  // namespace snapknn::transfer
