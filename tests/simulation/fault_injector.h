// Overlapping faults and membership changes, within the limits that the cluster tolerates.
#pragma once

#include "simulation/client.h"
#include "simulation/task_group.h"

namespace snapknn::simulation {

constexpr size_t kMaxMachineCount = 12;

class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, const History& history, Client& client);

  void StartFaults();
  // Returns a machine without which every segment still has an intact copy.
  size_t DrawLastingTarget();
  // Starts one fault of one machine that lasts until HealFaults.
  void StartLastingFault();
  // Like StartLastingFault, but the fault leaves the node's heartbeats intact. Returns the machine.
  size_t StartStallingFault();
  // Makes one machine after the other stall or crash for a few seconds, until HealFaults.
  void StartNoise();
  // Undoes every fault. Returns once all machines run and the drained ones are retired.
  Task<> HealFaults() { return tasks_.StopTasks(); }

  // Returns whether `status` shows every machine live, no other node and no under-replicated segment.
  bool IsHealthy(const pb::ClusterStatus& status) const;

 private:
  void StartLastingFault(Fault fault, size_t target);
  Task<> InjectFault(Fault fault, size_t target);
  Task<> WaitFaultDuration();
  // Returns the coordinator in a third of the calls.
  size_t DrawTarget();

  // Without a `duration`, the process stays down for a random one.
  Task<> StopProcess(size_t machine, Fault fault, std::optional<Duration> duration = std::nullopt);
  Task<> StopGracefully(size_t machine);
  Task<> CutPowerEverywhere();
  Task<> StartOnForeignDirectory(size_t machine);
  Task<> StartOnEmptyDirectories();
  Task<> SetWrongClocks(size_t target);
  Task<> CutLinks(Fault fault, size_t target);
  Task<> RedirectAddress(size_t machine);
  Task<> StartWithDuplicateAddress(size_t machine);
  Task<> BlockCalls(size_t machine);
  // Restarts all machines, or some of them, with the release that adds `version`.
  Task<> RollMachines(uint32_t version, bool rolls_all);
  Task<> UpgradeCluster();
  Task<> DrainNode(size_t machine);
  // Sends `request` until it is accepted, and then waits for a status that satisfies `is_done`.
  Task<> CompleteAdminAction(pb::AdminRequest request, std::function<bool(const pb::ClusterStatus&)> is_done);
  // Injects a fault once `observer` reports that partitions are moving.
  Task<> InterruptMove(size_t observer);
  // Sets `condition` to `value` for the duration of a fault, unless another fault has changed it.
  template <typename T>
  Task<> ChangeCondition(T& condition, T value);

  // Returns whether the right clocks would be a majority of the members with these changes.
  bool HasClockMajority(size_t wrong_clock_count, bool is_draining) const;
  // Returns whether the data on `machine` may be destroyed, and if so counts it as lost.
  bool ReserveDiskLoss(size_t machine);
  Task<> TrackRepairs();

  Cluster& cluster_;
  const History& history_;
  Client& client_;
  const Scenario& scenario_;
  Random& random_;
  TaskGroup tasks_;
  std::set<size_t> stopped_machines_;  // Killed, paused or shutting down.
  std::set<const void*> changed_conditions_;
  std::set<size_t> damaged_machines_;
  Duration last_damage_time_{};
  std::map<size_t, Disk::Image> old_images_;
  std::set<size_t> wrong_clock_machines_;
  bool is_draining_ = false;
  bool is_fault_lasting_ = false;
};

}  // namespace snapknn::simulation
