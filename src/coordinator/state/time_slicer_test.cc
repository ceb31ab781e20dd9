#include "coordinator/state/time_slicer.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace snapknn::coordinator::time_slicer_test {
namespace {

TEST(TimeSlicerTest, TimerDoesNotWaitForAllQueuedSlices) {
  constexpr int kTaskCount = 100;
  boost::asio::io_context context;
  SystemRuntime runtime(context, 1);
  TimeSlicer slicer(runtime);
  int slice_count = 0;
  int slice_count_at_timer = kTaskCount;
  for (int task = 0; task < kTaskCount; ++task) {
    SpawnTask(runtime, [&, task]() -> Task<> {
      co_await slicer.WaitForSlice();
      EXPECT_EQ(slice_count++, task);
      if (task == 0) runtime.StartTimer(0s, [&] { slice_count_at_timer = slice_count; });
    });
  }
  context.run();
  EXPECT_EQ(slice_count, kTaskCount);
  EXPECT_LE(slice_count_at_timer, 3);
}

}  // namespace
}  // namespace snapknn::coordinator::time_slicer_test
