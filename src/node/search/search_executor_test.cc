#include "node/search/search_executor.h"

#include <gtest/gtest.h>

#include "testing/manual_runtime.h"

namespace snapknn::node::search_executor_test {
namespace {

// The engine's model answers each query with the query's own vector, and runs no step during a call.
class SearchExecutorTest : public testing::Test {
 protected:
  Task<pb::SearchItemsReply> RunEngineCall(pb::SearchItemsRequest request, std::stop_token stop) {
    if (request.view().epoch() != 0) throw Error(ErrorCode::kTryAgain, "another epoch");
    EXPECT_FALSE(std::exchange(is_engine_busy, true));
    ++call_count;
    co_await SleepFor(runtime, time_per_call + time_per_query * request.queries_size(), stop);
    is_engine_busy = false;
    engine_idle.NotifyAll();
    pb::SearchItemsReply reply;
    for (const auto& query : request.queries())
      reply.add_neighbors(stop.stop_requested() ? "" : query.vector());
    co_return reply;
  }

  Task<bool> RunEngineStep(Duration step_time) {
    co_await engine_idle.WaitUntil([&] { return !is_engine_busy; });
    is_engine_busy = true;
    co_await SleepFor(runtime, step_time);
    is_engine_busy = false;
    co_return true;
  }

  // Returns how much longer the round took than on an idle node.
  Task<Duration> RunRound(int step_count, Duration step_time) {
    const Duration start_time = runtime.GetMonotonicTime();
    has_open_round = true;
    for (int step = 0; step < step_count; ++step) {
      co_await executor.RunStep(RunEngineStep(step_time));
      co_await SleepFor(runtime, 1ms);
    }
    has_open_round = false;
    co_return runtime.GetMonotonicTime() - start_time - step_count*(step_time + 1ms);
  }

  Task<> SendRequest(int query_count, uint64_t epoch = 0) {
    pb::SearchItemsRequest request;
    request.mutable_view()->set_epoch(epoch);
    for (int index = 0; index < query_count; ++index)
      request.add_queries()->set_vector(std::to_string(++last_query));
    Result<pb::SearchItemsReply> reply = co_await CatchError(executor.SearchItems(request));
    ++outcomes[reply.IsOk() ? "OK" : GetErrorCodeName(reply.GetError().GetCode())];
    for (int index = 0; reply.IsOk() && index < query_count; ++index)
      EXPECT_EQ(reply.GetValue().neighbors(index), request.queries(index).vector());
  }

  ManualRuntime runtime;
  Signal engine_idle{runtime};
  SearchExecutor executor{{runtime, std::bind_front(&SearchExecutorTest::RunEngineCall, this),
                           [this] { return has_open_round; }}};
  Duration time_per_call = 1ms;
  Duration time_per_query = 1ms;
  bool is_engine_busy = false;
  bool has_open_round = false;
  int call_count = 0;
  int last_query = 0;
  std::map<std::string_view, int> outcomes;
};

TEST_F(SearchExecutorTest, MergesRequestsOfOneViewAndFailsOnlyThoseOfAnother) {
  for (const uint64_t epoch : {0, 0, 0, 0, 1, 1, 0})
    SpawnTask(runtime, [=, this] { return SendRequest(3, epoch); });
  runtime.RunUntilIdle();
  EXPECT_EQ(outcomes, (decltype(outcomes){{"OK", 5}, {"TRYAGAIN", 2}}));
  EXPECT_EQ(call_count, 3);
}

TEST_F(SearchExecutorTest, RefusesARequestThatWaitsForALongStep) {
  SpawnTask(runtime, [&]() -> Task<> { co_await RunRound(1, 1min); });
  SpawnTask(runtime, [&]() -> Task<> {
    co_await SendRequest(1);
    EXPECT_LT(runtime.GetMonotonicTime(), 2 * SearchExecutor::kMaxQueueTime);
  });
  runtime.RunUntilIdle();
  EXPECT_EQ(outcomes["BUSY"], 1);
}

TEST_F(SearchExecutorTest, FloodDelaysARoundByLessThanOneSecond) {
  for (const Duration fixed_time : {0ms, 20ms, 150ms, 400ms}) {
    time_per_call = fixed_time;
    outcomes.clear();
    bool is_flooding = true;
    for (int node = 0; node < 16; ++node) {
      SpawnTask(runtime, [&]() -> Task<> {
        while (is_flooding) co_await SendRequest(500);
      });
    }
    SpawnTask(runtime, [&]() -> Task<> {
      for (int round = 0; round < 5; ++round) {
        co_await SleepFor(runtime, 2s);
        EXPECT_LT((co_await RunRound(14, 10ms)) / 1ms, 1000) << fixed_time / 1ms;
      }
      is_flooding = false;
    });
    runtime.RunUntilIdle();
    EXPECT_GT(outcomes["OK"], 0);
    EXPECT_GT(outcomes["BUSY"], 0);
  }
}

TEST_F(SearchExecutorTest, FrequentRoundsWasteLessThanHalfOfTheFreeTime) {
  bool is_flooding = true;
  SpawnTask(runtime, [&]() -> Task<> {
    while (is_flooding) co_await SendRequest(1000);
  });
  SpawnTask(runtime, [&]() -> Task<> {
    for (int round = 0; round < 40; ++round) {
      co_await SleepFor(runtime, 500ms);
      co_await RunRound(14, 10ms);
    }
    is_flooding = false;
  });
  runtime.RunUntilIdle();
  EXPECT_GT(outcomes["OK"], 10);  // Each request takes 1 s of the 20 s between the rounds.
}

}  // namespace
}  // namespace snapknn::node::search_executor_test
