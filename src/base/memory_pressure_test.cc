#include "base/memory_pressure.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/scheduling.h"

namespace snapknn::memory_pressure_test {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

class MemoryPressureTest : public testing::Test {
 protected:
  void TearDown() override {
    SetProcessMemoryLimit(0);
    SetMemoryCheckDeadline(Clock::time_point::max());
  }

  static void RunYieldPoint() {
    std::jthread([] {
      MarkBackgroundThread(0);
      YieldIfDue();
    });
  }
};

TEST_F(MemoryPressureTest, AYieldPointWaitsASecondForAnOverdueCheckNearTheLimit) {
  SetProcessMemoryLimit(100);
  ASSERT_TRUE(IsMemoryNearLimit());
  const Clock::time_point deadline = Clock::now();
  SetMemoryCheckDeadline(deadline);
  RunYieldPoint();
  EXPECT_GE(Clock::now(), deadline + 1s);
}

}  // namespace
}  // namespace snapknn::memory_pressure_test
