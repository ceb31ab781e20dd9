#include "base/directories.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"

namespace snapknn {

using std::filesystem::path;

dev_t GetDevice(const path& directory) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) ThrowSystemError("stat", directory);
  return status.st_dev;
}

void ThrowSystemError(std::string_view operation, const path& path, int code) {
  throw Error(ErrorCode::kStorage, "cannot {} {}: {}", operation, path.string(),
              std::system_category().message(code));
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

}  // namespace snapknn
