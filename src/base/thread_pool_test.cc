#include "base/thread_pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>
#include <set>
#include <stdexcept>

namespace snapknn::thread_pool_test {
namespace {

TEST(ThreadPoolTest, NestedCallsRunEveryTaskOnce) {
  constexpr size_t kTaskCount = 40;
  for (const size_t thread_count : {1, 2, 5}) {
    ThreadPool pool(thread_count);
    std::vector<int> call_counts(kTaskCount * kTaskCount);
    pool.RunTasks(kTaskCount, [&](size_t outer) {
      pool.RunTasks(kTaskCount, [&](size_t inner) { ++call_counts[outer * kTaskCount + inner]; });
    });
    EXPECT_THAT(call_counts, ::testing::Each(1));
  }
}

TEST(ThreadPoolTest, TasksRunInParallel) {
  ThreadPool pool(3);
  std::latch all_started(3);
  std::vector<std::thread::id> threads(3);
  pool.RunTasks(3, [&](size_t index) {
    threads[index] = std::this_thread::get_id();
    all_started.arrive_and_wait();
  });
  EXPECT_EQ(std::set(threads.begin(), threads.end()).size(), 3);
}

TEST(ThreadPoolTest, RethrowsAfterRunningTasksHaveReturned) {
  ThreadPool pool(4);
  std::atomic<int> running_count = 0;
  const auto task = [&](size_t index) {
    if (index == 50) throw std::range_error("task 50");
    ++running_count;
    std::this_thread::yield();
    --running_count;
  };
  EXPECT_THROW(pool.RunTasks(100, task), std::range_error);
  EXPECT_EQ(running_count, 0);
}

TEST(ThreadPoolTest, CallerCompletesTasksWhileEveryThreadIsBlocked) {
  std::latch released(1);
  ThreadPool pool(2);
  for (int index = 0; index < 2; ++index) pool.PostJob([&] { released.wait(); });
  size_t index_sum = 0;
  pool.RunTasks(5, [&](size_t index) { index_sum += index; });
  released.count_down();
  EXPECT_EQ(index_sum, 10);
}

TEST(ThreadPoolTest, DestructorWaitsForARunningJob) {
  std::latch started(1);
  bool is_finished = false;
  {
    ThreadPool pool(1);
    pool.PostJob([&] {
      started.count_down();
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      is_finished = true;
    });
    started.wait();
  }
  EXPECT_TRUE(is_finished);
}

}  // namespace
}  // namespace snapknn::thread_pool_test
