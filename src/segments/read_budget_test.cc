#include "segments/read_budget.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace snapknn::segments::read_budget_test {
namespace {

TEST(ReadBudgetTest, ReadsWaitUntilEarlierRepliesAreSent) {
  boost::asio::io_context context;
  SystemRuntime runtime(context, 1);
  uint64_t unsent_bytes = 0;
  size_t finished_count = 0;
  ReadBudget budget(runtime, 100, [&] { return unsent_bytes; });
  const auto read_bytes = [&]() -> Task<std::string> {
    co_await SleepFor(runtime, 1us);
    co_return std::string(10, 'x');
  };
  for (size_t index = 0; index < 100; ++index) {
    SpawnTask(runtime, [&]() -> Task<> {
      const std::string reply = co_await budget.RunRead(10, read_bytes());
      unsent_bytes += reply.size();
      ++finished_count;
    });
  }
  while (finished_count < 100) {
    context.run_for(20ms);
    EXPECT_LE(std::exchange(unsent_bytes, 0), 120);
  }
}

}  // namespace
}  // namespace snapknn::segments::read_budget_test
