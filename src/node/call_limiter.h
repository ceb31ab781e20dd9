// Bounds the calls of one kind that this node has at the coordinator. The other requests wait here, where the
// budgets of the front ends count them, so the coordinator's memory does not grow with the connections of all
// nodes.
#pragma once

#include <list>

#include "base/async.h"

namespace snapknn::node {

class CallLimiter {
 public:
  // All nodes together have this many calls, or one each.
  static constexpr size_t kClusterCallCount = 512;

  // A call may run while a copy of it exists. Null means no slot.
  using Slot = std::shared_ptr<void>;

  CallLimiter(Runtime& runtime, std::function<size_t()> get_node_count)
      : runtime_(runtime), get_node_count_(std::move(get_node_count)) {}

  // Returns null unless a slot is free, and no request waits for one.
  Slot TryAcquireSlot();
  // Slots are granted in the order of the calls. Returns null after `timeout`, or once `is_cancelled` returns
  // true. A waiting request calls it once per second, and before it takes a slot.
  Task<Slot> AcquireSlot(Duration timeout, std::function<bool()> is_cancelled = [] { return false; });

 private:
  // A slot may outlive the limiter, since the event loop destroys the suspended coroutines last.
  struct State {
    void NotifyFirstWaiter() {
      if (!waiters.empty()) waiters.front().NotifyAll();
    }

    size_t call_count = 0;
    std::list<Signal> waiters;  // The timeout of a shared signal would wake all of them.
  };

  bool HasFreeSlot() const;
  Slot CreateSlot();

  Runtime& runtime_;
  const std::function<size_t()> get_node_count_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace snapknn::node
