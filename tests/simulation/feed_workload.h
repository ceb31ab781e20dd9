// The reads of a feed, and changes of the snapshot interval. Workload sends the writes of a feed.
#pragma once

#include "simulation/client.h"
#include "simulation/task_group.h"
#include "simulation/write_generator.h"

namespace snapknn::simulation {

class FeedWorkload {
 public:
  FeedWorkload(Cluster& cluster, History& history, Client& client, WriteGenerator& generator);

  void StartTraffic(TaskGroup& tasks);

  // Each of these three sends one random request, and returns whether it was answered.
  Task<bool> SearchItems(size_t machine);
  Task<bool> ReadChanges(size_t machine);
  Task<bool> ReadOffset(size_t machine);

  // Throws Violation unless the last acknowledged request, or one with an unknown outcome, set this interval.
  void CheckInterval(uint64_t interval_ms) const;

 private:
  node::SearchRequest DrawSearch();
  Task<> ExportOffsets();
  Task<> ChangeIntervals(TaskGroup& tasks);

  Cluster& cluster_;
  History& history_;
  Client& client_;
  WriteGenerator& generator_;
  Random& random_;
  std::optional<node::SearchRequest> next_page_;  // This request continues an earlier search.
  uint64_t acknowledged_interval_ms_;
  std::set<uint64_t> uncertain_intervals_ms_;
};

}  // namespace snapknn::simulation
