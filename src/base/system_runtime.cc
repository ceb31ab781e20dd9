#include "base/system_runtime.h"

#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <ctime>
#include <fstream>

#include "base/allocator.h"
#include "base/clock.h"
#include "base/scheduling.h"

namespace snapknn {
namespace {

// A bulk load keeps one storage thread busy per two compute threads.
constexpr size_t kMinStorageThreadCount = 4;
// A lookup thread mostly waits for one read, so there is one per compute thread, and at least this many.
constexpr size_t kMinLookupThreadCount = 4;

std::mt19937_64 CreateGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

// Returns the second field of the calling thread's schedstat. See sched-stats in the kernel's documentation.
Duration ReadRunQueueTime() {
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return Duration(waiting_ns);
}

}  // namespace

SystemRuntime::SystemRuntime(boost::asio::io_context& context, size_t compute_thread_count)
    : context_(context),
      generator_(CreateGenerator()),
      compute_pool_(compute_thread_count, kComputeNiceness),
      storage_pool_(std::max(kMinStorageThreadCount, compute_thread_count / 2), kStorageNiceness),
      background_pool_(compute_thread_count / 2 + 1, kBackgroundNiceness),
      lookup_pool_(std::max(kMinLookupThreadCount, compute_thread_count), MarkLatencySensitiveThread),
      speed_test_pool_(std::min<size_t>(compute_thread_count, CountUsableCores()), kComputeNiceness) {}

void SystemRuntime::SetMemoryLimit(uint64_t limit_bytes, std::function<uint64_t()> get_required_bytes) {
  memory_limit_bytes_ = limit_bytes;
  get_required_bytes_ = std::move(get_required_bytes);
}

ThreadPool& SystemRuntime::GetPool(Pool pool) {
  if (pool == Pool::kBackground) return background_pool_;
  if (pool == Pool::kLookup) return lookup_pool_;
  if (pool == Pool::kSpeedTest) return speed_test_pool_;
  return pool == Pool::kCompute ? compute_pool_ : storage_pool_;
}

// Unlike CLOCK_MONOTONIC, CLOCK_BOOTTIME includes system suspension, which must consume a lease.
Duration SystemRuntime::GetMonotonicTime() { return ReadClock(CLOCK_BOOTTIME); }

int64_t SystemRuntime::GetUnixTimeMs() { return ReadClock(CLOCK_REALTIME) / 1ms; }

ResourceUsage SystemRuntime::GetResourceUsage() {
  constexpr uint64_t kBlockBytes = 512;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {.cpu_seconds = ConvertToSeconds(ReadClock(CLOCK_PROCESS_CPUTIME_ID)),
          .resident_bytes = ReadResidentBytes(),
          .memory_limit_bytes = memory_limit_bytes_,
          .required_memory_bytes = get_required_bytes_(),
          .compute_cpu_seconds = compute_pool_.GetCpuSeconds(),
          .compute_job_count = compute_job_count_,
          .disk_transfer_bytes = kBlockBytes * (usage.ru_inblock + usage.ru_oublock),
          .loop_wait_time = ReadRunQueueTime(),
          .loop_delay_time = GetLoopDelayTime()};
}

Runtime::TimerId SystemRuntime::StartTimer(Duration delay, std::function<void()> callback) {
  const TimerId timer = ++last_timer_;
  const Duration start_time = GetMonotonicTime();
  timers_.try_emplace(timer, context_, delay)
      .first->second.async_wait(
          [this, timer, start_time, delay, callback = std::move(callback)](boost::system::error_code error) {
            if (error || timers_.erase(timer) == 0) return;
            RecordTimerDelay(start_time + std::max<Duration>(delay, 0s));
            callback();
          });
  return timer;
}

void SystemRuntime::StartJob(Pool pool, std::function<void()> job, std::function<void()> callback) {
  if (pool == Pool::kCompute) ++compute_job_count_;
  GetPool(pool).PostJob([this, pool, work = boost::asio::make_work_guard(context_), job = std::move(job),
                         callback = std::move(callback)]() mutable {
    job();
    if (pool == Pool::kCompute) --compute_job_count_;
    boost::asio::post(work.get_executor(), std::move(callback));
  });
}

}  // namespace snapknn
