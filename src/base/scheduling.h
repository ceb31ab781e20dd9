// Keeps background threads from delaying event loops. No function needs privileges, and each ignores a
// refusal.
//
// Priorities alone are not enough. Once Linux has picked a background thread over a runnable event loop, it
// reconsiders only at the next timer tick, up to 4 ms later. So background threads also yield
// (journal/design/lookups.md).
#pragma once

#include <cstdint>

namespace snapknn {

// A nice value sets a share of the CPU, and must therefore be small. Beside a saturated event loop or another
// program's thread, these three get 25%, 39% and 44% of a core
// (journal/fixes/lookups/lookups-starve-rounds.md).
constexpr int kBackgroundNiceness = 5;
constexpr int kComputeNiceness = 2;
constexpr int kStorageNiceness = 1;

// Adds `niceness` to the calling thread's nice value, and makes its yield points take effect.
void MarkBackgroundThread(int niceness);

// Selects the shortest time slice for the calling thread. Since Linux 6.12, it then preempts threads with
// longer slices when it wakes up. Its share of the CPU does not change.
void MarkLatencySensitiveThread();

// Makes the background threads of this process yield during the next 100 ms. Costs one store.
void RequestYields();

// A yield point: a background thread yields here about every 200 us, on request, and less often if that takes
// long. It then costs one clock read. It also calls WaitForOverdueMemoryCheck. The caller must not hold a
// lock that an event loop takes.
void YieldIfDue();

// Returns whether the calling thread is a background thread whose last yield point found a request.
bool AreYieldsRequested();

// The yield point for a loop whose iterations take 10 us at most.
inline void CountIterationAndYield() {
  thread_local uint32_t iteration_count = 0;
  if (++iteration_count % 16 == 0) YieldIfDue();
}

}  // namespace snapknn
