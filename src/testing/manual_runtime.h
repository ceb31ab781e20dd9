// A Runtime for unit tests. It has no threads, and its clock advances only when a test runs it.
#pragma once

#include <boost/asio/io_context.hpp>
#include <map>

#include "base/runtime.h"

namespace snapknn::node {

class ManualRuntime : public Runtime {
 public:
  // Runs handlers and timers until none remains.
  void RunUntilIdle() { RunTimersUntil(Duration::max()); }
  void AdvanceTime(Duration duration) {
    const Duration end_time = time_ + duration;
    RunTimersUntil(end_time);
    time_ = end_time;
  }
  void RunTimersUntil(Duration end_time) {
    while (true) {
      context_.restart();
      context_.poll();
      if (timers_.empty() || timers_.begin()->first.first > end_time) return;
      const auto timer = timers_.extract(timers_.begin());
      time_ = timer.key().first;
      timer.mapped()();
    }
  }

  boost::asio::any_io_executor GetExecutor() override { return context_.get_executor(); }
  Duration GetMonotonicTime() override { return time_; }
  int64_t GetUnixTimeMs() override { return time_ / 1ms; }
  uint64_t GetRandom() override { return 0; }
  ResourceUsage GetResourceUsage() override { return {}; }
  ParallelRunner& GetParallelRunner() override { return runner_; }

  TimerId StartTimer(Duration delay, std::function<void()> callback) override {
    timers_[{time_ + delay, ++last_timer_}] = std::move(callback);
    return last_timer_;
  }
  void CancelTimer(TimerId timer) override {
    std::erase_if(timers_, [&](const auto& entry) { return entry.first.second == timer; });
  }
  void StartJob(Pool, std::function<void()> job, std::function<void()> callback) override {
    job();
    StartTimer(0s, std::move(callback));
  }

 private:
  boost::asio::io_context context_;
  ParallelRunner runner_;
  Duration time_{};
  TimerId last_timer_ = 0;
  std::map<std::pair<Duration, TimerId>, std::function<void()>> timers_;
};

}  // namespace snapknn::node
