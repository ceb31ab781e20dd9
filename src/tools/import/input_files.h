// Turns the paths of a command line into the files that an import reads.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

namespace snapknn::transfer {

using PathList = std::vector<std::filesystem::path>;

// Replaces each directory with the files below it, ordered by name and by the values of the numbers in the
// names. Leaves out marker files such as _SUCCESS, and directories such as lost+found, which it appends to
// `skipped_paths`. Throws Error(kInvalid) if nothing remains, or if a file may hold deleted or uncommitted
// rows.
PathList ExpandDirectories(const PathList& paths, PathList& skipped_paths);

// Returns `companion_files`, which `flag` named, in the order of the `vector_files` that they belong to. A
// shell sorts 1.npy before 10.npy, but 10_ids.npy before 1_ids.npy, so the files are paired by the parts of
// their paths that vary within each list. If the lists have unrelated names, their order pairs them, provided
// that the user has given it, which lists that ascend at the same index do not show. Both lists have the same
// size. Throws Error(kInvalid) in every other case.
PathList PairFiles(const PathList& vector_files, const PathList& companion_files, std::string_view flag,
                   bool has_given_order = true);

// A Parquet file may name its codec before or after the extension of its format.
std::filesystem::path RemoveCodecExtension(std::filesystem::path path);

}  // namespace snapknn::transfer
