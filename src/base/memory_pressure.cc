#include "base/memory_pressure.h"

#include <atomic>
#include <thread>

#include "base/allocator.h"

namespace snapknn {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kMaxUsedPercentage = 94;
constexpr std::chrono::seconds kMaxMemoryCheckWait{1};
// While the check is overdue, each thread measures the memory this often.
constexpr std::chrono::milliseconds kOverdueMeasurementPeriod{1};

std::atomic<uint64_t> memory_limit_bytes = 0;
std::atomic<uint64_t> socket_buffer_bytes = 0;
alignas(64) std::atomic<Clock::time_point> memory_check_deadline = Clock::time_point::max();

}  // namespace

void SetProcessMemoryLimit(uint64_t limit_bytes) { memory_limit_bytes = limit_bytes; }

void SetSocketBufferBytes(uint64_t byte_count) { socket_buffer_bytes = byte_count; }

uint64_t ReadUsedMemoryBytes() { return ReadResidentBytes() + socket_buffer_bytes; }

bool IsMemoryNearLimit(uint64_t added_bytes) {
  return memory_limit_bytes > 0 &&
         ReadUsedMemoryBytes() + added_bytes > memory_limit_bytes / 100 * kMaxUsedPercentage;
}

Error CreateMemoryPressureError() {
  return {ErrorCode::kBusy,
          "with this request, the node uses over {}% of its --memory-limit of {} bytes; if retries fail too, "
          "split the request",
          kMaxUsedPercentage, memory_limit_bytes.load()};
}

void SetMemoryCheckDeadline(Clock::time_point deadline) { memory_check_deadline = deadline; }

void WaitForOverdueMemoryCheck() {
  const Clock::time_point deadline = memory_check_deadline.load(std::memory_order_relaxed);
  if (deadline == Clock::time_point::max()) return;
  thread_local Clock::time_point measurement_time;
  if (Clock::now() < std::max(deadline, measurement_time + kOverdueMeasurementPeriod)) return;
  if (IsMemoryNearLimit()) PurgeFreedMemory();
  while (memory_check_deadline.load() == deadline && Clock::now() < deadline + kMaxMemoryCheckWait &&
         IsMemoryNearLimit())
    std::this_thread::sleep_for(kOverdueMeasurementPeriod);
  measurement_time = Clock::now();
}

}  // namespace snapknn
