#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "metadata/checksums.h"
#include "metadata/page_cursor.h"
#include "metadata/supervisor/etcd_membership.h"
#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxKeyPrefixBytes = 128;
constexpr Duration kSlowCommitDuration = 20ms;
constexpr int kMinSlowCommitCount = 3;
constexpr Duration kSelectionInterval = 5s;
constexpr Duration kSelectionTimeout = 100ms;

std::string NormalizeKeyPrefix(std::string_view key_prefix) {
  if (key_prefix.empty()) return std::string(kDefaultKeyPrefix);
  std::string prefix(key_prefix.substr(0, key_prefix.find_last_not_of('/') + 1));
  // A prefix that contains kDataSuffix would be within another cluster's keys.
  if (prefix.empty() || prefix.size() > kMaxKeyPrefixBytes ||
      (prefix + '/').find(kDataSuffix) != std::string::npos) {
    throw Error(
        ErrorCode::kInvalid,
        "--metadata-prefix is '{}', but must have 1 to {} bytes before its final slashes, without '{}'",
        key_prefix, kMaxKeyPrefixBytes, kDataSuffix);
  }
  return prefix;
}

// A stale address can lead to a member of another cluster. A `cluster_id` of 0 accepts every head.
void VerifyResponse(const json::object& response, const std::string& head_key, uint64_t cluster_id) {
  for (const json::value& nested : GetRepeatedField(response, "responses"))
    VerifyResponse(GetMessageField(nested.as_object(), "response_range"), head_key, cluster_id);
  for (const json::value& pair : GetRepeatedField(response, "kvs")) {
    const std::string key = GetBytesField(pair.as_object(), "key");
    const std::string stored = GetBytesField(pair.as_object(), "value");
    if (!HasValidChecksum(key, stored)) {
      throw Error(ErrorCode::kUnreachable, "key '{}' has a wrong checksum: the member's database is corrupt",
                  absl::CEscape(key));
    }
    if (key == head_key && cluster_id != 0 && GetHeadClusterId(stored) != cluster_id) {
      throw Error(
          ErrorCode::kUnreachable,
          "an address in --metadata belongs to another cluster: it has cluster {:016x}, but this node has "
          "{:016x}",
          GetHeadClusterId(stored), cluster_id);
    }
  }
}

uint64_t GetTerm(const json::object& response) {
  return GetIntegerField(GetMessageField(response, "header"), "raft_term");
}

std::string GetHead(const json::object& range_response) {
  const json::array& pairs = GetRepeatedField(range_response, "kvs");
  return pairs.empty() ? "" : RemoveChecksum(GetBytesField(pairs[0].as_object(), "value"));
}

// Describes the etcd and the cluster that have sent `range_response`. Returns nothing if its head is of
// `own_cluster_id`, which is 0 for a node that belongs to no cluster.
std::optional<std::string> FindOtherIdentity(uint64_t own_cluster_id, const json::object& range_response) {
  const json::array& pairs = GetRepeatedField(range_response, "kvs");
  const uint64_t cluster_id =
      pairs.empty() ? 0 : GetHeadClusterId(GetBytesField(pairs[0].as_object(), "value"));
  if (own_cluster_id != 0 && cluster_id == own_cluster_id) return std::nullopt;
  const uint64_t etcd_id = GetIntegerField(GetMessageField(range_response, "header"), "cluster_id");
  return pairs.empty() ? fmt::format("the empty etcd {:x}", etcd_id)
                       : fmt::format("cluster {:016x} in etcd {:x}", cluster_id, etcd_id);
}

void RequireHead(const std::string& committed_head, const json::object& range_response) {
  if (GetHead(range_response) == committed_head) return;
  throw Error(ErrorCode::kUnreachable,
              "the head is not the one just committed: either another node has become the coordinator, "
              "or the members differ");
}

}  // namespace

json::object EtcdStore::CreateTransactionRequest(const MetadataTransaction& transaction) const {
  const std::string head_key = EncodeBytes(head_key_);
  json::object comparison{{"key", head_key}, {"result", "EQUAL"}};
  if (transaction.expected_head.empty()) {  // A comparison of values fails on an absent key.
    comparison.insert({{"target", "VERSION"}, {"version", "0"}});
  } else {
    comparison.insert(
        {{"target", "VALUE"}, {"value", EncodeBytes(AppendChecksum(head_key_, transaction.expected_head))}});
  }

  json::array writes;
  const auto add_put = [&](std::string_view key, const std::string& value) {
    writes.push_back(
        {{"request_put", {{"key", EncodeBytes(key)}, {"value", EncodeBytes(AppendChecksum(key, value))}}}});
  };
  add_put(head_key_, transaction.new_head);
  for (const KeyValue& put : transaction.puts) add_put(data_prefix_ + put.key, put.value);
  for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
    if (first_key >= end_key) continue;
    writes.push_back({{"request_delete_range",
                       {{"key", EncodeBytes(data_prefix_ + first_key)},
                        {"range_end", EncodeBytes(data_prefix_ + end_key)}}}});
  }

  json::object request;
  request["compare"].emplace_array().push_back(std::move(comparison));
  request["success"] = std::move(writes);
  request["failure"].emplace_array().push_back({{"request_range", {{"key", head_key}}}});
  return request;
}

EtcdStore::EtcdStore(const boost::asio::any_io_executor& executor, std::vector<std::string> endpoints,
                     boost::asio::ssl::context* tls, std::string_view key_prefix)
    : has_key_prefix_(!key_prefix.empty()),
      head_key_(NormalizeKeyPrefix(key_prefix) + kHeadSuffix),
      data_prefix_(NormalizeKeyPrefix(key_prefix) + kDataSuffix),
      endpoints_(std::move(endpoints)),
      client_(executor, endpoints_, tls, &GetWitness()),
      quorum_client_(executor, endpoints_, tls),
      head_positions_(endpoints_.size()) {
  for (const std::string& endpoint : endpoints_)
    member_clients_.emplace_back(executor, std::vector{endpoint}, tls);
}

Task<MemberHealth> EtcdStore::ProbeMember(size_t index) {
  // The first attempt may find its idle connection closed.
  const EtcdCallOptions options{.timeout = 1s, .retry_delay = 0s, .max_attempt_count = 2};
  const MemberHealth health = co_await ProbeHealth(member_clients_[index], options, voter_count_);
  // A supervisor compares its member with the others itself.
  if (health != MemberHealth::kLive || !has_key_prefix_) co_return health;
  // One read can be stale after a pause of etcd.
  for (int attempt = 0; attempt < 2; ++attempt) {
    Result<bool> is_outdated = co_await CatchError(HasOutdatedHead(index, options));
    if (!is_outdated.IsOk()) co_return MemberHealth::kStalled;
    if (!is_outdated.GetValue()) co_return MemberHealth::kLive;
  }
  co_return MemberHealth::kCorrupt;
}

// Returns whether the member's head is older than those that most members had at their previous probes.
Task<bool> EtcdStore::HasOutdatedHead(size_t index, EtcdCallOptions options) {
  const std::vector<uint64_t> previous_positions = head_positions_;
  json::object request{{"key", EncodeBytes(head_key_)}};
  const json::object response =
      co_await member_clients_[index].CallMethod("/v3/kv/range", std::move(request), options);
  const uint64_t position = head_positions_[index] =
      GetHeadPosition(AppendChecksum(head_key_, GetHead(response)));
  const size_t newer_count =
      std::ranges::count_if(previous_positions, [&](uint64_t other) { return other > position; });
  co_return 2 * newer_count > endpoints_.size();
}

EtcdCallOptions EtcdStore::AddValidation(EtcdCallOptions options) {
  options.validate_response = [head_key = head_key_, id = GetWitness().GetClusterId()](
                                  const json::object& response) { VerifyResponse(response, head_key, id); };
  return options;
}

// Only a supervisor raises etcd's term to kTermsPerGeneration. A member that has just loaded a snapshot
// reports term 0.
void EtcdStore::CheckOwner(uint64_t term, bool has_head) const {
  if (has_key_prefix_ && term >= kTermsPerGeneration) {
    // The witnesses of one cluster know nothing of another cluster's commits.
    throw Error(ErrorCode::kInvalid,
                "--metadata-prefix is given, but --metadata names members of `snapknn metadata`, which serve "
                "one cluster only: remove the prefix");
  }
  if (!has_key_prefix_ && term > 0 && term < kTermsPerGeneration) {
    if (has_head) {
      throw Error(ErrorCode::kInvalid,
                  "--metadata names an etcd that `snapknn metadata` does not supervise, and that holds a "
                  "cluster: pass --metadata-prefix {} to keep its data",
                  kDefaultKeyPrefix);
    }
    throw Error(
        ErrorCode::kInvalid,
        "--metadata names an etcd that this release of `snapknn metadata` does not supervise, so other "
        "clusters may use it: give this cluster a --metadata-prefix of its own");
  }
}

// If this process has answered the query of a recovery that was then abandoned, it refuses the commits of a
// generation with a lower term. It must keep that promise, so the members have to recover again.
Task<json::object> EtcdStore::CallCluster(std::string path, json::object request, EtcdCallOptions options) {
  // A call that began before the promise may still be answered by the previous generation.
  const uint64_t promised_term = GetWitness().GetPromisedTerm();
  json::object response =
      co_await client_.CallMethod(std::move(path), std::move(request), AddValidation(options));
  // A term that has decreased shows a rollback, which no recovery repairs.
  highest_term_ = std::max(highest_term_, GetTerm(response));
  if (GetTerm(response) >= kTermsPerGeneration && highest_term_ < promised_term) {
    const EtcdCallOptions request_options{.timeout = 1s};
    if (!co_await CatchError(RequestRecovery(client_, promised_term, request_options))) {
      spdlog::warn(
          "requested a recovery of the metadata: it serves at term {}, but this node witnesses only commits "
          "from term {}",
          highest_term_, promised_term);
    }
  }
  co_return response;
}

// Calls start with the member that answered last, so one with a slow link or disk would keep delaying them by
// up to the hedge delay.
Task<> EtcdStore::SelectFastestMember() {
  slow_commit_count_ = 0;
  next_selection_time_ = Clock::now() + kSelectionInterval;
  EtcdCallOptions options{
      .timeout = kSelectionTimeout, .is_broadcast = true, .retry_delay = kSelectionTimeout};
  options.validate_response = std::bind_front(RequireHead, last_committed_head_);
  json::object request{{"key", EncodeBytes(head_key_)}};
  co_await CatchError(client_.CallMethod("/v3/kv/range", std::move(request), options));
}

// The read is linearizable so that a member that is cut off, or still a learner, fails it. Any other answer
// than a head of the node's own cluster makes the node join a cluster, create one or exit. One stale address
// must not decide that, so a majority of the addresses must agree on it.
Task<std::string> EtcdStore::ReadHead() {
  json::object request{{"key", EncodeBytes(head_key_)}};
  // Every node may call this at once, so it retries less often than the coordinator's calls do.
  EtcdCallOptions options = {
      .timeout = 2s, .retry_delay = 500ms, .min_response_count = endpoints_.size() / 2 + 1};
  options.get_agreement_key = std::bind_front(FindOtherIdentity, GetWitness().GetDirectoryClusterId());
  const json::object response = co_await CallCluster("/v3/kv/range", std::move(request), options);
  CheckOwner(GetTerm(response), !GetHead(response).empty());
  co_return GetHead(response);
}

// The comparison always fails, so the request takes the way that TryCommit explains. One member's answer does
// not suffice, for the reason that ConfirmHead gives.
Task<std::string> EtcdStore::ReadCurrentHead() {
  std::string newest_head;
  EtcdCallOptions options = GetQuorumOptions();
  options.hedge_delay = 10ms;
  options.validate_response = [&, id = GetWitness().GetClusterId()](const json::object& response) {
    VerifyResponse(response, head_key_, id);
    const json::object& failure = GetRepeatedField(response, "responses").at(0).as_object();
    std::string head = GetHead(GetMessageField(failure, "response_range"));
    if (GetHeadPosition(AppendChecksum(head_key_, head)) >=
        GetHeadPosition(AppendChecksum(head_key_, newest_head)))
      newest_head = std::move(head);
  };
  constexpr std::string_view kImpossibleHead = "no head has this value";
  const MetadataTransaction transaction{std::string(kImpossibleHead), std::string(kImpossibleHead)};
  co_await quorum_client_.CallMethod("/v3/kv/txn", CreateTransactionRequest(transaction), options);
  co_return newest_head;
}

// A transaction with a write in either branch passes through the Raft log, so the head that the failure
// branch reads is not exposed to etcd's stale linearizable reads. A duplicate of an applied request takes
// that branch.
Task<std::optional<CommitReceipt>> EtcdStore::TryCommit(MetadataTransaction transaction) {
  SNAPKNN_CHECK(!transaction.new_head.empty());
  if (!transaction.puts.empty()) is_last_read_unused_ = false;
  // A candidate that could not confirm its head would only delay the next one.
  if (const EtcdCallOptions options = GetQuorumOptions(); options.min_response_count > 1 &&
                                                          transaction.expected_head != last_committed_head_ &&
                                                          transaction.new_head != last_committed_head_) {
    json::object request{{"key", EncodeBytes(head_key_)}};
    co_await quorum_client_.CallMethod("/v3/kv/range", std::move(request), options);
  }
  if (endpoints_.size() > 1 && slow_commit_count_ == kMinSlowCommitCount &&
      Clock::now() >= next_selection_time_ && transaction.expected_head == last_committed_head_) {
    co_await SelectFastestMember();
  }
  const Clock::time_point start_time = Clock::now();
  EtcdCallOptions commit_options;
  // Any empty etcd would accept the first head, so only the member that completed ReadHead's majority is
  // asked.
  if (transaction.expected_head.empty()) {
    commit_options.max_attempt_count = 1;
    commit_options.hedge_delay = commit_options.timeout;
  }
  const json::object response =
      co_await CallCluster("/v3/kv/txn", CreateTransactionRequest(transaction), commit_options);
  const bool is_slow = Clock::now() - start_time >= kSlowCommitDuration;
  slow_commit_count_ = is_slow ? std::min(slow_commit_count_ + 1, kMinSlowCommitCount) : 0;
  last_commit_revision_ = GetRevision(response);
  if (!GetBooleanField(response, "succeeded")) {
    const json::object& failure = GetRepeatedField(response, "responses").at(0).as_object();
    if (GetHead(GetMessageField(failure, "response_range")) != transaction.new_head) co_return std::nullopt;
  }
  last_committed_head_ = transaction.new_head;
  CommitReceipt receipt;
  receipt.set_term(GetTerm(response));
  receipt.set_revision(GetRevision(response));
  const std::string stored_head = AppendChecksum(head_key_, transaction.new_head);
  receipt.set_head_position(GetHeadPosition(stored_head));
  // No head recurs, so the checksum that is stored with it identifies the transaction.
  receipt.set_fingerprint(stored_head.substr(transaction.new_head.size()));
  co_return receipt;
}

EtcdCallOptions EtcdStore::GetQuorumOptions() const {
  return {.timeout = 2s, .hedge_delay = 50ms, .min_response_count = (endpoints_.size() + 1) / 2};
}

Task<> EtcdStore::ConfirmHead(std::string head) {
  EtcdCallOptions options = GetQuorumOptions();
  if (options.min_response_count == 1) co_return;
  options.validate_response = std::bind_front(RequireHead, std::move(head));
  json::object request{{"key", EncodeBytes(head_key_)}};
  const auto response = co_await CatchError(client_.CallMethod("/v3/kv/range", std::move(request), options));
  if (response.IsOk()) co_return;
  client_.SkipPreferredMember();
  throw Error(response.GetError());
}

Task<std::vector<KeyValue>> EtcdStore::ReadAll() {
  // The caller may have rejected the last result, as that of a corrupt member.
  if (std::exchange(is_last_read_unused_, true)) client_.SkipPreferredMember();
  const uint64_t min_revision = last_commit_revision_;
  std::vector<KeyValue> pairs;
  uint64_t revision = 0;  // The first page reads the newest revision, and the others the same one.
  for (PageCursor cursor;;) {
    json::object request{{"key", EncodeBytes(data_prefix_ + cursor.first_key)},
                         {"range_end", cursor.end_key.empty() ? EncodeBytes(GetPrefixEnd(data_prefix_))
                                                              : EncodeBytes(data_prefix_ + cursor.end_key)},
                         {"limit", std::to_string(cursor.max_key_count)},
                         {"revision", std::to_string(revision)}};
    const json::object page =
        co_await client_.CallMethod("/v3/kv/range", std::move(request), AddValidation({.hedge_delay = 1s}));
    if (revision == 0) revision = GetRevision(page);
    if (revision < min_revision) {
      throw Error(ErrorCode::kUnreachable,
                  "etcd answered at revision {}, before the last write's revision {}", revision,
                  min_revision);
    }
    const size_t first_index = pairs.size();
    for (const json::value& pair : GetRepeatedField(page, "kvs")) {
      pairs.push_back({GetBytesField(pair.as_object(), "key").substr(data_prefix_.size()),
                       RemoveChecksum(GetBytesField(pair.as_object(), "value"))});
    }
    if (!cursor.SkipPage(std::span(pairs).subspan(first_index), GetBooleanField(page, "more")))
      co_return pairs;
  }
}

}  // namespace snapknn::metadata
