#include "metadata/etcd_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "metadata/etcd_process.h"

namespace snapknn::metadata {
namespace {

namespace json = boost::json;

constexpr Duration kMaintenanceTimeout = 15s;

Task<json::object> CallWithMemberId(EtcdClient& cluster, std::string path, uint64_t id,
                                    EtcdCallOptions options) {
  return cluster.CallMethod(std::move(path), {{"ID", std::to_string(id)}}, options);
}

bool HasPeerUrl(const json::object& member, const MemberState& state) {
  return std::ranges::count(GetRepeatedField(member, "peerURLs"), json::value(state.peer_url())) > 0;
}

// A member has no name until it has started, and its URL changes with --peer-listen.
bool BelongsTo(const json::object& member, const MemberState& state) {
  return HasPeerUrl(member, state) ||
         (member.contains("name") && member.at("name") == state.address().c_str());
}

uint64_t FindMemberId(const json::object& response,
                      const std::function<bool(const json::object&)>& predicate) {
  for (const json::value& member : GetRepeatedField(response, "members")) {
    if (predicate(member.as_object())) return GetIntegerField(member.as_object(), "ID");
  }
  return 0;
}

}  // namespace

// The list may be stale. That costs a retry at most, since etcd refuses to reuse an ID and the old one is
// dead.
Task<Learner> ReplaceWithLearner(EtcdClient& cluster, const MemberState& self, const ClusterView& view,
                                 EtcdCallOptions options) {
  const auto is_own = [&](const json::object& member) { return BelongsTo(member, self); };
  // etcd allows one learner at a time, so one whose supervisor is gone must not keep the slot.
  const auto is_abandoned_learner = [&](const json::object& member) {
    return GetBooleanField(member, "isLearner") &&
           std::ranges::none_of(view.states,
                                [&](const MemberState& state) { return BelongsTo(member, state); });
  };

  json::object response = co_await cluster.CallMethod("/v3/cluster/member/list", {}, options);
  if (const uint64_t id = FindMemberId(response, is_own); id != 0) {
    response = co_await CallWithMemberId(cluster, "/v3/cluster/member/remove", id, options);
  }
  if (const uint64_t id = FindMemberId(response, is_abandoned_learner); id != 0) {
    co_await CallWithMemberId(cluster, "/v3/cluster/member/remove", id, options);
  }
  json::object request{{"peerURLs", json::array{self.peer_url()}}, {"isLearner", true}};
  response = co_await cluster.CallMethod("/v3/cluster/member/add", std::move(request), options);
  const json::object status = co_await cluster.CallMethod("/v3/maintenance/status", {}, options);
  co_return Learner{.member_id = GetIntegerField(GetMessageField(response, "member"), "ID"),
                    .cluster_id = GetIntegerField(GetMessageField(response, "header"), "cluster_id"),
                    .catch_up_index = GetIntegerField(status, "raftIndex")};
}

Task<bool> PromoteLearner(EtcdClient& cluster, EtcdClient& own_etcd, Learner learner,
                          EtcdCallOptions options) {
  const json::object status = co_await own_etcd.CallMethod("/v3/maintenance/status", {}, options);
  if (GetIntegerField(status, "raftAppliedIndex") < learner.catch_up_index) co_return false;
  if (GetBooleanField(status, "isLearner")) {
    co_await CallWithMemberId(cluster, "/v3/cluster/member/promote", learner.member_id, options);
  }
  co_return true;
}

Task<bool> HasQuorum(EtcdClient& member, EtcdCallOptions options) {
  json::object request{{"key", "AA=="}};  // Any key will do.
  co_return (co_await CatchError(member.CallMethod("/v3/kv/range", std::move(request), options))).IsOk();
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

}  // namespace snapknn::metadata
