#include "base/allocator.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <memory>

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#include <sanitizer/allocator_interface.h>
#endif

// The function is null in a program that does not link jemalloc.
#pragma weak mallctl

// These settings are fixed before main runs (journal/design/performance.md and journal/design/limits.md).
// Every mapping is eligible for huge pages, and few arenas bound the memory that those add. A thread releases
// freed memory, so that the event loop does not. Oversize blocks, such as the buffers of segments, have their
// own arena. Otherwise rows would fill the freed buffers, and one thread would fault in the next
// (journal/design/item-load.md).
const char* malloc_conf =
    "thp:always,narenas:2,oversize_threshold:8000000,dirty_decay_ms:60000,background_thread:true,"
    "max_background_threads:1";

namespace snapknn {
namespace {

std::atomic<AllocatorMode> current_mode = AllocatorMode::kCompact;

template <typename T>
T ReadSetting(const std::string& name) {
  T value{};
  size_t size = sizeof(value);
  if (mallctl != nullptr) mallctl(name.c_str(), &value, &size, nullptr, 0);
  return value;
}

void WriteSetting(const std::string& name, void* value, size_t size) {
  if (mallctl != nullptr) mallctl(name.c_str(), nullptr, nullptr, value, size);
}

// By default, jemalloc releases a free range of the oversize threshold at once, and creates the oversize
// arena without a decay time. Binding this thread to an arena creates it with the settings above.
[[gnu::constructor]] void RetainOversizeBlocks() {
  size_t purged_range_bytes = SIZE_MAX;
  for (auto arena = ReadSetting<unsigned>("arenas.narenas"); arena-- > 0;) {
    WriteSetting("thread.arena", &arena, sizeof(arena));
    WriteSetting(fmt::format("arena.{}.oversize_threshold", arena), &purged_range_bytes,
                 sizeof(purged_range_bytes));
  }
}

}  // namespace

void SetAllocatorMode(AllocatorMode mode) {
  current_mode = mode;
  prctl(PR_SET_THP_DISABLE, mode == AllocatorMode::kCompact ? 1L : 0L, 0L, 0L, 0L);
  const auto arena_count = ReadSetting<unsigned>("arenas.narenas");
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    // The last arena has the oversize blocks. Only a bulk load reuses those, and it does so in its next
    // round.
    const ssize_t fast_decay_ms = arena + 1 == arena_count ? 5'000 : 60'000;
    ssize_t decay_ms = mode == AllocatorMode::kCompact ? 2'000 : fast_decay_ms;
    WriteSetting(fmt::format("arena.{}.dirty_decay_ms", arena), &decay_ms, sizeof(decay_ms));
  }
}

uint64_t ReadResidentBytes() {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  // The sanitizer's own memory would fill any small limit.
  return __sanitizer_get_current_allocated_bytes();
#else
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
#endif
}

uint64_t ReadFreedBytes() {
  uint64_t epoch = 0;
  WriteSetting("epoch", &epoch, sizeof(epoch));  // Any write refreshes the statistics.
  return ReadSetting<size_t>(fmt::format("stats.arenas.{}.pdirty", MALLCTL_ARENAS_ALL)) *
         ReadSetting<size_t>("arenas.page");
}

void PurgeFreedMemory() { WriteSetting(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL), nullptr, 0); }

void ReleasePages(std::span<char> bytes) {
  const size_t page_bytes = getpagesize();
  void* start = bytes.data();
  size_t size = bytes.size();
  if (current_mode == AllocatorMode::kCompact && std::align(page_bytes, page_bytes, start, size) != nullptr)
    madvise(start, size - size % page_bytes, MADV_DONTNEED);
}

}  // namespace snapknn
