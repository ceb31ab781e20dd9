// Gives one coroutine at a time access to a node's shards and indexes.
#pragma once

#include <absl/base/thread_annotations.h>

#include <deque>

#include "base/async.h"

namespace snapknn::engine {

// Steps get the lock before all other work, and each of the two classes is served in order. The methods run
// on the event loop.
class ABSL_LOCKABLE StateLock {
 public:
  enum class Priority : uint8_t { kStep, kBackground };

  explicit StateLock(Runtime& runtime) : released_(runtime) {}

  // Runs `action` while holding the lock, and rethrows its Error.
  Task<> RunExclusively(Priority priority, std::function<Task<>()> action) {
    std::deque<uint64_t>& queue = priority == Priority::kStep ? step_tickets_ : background_tickets_;
    const uint64_t ticket = queue.emplace_back(next_ticket_++);
    co_await released_.WaitUntil([&] {
      return !is_held_ && (step_tickets_.empty() ? background_tickets_ : step_tickets_).front() == ticket;
    });
    queue.pop_front();
    is_held_ = true;
    const std::optional<Error> error = co_await CatchError(action());
    is_held_ = false;
    released_.NotifyAll();
    if (error) throw Error(*error);
  }

  // The holder calls this for a `wait` that uses no shard. RunBesideWaits may run meanwhile.
  Task<> LendLock(Task<> wait) {
    is_lent_ = true;
    released_.NotifyAll();
    const std::optional<Error> error = co_await CatchError(std::move(wait));
    is_lent_ = false;
    co_await released_.WaitUntil([&] { return !is_borrowed_; });
    if (error) throw Error(*error);
  }
  // Is like RunExclusively with kBackground, but also runs while the lock is lent. One task at a time may
  // call it.
  Task<> RunBesideWaits(std::function<Task<>()> action) {
    co_await released_.WaitUntil(
        [&] { return is_lent_ || (!is_held_ && step_tickets_.empty() && background_tickets_.empty()); });
    if (!is_lent_) co_return co_await RunExclusively(Priority::kBackground, std::move(action));
    is_borrowed_ = true;
    const std::optional<Error> error = co_await CatchError(action());
    is_borrowed_ = false;
    released_.NotifyAll();
    if (error) throw Error(*error);
  }

  // The compiler's lock analysis cannot follow a lambda, so an action of the holder starts with this check.
  // The holder's jobs may call it too.
  void AssertHeld() const ABSL_ASSERT_EXCLUSIVE_LOCK() { SNAPKNN_CHECK(is_held_); }

 private:
  Signal released_;
  bool is_held_ = false;
  bool is_lent_ = false;
  bool is_borrowed_ = false;
  uint64_t next_ticket_ = 0;
  std::deque<uint64_t> step_tickets_;
  std::deque<uint64_t> background_tickets_;
};

}  // namespace snapknn::engine
