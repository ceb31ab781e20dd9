#include "simulation/scheduler.h"

#include <algorithm>
#include <tuple>

namespace snapknn::simulation {
namespace {

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
};

}  // namespace

void Scheduler::ScheduleEvent(Duration delay, std::function<void()> event) {
  event_heap_.push_back({time_ + std::max(delay, 0ns), ++event_count_, std::move(event)});
  std::push_heap(event_heap_.begin(), event_heap_.end(), kIsLater);
}

bool Scheduler::RunNextEvent() {
  if (event_heap_.empty()) return false;
  std::pop_heap(event_heap_.begin(), event_heap_.end(), kIsLater);
  const Event event = std::move(event_heap_.back());
  event_heap_.pop_back();
  time_ = event.time;
  trace_hash_ = MixBits(trace_hash_ + time_.count());
  event.function();
  return true;
}

void Scheduler::TraceBytes(std::string_view bytes) {
  trace_hash_ = MixBits(trace_hash_ + std::hash<std::string_view>()(bytes));
}

void Scheduler::ArmFaultPoint(uint64_t count, std::function<void(size_t)> fault) {
  remaining_fault_points_ = count;
  armed_fault_ = std::move(fault);
}

void Scheduler::PassFaultPoint(size_t machine) {
  if (remaining_fault_points_ == 0 || --remaining_fault_points_ > 0) return;
  ScheduleEvent(0ns, [fault = std::move(armed_fault_), machine] { fault(machine); });
}

}  // namespace snapknn::simulation
