#include "base/async.h"

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/experimental/channel.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <exception>

namespace snapknn {

namespace asio = boost::asio;

// The event loop owns the suspended receivers, so destroying the loop destroys their coroutines.
struct Signal::Waiters : asio::experimental::channel<void(boost::system::error_code)> {
  using basic_channel::basic_channel;
};

Signal::Signal(Runtime& runtime)
    : runtime_(runtime), waiters_(std::make_shared<Waiters>(runtime.GetExecutor())) {}

void Signal::NotifyAll() { waiters_->cancel(); }

Task<> Signal::Wait(Duration timeout) {
  Runtime& runtime = runtime_;
  std::optional<Runtime::TimerId> timer;
  if (timeout != kNoTimeout) timer = runtime.StartTimer(timeout, [waiters = waiters_] { waiters->cancel(); });
  co_await waiters_->async_receive(asio::as_tuple(asio::use_awaitable));
  if (timer) runtime.CancelTimer(*timer);
}

Task<bool> Signal::WaitUntil(std::function<bool()> predicate, Duration timeout) {
  const Duration start_time = runtime_.GetMonotonicTime();
  while (!predicate()) {
    const Duration elapsed = runtime_.GetMonotonicTime() - start_time;
    if (elapsed >= timeout) co_return false;
    co_await Wait(timeout == kNoTimeout ? kNoTimeout : timeout - elapsed);
  }
  co_return true;
}

void SpawnTask(Runtime& runtime, std::function<Task<>()> function) {
  asio::co_spawn(runtime.GetExecutor(), std::move(function), [](const std::exception_ptr& failure) {
    if (failure) std::rethrow_exception(failure);
  });
}

Task<> SleepFor(Runtime& runtime, Duration delay, std::stop_token stop) {
  Signal stopped(runtime);
  const std::stop_callback on_stop(stop, [&] { stopped.NotifyAll(); });
  co_await stopped.WaitUntil([&] { return stop.stop_requested(); }, delay);
}

Task<> RunJob(Runtime& runtime, Pool pool, std::function<void()> job) {
  std::exception_ptr failure;
  co_await AwaitCallback<bool>(runtime, [&](Callback<bool> callback) {
    const auto run_job = [&] {
      try {
        job();
      } catch (...) {
        failure = std::current_exception();
      }
    };
    runtime.StartJob(pool, run_job, [callback = std::move(callback)] { callback(true); });
  });
  if (failure) std::rethrow_exception(failure);
}

Task<> RunConcurrently(Runtime& runtime, size_t task_count, std::function<Task<>(size_t)> task,
                       size_t concurrency) {
  Signal finished(runtime);
  size_t next_index = 0;
  size_t running_count = std::min(task_count, concurrency);
  std::optional<Error> first_error;
  for (size_t remaining = running_count; remaining > 0; --remaining) {
    SpawnTask(runtime, [&]() -> Task<> {
      while (next_index < task_count && !first_error) {
        std::optional<Error> error = co_await CatchError(task(next_index++));
        if (error && !first_error) first_error = std::move(error);
      }
      if (--running_count == 0) finished.NotifyAll();
    });
  }
  while (running_count > 0) co_await finished.Wait();
  if (first_error) throw Error(*first_error);
}

Task<std::optional<Error>> CatchError(Task<> task) {
  try {
    co_await std::move(task);
    co_return std::nullopt;
  } catch (const Error& error) {
    co_return error;
  }
}

}  // namespace snapknn
