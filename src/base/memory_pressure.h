// Says whether this process is about to exceed its memory limit. The functions are thread-safe.
#pragma once

#include <chrono>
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

// The thread that spills rows and purges freed memory can wait for the disk or for a core, while the others
// go on allocating. So near the limit, it announces when its next check is overdue. `time_point::max()` means
// never, and is the initial value.
void SetMemoryCheckDeadline(std::chrono::steady_clock::time_point deadline);
// If that check is overdue, purges freed memory, and waits while IsMemoryNearLimit still holds. It waits no
// longer than a second after the deadline, since the disk may hang. Every yield point calls it.
void WaitForOverdueMemoryCheck();

}  // namespace snapknn
