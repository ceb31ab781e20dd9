// Derives one Unix time from the clocks of the members, of which any minority may be wrong.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/runtime.h"

namespace snapknn::coordinator {

// Each `now` is the coordinator's monotonic time.
class ClusterClock {
 public:
  void RecordReading(const std::string& name, int64_t unix_time_ms, Duration now);

  // Returns the latest time that the clocks of a majority of `member_names` have reached, or nothing if no
  // majority has reported. Members that have not reported count toward the total, so a minority cannot
  // advance the time, whichever members are down. A time that lags can catch up, but an expiry cannot be
  // undone.
  std::optional<int64_t> GetMajorityTimeMs(std::span<const std::string> member_names, Duration now) const;

  // Returns a lower bound of the time that the node's clock shows, or nothing if the node has not reported.
  std::optional<int64_t> GetNodeTimeMs(const std::string& name, Duration now) const;

 private:
  struct Reading {
    int64_t unix_time_ms;
    Duration receive_time;
  };

  std::map<std::string, Reading> readings_;
};

}  // namespace snapknn::coordinator
