// An LD_PRELOAD library that shifts the wall clock, delays or fails syncs and reads, and logs which data
// is durable. tests/fault/shim.py owns the two files in $FAULT_SHIM_DIRECTORY, and uses the log to emulate a
// power loss.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>

namespace {

// The file "control", shared with the test.
struct Control {
  std::atomic<int64_t> clock_offset_s;
  std::atomic<int64_t> sync_delay_ms;
  std::atomic<int64_t> sync_errno;
  std::atomic<int64_t> read_errno;
  std::atomic<int64_t> is_disk_hung;
  std::atomic<int64_t> affected_call_count;
  std::atomic<int64_t> read_delay_ms;
};

template <typename Function>
Function* FindOriginal(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int ReadKernelClock(clockid_t clock, timespec* time) {
  return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
}

// These are set before main. Allocators read the clock even earlier, and under a lock that dlsym would need.
int (*read_clock)(clockid_t, timespec*) = ReadKernelClock;
Control* control = nullptr;
int sync_log = -1;

[[gnu::constructor]] void OpenFiles() {
  const char* directory = std::getenv("FAULT_SHIM_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  if (directory == nullptr) std::abort();
  const int control_file = open((std::string(directory) + "/control").c_str(), O_RDWR | O_CLOEXEC);
  void* address = mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, control_file, 0);
  sync_log = open((std::string(directory) + "/sync.log").c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (address == MAP_FAILED || sync_log < 0) std::abort();
  control = static_cast<Control*>(address);
  read_clock = FindOriginal<int(clockid_t, timespec*)>("clock_gettime");
}

void WaitForDisk() {
  if (control->is_disk_hung != 0) ++control->affected_call_count;
  while (control->is_disk_hung != 0) usleep(10'000);
}

int SyncFile(int descriptor, int (*original)(int)) {
  WaitForDisk();
  const int64_t delay_ms = control->sync_delay_ms;
  const int64_t error_code = control->sync_errno;
  if (delay_ms != 0 || error_code != 0) ++control->affected_call_count;
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return -1;
  usleep(delay_ms * 1000);
  if (error_code != 0) {
    errno = static_cast<int>(error_code);
    return -1;
  }
  if (original(descriptor) != 0) return -1;
  dprintf(sync_log, "sync %lu %ld\n", status.st_ino, status.st_size);
  return 0;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" {

int fsync(int descriptor) { return SyncFile(descriptor, FindOriginal<int(int)>("fsync")); }

int fdatasync(int descriptor) { return SyncFile(descriptor, FindOriginal<int(int)>("fdatasync")); }

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (control == nullptr) return syscall(SYS_pread64, descriptor, buffer, size, offset);
  WaitForDisk();
  if (const int64_t delay_ms = control->read_delay_ms) usleep(static_cast<useconds_t>(delay_ms * 1000));
  if (const int64_t error_code = control->read_errno) {
    ++control->affected_call_count;
    errno = static_cast<int>(error_code);
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

int rename(const char* source, const char* target) noexcept {
  const bool is_new_name = access(target, F_OK) != 0;
  if (FindOriginal<int(const char*, const char*)>("rename")(source, target) != 0) return -1;
  if (is_new_name) dprintf(sync_log, "rename %s\n", target);
  return 0;
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (read_clock(clock, time) != 0) return -1;
  const bool is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  if (const int64_t offset_s = is_wall_clock && control != nullptr ? control->clock_offset_s.load() : 0) {
    time->tv_sec += offset_s;
    ++control->affected_call_count;
  }
  return 0;
}

// OpenSSL checks certificates against this clock, which the C library does not derive from clock_gettime.
time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
