#include "base/request_scheduler.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <thread>

#include "base/system_runtime.h"

namespace snapknn::request_scheduler_test {
namespace {

class RequestSchedulerTest : public testing::Test {
 protected:
  // Takes a whole slice, and posts a handler that stands for a heartbeat.
  void RunRequest(char name) {
    events_ += name;
    boost::asio::post(context_, [this] { events_ += '.'; });
    std::this_thread::sleep_for(RequestScheduler::kSliceDuration);
  }

  boost::asio::io_context context_;
  SystemRuntime runtime_{context_, 1};
  RequestScheduler scheduler_{runtime_};
  std::string events_;
};

TEST_F(RequestSchedulerTest, RunsOtherHandlersBetweenTheSlicesAndKeepsTheOrder) {
  for (const char name : {'a', 'b', 'c', 'd'}) scheduler_.RunWork([this, name] { RunRequest(name); });
  context_.run();
  EXPECT_EQ(events_, "ab.c.d..");
}

TEST_F(RequestSchedulerTest, ResumesACoroutineInsideItsSlice) {
  boost::asio::post(context_, [this] {
    for (const char name : {'a', 'b', 'c', 'd'}) {
      SpawnTask(runtime_, [this, name]() -> Task<> {
        co_await scheduler_.WaitForTime();
        RunRequest(name);
      });
    }
  });
  context_.run();
  EXPECT_EQ(events_, "ab.c.d..");
}

TEST_F(RequestSchedulerTest, DeferredWorkStartsOneRequestEvenIfItsSliceHasEnded) {
  while (scheduler_.HasTime()) continue;
  scheduler_.DeferWork([this] {
    std::this_thread::sleep_for(RequestScheduler::kSliceDuration);
    while (scheduler_.HasTime()) RunRequest('a');
  });
  context_.run();
  EXPECT_EQ(events_, "a.");
}

}  // namespace
}  // namespace snapknn::request_scheduler_test
