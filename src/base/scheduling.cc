#include "base/scheduling.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>

#include "base/memory_pressure.h"

namespace snapknn {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Clock::duration kShortestSlice = 100us;
constexpr Clock::duration kYieldPeriod = 200us;
constexpr Clock::duration kMaxYieldPeriod = 1s;
constexpr int kMinRunToYieldRatio = 4;
constexpr Clock::duration kYieldRequestLifetime = 100ms;

// struct sched_attr of sched_setattr(2), which glibc declares only since 2.41.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t niceness;
  uint32_t priority;
  uint64_t slice_ns;  // 0: the default.
  uint64_t deadline_ns;
  uint64_t period_ns;
};

struct YieldState {
  bool is_background = false;
  bool is_requested = false;
  uint32_t seen_request_count = 0;
  Clock::time_point request_time;
  Clock::time_point due_time;
};

alignas(64) std::atomic<uint32_t> yield_request_count = 0;
thread_local YieldState yield_state;

void ChangeScheduling(int added_niceness, Clock::duration slice) {
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.niceness += added_niceness;
  attributes.slice_ns = slice / 1ns;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void MarkBackgroundThread(int niceness) {
  ChangeScheduling(niceness, 0s);
  yield_state.is_background = true;
}

void MarkLatencySensitiveThread() { ChangeScheduling(0, kShortestSlice); }

void RequestYields() {
  yield_request_count.store(yield_request_count.load(std::memory_order_relaxed) + 1,
                            std::memory_order_relaxed);
}

bool AreYieldsRequested() { return yield_state.is_requested; }

void YieldIfDue() {
  YieldState& state = yield_state;
  if (!state.is_background) return;
  WaitForOverdueMemoryCheck();
  if (!state.is_requested && yield_request_count.load(std::memory_order_relaxed) == state.seen_request_count)
    return;
  const Clock::time_point start_time = Clock::now();
  if (start_time < state.due_time) return;
  const uint32_t request_count = yield_request_count.load(std::memory_order_relaxed);
  if (request_count != state.seen_request_count) state.request_time = start_time;
  state.seen_request_count = request_count;
  state.is_requested = start_time - state.request_time < kYieldRequestLifetime;
  if (state.is_requested) sched_yield();
  // A yield forfeits the rest of the time slice. Beside a busy thread, a fixed period would starve this one.
  const Clock::time_point end_time = Clock::now();
  state.due_time =
      end_time + std::clamp(kMinRunToYieldRatio * (end_time - start_time), kYieldPeriod, kMaxYieldPeriod);
}

}  // namespace snapknn
