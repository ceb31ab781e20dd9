// What a node offers to its front ends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/async.h"
#include "protocol/api.pb.h"
#include "protocol/cluster_config.h"

namespace snapknn::node {

struct LookupRequest {
  enum class Mode : uint8_t { kLatest, kMinSnapshot, kExactSnapshot };

  uint32_t GetCount(uint32_t k) const { return count == 0 ? k : count; }

  Mode mode = Mode::kLatest;
  uint64_t snapshot = 0;  // With kMinSnapshot and kExactSnapshot.
  uint32_t count = 0;     // 0: k.
  bool with_scores = false;
  std::vector<uint64_t> user_ids;
  // A monotonic time at which the whole request had been received. Saves a clock read.
  std::optional<Duration> receive_time;
};

struct LookupEntry {
  bool is_present = false;
  std::string ids;     // Packed uint64.
  std::string scores;  // Packed float64, with `with_scores`.
};

struct LookupReply {
  uint64_t snapshot = 0;
  int64_t cutoff_time_ms = 0;
  std::vector<LookupEntry> entries;
};

// Methods are called on the event loop and validate their requests. A callback runs exactly once, inside the
// call or later. Errors have one of the five public codes.
class Service {
 public:
  virtual ~Service() = default;

  virtual const ClusterConfig& GetConfig() const = 0;

  // Returns the ID of the cluster that the node's data belongs to, or 0 before it has joined one.
  virtual uint64_t GetClusterId() const = 0;

  // Returns whether the node is a member of the cluster and can answer default lookups.
  virtual bool IsReady() const = 0;

  // Returns the write's position once it is durable. Writes take effect in the order of these calls.
  virtual void StartWrite(pb::WriteRequest request, Callback<uint64_t> callback) = 0;

  // Lookups of one mode other than kExactSnapshot get non-decreasing snapshots in the order of these calls.
  // So does any such lookup that starts after another has completed. They also get at least the snapshot of
  // any record that this node has returned.
  virtual void StartLookup(const LookupRequest& request, Callback<LookupReply> callback) = 0;

  // After `stop`, these two end their wait within a few failure timeouts, whatever request.timeout_ms() is.
  virtual Task<pb::SnapshotRecord> TakeSnapshot(pb::SnapshotRequest request, std::stop_token stop) = 0;
  virtual Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request, std::stop_token stop) = 0;
  virtual Task<pb::ClusterStatus> GetStatus() = 0;
  virtual pb::RoutingTable GetRoutingTable() const = 0;
  virtual Task<pb::InspectReply> InspectId(pb::InspectRequest request) = 0;
  virtual Task<pb::ExportReply> ExportShard(pb::ExportRequest request) = 0;
  virtual Task<> RunAdminAction(pb::AdminRequest request) = 0;
};

}  // namespace snapknn::node
