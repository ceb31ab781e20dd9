#include "base/request_scheduler.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace snapknn {

bool RequestScheduler::HasTime() {
  if (std::exchange(is_first_request_, false)) return true;
  return (queue_.empty() || is_running_deferred_work_) && IsSliceOpen();
}

bool RequestScheduler::IsSliceOpen() {
  const Duration now = runtime_.GetMonotonicTime();
  if (!slice_end_time_) {
    slice_end_time_ = now + kSliceDuration;
    boost::asio::post(runtime_.GetExecutor(), [this] { EndSlice(); });
  }
  return now < *slice_end_time_;
}

void RequestScheduler::EndSlice() {
  slice_end_time_.reset();
  is_running_deferred_work_ = true;
  while (!queue_.empty() && IsSliceOpen()) {
    const std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    is_first_request_ = true;
    work();
  }
  is_running_deferred_work_ = is_first_request_ = false;
}

// A Signal would resume the coroutine in a handler of its own, outside the slice.
Task<> RequestScheduler::WaitForTime() {
  if (HasTime()) co_return;
  const auto defer_handler = [this](auto handler) {
    DeferWork([shared = std::make_shared<decltype(handler)>(std::move(handler))] { std::move (*shared)(); });
  };
  co_await boost::asio::async_initiate<decltype(boost::asio::use_awaitable), void()>(
      defer_handler, boost::asio::use_awaitable);
}

}  // namespace snapknn
