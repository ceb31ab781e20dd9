#include "node/call_limiter.h"

#include <gmock/gmock.h>

#include "testing/manual_runtime.h"

namespace snapknn::node::call_limiter_test {
namespace {

using testing::ElementsAre;

class CallLimiterTest : public testing::Test {
 protected:
  // Starts a request that holds its slot for 1 s.
  void StartRequest(
      int id, Duration timeout, const std::function<bool()>& is_cancelled = [] { return false; }) {
    SpawnTask(runtime_, [=, this]() -> Task<> {
      const CallLimiter::Slot slot = co_await limiter_.AcquireSlot(timeout, is_cancelled);
      (slot ? started_ids_ : refused_ids_).push_back(id);
      if (slot) co_await SleepFor(runtime_, 1s);
    });
  }

  ManualRuntime runtime_;
  size_t node_count_ = 1000;
  CallLimiter limiter_{runtime_, [this] { return node_count_; }};
  std::vector<int> started_ids_;
  std::vector<int> refused_ids_;
};

TEST_F(CallLimiterTest, NodesShareTheCallsOfTheCluster) {
  node_count_ = 4;
  for (int id = 0; id < 200; ++id) StartRequest(id, 1min);
  runtime_.AdvanceTime(500ms);
  EXPECT_EQ(started_ids_.size(), CallLimiter::kClusterCallCount / node_count_);
  runtime_.AdvanceTime(1s);
  EXPECT_EQ(started_ids_.size(), 200);
  EXPECT_TRUE(std::ranges::is_sorted(started_ids_));
  runtime_.RunUntilIdle();
}

TEST_F(CallLimiterTest, RequestsThatTimeOutOrAreCancelledTakeNoSlot) {
  StartRequest(0, 1min);
  StartRequest(1, 500ms);
  StartRequest(2, 1min, [] { return true; });
  StartRequest(3, 1min);
  runtime_.AdvanceTime(1500ms);
  EXPECT_THAT(started_ids_, ElementsAre(0, 3));
  EXPECT_THAT(refused_ids_, ElementsAre(1, 2));
  runtime_.RunUntilIdle();
}

}  // namespace
}  // namespace snapknn::node::call_limiter_test
