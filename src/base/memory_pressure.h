// Says whether this process is about to exceed its memory limit. The functions are thread-safe.
#pragma once

#include <cstdint>

#include "base/error.h"

namespace snapknn {

// Without this call, the process has no limit.
void SetProcessMemoryLimit(uint64_t limit_bytes);
// Records the kernel's buffers of the process's sockets, which a cgroup counts beside the resident set.
void SetSocketBufferBytes(uint64_t byte_count);

// Returns the sum of both. Takes about 10 us.
uint64_t ReadUsedMemoryBytes();

// This holds only if the row cache spills more slowly than the process allocates, or has no rows left to
// spill. `added_bytes` count as used.
bool IsMemoryNearLimit(uint64_t added_bytes = 0);
// Returns the Error(kBusy) for a large request that arrives then.
Error CreateMemoryPressureError();

}  // namespace snapknn
