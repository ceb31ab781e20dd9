#include "base/async.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <stdexcept>
#include <thread>

#include "base/system_runtime.h"

namespace snapknn::async_test {
namespace {

using ::testing::ElementsAre;

class AsyncTest : public ::testing::Test {
 protected:
  // Runs the event loop until `function` and every coroutine that it spawned have returned.
  void RunTask(std::function<Task<>()> function) {
    SpawnTask(runtime_, std::move(function));
    context_.run();
  }

  // SleepFor does not suspend if the thread is preempted until the deadline.
  Task<> SuspendTask() {
    co_await AwaitCallback<int>(
        runtime_, [&](Callback<int> callback) { runtime_.StartTimer(1ms, [callback] { callback(0); }); });
  }

  boost::asio::io_context context_;
  SystemRuntime runtime_{context_, 2};
};

TEST_F(AsyncTest, NotifyAllWakesEveryWaiterOutsideTheCall) {
  Signal signal(runtime_);
  int woken_count = 0;
  for (int index = 0; index < 3; ++index) {
    SpawnTask(runtime_, [&]() -> Task<> {
      for (int repetition = 0; repetition < 2; ++repetition) {
        co_await signal.Wait();
        ++woken_count;
      }
    });
  }
  for (const int expected_count : {0, 3}) {
    context_.poll();
    boost::asio::post(context_, [&] {
      signal.NotifyAll();
      EXPECT_EQ(woken_count, expected_count);
    });
    context_.poll();
    EXPECT_EQ(woken_count, expected_count + 3);
  }
}

TEST_F(AsyncTest, NotificationWithoutWaitersIsNotStored) {
  Signal signal(runtime_);
  bool is_woken = false;
  signal.NotifyAll();
  SpawnTask(runtime_, [&]() -> Task<> {
    co_await signal.Wait();
    is_woken = true;
  });
  context_.poll();
  EXPECT_FALSE(is_woken);
  signal.NotifyAll();
  context_.poll();
  EXPECT_TRUE(is_woken);
}

TEST_F(AsyncTest, TimeoutOfOneWaiterDoesNotEndAnotherWaitUntil) {
  Signal signal(runtime_);
  bool is_ready = false;
  std::vector<bool> results;
  SpawnTask(runtime_,
            [&]() -> Task<> { results.push_back(co_await signal.WaitUntil([&] { return is_ready; }, 1h)); });
  RunTask([&]() -> Task<> {
    const Duration start_time = runtime_.GetMonotonicTime();
    results.push_back(co_await signal.WaitUntil([] { return false; }, 2ms));
    EXPECT_GE(runtime_.GetMonotonicTime() - start_time, 2ms);
    is_ready = true;
    signal.NotifyAll();
  });
  EXPECT_THAT(results, ElementsAre(false, true));
}

TEST_F(AsyncTest, SleepEndsWhenStopIsRequested) {
  std::stop_source stop;
  int finished_count = 0;
  SpawnTask(runtime_, [&]() -> Task<> {
    co_await SleepFor(runtime_, kNoTimeout, stop.get_token());
    ++finished_count;
  });
  RunTask([&]() -> Task<> {
    co_await SleepFor(runtime_, 1ms);
    EXPECT_EQ(finished_count, 0);
    stop.request_stop();
    co_await SleepFor(runtime_, 1h, stop.get_token());
    ++finished_count;
  });
  EXPECT_EQ(finished_count, 2);
}

TEST_F(AsyncTest, SpawnOnTheEventLoopRunsUntilTheFirstSuspension) {
  std::vector<int> steps;
  RunTask([&]() -> Task<> {
    SpawnTask(runtime_, [&, captured = std::make_shared<int>(3)]() -> Task<> {
      steps.push_back(1);
      co_await SuspendTask();
      steps.push_back(*captured);
    });
    steps.push_back(2);
    co_return;
  });
  EXPECT_THAT(steps, ElementsAre(1, 2, 3));
}

TEST_F(AsyncTest, EscapedErrorBypassesTheSpawnerAndEndsTheEventLoop) {
  const auto spawn_failing_task = [&]() -> Task<> {
    EXPECT_NO_THROW(SpawnTask(runtime_, []() -> Task<> {
      throw Error(ErrorCode::kInvalid, "fatal");
      co_return;
    }));
    co_return;
  };
  EXPECT_THROW(RunTask(spawn_failing_task), Error);
}

TEST_F(AsyncTest, RunJobUsesAnotherThreadAndRethrows) {
  std::thread::id job_thread = std::this_thread::get_id();
  std::optional<Error> error;
  RunTask([&]() -> Task<> {
    co_await RunJob(runtime_, Pool::kCompute, [&] { job_thread = std::this_thread::get_id(); });
    error = co_await CatchError(
        RunJob(runtime_, Pool::kStorage, [] { throw Error(ErrorCode::kStorage, "disk is full"); }));
  });
  EXPECT_NE(job_thread, std::this_thread::get_id());
  ASSERT_TRUE(error);
  EXPECT_EQ(error->GetCode(), ErrorCode::kStorage);
}

TEST_F(AsyncTest, RunConcurrentlyRespectsTheConcurrency) {
  std::vector<size_t> started;
  int running_count = 0;
  int max_running_count = 0;
  const auto task = [&](size_t index) -> Task<> {
    started.push_back(index);
    max_running_count = std::max(max_running_count, ++running_count);
    co_await SuspendTask();
    --running_count;
  };
  RunTask([&]() -> Task<> {
    co_await RunConcurrently(runtime_, 0, task);
    co_await RunConcurrently(runtime_, 5, task, 2);
    EXPECT_EQ(running_count, 0);
  });
  EXPECT_THAT(started, ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(max_running_count, 2);
}

TEST_F(AsyncTest, RunConcurrentlyWaitsForRunningTasksAfterAnError) {
  std::vector<size_t> finished;
  const auto task = [&](size_t index) -> Task<> {
    if (index == 0) co_await SuspendTask();
    finished.push_back(index);
    throw Error(ErrorCode::kBusy, "task {}", index);
  };
  std::optional<Error> error;
  RunTask([&]() -> Task<> { error = co_await CatchError(RunConcurrently(runtime_, 9, task, 2)); });
  EXPECT_THAT(finished, ElementsAre(1, 0));
  ASSERT_TRUE(error);
  EXPECT_STREQ(error->what(), "task 1");
}

TEST_F(AsyncTest, AwaitCallbackAcceptsImmediateAndLaterResults) {
  std::vector<int> values;
  RunTask([&]() -> Task<> {
    values.push_back(co_await AwaitCallback<int>(runtime_, [](Callback<int> callback) { callback(1); }));
    values.push_back(co_await AwaitCallback<int>(
        runtime_, [&](Callback<int> callback) { runtime_.StartTimer(1ms, [callback] { callback(2); }); }));
    const Result<int> failed = co_await CatchError(AwaitCallback<int>(
        runtime_, [](Callback<int> callback) { callback(Error(ErrorCode::kGone, "gone")); }));
    EXPECT_EQ(failed.GetError().GetCode(), ErrorCode::kGone);
  });
  EXPECT_THAT(values, ElementsAre(1, 2));
}

// The destruction order of a process: the runtime, the node with its signals, and last the event loop.
TEST(AsyncShutdownTest, DestroyingTheEventLoopDestroysSuspendedCoroutines) {
  const auto resource = std::make_shared<int>();
  {
    boost::asio::io_context context;
    std::optional<Signal> signal;
    std::stop_source stop;
    Callback<int> stored_callback;
    SystemRuntime runtime(context, 1);
    signal.emplace(runtime);
    const std::vector<std::function<Task<>()>> waits = {
        [&] { return signal->Wait(); },
        [&] { return signal->Wait(1h); },
        [&] { return SleepFor(runtime, 1h, stop.get_token()); },
        [&] { return RunConcurrently(runtime, 3, [&](size_t) { return SleepFor(runtime, 1h); }); },
        [&]() -> Task<> { co_await AwaitCallback<int>(runtime, [](Callback<int>) {}); },
        [&]() -> Task<> {
          co_await AwaitCallback<int>(runtime, [&](Callback<int> callback) { stored_callback = callback; });
        }};
    for (const auto& wait : waits) {
      SpawnTask(runtime, [&, resource]() -> Task<> {
        // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the frame must own a reference.
        const std::shared_ptr<int> frame_local = resource;
        co_await wait();
        ADD_FAILURE() << "a suspended coroutine resumed";
      });
    }
    context.poll();
    EXPECT_EQ(resource.use_count(), 1 + 2 * waits.size());
  }
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace snapknn::async_test
