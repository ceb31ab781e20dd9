#include "metadata/supervisor/etcd_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "metadata/supervisor/etcd_process.h"

namespace snapknn::metadata {
namespace {

namespace json = boost::json;

constexpr Duration kMaintenanceTimeout = 15s;
constexpr uint64_t kMaxLeaseSeconds = 9'000'000'000;  // etcd's limit.
constexpr uint64_t kRecoveryRequestSeconds = 30;

Task<json::object> CallWithMemberId(EtcdClient& cluster, std::string path, uint64_t id,
                                    EtcdCallOptions options) {
  return cluster.CallMethod(std::move(path), {{"ID", std::to_string(id)}}, options);
}

struct EtcdMember {
  uint64_t id;
  std::string name;
  std::string peer_url;
  bool is_learner;

  // A member has no name until it has started, and its URL changes with --peer-listen.
  bool BelongsTo(const MemberState& state) const {
    return name == state.address() || peer_url == state.peer_url();
  }
  bool IsRetiredVoterOf(const std::string& address) const {
    return peer_url == FormatRetiredUrl(address, id);
  }
};

std::vector<EtcdMember> ParseMembers(const json::object& response) {
  std::vector<EtcdMember> members;
  for (const json::value& value : GetRepeatedField(response, "members")) {
    const json::object& member = value.as_object();
    members.push_back({.id = GetIntegerField(member, "ID"),
                       .name = std::string(GetStringField(member, "name")),
                       .peer_url = std::string(GetRepeatedField(member, "peerURLs").at(0).as_string()),
                       .is_learner = GetBooleanField(member, "isLearner")});
  }
  return members;
}

Task<std::vector<EtcdMember>> ListMembers(EtcdClient& cluster, EtcdCallOptions options) {
  co_return ParseMembers(co_await cluster.CallMethod("/v3/cluster/member/list", {}, options));
}

Task<json::object> ReadLinearizably(EtcdClient& cluster, EtcdCallOptions options) {
  return cluster.CallMethod("/v3/kv/range", {{"key", "AA=="}}, options);  // Any key will do.
}

uint64_t GetResponderId(const json::object& response) {
  return GetIntegerField(GetMessageField(response, "header"), "member_id");
}

// etcd answers `path` from its local state, which the read brings up to date.
Task<json::object> ReadCurrentState(EtcdClient& cluster, std::string path, EtcdCallOptions options) {
  const uint64_t responder_id = GetResponderId(co_await ReadLinearizably(cluster, options));
  json::object response = co_await cluster.CallMethod(path, {}, options);
  if (GetResponderId(response) != responder_id)
    throw Error(ErrorCode::kUnreachable, "etcd member {:x} did not answer {}", responder_id, path);
  co_return response;
}

Task<std::vector<EtcdMember>> ListCurrentMembers(EtcdClient& cluster, EtcdCallOptions options) {
  co_return ParseMembers(co_await ReadCurrentState(cluster, "/v3/cluster/member/list", options));
}

// A lease without keys is replicated, but changes no revision.
Task<json::object> GrantLease(EtcdClient& cluster, uint64_t id, uint64_t ttl_seconds,
                              EtcdCallOptions options) {
  return cluster.CallMethod("/v3/lease/grant",
                            {{"ID", std::to_string(id)}, {"TTL", std::to_string(ttl_seconds)}}, options);
}

Task<std::vector<uint64_t>> ListLeaseIds(EtcdClient& cluster, EtcdCallOptions options) {
  const json::object response = co_await ReadCurrentState(cluster, "/v3/lease/leases", options);
  std::vector<uint64_t> ids;
  for (const json::value& lease : GetRepeatedField(response, "leases"))
    ids.push_back(GetIntegerField(lease.as_object(), "ID"));
  co_return ids;
}

// A revocation is a lease, whose ID is signed.
uint64_t GetRevocationId(uint64_t member_id) { return member_id >> 1; }

Task<bool> IsRevoked(EtcdClient& cluster, uint64_t member_id, EtcdCallOptions options) {
  const std::vector<uint64_t> ids = co_await ListLeaseIds(cluster, options);
  co_return std::ranges::count(ids, GetRevocationId(member_id)) > 0;
}

// etcd has no conditional removal, so the request may take effect after a promotion. It is therefore sent
// only for an ID that was still a learner after its revocation. The owner of such an ID finds the revocation
// after the promotion and keeps its previous voter, so that the removal cannot shrink the quorum.
Task<> RemoveLearner(EtcdClient& cluster, uint64_t member_id, EtcdCallOptions options) {
  if (!co_await IsRevoked(cluster, member_id, options))
    co_await GrantLease(cluster, GetRevocationId(member_id), kMaxLeaseSeconds, options);
  for (const EtcdMember& member : co_await ListCurrentMembers(cluster, options)) {
    if (member.id == member_id && member.is_learner)
      co_await CallWithMemberId(cluster, "/v3/cluster/member/remove", member_id, options);
  }
}

}  // namespace

Task<bool> IsBehindDisk(EtcdClient& cluster, const DiskSummary& disk, EtcdCallOptions options) {
  const json::object status = co_await ReadCurrentState(cluster, "/v3/maintenance/status", options);
  // A member that has just loaded a snapshot reports term 0.
  const uint64_t term = GetIntegerField(status, "raftTerm");
  co_return term != 0 &&
      IsOutsideGeneration(disk, term, GetIntegerField(GetMessageField(status, "header"), "cluster_id"));
}

Task<Learner> AddLearner(EtcdClient& cluster, const MemberState& self, const ClusterView& view,
                         EtcdCallOptions options) {
  for (const EtcdMember& member : co_await ListCurrentMembers(cluster, options)) {
    // etcd allows one learner at a time, so one whose supervisor is gone or keeps failing must not keep the
    // slot.
    const bool has_precedence = std::ranges::any_of(view.states, [&](const MemberState& state) {
      return member.BelongsTo(state) && !state.is_delaying_rejoin() &&
             state.failed_session_count() <= self.failed_session_count();
    });
    if (member.is_learner && member.BelongsTo(self)) {
      // Its session has ended, so it will never replace a voter.
      co_await CallWithMemberId(cluster, "/v3/cluster/member/remove", member.id, options);
    } else if (member.is_learner && !has_precedence) {
      co_await RemoveLearner(cluster, member.id, options);
    } else if (member.BelongsTo(self) && !member.IsRetiredVoterOf(self.address())) {
      // etcd refuses two members with one URL.
      json::object request{{"ID", std::to_string(member.id)},
                           {"peerURLs", json::array{FormatRetiredUrl(self.address(), member.id)}}};
      co_await cluster.CallMethod("/v3/cluster/member/update", std::move(request), options);
    }
  }
  json::object request{{"peerURLs", json::array{self.peer_url()}}, {"isLearner", true}};
  const json::object response =
      co_await cluster.CallMethod("/v3/cluster/member/add", std::move(request), options);
  const json::object status = co_await cluster.CallMethod("/v3/maintenance/status", {}, options);
  co_return Learner{.member_id = GetIntegerField(GetMessageField(response, "member"), "ID"),
                    .generation_id = GetIntegerField(GetMessageField(response, "header"), "cluster_id"),
                    .catch_up_index = GetIntegerField(status, "raftIndex")};
}

Task<LearnerStatus> GetLearnerStatus(EtcdClient& cluster, EtcdClient& own_etcd, Learner learner,
                                     EtcdCallOptions options) {
  const std::vector<EtcdMember> members = co_await ListCurrentMembers(cluster, options);
  const auto member = std::ranges::find(members, learner.member_id, &EtcdMember::id);
  // The revocation must be read after the promotion has been seen.
  if (member == members.end() || co_await IsRevoked(cluster, learner.member_id, options))
    co_return LearnerStatus::kRemoved;
  if (!member->is_learner) co_return LearnerStatus::kPromoted;
  const json::object status = co_await own_etcd.CallMethod("/v3/maintenance/status", {}, options);
  co_return GetIntegerField(status, "raftAppliedIndex") < learner.catch_up_index ? LearnerStatus::kCatchingUp
                                                                                 : LearnerStatus::kCaughtUp;
}

Task<bool> PromoteLearner(EtcdClient& cluster, uint64_t member_id, EtcdCallOptions options) {
  const Result<json::object> result =
      co_await CatchError(CallWithMemberId(cluster, "/v3/cluster/member/promote", member_id, options));
  if (result.IsOk()) co_return true;
  if (std::string_view(result.GetError().what()).find("in sync with leader") != std::string_view::npos)
    co_return false;
  throw Error(result.GetError());
}

Task<> RemoveRetiredVoters(EtcdClient& cluster, const MemberState& self, EtcdCallOptions options) {
  for (const EtcdMember& member : co_await ListMembers(cluster, options)) {
    if (!member.IsRetiredVoterOf(self.address())) continue;
    co_await CallWithMemberId(cluster, "/v3/cluster/member/remove", member.id, options);
  }
}

Task<std::vector<uint64_t>> ListVoterIds(EtcdClient& member, EtcdCallOptions options) {
  options.requires_leader = false;
  std::vector<uint64_t> ids;
  for (const EtcdMember& other : co_await ListMembers(member, options)) {
    if (!other.is_learner) ids.push_back(other.id);
  }
  co_return ids;
}

Task<bool> HasQuorum(EtcdClient& member, EtcdCallOptions options) {
  options.max_attempt_count = 2;  // The first may find its idle connection closed.
  co_return (co_await CatchError(ReadLinearizably(member, options))).IsOk();
}

Task<MemberHealth> ProbeHealth(EtcdClient& member, EtcdCallOptions options, size_t& voter_count) {
  EtcdCallOptions local_options = options;
  local_options.requires_leader = false;
  Result<json::object> status =
      co_await CatchError(member.CallMethod("/v3/maintenance/status", {}, local_options));
  if (!status.IsOk()) {
    const std::string_view message = status.GetError().what();
    if (message.find(kUnverifiedReplicaNotice) != std::string_view::npos) co_return MemberHealth::kJoining;
    const bool is_corrupt = message.find(kCorruptReplicaNotice) != std::string_view::npos;
    co_return is_corrupt ? MemberHealth::kCorrupt : MemberHealth::kDown;
  }
  if (GetBooleanField(status.GetValue(), "isLearner")) co_return MemberHealth::kJoining;
  Result<std::vector<EtcdMember>> result = co_await CatchError(ListCurrentMembers(member, options));
  if (!result.IsOk()) co_return MemberHealth::kStalled;
  const std::vector<EtcdMember>& members = result.GetValue();
  voter_count = std::ranges::count_if(members, [](const EtcdMember& other) {
    return !other.is_learner && other.peer_url.starts_with("http");
  });
  const uint64_t id = GetIntegerField(GetMessageField(status.GetValue(), "header"), "member_id");
  const auto self = std::ranges::find(members, id, &EtcdMember::id);
  // Until its retired voter is removed, the quorum is one larger, and cannot spare another member.
  const bool has_joined =
      self != members.end() && std::ranges::none_of(members, [&](const EtcdMember& other) {
        return other.IsRetiredVoterOf(self->name);
      });
  co_return has_joined ? MemberHealth::kLive : MemberHealth::kJoining;
}

Task<> ReclaimSpace(EtcdClient& member, EtcdCallOptions options) {
  const json::object status = co_await member.CallMethod("/v3/maintenance/status", {}, options);
  const bool has_alarm =
      json::serialize(GetRepeatedField(status, "errors")).find("NOSPACE") != std::string::npos;
  // The size counts too, since another member may clear each alarm before this one sees it.
  if (!has_alarm && GetIntegerField(status, "dbSize") < kEtcdQuotaBytes / 4 * 3) co_return;
  spdlog::error("etcd is near its space quota; discarding its history. Lower --history-retention");
  options.hedge_delay = options.timeout = kMaintenanceTimeout;
  json::object request{{"revision", GetMessageField(status, "header").at("revision")}, {"physical", true}};
  // This fails if another member has compacted first.
  co_await CatchError(member.CallMethod("/v3/kv/compaction", std::move(request), options));
  co_await member.CallMethod("/v3/maintenance/defragment", {}, options);
  const json::object response = co_await member.CallMethod("/v3/maintenance/alarm", {}, options);
  for (json::value alarm : GetRepeatedField(response, "alarms")) {
    alarm.as_object()["action"] = "DEACTIVATE";
    if (alarm.at("alarm") == "NOSPACE")
      co_await member.CallMethod("/v3/maintenance/alarm", alarm.as_object(), options);
  }
}

// A request is a lease whose ID is the term.
Task<> RequestRecovery(EtcdClient& cluster, uint64_t term, EtcdCallOptions options) {
  co_await GrantLease(cluster, term, kRecoveryRequestSeconds, options);
}

Task<uint64_t> FindRequestedTerm(EtcdClient& cluster, EtcdCallOptions options) {
  uint64_t requested_term = 0;
  for (const uint64_t id : co_await ListLeaseIds(cluster, options)) {
    if (id % kTermsPerGeneration == 0) requested_term = std::max(requested_term, id);
  }
  if (requested_term == 0) co_return 0;
  const json::object status = co_await ReadCurrentState(cluster, "/v3/maintenance/status", options);
  const uint64_t term = GetIntegerField(status, "raftTerm");
  co_return term != 0 && term < requested_term ? requested_term : 0;
}

Task<bool> IsLeader(EtcdClient& member, EtcdCallOptions options) {
  options.max_attempt_count = 1;
  const json::object status = co_await member.CallMethod("/v3/maintenance/status", {}, options);
  co_return GetIntegerField(status, "leader") == GetResponderId(status);
}

Task<> TransferLeadership(EtcdClient& leader, const MemberState& successor, EtcdCallOptions options) {
  for (const EtcdMember& member : co_await ListMembers(leader, options)) {
    if (member.peer_url != successor.peer_url()) continue;
    json::object request{{"targetID", std::to_string(member.id)}};
    options.max_attempt_count = 1;
    options.hedge_delay = options.timeout;
    co_await leader.CallMethod("/v3/maintenance/transfer-leadership", std::move(request), options);
  }
}

}  // namespace snapknn::metadata
