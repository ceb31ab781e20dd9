// The requests of the API. Each reply is recorded in the history.
#pragma once

#include <optional>

#include "simulation/history.h"

namespace snapknn::simulation {

enum class WriteOutcome : uint8_t { kAcknowledged, kRefused, kUnknown };

// Each method sends one request. An empty result means an error that the API allows for that request.
class Client {
 public:
  Client(Cluster& cluster, History& history) : cluster_(cluster), history_(history) {}

  // Returns the present on the clock that sets the cutoff times.
  int64_t GetCutoffClockMs() const;

  // `before` and `is_only_attempt` describe the attempts of this write that may have been applied.
  Task<WriteOutcome> SendWrite(size_t machine, pb::WriteRequest request, Knowledge before,
                               bool is_only_attempt);
  // Requires an error, which is INVALID if the node has examined the request.
  Task<> SendInvalidWrite(size_t machine, pb::WriteRequest request);
  Task<bool> SendLookup(size_t machine, node::LookupRequest request);
  // Calls must not overlap if the scenario has explicit cutoff times.
  Task<std::optional<pb::SnapshotRecord>> TakeSnapshot(size_t machine);
  Task<std::optional<pb::SnapshotRecord>> GetRecord(size_t machine, pb::RecordRequest request);
  Task<std::optional<pb::ClusterStatus>> GetStatus(size_t machine);
  // Requires a successful GetStatus before it.
  Task<std::optional<Error>> ExportShard(size_t machine, pb::ExportRequest request);
  Task<std::optional<pb::InspectReply>> InspectId(size_t machine, pb::InspectRequest request);
  Task<bool> RunAdminAction(size_t machine, pb::AdminRequest request);

  // Returns the last result of GetStatus, or an empty status.
  const pb::ClusterStatus& GetLastStatus() const { return last_status_; }

 private:
  Cluster& cluster_;
  History& history_;
  pb::ClusterStatus last_status_;
};

}  // namespace snapknn::simulation
