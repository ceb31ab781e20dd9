#include "tools/formats/mapped_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <mutex>
#include <system_error>

#include "base/error.h"

namespace snapknn::formats {
namespace {

// Turns the SIGBUS of a read beyond the end of a truncated file into an error message and exit status 1.
class MappingRegistry {
 public:
  static MappingRegistry& GetInstance() {
    static auto* const kRegistry = new MappingRegistry;
    return *kRegistry;
  }

  void AddMapping(const char* data, size_t size, const std::filesystem::path& path) {
    const std::lock_guard lock(mutex_);
    mappings_[data] = {
        data + size,
        fmt::format("error: {}: the file was truncated or became unreadable while it was read. Some "
                    "rows may have been sent; run the command again once the file is complete\n",
                    path.string())};
  }

  void RemoveMapping(const char* data) {
    const std::lock_guard lock(mutex_);
    mappings_.erase(data);
  }

 private:
  struct Mapping {
    const char* end = nullptr;
    std::string message;
  };

  MappingRegistry() {
    struct sigaction action{};
    action.sa_sigaction = HandleBusError;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action_);
  }

  static void HandleBusError(int signal_number, siginfo_t* signal_info, void* /*context*/) {
    MappingRegistry& registry = GetInstance();
    if (signal_info->si_code == BUS_ADRERR) {
      // The signal is synchronous, and no thread reads a mapping while it holds the mutex.
      const std::lock_guard lock(registry.mutex_);
      const char* const address = static_cast<const char*>(signal_info->si_addr);
      for (const auto& [data, mapping] : registry.mappings_) {
        if (address < data || address >= mapping.end) continue;
        std::ignore = write(STDERR_FILENO, mapping.message.data(), mapping.message.size());
        _exit(1);
      }
    }
    sigaction(signal_number, &registry.previous_action_, nullptr);
    std::ignore = raise(signal_number);
  }

  std::mutex mutex_;
  std::map<const char*, Mapping> mappings_;
  struct sigaction previous_action_{};
};

}  // namespace

MappedFile::MappedFile(std::filesystem::path path) : path_(std::move(path)) {
  const auto make_error = [&] {
    return Error(ErrorCode::kInvalid, "{}: {}", path_.string(), std::generic_category().message(errno));
  };
  // Without O_NONBLOCK, opening a FIFO waits for a writer.
  const int descriptor = open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw make_error();
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };

  struct stat status{};
  if (fstat(descriptor, &status) != 0) throw make_error();
  if (!S_ISREG(status.st_mode)) throw Error(ErrorCode::kInvalid, "{}: not a regular file", path_.string());
  size_ = status.st_size;
  if (size_ == 0) return;

  void* const address = mmap(nullptr, size_, PROT_READ, MAP_PRIVATE, descriptor, 0);
  if (address == MAP_FAILED) throw make_error();
  data_.reset(static_cast<char*>(address), [size = size_](char* data) {
    MappingRegistry::GetInstance().RemoveMapping(data);
    munmap(data, size);
  });
  MappingRegistry::GetInstance().AddMapping(data_.get(), size_, path_);
}

std::string GetExtension(const std::filesystem::path& path) {
  return absl::AsciiStrToLower(path.extension().string());
}

}  // namespace snapknn::formats
