// What a node offers to its front ends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/async.h"
#include "node/lookup_histogram.h"
#include "node/request_origin.h"
#include "protocol/api.pb.h"
#include "protocol/cluster_config.h"

namespace snapknn::node {

// A lookup of more users than this is large: it waits for its turn, and runs in slices of this size.
constexpr size_t kMaxSmallLookupUsers = 256;
constexpr uint32_t kMaxSearchCount = 1'000;
constexpr size_t kMaxSearchExclusions = 100'000;

struct LookupRequest {
  enum class Mode : uint8_t { kLatest, kMinSnapshot, kExactSnapshot };

  uint32_t GetCount(uint32_t k) const { return count == 0 ? k : count; }
  void RaiseMinSnapshot(uint64_t minimum) {
    if (mode == Mode::kMinSnapshot) snapshot = std::max(snapshot, minimum);
  }
  bool IsLarge() const { return user_ids.size() > kMaxSmallLookupUsers; }
  // Returns an upper bound on the packed IDs and scores of a successful reply, with each entry's framing.
  size_t EstimateReplyBytes(uint32_t k) const {
    constexpr size_t kFramingBytes = 24;
    const size_t user_count = std::min(user_ids.size(), kMaxLookupUsers);
    const size_t list_bytes = GetCount(k) * (sizeof(uint64_t) + (with_scores ? sizeof(double) : 0));
    return user_count * kFramingBytes + std::min(user_count * list_bytes, kMaxLookupReplyBytes);
  }

  Mode mode = Mode::kLatest;
  uint64_t snapshot = 0;  // With kMinSnapshot and kExactSnapshot.
  uint32_t count = 0;     // 0: k.
  bool with_scores = false;
  bool ignores_read_setting = false;  // kExactSnapshot always ignores it.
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

// A position in the order of search results.
struct SearchCursor {
  double score = 0;
  uint64_t item_id = 0;
};

struct SearchRequest {
  enum class Subject : uint8_t { kVector, kUser, kItem };

  uint32_t GetCount(uint32_t k) const { return count == 0 ? k : count; }
  void RaiseMinSnapshot(uint64_t minimum) {
    if (min_snapshot) min_snapshot = std::max(*min_snapshot, minimum);
  }

  std::optional<uint64_t> min_snapshot;
  uint32_t count = 0;  // 0: k.
  bool with_scores = false;
  std::optional<SearchCursor> after;
  std::string excluded_ids;  // Packed uint64.
  std::string filter;        // In the encoding of protocol/labels.h.
  Subject subject = Subject::kVector;
  std::string vector;       // Packed float32, with kVector.
  uint64_t subject_id = 0;  // With kUser and kItem.
  std::optional<std::string> model;
};

struct SourceOffset {
  std::string name;
  uint64_t offset = 0;
};

// Says whether a load balancer should send requests to the node. ReadinessChecker has the rules.
struct Readiness {
  bool is_ready = false;
  bool answers_default_lookups = false;  // This implies is_ready.
  // Says why either is false. It is a string literal, which reveals nothing to an unauthenticated client.
  std::string_view cause;
  bool is_fenced = false;  // The read setting is not ON. The fields above disregard that.
};

struct MemberSurvey {
  struct Member {
    std::string endpoint;
    bool has_coordinator = false;
    bool is_fenced = false;  // The newest read setting that it knows is not ON.
    uint64_t snapshot = 0;   // The newest one that it knows.
  };

  uint64_t member_count = 0;    // With those that are down. It is the largest count that any answer has.
  std::vector<Member> members;  // Those that have answered.
};

// Methods are called on the event loop and validate their requests. A callback runs exactly once, inside the
// call or later. Errors have one of the public codes.
class Service {
 public:
  virtual ~Service() = default;

  virtual const std::string& GetName() const = 0;
  virtual const ClusterConfig& GetConfig() const = 0;

  // Returns the ID of the cluster that the node's data belongs to, or 0 before it has joined one.
  virtual uint64_t GetClusterId() const = 0;

  // Returns the newest setting that the node knows.
  virtual const pb::ReadSetting& GetReadSetting() const = 0;

  // Returns within a failure timeout.
  virtual Task<Readiness> GetReadiness() = 0;

  // Returns the write's position once it is durable.
  virtual void StartWrite(pb::WriteRequest request, Callback<uint64_t> callback,
                          RequestOrigin origin = {}) = 0;

  // Small lookups of one mode other than kExactSnapshot get non-decreasing snapshots in the order of these
  // calls. So does a lookup of any size that starts after another has chosen its snapshot. They also get at
  // least the snapshot of any record that this node has returned. Returns false if the lookup may choose its
  // snapshot after this call.
  virtual bool StartLookup(const LookupRequest& request, Callback<LookupReply> callback) = 0;
  // The front ends record their lookups here, and the node reports the counts in the cluster's status.
  virtual LookupHistogram& GetLookupHistogram() = 0;

  // The reply has one entry. Searches get non-decreasing snapshots in the order of these calls.
  virtual void StartSearch(SearchRequest request, Callback<LookupReply> callback) = 0;
  // Returns the packed, ascending IDs of the shard's users whose lists differ from the previous snapshot's.
  virtual Task<std::string> GetChanges(uint64_t snapshot, uint32_t shard) = 0;
  virtual Task<uint64_t> GetOffset(std::string source_name) = 0;
  // Passes the offsets of all sources as of the snapshot's cutoff to `handle_page`, and pins the snapshot.
  virtual Task<> ExportOffsets(pb::PinRequest pin,
                               std::function<void(const std::vector<SourceOffset>&)> handle_page) = 0;
  virtual Task<> PinSnapshot(pb::PinRequest request) = 0;

  // After `stop`, these two end their wait within a few failure timeouts, whatever request.timeout_ms() is.
  virtual Task<pb::SnapshotRecord> TakeSnapshot(pb::SnapshotRequest request, std::stop_token stop,
                                                RequestOrigin origin = {}) = 0;
  virtual Task<pb::SnapshotRecord> GetRecord(pb::RecordRequest request, std::stop_token stop) = 0;
  virtual Task<pb::SnapshotHistory> GetHistory(pb::HistoryRequest request) = 0;
  virtual Task<pb::ClusterStatus> GetStatus() = 0;
  // Returns the status without the metadata members, whose probes load etcd and may take a second.
  virtual Task<pb::ClusterStatus> GetCoordinatorStatus() = 0;
  virtual pb::RoutingTable GetRoutingTable() const = 0;
  // Needs neither a coordinator nor the metadata store.
  virtual Task<MemberSurvey> SurveyMembers() = 0;
  // Returns nothing before the node has joined the cluster.
  virtual std::optional<ShardHash> GetShardHash() const = 0;
  // Returns whether default lookups are expected to fail, because the newest snapshot is unknown.
  virtual bool IsCutOff() const = 0;
  // Returns the endpoint to which a Redis Cluster client should send `request`, which has one user, or an
  // empty string for this node. The result is valid until the caller returns to the event loop.
  virtual std::string_view FindRedirect(const LookupRequest& request) const = 0;
  virtual Task<pb::InspectReply> InspectId(pb::InspectRequest request) = 0;
  virtual Task<pb::ExportReply> ExportShard(pb::ExportRequest request) = 0;
  virtual Task<> RunAdminAction(pb::AdminRequest request, RequestOrigin origin = {}) = 0;
};

}  // namespace snapknn::node
