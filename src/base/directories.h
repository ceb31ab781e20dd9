// Makes names durable. A name survives a power loss only once the directory that holds it has been synced.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <filesystem>
#include <string_view>

#include "base/error.h"

namespace snapknn {

// The file system, or the user's quota on it, is full. The code is kStorage.
class NoSpaceError : public Error {
 public:
  using Error::Error;
};

// Throws Error(kStorage) with the message "cannot OPERATION PATH: " and the description of `code`. For ENOSPC
// and EDQUOT, the error is a NoSpaceError.
[[noreturn]] void ThrowSystemError(std::string_view operation, const std::filesystem::path& path,
                                   int code = errno);

// Returns the ID of the file system that holds `directory`. Throws Error(kStorage).
dev_t GetDevice(const std::filesystem::path& directory);

// Syncs a file's contents, or a directory's names. Throws Error(kStorage).
void SyncPath(const std::filesystem::path& path);

// Creates `directory` and its missing ancestors with `permissions`, less the umask. Then syncs it and every
// readable ancestor on its file system, since an installer or an interrupted process may have changed those.
// Throws Error(kStorage).
void CreateDurableDirectory(const std::filesystem::path& directory,
                            std::filesystem::perms permissions = std::filesystem::perms::owner_all);

// Creates a file in `directory`, unlinks it, and returns its descriptor for reading and writing. Unlike
// O_TMPFILE, this works on every file system. Throws Error(kStorage).
int CreateUnlinkedFile(const std::filesystem::path& directory);

// Returns whether `file` is the empty file that a crash inside CreateUnlinkedFile leaves behind.
bool IsOrphanedUnlinkedFile(const std::filesystem::path& file);

}  // namespace snapknn
