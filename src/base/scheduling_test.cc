#include "base/scheduling.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

namespace snapknn::scheduling_test {
namespace {

int GetThreadNiceness() { return getpriority(PRIO_PROCESS, gettid()); }

TEST(SchedulingTest, NicenessIsRelativeCappedAndPerThread) {
  constexpr int kMaxNiceness = 19;
  const int initial_niceness = GetThreadNiceness();
  std::jthread([&] {
    MarkBackgroundThread(3);
    EXPECT_EQ(GetThreadNiceness(), std::min(initial_niceness + 3, kMaxNiceness));
    MarkLatencySensitiveThread();
    EXPECT_EQ(GetThreadNiceness(), std::min(initial_niceness + 3, kMaxNiceness));
    MarkBackgroundThread(40);
    EXPECT_EQ(GetThreadNiceness(), kMaxNiceness);
  }).join();
  EXPECT_EQ(GetThreadNiceness(), initial_niceness);
}

}  // namespace
}  // namespace snapknn::scheduling_test
