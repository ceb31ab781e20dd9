// Recognizes backup copies, such as items.jsonl.bak, among the files of an import.
#pragma once

#include <optional>

#include "base/error.h"
#include "tools/import/input_files.h"

namespace snapknn::transfer {

// `files` is the expansion of `arguments`. Throws Error(kInvalid) if it includes a file or directory together
// with a backup copy, whose stale rows would be imported. A copy that is itself one of `arguments` may
// precede its original.
void CheckNoBackupCopies(const PathList& arguments, const PathList& files);

// Returns that error for a name such as old_items.csv that follows items.csv. Such a name may also denote
// other rows, so the error applies only if IDs repeat.
std::optional<Error> FindPossibleBackupCopy(const PathList& arguments, const PathList& files);

}  // namespace snapknn::transfer
