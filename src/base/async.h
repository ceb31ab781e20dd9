// Coroutine primitives for the event loop. None of them is thread-safe.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <utility>

#include "base/result.h"
#include "base/runtime.h"

namespace snapknn {

// A lazily started coroutine.
template <typename T = void>
using Task = boost::asio::awaitable<T>;

constexpr Duration kNoTimeout = Duration::max();

// A condition variable for coroutines. Waiters may wake spuriously.
class Signal {
 public:
  explicit Signal(Runtime& runtime);

  void NotifyAll();
  Task<> Wait(Duration timeout = kNoTimeout);

  // Returns false if `timeout` passes before `predicate` holds.
  Task<bool> WaitUntil(std::function<bool()> predicate, Duration timeout = kNoTimeout);

 private:
  struct Waiters;

  Runtime& runtime_;
  std::shared_ptr<Waiters> waiters_;
};

// Runs `function` as a detached coroutine and keeps its captures alive until it returns. On the event loop it
// runs inside this call until it first suspends. An exception that escapes it terminates the event loop.
void SpawnTask(Runtime& runtime, std::function<Task<>()> function);

// Returns after `delay`, or as soon as `stop` is requested.
Task<> SleepFor(Runtime& runtime, Duration delay, std::stop_token stop = {});

// Runs `job` on a thread of `pool` and rethrows its exception.
Task<> RunJob(Runtime& runtime, Pool pool, std::function<void()> job);

// Runs task(0) to task(task_count - 1), at most `concurrency` at a time. After an Error it starts no more
// tasks, waits for the running ones and rethrows the first Error.
Task<> RunConcurrently(Runtime& runtime, size_t task_count, std::function<Task<>(size_t)> task,
                       size_t concurrency = SIZE_MAX);

// Returns the result of `task`, so that the caller can co_await while it handles an Error.
template <typename T>
Task<Result<T>> CatchError(Task<T> task) {
  try {
    co_return co_await std::move(task);
  } catch (const Error& error) {
    co_return error;
  }
}
Task<std::optional<Error>> CatchError(Task<> task);

// Calls `start` with a callback, waits until the callback runs, and returns its value or throws its error.
template <typename T>
Task<T> AwaitCallback(Runtime& runtime, std::function<void(Callback<T>)> start) {
  struct State {
    Signal completed;
    std::optional<Result<T>> result;
  };
  const auto state = std::make_shared<State>(State{Signal(runtime), std::nullopt});
  start([state](Result<T> result) {
    state->result.emplace(std::move(result));
    state->completed.NotifyAll();
  });
  while (!state->result) co_await state->completed.Wait();
  co_return std::move(state->result->GetValue());
}

}  // namespace snapknn
