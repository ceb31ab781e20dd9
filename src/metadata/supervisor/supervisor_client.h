// Calls to the supervisors of all members. See supervisor_server.h.
#pragma once

#include <memory>

#include "metadata/http_connection.h"
#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata {

// Throws an Error that gives the reason unless the member is serving.
Task<> RequireServingMember(HttpConnection& connection, Duration timeout);

// Calls must not overlap.
class SupervisorClient {
 public:
  // `self` is the live state of the calling member. `tls` may be null.
  SupervisorClient(Runtime& runtime, const MemberState& self, boost::asio::ssl::context* tls);

  // Omits a member that does not answer within `timeout`, shares no protocol version, or has other members.
  // A member whose last poll failed is awaited only briefly, so that a lost machine does not slow every poll.
  Task<ClusterView> PollMembers(Duration timeout);

  // Returns the time within which a majority has answered its last poll, or zero.
  Duration GetMajorityPollDuration() const;

  // Both throw Error. `timeout` covers each read.
  Task<RaftLog> DownloadLog(std::string address, uint64_t replica_id, Duration timeout);
  Task<> DownloadDatabase(RecoveryPlan plan, std::filesystem::path path, Duration timeout);

 private:
  struct Peer {
    std::unique_ptr<HttpConnection> connection;
    Duration last_poll_time{};
    Duration last_poll_duration{};
    bool is_polling = false;  // Possibly for an earlier PollMembers.
    std::string last_error;   // Empty if the last poll succeeded.
  };

  Task<> PollPeer(size_t index, Duration timeout, std::shared_ptr<ClusterView> view);
  Task<MemberState> FetchState(size_t index, Duration timeout);

  Runtime& runtime_;
  const MemberState& self_;
  boost::asio::ssl::context* tls_;
  std::vector<Peer> peers_;  // In the order of self_.members().
  Signal poll_ended_;
};

}  // namespace snapknn::metadata
