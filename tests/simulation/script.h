// The phases of a simulation: traffic under faults, recovery, and the final checks.
#pragma once

#include "simulation/fault_injector.h"
#include "simulation/user_traces.h"
#include "simulation/workload.h"

namespace snapknn::simulation {

class Script {
 public:
  explicit Script(Cluster& cluster);

  // Runs on the client's event loop. Throws Violation.
  Task<> RunPhases();
  // Throws Violation if the current phase has made the client wait too long.
  void CheckDeadline() const;

 private:
  void BeginPhase(std::string name, Duration planned_duration = 0s);
  // Calls `attempt` with a random machine until it returns true.
  Task<> RetryUntil(std::function<Task<bool>(size_t machine)> attempt);
  Task<> WaitForStatus(std::function<bool(const pb::ClusterStatus&)> predicate);
  Task<uint64_t> PublishSnapshot();
  Task<> WaitUntilRepaired();
  Task<> SurviveLastingFault();
  // Returns the time from the first attempt of a write on `machine` until a snapshot contains it.
  Task<Duration> MeasureVisibilityDelay(size_t machine, uint64_t& item_count);
  Task<> CheckStallBound();
  void SetBusyJobDuration(Duration duration);
  Task<> CheckProgressUnderNoise();
  Task<> ResumeMoveWithOtherPageSize();
  Task<> ReadWholeSnapshot();
  // Exports some shards of the newest snapshot, without a lease.
  Task<> ExportShards();
  Task<> RetryLookup(const node::LookupRequest& request, std::optional<size_t> fixed_machine = std::nullopt);
  Task<> CheckFeed();
  // Adds the bytes that must then be erased to `traces`.
  Task<> WriteAndDeleteUsers(bool may_publish, UserTraces& traces);
  Task<> CheckPacingWithSlowRounds();
  Task<> CheckErasure();
  size_t CountMetadataRows(std::string_view key_prefix) const;
  Task<> CheckLogTrimming();
  Task<> RetryTokenAfter(Duration delay);
  Task<> CheckStorageBounds();
  Task<> ReadAllRecords();
  Task<> RollBackMetadata();

  Cluster& cluster_;
  const Scenario& scenario_;
  Random& random_;
  History history_;
  Client client_;
  Workload workload_;
  FaultInjector faults_;
  std::string phase_name_;
  Duration deadline_ = Duration::max();
};

}  // namespace snapknn::simulation
