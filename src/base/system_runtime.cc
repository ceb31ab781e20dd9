#include "base/system_runtime.h"

#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <ctime>
#include <fstream>

namespace snapknn {
namespace {

constexpr int kComputeNiceness = 10;
constexpr int kStorageNiceness = 5;
constexpr size_t kStorageThreadCount = 4;

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::mt19937_64 CreateGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

SystemRuntime::SystemRuntime(boost::asio::io_context& context, size_t compute_thread_count)
    : context_(context),
      generator_(CreateGenerator()),
      compute_pool_(compute_thread_count, kComputeNiceness),
      storage_pool_(kStorageThreadCount, kStorageNiceness) {}

// Unlike CLOCK_MONOTONIC, CLOCK_BOOTTIME includes system suspension, which must consume a lease.
Duration SystemRuntime::GetMonotonicTime() { return ReadClock(CLOCK_BOOTTIME); }

int64_t SystemRuntime::GetUnixTimeMs() { return ReadClock(CLOCK_REALTIME) / 1ms; }

ResourceUsage SystemRuntime::GetResourceUsage() {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return {.cpu_seconds = std::chrono::duration<double>(ReadClock(CLOCK_PROCESS_CPUTIME_ID)).count(),
          .resident_bytes = resident_pages * getpagesize()};
}

Runtime::TimerId SystemRuntime::StartTimer(Duration delay, std::function<void()> callback) {
  const TimerId timer = ++last_timer_;
  timers_.try_emplace(timer, context_, delay)
      .first->second.async_wait(
          [this, timer, callback = std::move(callback)](boost::system::error_code error) {
            if (!error && timers_.erase(timer) > 0) callback();
          });
  return timer;
}

void SystemRuntime::StartJob(Pool pool, std::function<void()> job, std::function<void()> callback) {
  (pool == Pool::kCompute ? compute_pool_ : storage_pool_)
      .PostJob([work = boost::asio::make_work_guard(context_), job = std::move(job),
                callback = std::move(callback)]() mutable {
        job();
        boost::asio::post(work.get_executor(), std::move(callback));
      });
}

}  // namespace snapknn
