// Coroutines of the client that can be stopped and awaited together.
#pragma once

#include "base/async.h"
#include "simulation/random.h"

namespace snapknn::simulation {

class TaskGroup {
 public:
  TaskGroup(Runtime& runtime, Random& random) : runtime_(runtime), random_(random), finished_(runtime) {}

  size_t GetRunningCount() const { return running_count_; }
  bool IsStopping() const { return stop_.stop_requested(); }
  // Returns early once StopTasks is called.
  Task<> SleepUnlessStopping(Duration delay) { return SleepFor(runtime_, delay, stop_.get_token()); }

  void StartTask(std::function<Task<>()> task) {
    ++running_count_;
    SpawnTask(runtime_, [this, task = std::move(task)]() -> Task<> {
      co_await task();
      if (--running_count_ == 0) finished_.NotifyAll();
    });
  }

  // Starts `task` at random times, whether or not earlier ones have finished. Some gaps are almost zero.
  void StartPeriodicTask(Duration mean_gap, std::function<Task<>()> task) {
    StartTask([this, mean_gap, task = std::move(task)]() -> Task<> {
      while (true) {
        co_await SleepUnlessStopping(random_.DrawBool(0.25)
                                         ? random_.DrawDuration(10us, 10ms)
                                         : Duration(random_.DrawIndex(mean_gap.count() * 8 / 3)));
        if (IsStopping()) co_return;
        StartTask(task);
      }
    });
  }

  // Ends the periodic tasks and waits for the running ones. The group can then be used again.
  Task<> StopTasks() {
    stop_.request_stop();
    while (running_count_ > 0) co_await finished_.Wait();
    stop_ = {};
  }

 private:
  Runtime& runtime_;
  Random& random_;
  Signal finished_;
  std::stop_source stop_;
  size_t running_count_ = 0;
};

}  // namespace snapknn::simulation
