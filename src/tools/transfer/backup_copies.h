// Recognizes backup copies, such as items.jsonl.bak, among the files of an import.
#pragma once

#include "tools/transfer/input_files.h"

namespace snapknn::transfer {

// `files` is the expansion of `arguments`. Throws Error(kInvalid) if it includes a file or directory together
// with a backup copy, whose stale rows would be imported. A copy that is itself one of `arguments` may
// precede its original.
void CheckNoBackupCopies(const PathList& arguments, const PathList& files);

}  // namespace snapknn::transfer
