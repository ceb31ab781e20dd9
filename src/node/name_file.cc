#include "node/name_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "storage/segment_format.h"

namespace snapknn::node {
namespace {

// The file has the segment format, for its version and checksums.
constexpr char kFileName[] = "node-name";
constexpr size_t kMaxFileBytes = 256 << 10;  // Above the kernel's limit for one argument.
constexpr Duration kRetryDelay = 10s;

}  // namespace

std::string ReadNodeName(FileSystem& files) {
  if (std::ranges::count(files.ListFiles(), kFileName) == 0) return "";
  try {
    const std::string bytes = files.ReadFile(kFileName, 0, kMaxFileBytes);
    const storage::SectionExtent extent = storage::VerifySegment(bytes).extents.at(0);
    return bytes.substr(extent.offset, extent.size);
  } catch (const Error& error) {
    spdlog::error("ignoring the file '{}' in --data-directory: {}", kFileName, error.what());
    return "";
  }
}

Task<> StoreNodeName(Runtime& runtime, FileSystem& files, std::string name) {
  const std::string bytes = storage::EncodeSegment({}, std::array{storage::Section{0, name}});
  const auto write_file = [&] { files.WriteFile(kFileName, bytes); };
  while (true) {
    const std::optional<Error> error = co_await CatchError(RunJob(runtime, Pool::kStorage, write_file));
    if (!error) co_return;
    spdlog::warn("cannot store the name '{}' in the file '{}': {}", name, kFileName, error->what());
    co_await SleepFor(runtime, kRetryDelay);
  }
}

}  // namespace snapknn::node
