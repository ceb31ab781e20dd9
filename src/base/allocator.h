// Measures and configures the heap of this process. A build with a sanitizer has no jemalloc to configure.
#pragma once

#include <cstdint>
#include <span>

namespace snapknn {

enum class AllocatorMode : uint8_t {
  kCompact,  // The heap grows by small pages, and releases freed memory within 2 s.
  kFast,     // The heap grows by huge pages, and keeps freed memory for the rounds of the next 60 s.
};

void SetAllocatorMode(AllocatorMode mode);

// Returns the resident set size of this process.
uint64_t ReadResidentBytes();

// Returns the part of the resident set that the allocator keeps although it was freed. Takes about 100 us.
uint64_t ReadFreedBytes();

// Returns that part to the operating system.
void PurgeFreedMemory();

// Returns the whole pages within `bytes` to the operating system, unless the mode is kFast. `bytes` stays
// allocated, and its contents become unspecified.
void ReleasePages(std::span<char> bytes);

}  // namespace snapknn
