#include "coordinator/state/time_slicer.h"

namespace snapknn::coordinator {

Task<> TimeSlicer::WaitForSlice() {
  co_await AwaitCallback<bool>(runtime_, [this](Callback<bool> callback) {
    waiters_.push_back(std::move(callback));
    if (waiters_.size() == 1) ScheduleSlice();
  });
}

// Unlike a posted handler, a timer runs only after the loop has polled its sockets.
void TimeSlicer::ScheduleSlice() {
  runtime_.StartTimer(0s, [this] {
    const Callback<bool> waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (!waiters_.empty()) ScheduleSlice();
    waiter(true);
  });
}

}  // namespace snapknn::coordinator
