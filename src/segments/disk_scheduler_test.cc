#include "segments/disk_scheduler.h"

#include <gmock/gmock.h>

#include <future>

#include "base/system_runtime.h"

namespace snapknn::segments::disk_scheduler_test {
namespace {

constexpr uint64_t kLargeByteCount = uint64_t{1} << 40;

class DiskSchedulerTest : public ::testing::Test {
 protected:
  void StartJob(Priority priority, uint64_t byte_count, std::function<void()> job) {
    SpawnTask(runtime_, [=, this] { return scheduler_.RunDiskJob(priority, byte_count, job); });
  }

  void WaitForRelease() const { EXPECT_EQ(released_.wait_for(60s), std::future_status::ready); }

  boost::asio::io_context context_;
  SystemRuntime runtime_{context_, 1};
  DiskScheduler scheduler_{runtime_};
  std::promise<void> release_;
  const std::shared_future<void> released_ = release_.get_future();
};

TEST_F(DiskSchedulerTest, BackgroundJobsLeaveAThreadForAForegroundJob) {
  for (int index = 0; index < 16; ++index)
    StartJob(Priority::kBackground, kLargeByteCount, [&] { WaitForRelease(); });
  StartJob(Priority::kForeground, 1, [&] { release_.set_value(); });
  context_.run();
}

TEST_F(DiskSchedulerTest, ABackgroundJobWaitsForForegroundJobsButDoesNotStarve) {
  std::atomic<bool> is_foreground_done = false;
  StartJob(Priority::kForeground, 1, [&] {
    WaitForRelease();
    std::this_thread::sleep_for(20ms);
    is_foreground_done = true;
  });
  StartJob(Priority::kBackground, 1 << 20, [&] { release_.set_value(); });
  StartJob(Priority::kBackground, kLargeByteCount, [&] { EXPECT_TRUE(is_foreground_done); });
  context_.run();
}

}  // namespace
}  // namespace snapknn::segments::disk_scheduler_test
