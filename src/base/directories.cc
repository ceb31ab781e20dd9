#include "base/directories.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

namespace snapknn {

using std::filesystem::path;

constexpr std::string_view kUnlinkedPrefix = ".snapknn-unlinked-";

dev_t GetDevice(const path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) ThrowSystemError("stat", directory);
  return status.st_dev;
}

void ThrowSystemError(std::string_view operation, const path& path, int code) {
  const std::string message =
      fmt::format("cannot {} {}: {}", operation, path.string(), std::system_category().message(code));
  if (code == ENOSPC || code == EDQUOT) throw NoSpaceError(ErrorCode::kStorage, "{}", message);
  throw Error(ErrorCode::kStorage, "{}", message);
}

void SyncPath(const path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) ThrowSystemError("open", path);
  const int code = fsync(descriptor) == 0 ? 0 : errno;
  close(descriptor);
  if (code != 0) ThrowSystemError("sync", path, code);
}

void CreateDurableDirectory(const path& directory, std::filesystem::perms permissions) {
  path prefix;
  for (const path& name : directory) {
    prefix /= name;
    if (mkdir(prefix.c_str(), static_cast<mode_t>(permissions)) != 0 && errno != EEXIST)
      ThrowSystemError("create", prefix);
  }
  const dev_t device = GetDevice(directory);
  for (prefix = canonical(directory); GetDevice(prefix) == device; prefix = prefix.parent_path()) {
    if (access(prefix.c_str(), R_OK) == 0) SyncPath(prefix);
    if (!prefix.has_relative_path()) break;
  }
}

int CreateUnlinkedFile(const path& directory) {
  std::string name = directory / fmt::format("{}XXXXXX", kUnlinkedPrefix);
  const int descriptor = mkostemp(name.data(), O_NOATIME | O_CLOEXEC);
  if (descriptor < 0) ThrowSystemError("create a file in", directory);
  if (unlink(name.c_str()) != 0) {
    const int code = errno;
    close(descriptor);
    ThrowSystemError("remove", name, code);
  }
  return descriptor;
}

bool IsOrphanedUnlinkedFile(const path& file) {
  return file.filename().string().starts_with(kUnlinkedPrefix);
}

}  // namespace snapknn
