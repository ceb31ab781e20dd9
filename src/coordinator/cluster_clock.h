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
  explicit ClusterClock(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // Records a time that an earlier coordinator has established.
  void InheritTime(int64_t unix_time_ms, Duration now) { inherited_time_ = {unix_time_ms, now}; }
  void RecordReading(const std::string& name, int64_t unix_time_ms, Duration now);

  // Returns the latest time that the clocks of a majority of `member_names` have reached, or nothing if no
  // majority has reported. Members that have not reported count toward the total, so a minority cannot
  // advance the time, whichever members are down. Nor can a minority stop it: the inherited time keeps
  // running, up to the latest clock.
  std::optional<int64_t> GetMajorityTimeMs(std::span<const std::string> member_names, Duration now) const;

  // Returns the latest time that a right clock among `member_names` may show, or nothing unless a majority is
  // reporting steadily. If that majority has right clocks, the result errs by about the failure timeout at
  // most.
  std::optional<int64_t> GetLatestTimeMs(std::span<const std::string> member_names, Duration now) const;

  // Returns a lower bound of the time that the node's clock shows, or nothing if the node has not reported.
  std::optional<int64_t> GetNodeTimeMs(const std::string& name, Duration now) const;

 private:
  struct Reading {
    int64_t unix_time_ms;
    Duration receive_time;
    Duration series_start_time{};  // The node's readings have arrived without a timeout since then.

    // The coordinator's monotonic clock may run up to 10% faster or slower than the clock that was read.
    int64_t GetLowerBoundMs(Duration now) const { return unix_time_ms + (now - receive_time) * 9 / 10ms; }
    int64_t GetUpperBoundMs(Duration now) const { return unix_time_ms + (now - receive_time) * 10 / 9ms; }
  };

  const Duration failure_timeout_;
  std::map<std::string, Reading> readings_;
  std::optional<Reading> inherited_time_;
};

}  // namespace snapknn::coordinator
