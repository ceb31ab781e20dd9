#include "metadata/supervisor/replica_verifier.h"

#include <boost/json/parse.hpp>

#include "metadata/checksums.h"
#include "metadata/page_cursor.h"

namespace snapknn::metadata {
namespace {

namespace json = boost::json;

// A page has several MiB, so it takes longer than the supervisor's other calls.
constexpr int kPageTimeoutFactor = 4;

struct Digests {
  uint64_t head = 0;
  uint64_t all_keys = 0;
};

// Reads one member at one revision.
class RevisionReader {
 public:
  RevisionReader(EtcdClient& member, uint64_t revision, EtcdCallOptions options)
      : member_(member), revision_(revision), options_(options) {}

  Task<> ReadHead() { co_await ReadRange(head_key_, head_key_ + '\0', 0); }

  Task<> ReadAllKeys() {
    options_.hedge_delay = options_.timeout *= kPageTimeoutFactor;
    const std::string prefix = GetDefaultDataPrefix();
    const std::string unbounded(1, '\0');
    co_await ReadRange(unbounded, prefix, 0);
    co_await ReadRange(GetPrefixEnd(prefix), unbounded, 0);
    for (PageCursor cursor;;) {
      const std::string end_key = cursor.end_key.empty() ? GetPrefixEnd(prefix) : prefix + cursor.end_key;
      Page page = co_await ReadRange(prefix + cursor.first_key, end_key, cursor.max_key_count);
      if (!damage_.empty()) co_return;
      for (KeyValue& pair : page.pairs) pair.key.erase(0, prefix.size());
      if (!cursor.SkipPage(page.pairs, page.has_more)) break;
    }
    RecordDamage([&] { verifier_.VerifyRows(); });
  }

  const Digests& GetDigests() const { return digests_; }
  const std::string& GetDamage() const { return damage_; }

 private:
  struct Page {
    std::vector<KeyValue> pairs;
    bool has_more = false;
  };

  // A `max_key_count` of 0 means no limit.
  Task<Page> ReadRange(std::string first_key, std::string end_key, size_t max_key_count) {
    json::object request{{"key", EncodeBytes(first_key)},
                         {"range_end", EncodeBytes(end_key)},
                         {"limit", std::to_string(max_key_count)},
                         {"revision", std::to_string(revision_)},
                         {"serializable", true}};
    const json::object response = co_await member_.CallMethod("/v3/kv/range", std::move(request), options_);
    Page page{.has_more = GetBooleanField(response, "more")};
    for (const json::value& value : GetRepeatedField(response, "kvs")) {
      const json::object& fields = value.as_object();
      KeyValue pair{GetBytesField(fields, "key"), GetBytesField(fields, "value")};
      // etcd finds a record by an index in memory, and returns the key that the record has.
      if (pair.key < first_key || (end_key[0] != '\0' && pair.key >= end_key))
        damage_ = "a read has returned a key outside its range";
      RecordDamage([&] { verifier_.AddPair(pair.key, pair.value); });
      const uint64_t hash = HashKeyValue(pair.key, pair.value);
      digests_.all_keys ^= hash;
      if (pair.key == head_key_) digests_.head = hash;
      page.pairs.push_back(std::move(pair));
    }
    co_return page;
  }

  void RecordDamage(const std::function<void()>& verify) {
    try {
      verify();
    } catch (const Error& error) {
      damage_ = error.what();
    }
  }

  const std::string head_key_ = GetDefaultHeadKey();
  EtcdClient& member_;
  uint64_t revision_;
  EtcdCallOptions options_;
  ContentVerifier verifier_;
  Digests digests_;
  std::string damage_;
};

Task<uint64_t> ReadRevision(EtcdClient& member, bool is_serializable, EtcdCallOptions options) {
  json::object request{{"key", "AA=="}, {"serializable", is_serializable}};
  co_return GetRevision(co_await member.CallMethod("/v3/kv/range", std::move(request), options));
}

struct PeerComparison {
  EtcdClient client;
  // The peer's revisions before and after the read of the own revision. Linearizable reads are ordered by
  // their log positions, so a replica with the same history has a revision between them.
  uint64_t min_revision = 0;
  uint64_t max_revision = 0;
  Digests digests = {};
  std::optional<Error> error = {};
};

Task<> ReadPeerDigests(PeerComparison& peer, uint64_t revision, VerificationOptions options) {
  peer.max_revision = co_await ReadRevision(peer.client, false, options.call_options);
  if (options.is_learner) peer.min_revision = 0;
  if (revision < peer.min_revision || revision > peer.max_revision) co_return;
  RevisionReader reader(peer.client, revision, options.call_options);
  co_await (options.compares_all_keys ? reader.ReadAllKeys() : reader.ReadHead());
  // A corrupt member is no evidence against another one.
  if (!reader.GetDamage().empty())
    throw Error(ErrorCode::kUnreachable, "its database is corrupt: {}", reader.GetDamage());
  peer.digests = reader.GetDigests();
}

}  // namespace

Task<VerificationResult> VerifyReplica(Runtime& runtime, EtcdClient& own_etcd, std::vector<MemberState> peers,
                                       boost::asio::ssl::context* tls, VerificationOptions options) {
  options.call_options.max_attempt_count = 2;  // The first may find its idle connection closed.
  std::vector<PeerComparison> comparisons;
  comparisons.reserve(peers.size());
  for (const MemberState& peer : peers)
    comparisons.push_back({EtcdClient(runtime.GetExecutor(), {peer.client_endpoint()}, tls)});
  co_await RunConcurrently(runtime, peers.size(), [&](size_t index) -> Task<> {
    PeerComparison& peer = comparisons[index];
    Result<uint64_t> revision = co_await CatchError(ReadRevision(peer.client, false, options.call_options));
    if (revision.IsOk()) {
      peer.min_revision = revision.GetValue();
    } else {
      peer.error = revision.GetError();
    }
  });
  VerificationResult result;
  result.revision = co_await ReadRevision(own_etcd, options.is_learner, options.call_options);
  RevisionReader reader(own_etcd, result.revision, options.call_options);
  co_await RunConcurrently(runtime, peers.size() + 1, [&](size_t index) -> Task<> {
    if (index == peers.size()) {
      const Duration start_time = runtime.GetMonotonicTime();
      co_await reader.ReadAllKeys();
      result.read_duration = runtime.GetMonotonicTime() - start_time;
    } else if (PeerComparison& peer = comparisons[index]; !peer.error) {
      peer.error = co_await CatchError(ReadPeerDigests(peer, result.revision, options));
    }
  });
  result.damage = reader.GetDamage();
  for (size_t index = 0; index < peers.size(); ++index) {
    const PeerComparison& peer = comparisons[index];
    if (peer.error) {
      result.peer_error = fmt::format("{}: {}", peers[index].address(), peer.error->what());
      continue;
    }
    const bool is_equal =
        peer.min_revision <= result.revision && result.revision <= peer.max_revision &&
        peer.digests.head == reader.GetDigests().head &&
        (!options.compares_all_keys || peer.digests.all_keys == reader.GetDigests().all_keys);
    (is_equal ? result.equal_peers : result.differing_peers).push_back(std::move(peers[index]));
  }
  co_return result;
}

bool IsComparisonRead(std::string_view path, std::string_view body) {
  if (path != "/v3/kv/range") return false;
  boost::system::error_code error;
  const json::value value = json::parse(body, error);
  const json::object* request = value.if_object();
  if (request == nullptr) return false;
  return (GetStringField(*request, "key") == "AA==" && !request->contains("range_end")) ||
         (GetBooleanField(*request, "serializable") && GetIntegerField(*request, "revision") != 0);
}

}  // namespace snapknn::metadata
