// Open-loop traffic of every kind, sent to random nodes.
#pragma once

#include "simulation/feed_workload.h"
#include "simulation/fence_workload.h"

namespace snapknn::simulation {

class Workload {
 public:
  Workload(Cluster& cluster, History& history, Client& client);

  // Without `retries_writes`, the only new writes are those whose outcome the history need not know.
  void StartTraffic(bool retries_writes);
  void StartFenceTraffic() { fence_.StartTraffic(tasks_); }
  void StopFenceCuts() { fence_.StopCuts(); }
  // Returns once every request has ended and every write with a token has a known outcome.
  Task<> StopTraffic() { return tasks_.StopTasks(); }

  // Sends `request` with a new token until it has a known outcome. After each attempt that leaves no doubt
  // that the write was not applied, it gives up with `abandon_probability`.
  Task<> WriteWithRetries(pb::WriteRequest request, double abandon_probability = 0);

  FeedWorkload& GetFeed() { return feed_; }
  WriteGenerator& GetGenerator() { return generator_; }
  std::vector<uint64_t> GetUserIds() const { return generator_.GetUserIds(); }

 private:
  Task<> WriteChanges();
  Task<> ConsumeItems();
  Task<> WriteWithoutToken();
  Task<> RepeatAcknowledgedWrite();
  Task<> LookUpUsers(node::LookupRequest::Mode mode);
  Task<> ReadRecord();
  Task<> LookUpAfterRecord(size_t machine);
  Task<> RequestSnapshots();
  Task<> ExportSnapshot();
  // A stale copy is likeliest right after a publication, so each new snapshot starts a few lookups.
  void FollowNewSnapshot();

  Cluster& cluster_;
  History& history_;
  Client& client_;
  Random& random_;
  WriteGenerator generator_;
  FeedWorkload feed_;
  FenceWorkload fence_{cluster_, client_};
  TaskGroup tasks_;
  uint64_t last_token_ = 0;
  size_t pending_write_count_ = 0;
  uint64_t followed_snapshot_ = 0;
};

}  // namespace snapknn::simulation
