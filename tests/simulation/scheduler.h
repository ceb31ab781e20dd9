// Simulated time, and the queue of everything that will happen.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "simulation/random.h"

namespace snapknn::simulation {

inline double ConvertToSeconds(Duration time) { return std::chrono::duration<double>(time).count(); }

class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Random& GetRandom() { return random_; }
  // Returns the true time since the simulation started.
  Duration GetTime() const { return time_; }
  int64_t GetUnixTimeMs() const { return 1'800'000'000'000 + time_ / 1ms; }

  // `event` outlives killed processes, so it must not own an object of one.
  void ScheduleEvent(Duration delay, std::function<void()> event);
  // Advances the time to the earliest event and runs it. Returns false if there is none.
  bool RunNextEvent();
  uint64_t GetEventCount() const { return event_count_; }

  // The trace hash covers the time of every event and the bytes passed here. Equal seeds give equal hashes.
  void TraceBytes(std::string_view bytes);
  uint64_t GetTraceHash() const { return trace_hash_; }

  // A fault point is a moment at which a fault is most harmful, such as a durable write whose completion the
  // writer has not seen. Schedules `fault` with the machine that passes the `count`-th one from now.
  // A `count` of 0 disarms.
  void ArmFaultPoint(uint64_t count, std::function<void(size_t machine)> fault);
  void PassFaultPoint(size_t machine);

 private:
  struct Event {
    Duration time;
    uint64_t sequence;
    std::function<void()> function;
  };

  Random random_;
  Duration time_{};
  std::vector<Event> event_heap_;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  uint64_t remaining_fault_points_ = 0;
  std::function<void(size_t)> armed_fault_;
};

}  // namespace snapknn::simulation
