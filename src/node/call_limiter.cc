#include "node/call_limiter.h"

#include <algorithm>

namespace snapknn::node {

bool CallLimiter::HasFreeSlot() const {
  return state_->call_count < std::max<size_t>(1, kClusterCallCount / std::max<size_t>(1, get_node_count_()));
}

CallLimiter::Slot CallLimiter::CreateSlot() {
  ++state_->call_count;
  return {this, [weak_state = std::weak_ptr(state_)](void*) {
            const std::shared_ptr<State> state = weak_state.lock();
            if (!state) return;
            --state->call_count;
            state->NotifyFirstWaiter();
          }};
}

CallLimiter::Slot CallLimiter::TryAcquireSlot() {
  return state_->waiters.empty() && HasFreeSlot() ? CreateSlot() : nullptr;
}

Task<CallLimiter::Slot> CallLimiter::AcquireSlot(Duration timeout, std::function<bool()> is_cancelled) {
  constexpr Duration kCheckInterval = 1s;
  Slot slot = TryAcquireSlot();
  if (slot) co_return slot;
  const Duration deadline = runtime_.GetMonotonicTime() + timeout;
  std::list<Signal>& waiters = state_->waiters;
  const auto waiter = waiters.emplace(waiters.end(), runtime_);
  while (!slot && runtime_.GetMonotonicTime() < deadline) {
    const bool is_free =
        co_await waiter->WaitUntil([&] { return waiter == waiters.begin() && HasFreeSlot(); },
                                   std::min(kCheckInterval, deadline - runtime_.GetMonotonicTime()));
    if (is_cancelled()) break;
    if (is_free) slot = CreateSlot();
  }
  waiters.erase(waiter);
  state_->NotifyFirstWaiter();
  co_return slot;
}

}  // namespace snapknn::node
