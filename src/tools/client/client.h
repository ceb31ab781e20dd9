// A blocking client for the RESP API.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/api.pb.h"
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

// Holds one connection, opened on first use. Not thread-safe: use one client per thread. Every method retries
// and fails over as ClientChannel::RunCommand describes, and throws Error.
class Client {
 public:
  explicit Client(ClientOptions options);
  Client(Client&&) noexcept;
  ~Client();

  // Returns the write's position. A request without a token gets a random one, so it is applied once.
  uint64_t SendWrite(const pb::WriteRequest& request);

  // Reads `snapshot`, or by default the newest one. A `count` of 0 means k.
  NeighborLists GetLists(std::span<const uint64_t> user_ids, std::optional<uint64_t> snapshot = std::nullopt,
                         uint32_t count = 0);

  // A retry takes another cutoff, so one call may publish several snapshots.
  pb::SnapshotRecord TakeSnapshot(const pb::SnapshotRequest& request = {});
  pb::SnapshotRecord GetRecord(const pb::RecordRequest& request = {});

  pb::ClusterStatus GetStatus();
  std::string GetStatusJson();
  pb::RoutingTable GetRoutingTable();
  pb::ExportReply ExportShard(const pb::ExportRequest& request);
  void RunAdminAction(const pb::AdminRequest& request);

 private:
  std::unique_ptr<ClientChannel> channel_;
};

// Returns `options` with endpoint `index` (modulo their count) first, to spread several clients over them.
ClientOptions RotateEndpoints(ClientOptions options, size_t index);

}  // namespace snapknn::client
