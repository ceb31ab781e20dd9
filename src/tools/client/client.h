// A blocking client for the RESP API.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/api.pb.h"
#include "protocol/switch_outcome.h"
#include "tools/client/client_options.h"

namespace snapknn::client {

class ClientChannel;

struct UserList {
  std::vector<uint64_t> item_ids;
  std::vector<double> scores;

  friend bool operator==(const UserList&, const UserList&) = default;
};

struct NeighborLists {
  uint64_t snapshot = 0;
  std::vector<std::optional<UserList>> lists;  // One per user; nullopt if the user is absent.
};

// The arguments of KNN.SEARCH. Exactly one of `vector`, `user_id` and `item_id` must be set.
struct SearchQuery {
  struct Cursor {
    double score = 0;
    uint64_t item_id = 0;
  };

  std::vector<float> vector;
  std::optional<uint64_t> user_id;
  std::optional<uint64_t> item_id;
  uint32_t count = 0;  // 0 means k.
  std::optional<uint64_t> min_snapshot;
  std::optional<Cursor> after;
  std::vector<uint64_t> excluded_item_ids;
  std::string filter;  // In the encoding of protocol/labels.h.
};

struct SearchResult {
  uint64_t snapshot = 0;
  std::optional<UserList> list;  // It is nullopt if the query's user or item is absent.
};

// Maps the name of each SOURCE to its stored offset.
using SourceOffsets = std::map<std::string, uint64_t>;

// A request of a bulk write should hold at most this many items or users, so that it delays no snapshot.
struct RequestLimits {
  uint64_t item_count = UINT64_MAX;
  uint64_t user_count = UINT64_MAX;
};

// A bulk write of at least this many rows sets is_initial_load. A smaller one is not worth delaying a
// snapshot.
constexpr uint64_t kMinInitialLoadRowCount = 100'000;

// Holds one connection, opened on first use. Not thread-safe: use one client per thread. Every method retries
// and fails over as ClientChannel::RunCommand describes, and throws Error.
class Client {
 public:
  explicit Client(ClientOptions options);
  Client(Client&&) noexcept;
  ~Client();

  void SetRequestTimeout(std::chrono::milliseconds timeout);

  // Finds an endpoint of another cluster before any command is sent. See ClientChannel::CheckEndpoints.
  void CheckEndpoints();

  // Returns the write's position. A request without a token gets a random one, so it is applied once. BUSY
  // is retried beyond the retry timeout for as long as the cluster advances in a join or a replan.
  uint64_t SendWrite(const pb::WriteRequest& request);

  // Records a run of an import or a restore, for ClientOptions::load.
  void StartLoad(const pb::AdminRequest::StartLoad& request);

  // The limits change with the cluster's load. Call this before each request; it asks at most twice per
  // second.
  RequestLimits GetRequestLimits();

  // Reads `snapshot`, or by default the newest one. A `count` of 0 means k. Splits `user_ids` into requests
  // within the limits of a lookup, which all read the same snapshot.
  NeighborLists GetLists(std::span<const uint64_t> user_ids, std::optional<uint64_t> snapshot = std::nullopt,
                         uint32_t count = 0);

  SearchResult SearchItems(const SearchQuery& query);

  // Returns the users of `shard` whose lists differ between `snapshot` and the snapshot before it.
  std::vector<uint64_t> GetChangedUsers(uint64_t snapshot, uint32_t shard);
  uint64_t GetOffset(std::string_view source_name);

  // These two ignore `timeout_ms`, and wait for a cutoff or a position for as long as a coordinator answers.
  // A retry takes another cutoff, so one call may publish several snapshots.
  pb::SnapshotRecord TakeSnapshot(const pb::SnapshotRequest& request = {});
  pb::SnapshotRecord GetRecord(const pb::RecordRequest& request = {});
  // Takes a cutoff without advancing the clock of a replay. Returns the snapshot's number once it is
  // published, or after at most `timeout`.
  uint64_t RequestSnapshot(std::chrono::milliseconds timeout);

  pb::SnapshotHistory GetHistory(const pb::HistoryRequest& request);

  // The status lists the metadata members only with `probes_members`, which costs etcd several requests.
  pb::ClusterStatus GetStatus(bool probes_members = false);
  std::string GetStatusJson(bool probes_members);
  pb::RoutingTable GetRoutingTable();

  // These three need a lease, which SnapshotLease manages.
  void PinSnapshot(const pb::PinRequest& request);
  SourceOffsets ExportOffsets(const pb::PinRequest& pin);
  pb::ExportReply ExportShard(const pb::ExportRequest& request);

  void RunAdminAction(const pb::AdminRequest& request);
  // These two need no password, but the client's cluster must be the named one.
  pb::RoutingTable GetLiveNodes(const std::string& cluster_id);  // The table has no shards.
  SwitchOutcome GetSwitchOutcome(const pb::SwitchSource& source);

 private:
  std::unique_ptr<ClientChannel> channel_;
  RequestLimits request_limits_;
  std::chrono::steady_clock::time_point request_limits_expiry_;
};

// Returns a random name that no other client uses.
std::string CreateToken();

// Returns `options` with endpoint `index` (modulo their count) first, to spread several clients over them.
ClientOptions RotateEndpoints(ClientOptions options, size_t index);

// Returns clients that are spread over the endpoints.
std::vector<Client> CreateClients(const ClientOptions& options, size_t client_count);

// Throws Error(kInvalid) unless `options` names the model of `cluster`, or neither has one.
void RequireModel(const ClientOptions& options, const pb::ClusterStatus& cluster);

}  // namespace snapknn::client
