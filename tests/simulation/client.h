// The requests of the API. Each reply is recorded in the history.
#pragma once

#include <spdlog/spdlog.h>

#include <optional>

#include "simulation/history.h"

namespace snapknn::simulation {

enum class WriteOutcome : uint8_t { kAcknowledged, kRefused, kUnknown, kConflict };

// Returns the value, or nothing after an error that asks for a retry.
template <typename T>
std::optional<T> UnwrapReply(std::string_view command, size_t machine, Reply<T> reply) {
  if (reply.result.IsOk()) return std::move(reply.result.GetValue());
  const Error& error = reply.result.GetError();
  spdlog::debug("{} on {}: {}", command, GetNodeName(machine), error.what());
  RequireThat(error.GetCode() != ErrorCode::kInvalid && error.GetCode() != ErrorCode::kGone,
              "{} on {} fails with {}: {}", command, GetNodeName(machine), GetErrorCodeName(error.GetCode()),
              error.what());
  return std::nullopt;
}

// `status` must have a shard count.
inline ShardMap CreateShardMap(const pb::ClusterStatus& status) {
  return ShardMap(ParseShardHash(status.shard_hash()), status.shard_count());
}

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
  Task<std::optional<node::LookupReply>> SendLookup(size_t machine, node::LookupRequest request);
  // Calls must not overlap if the scenario has explicit cutoff times.
  Task<std::optional<pb::SnapshotRecord>> TakeSnapshot(size_t machine);
  Task<std::optional<pb::SnapshotRecord>> GetRecord(size_t machine, pb::RecordRequest request);
  Task<std::optional<pb::ClusterStatus>> GetStatus(size_t machine);
  // Requires a successful GetStatus before it.
  Task<std::optional<Error>> ExportShard(size_t machine, pb::ExportRequest request);
  Task<std::optional<pb::InspectReply>> InspectId(size_t machine, pb::InspectRequest request);
  Task<bool> RunAdminAction(size_t machine, pb::AdminRequest request, Duration timeout = kClientTimeout);

  // Returns the last result of GetStatus, or an empty status.
  const pb::ClusterStatus& GetLastStatus() const { return last_status_; }

 private:
  Cluster& cluster_;
  History& history_;
  pb::ClusterStatus last_status_;
};

}  // namespace snapknn::simulation
