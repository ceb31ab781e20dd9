// Divides long work on the event loop into slices, between which the loop serves its sockets and timers.
#pragma once

#include <deque>

#include "base/async.h"

namespace snapknn::coordinator {

// One slice runs per iteration of the loop, however many tasks wait, so their number adds no latency.
class TimeSlicer {
 public:
  explicit TimeSlicer(Runtime& runtime) : runtime_(runtime) {}

  // Returns once each earlier caller has had its slice. The caller may then run for a few milliseconds.
  Task<> WaitForSlice();

 private:
  void ScheduleSlice();

  Runtime& runtime_;
  std::deque<Callback<bool>> waiters_;
};

}  // namespace snapknn::coordinator
