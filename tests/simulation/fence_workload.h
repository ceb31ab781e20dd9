// Changes the read setting during the faults, and checks which setting each lookup and search was answered
// under.
#pragma once

#include "simulation/client.h"
#include "simulation/task_group.h"

namespace snapknn::simulation {

class FenceWorkload {
 public:
  FenceWorkload(Cluster& cluster, Client& client)
      : cluster_(cluster), client_(client), random_(cluster.GetScheduler().GetRandom()) {}

  // Once `tasks` have stopped, the reads are ON.
  void StartTraffic(TaskGroup& tasks);
  // No further node is cut off from its peers. The settings keep changing.
  void StopCuts() { are_cuts_stopped_ = true; }

 private:
  void ChangeCutCounts(size_t machine, const std::set<size_t>& peers, int change);
  Task<> ChangeSettings(TaskGroup& tasks);
  Task<bool> SetReads(TaskGroup& tasks, const std::string& setting);
  Task<> ProbeNode(size_t machine);
  pb::Head ReadHead() const;

  Cluster& cluster_;
  Client& client_;
  Random& random_;
  std::vector<std::string> settings_ = {"ON"};  // Of all attempts, in order.
  bool are_cuts_stopped_ = false;
  size_t acknowledged_index_ = 0;
  uint64_t acknowledged_snapshot_ = 0;  // The newest one when that attempt was acknowledged.
};

}  // namespace snapknn::simulation
