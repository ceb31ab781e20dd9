// Limits the time that clients' requests take in one iteration of the event loop, however many are ready.
// Heartbeats, timers and the messages of rounds run in every iteration, so load does not delay them.
#pragma once

#include <deque>

#include "base/async.h"

namespace snapknn {

class RequestScheduler {
 public:
  static constexpr Duration kSliceDuration = 500us;

  explicit RequestScheduler(Runtime& runtime) : runtime_(runtime) {}

  // Returns whether the caller may start a request now. If not, it must call DeferWork.
  bool HasTime();
  // Runs `work` in a later slice, after all that was deferred before. Its first HasTime returns true.
  void DeferWork(std::function<void()> work) { queue_.push_back(std::move(work)); }

  // Runs `work` now if the slice has time, and otherwise defers it.
  template <typename Function>
  void RunWork(Function work) {
    HasTime() ? work() : DeferWork(std::move(work));
  }
  // The same for the rest of the calling coroutine, until it suspends again.
  Task<> WaitForTime();

 private:
  bool IsSliceOpen();
  void EndSlice();

  Runtime& runtime_;
  std::optional<Duration> slice_end_time_;  // While it is set, a call of EndSlice is posted.
  std::deque<std::function<void()>> queue_;
  bool is_running_deferred_work_ = false;
  bool is_first_request_ = false;
};

}  // namespace snapknn
