// The coordinator's recent activities in their order, from which a snapshot's lag is explained.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/runtime.h"
#include "coordinator/state/phase_names.h"

namespace snapknn::coordinator {

struct Activity {
  Phase phase;
  std::string waiting_for;
  std::string last_nodes;  // The step has ended on all other nodes.
  std::string failure;     // Why the previous attempt failed.

  auto operator<=>(const Activity&) const = default;
};

using ActivityDurations = std::map<Activity, Duration>;

class PhaseTimeline {
 public:
  // Adds an activity that has just ended.
  void AppendActivity(const Activity& activity, Duration duration);
  // Returns how the last `duration` was spent. The sum is less if the timeline is shorter.
  ActivityDurations SumActivities(Duration duration) const;
  // Drops what lies before the last `duration`.
  void KeepActivities(Duration duration);

 private:
  // Beyond this count, the older half is summed by activity, and so loses its order.
  static constexpr size_t kMaxEntryCount = 4096;

  std::deque<std::pair<Activity, Duration>> entries_;
  Duration total_duration_{};
};

}  // namespace snapknn::coordinator
