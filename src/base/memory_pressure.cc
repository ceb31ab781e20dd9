#include "base/memory_pressure.h"

#include <atomic>

#include "base/allocator.h"

namespace snapknn {
namespace {

constexpr uint64_t kMaxUsedPercentage = 94;

std::atomic<uint64_t> memory_limit_bytes = 0;
std::atomic<uint64_t> socket_buffer_bytes = 0;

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

}  // namespace snapknn
