#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"
#include "metadata/page_cursor.h"

namespace snapknn::metadata {
namespace {

namespace json = boost::json;

// The 1 is the version of the key layout.
constexpr std::string_view kHeadKey = "snapknn/1/head";
constexpr std::string_view kDataPrefix = "snapknn/1/data/";
constexpr std::string_view kDataEnd = "snapknn/1/data0";

std::string EncodeBytes(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

std::string EncodeDataKey(const std::string& key) { return EncodeBytes(std::string(kDataPrefix) + key); }

// etcd does not detect corruption of its database, so each value ends in a checksum of itself and its key.
std::string AppendChecksum(std::string_view key, std::string value) {
  const uint64_t checksum =
      XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
  AppendValue(value, checksum);
  return value;
}

std::string RemoveChecksum(std::string stored) {
  stored.resize(stored.size() - std::min(stored.size(), sizeof(uint64_t)));
  return stored;
}

void VerifyChecksums(const json::object& response) {
  for (const json::value& nested : GetRepeatedField(response, "responses"))
    VerifyChecksums(GetMessageField(nested.as_object(), "response_range"));
  for (const json::value& pair : GetRepeatedField(response, "kvs")) {
    const std::string key = GetBytesField(pair.as_object(), "key");
    const std::string stored = GetBytesField(pair.as_object(), "value");
    if (AppendChecksum(key, RemoveChecksum(stored)) != stored) {
      throw Error(ErrorCode::kUnreachable,
                  "key '{}' has a wrong checksum: restart the member with an empty data directory",
                  absl::CEscape(key));
    }
  }
}

constexpr EtcdCallOptions kTransactionOptions{.validate_response = VerifyChecksums};
// Every node may call ReadHead at once, so it retries less often than the coordinator's calls do.
constexpr EtcdCallOptions kReadHeadOptions{
    .timeout = 2s, .retry_delay = 500ms, .validate_response = VerifyChecksums};

constexpr EtcdCallOptions kPageOptions{.hedge_delay = 1s, .validate_response = VerifyChecksums};

uint64_t GetRevision(const json::object& response) {
  return GetIntegerField(GetMessageField(response, "header"), "revision");
}

std::string GetHead(const json::object& range_response) {
  const json::array& pairs = GetRepeatedField(range_response, "kvs");
  return pairs.empty() ? "" : RemoveChecksum(GetBytesField(pairs[0].as_object(), "value"));
}

json::object CreateTransactionRequest(const MetadataTransaction& transaction) {
  const std::string head_key = EncodeBytes(kHeadKey);
  json::object comparison{{"key", head_key}, {"result", "EQUAL"}};
  if (transaction.expected_head.empty()) {  // A comparison of values fails on an absent key.
    comparison.insert({{"target", "VERSION"}, {"version", "0"}});
  } else {
    comparison.insert(
        {{"target", "VALUE"}, {"value", EncodeBytes(AppendChecksum(kHeadKey, transaction.expected_head))}});
  }

  json::array writes;
  const auto add_put = [&](std::string_view key, const std::string& value) {
    writes.push_back(
        {{"request_put", {{"key", EncodeBytes(key)}, {"value", EncodeBytes(AppendChecksum(key, value))}}}});
  };
  add_put(kHeadKey, transaction.new_head);
  for (const KeyValue& put : transaction.puts) add_put(std::string(kDataPrefix) + put.key, put.value);
  for (const auto& [first_key, end_key] : transaction.deleted_ranges) {
    if (first_key >= end_key) continue;
    writes.push_back({{"request_delete_range",
                       {{"key", EncodeDataKey(first_key)}, {"range_end", EncodeDataKey(end_key)}}}});
  }

  json::object request;
  request["compare"].emplace_array().push_back(std::move(comparison));
  request["success"] = std::move(writes);
  request["failure"].emplace_array().push_back({{"request_range", {{"key", head_key}}}});
  return request;
}

}  // namespace

EtcdStore::EtcdStore(boost::asio::any_io_executor executor, std::vector<std::string> endpoints,
                     boost::asio::ssl::context* tls)
    : client_(std::move(executor), endpoints, tls) {}

// The read is linearizable so that a member that is cut off, or still a learner, fails it.
Task<std::string> EtcdStore::ReadHead() {
  json::object request{{"key", EncodeBytes(kHeadKey)}};
  co_return GetHead(co_await client_.CallMethod("/v3/kv/range", std::move(request), kReadHeadOptions));
}

// A transaction with a write in either branch passes through the Raft log, so the head that the failure
// branch reads is not exposed to etcd's stale linearizable reads. A duplicate of an applied request takes
// that branch.
Task<std::string> EtcdStore::CompareAndSwap(MetadataTransaction transaction) {
  SNAPKNN_CHECK(!transaction.new_head.empty());
  if (!transaction.puts.empty()) is_last_read_unused_ = false;
  const json::object response =
      co_await client_.CallMethod("/v3/kv/txn", CreateTransactionRequest(transaction), kTransactionOptions);
  last_swap_revision_ = GetRevision(response);
  if (GetBooleanField(response, "succeeded")) co_return std::move(transaction.new_head);
  co_return GetHead(
      GetMessageField(GetRepeatedField(response, "responses").at(0).as_object(), "response_range"));
}

Task<std::vector<KeyValue>> EtcdStore::ReadAll() {
  // The caller may have rejected the last result, as that of a corrupt member.
  if (std::exchange(is_last_read_unused_, true)) client_.SkipPreferredMember();
  const uint64_t min_revision = last_swap_revision_;
  std::vector<KeyValue> pairs;
  uint64_t revision = 0;  // The first page reads the newest revision, and the others the same one.
  for (PageCursor cursor;;) {
    json::object request{
        {"key", EncodeDataKey(cursor.first_key)},
        {"range_end", cursor.end_key.empty() ? EncodeBytes(kDataEnd) : EncodeDataKey(cursor.end_key)},
        {"limit", std::to_string(cursor.max_key_count)},
        {"revision", std::to_string(revision)}};
    const json::object page = co_await client_.CallMethod("/v3/kv/range", std::move(request), kPageOptions);
    if (revision == 0) revision = GetRevision(page);
    if (revision < min_revision) {
      throw Error(ErrorCode::kUnreachable,
                  "etcd answered at revision {}, before the last write's revision {}", revision,
                  min_revision);
    }
    const size_t first_index = pairs.size();
    for (const json::value& pair : GetRepeatedField(page, "kvs")) {
      pairs.push_back({GetBytesField(pair.as_object(), "key").substr(kDataPrefix.size()),
                       RemoveChecksum(GetBytesField(pair.as_object(), "value"))});
    }
    if (!cursor.SkipPage(std::span(pairs).subspan(first_index), GetBooleanField(page, "more")))
      co_return pairs;
  }
}

}  // namespace snapknn::metadata
