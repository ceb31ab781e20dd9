// Derives one Unix time from the clocks of the members, of which any minority may be wrong.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"

namespace snapknn::coordinator {

// Each `now` is the coordinator's monotonic time.
class ClusterClock {
 public:
  explicit ClusterClock(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // Records a time that an earlier coordinator has established.
  void InheritTime(int64_t unix_time_ms, Duration now) { established_time_ = {unix_time_ms, now}; }
  // The clock was read between `min_send_time` and `now`. The default is one failure timeout earlier.
  void RecordReading(const std::string& name, int64_t unix_time_ms, Duration now,
                     std::optional<Duration> min_send_time = std::nullopt);
  // Records the majority time, and which clocks agree on it. Only these results outlast the readings, because
  // a clock that was wrong when its node stopped may have been corrected since.
  void UpdateTime(std::span<const std::string> member_names, Duration now);

  // Returns the latest time that the clocks of a majority of `member_names` show together, or nothing if no
  // majority has reported. Members that are not reporting count toward the total, so a minority cannot
  // advance the time, whichever members are down. Nor can a minority stop it: the last established time keeps
  // running, up to the latest clock.
  std::optional<int64_t> GetMajorityTimeMs(std::span<const std::string> member_names, Duration now) const;

  // Returns whether the clocks of a majority have reached `time_ms`, if they run as fast as the monotonic
  // one.
  bool HasMajorityReached(std::span<const std::string> member_names, int64_t time_ms, Duration now) const;

  // Returns the latest time that a right clock among `member_names` may show, or nothing unless a majority is
  // reporting steadily. If that majority has right clocks, the result errs by about the failure timeout at
  // most.
  std::optional<int64_t> GetLatestTimeMs(std::span<const std::string> member_names, Duration now) const;

  // Returns how far each clock that has reported is ahead of the majority time at least, or behind it if
  // negative. The delay or the age of a reading never counts. The result is empty without a majority time.
  std::map<std::string, int64_t> GetOffsetsMs(std::span<const std::string> member_names, Duration now) const;

 private:
  struct Reading {
    int64_t unix_time_ms;
    Duration receive_time;
    Duration series_start_time{};  // The node's readings have arrived without a timeout since then.
    bool lacks_agreement = false;  // At the last update, no majority showed about the same time.
    Duration max_delay{};          // From the reading of the clock to receive_time.

    // The coordinator's monotonic clock may run up to 10% faster or slower than the clock that was read.
    int64_t GetLowerBoundMs(Duration now) const { return unix_time_ms + (now - receive_time) * 9 / 10ms; }
    int64_t GetUpperBoundMs(Duration now) const { return unix_time_ms + (now - receive_time) * 10 / 9ms; }
  };

  bool IsRecent(const Reading& reading, Duration now) const {
    return now - reading.receive_time <= failure_timeout_;
  }
  // A reading from before another clock's jump does not show that the two were ever wrong together.
  bool IsCurrent(const Reading& reading, Duration now) const {
    return IsRecent(reading, now) && reading.receive_time >= last_jump_time_;
  }
  // Returns the times of the members that have a current reading, in ascending order.
  std::vector<int64_t> ListCurrentTimesMs(std::span<const std::string> member_names, Duration now) const;

  const Duration failure_timeout_;
  std::map<std::string, Reading> readings_;
  std::optional<Reading> established_time_;
  bool has_majority_samples_ = false;
  Duration last_jump_time_ = Duration::min();
};

}  // namespace snapknn::coordinator
