#include "base/system_runtime.h"

#include <gtest/gtest.h>

#include <array>
#include <ctime>
#include <latch>
#include <thread>

namespace snapknn::system_runtime_test {
namespace {

class SystemRuntimeTest : public ::testing::Test {
 protected:
  boost::asio::io_context context_;
  SystemRuntime runtime_{context_, 2};
};

TEST_F(SystemRuntimeTest, TimerFiresOnTheEventLoopAfterItsDelay) {
  const Duration start_time = runtime_.GetMonotonicTime();
  Duration elapsed{};
  const Runtime::TimerId timer =
      runtime_.StartTimer(2ms, [&] { elapsed = runtime_.GetMonotonicTime() - start_time; });
  EXPECT_EQ(elapsed, 0ms);
  context_.run();
  EXPECT_GE(elapsed, 2ms);
  runtime_.CancelTimer(timer);
}

TEST_F(SystemRuntimeTest, ReportsOneDelayOfSeveralTimersOnce) {
  const Duration start_time = runtime_.GetMonotonicTime();
  for (int index = 0; index < 10; ++index) runtime_.StartTimer(0ms, [] {});
  std::this_thread::sleep_for(2 * kTimerTolerance);
  context_.run();
  EXPECT_GE(runtime_.GetResourceUsage().loop_delay_time, kTimerTolerance);
  EXPECT_LT(runtime_.GetResourceUsage().loop_delay_time, runtime_.GetMonotonicTime() - start_time);
}

TEST_F(SystemRuntimeTest, CancelSuppressesATimerThatHasAlreadyExpired) {
  int fired_count = 0;
  std::array<Runtime::TimerId, 2> timers{};
  for (size_t index = 0; index < timers.size(); ++index) {
    timers[index] = runtime_.StartTimer(0ms, [&, index] {
      ++fired_count;
      runtime_.CancelTimer(timers[1 - index]);
    });
  }
  context_.run();
  EXPECT_EQ(fired_count, 1);
}

TEST_F(SystemRuntimeTest, JobRunsOnAPoolThreadAndItsCallbackOnTheEventLoop) {
  std::thread::id job_thread;
  std::thread::id callback_thread;
  runtime_.StartJob(
      Pool::kStorage, [&] { job_thread = std::this_thread::get_id(); },
      [&] {
        EXPECT_NE(job_thread, std::thread::id());
        callback_thread = std::this_thread::get_id();
      });
  context_.run();
  EXPECT_NE(job_thread, std::this_thread::get_id());
  EXPECT_EQ(callback_thread, std::this_thread::get_id());
}

TEST_F(SystemRuntimeTest, LookupJobRunsWhileAllStorageThreadsAreBlocked) {
  constexpr int kStorageJobCount = 100;
  std::latch lookup_done(1);
  int finished_count = 0;
  for (int job = 0; job < kStorageJobCount; ++job)
    runtime_.StartJob(Pool::kStorage, [&] { lookup_done.wait(); }, [&] { ++finished_count; });
  runtime_.StartJob(
      Pool::kLookup, [] {},
      [&] {
        EXPECT_EQ(finished_count, 0);
        lookup_done.count_down();
      });
  context_.run();
  EXPECT_EQ(finished_count, kStorageJobCount);
}

TEST_F(SystemRuntimeTest, RuntimesDrawDifferentRandomNumbers) {
  SystemRuntime other(context_, 1);
  EXPECT_NE(runtime_.GetRandom(), other.GetRandom());
}

TEST_F(SystemRuntimeTest, ReportsResourceUsage) {
  const ResourceUsage usage = runtime_.GetResourceUsage();
  EXPECT_GT(usage.cpu_seconds, 0);
  EXPECT_GT(usage.resident_bytes, 0);
}

TEST_F(SystemRuntimeTest, CountsOnlyTheComputePoolsJobsAndCpuTime) {
  const auto burn_cpu_time = [] {
    for (timespec time{}; time.tv_sec == 0 && time.tv_nsec < 50'000'000;)
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  };
  std::latch release(1);
  runtime_.StartJob(
      Pool::kCompute,
      [&] {
        release.wait();
        burn_cpu_time();
      },
      [] {});
  runtime_.StartJob(Pool::kStorage, burn_cpu_time, [&] {
    const ResourceUsage usage = runtime_.GetResourceUsage();
    EXPECT_EQ(usage.compute_job_count, 1);
    EXPECT_LT(usage.compute_cpu_seconds, 0.04);
    release.count_down();
  });
  context_.run();
  EXPECT_EQ(runtime_.GetResourceUsage().compute_job_count, 0);
  EXPECT_GT(runtime_.GetResourceUsage().compute_cpu_seconds, 0.049);
}

}  // namespace
}  // namespace snapknn::system_runtime_test
