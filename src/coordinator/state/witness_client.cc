#include "coordinator/state/witness_client.h"

#include <algorithm>

namespace snapknn::coordinator {
namespace {

// A proof can do without this many witnesses: one on a lost machine, and one on a machine that restarts.
constexpr int kMaxAbsentWitnessCount = 2;
// After each such fraction of the timeout, twice as many witnesses are asked.
constexpr int kHedgesPerTimeout = 50;

std::vector<const pb::Member*> ListLiveMembers(const pb::Placement& placement) {
  std::vector<const pb::Member*> members;
  for (const pb::Member& member : placement.members()) {
    if (member.incarnation() != 0) members.push_back(&member);
  }
  return members;
}

// The calls of one request share this, and may outlive it.
struct Replies {
  Signal changed;
  std::set<uint64_t> recorded_ids = {};
  size_t failure_count = 0;
};

void StartCall(Runtime& runtime, rpc::Rpc& rpc, const pb::Member& member, rpc::Method method,
               const google::protobuf::MessageLite& request, Duration timeout,
               const std::shared_ptr<Replies>& replies) {
  SpawnTask(runtime,
            [&rpc, replies, method, timeout, destination = rpc::GetDestination(member),
             bytes = ShareBytes(request.SerializeAsString())]() -> Task<> {
              if ((co_await CatchError(rpc.CallBytes(destination, method, bytes, {timeout}))).IsOk()) {
                replies->recorded_ids.insert(destination.incarnation);
              } else {
                ++replies->failure_count;
              }
              replies->changed.NotifyAll();
            });
}

}  // namespace

void ServeWitness(rpc::Rpc& rpc, metadata::CommitWitness& witness, uint64_t incarnation) {
  witness.SetId(incarnation);
  rpc.ServeInline(rpc::Method::kRecordCommit, [&witness](const std::string& request) {
    witness.RecordCommit(ParseMessage<metadata::RecordCommitRequest>(request));
    return std::string();
  });
}

metadata::WitnessSet CreateWitnessSet(const pb::Placement& placement) {
  metadata::WitnessSet set;
  for (const pb::Member* member : ListLiveMembers(placement)) set.add_ids(member->incarnation());
  const auto member_count =
      static_cast<int>(std::ranges::count(placement.members(), false, &pb::Member::is_retired));
  // Two quorums overlap, so that two recoveries cannot get the same term.
  const int majority_size = set.ids_size() / 2 + 1;
  // Commits need few enough witnesses that every majority of the members includes as many.
  const int liveness_size = (member_count + 1) / 2;
  const int size = std::max({majority_size, liveness_size, set.ids_size() - kMaxAbsentWitnessCount});
  set.set_quorum_size(std::min(size, set.ids_size()));
  return set;
}

size_t GetRecordCount(const metadata::WitnessSet& set) { return set.ids_size() - set.quorum_size() + 1; }

Task<bool> WitnessClient::RecordCommit(metadata::CommitReceipt receipt, const pb::Placement& placement,
                                       Duration timeout) {
  record_.Clear();
  *record_.mutable_receipt() = std::move(receipt);
  *record_.add_witness_sets() = CreateWitnessSet(placement);
  return SendRecord(ListLiveMembers(placement), GetRecordCount(record_.witness_sets(0)), timeout);
}

Task<bool> WitnessClient::AnnouncePlacement(const pb::Placement& current, const pb::Placement& next,
                                            Duration timeout) {
  const metadata::WitnessSet current_set = CreateWitnessSet(current);
  const metadata::WitnessSet next_set = CreateWitnessSet(next);
  if (current_set.SerializeAsString() == next_set.SerializeAsString()) co_return true;
  record_.set_index(record_.index() + 1);
  record_.clear_witness_sets();
  *record_.add_witness_sets() = current_set;
  *record_.add_witness_sets() = next_set;

  std::vector<const pb::Member*> witnesses;
  size_t surviving_count = 0;
  for (int node = 0; node < current.members_size(); ++node) {
    const uint64_t incarnation = current.members(node).incarnation();
    const uint64_t next_incarnation = next.members(node).incarnation();
    // A process has ended if another one has taken its name. It can be in no quorum.
    if (incarnation == 0 || (next_incarnation != 0 && next_incarnation != incarnation)) continue;
    witnesses.push_back(&current.members(node));
    surviving_count += next_incarnation == incarnation;
  }
  // Fewer than a quorum may remain unnotified. If enough witnesses survive, as many are notified as for a
  // commit.
  const size_t max_unnotified_count = std::min<size_t>(witnesses.size(), current_set.quorum_size() - 1);
  const size_t required_count = std::max(witnesses.size() - max_unnotified_count,
                                         std::min(surviving_count, GetRecordCount(current_set)));
  co_return co_await SendRecord(std::move(witnesses), required_count, timeout);
}

Task<bool> WitnessClient::PersistRevision(const pb::Revision& revision, const pb::Placement& placement,
                                          Duration timeout) {
  constexpr size_t kMaxPeerCount = 3;
  std::vector<const pb::Member*> peers = ListLiveMembers(placement);
  std::erase_if(peers,
                [&](const pb::Member* peer) { return peer->incarnation() == rpc_.GetSelf().incarnation; });
  if (peers.empty()) co_return false;
  std::ranges::rotate(peers,
                      peers.begin() + static_cast<ptrdiff_t>(first_revision_peer_index_ % peers.size()));
  peers.resize(std::min(peers.size(), kMaxPeerCount));
  const auto replies = std::make_shared<Replies>(Replies{Signal(runtime_)});
  for (const pb::Member* peer : peers)
    StartCall(runtime_, rpc_, *peer, rpc::Method::kPersistRevision, revision, timeout, replies);
  co_await replies->changed.WaitUntil(
      [&] { return !replies->recorded_ids.empty() || replies->failure_count == peers.size(); }, timeout);
  if (replies->recorded_ids.empty()) first_revision_peer_index_ += kMaxPeerCount;
  co_return !replies->recorded_ids.empty();
}

Task<bool> WitnessClient::SendRecord(std::vector<const pb::Member*> witnesses, size_t required_count,
                                     Duration timeout) {
  std::ranges::stable_partition(
      witnesses, [&](const pb::Member* member) { return preferred_ids_.contains(member->incarnation()); });
  std::ranges::stable_partition(witnesses, [&](const pb::Member* member) {
    return member->incarnation() == rpc_.GetSelf().incarnation;
  });

  const auto replies = std::make_shared<Replies>(Replies{Signal(runtime_)});
  metadata::RecordCommitRequest request;
  *request.mutable_record() = record_;
  const auto start_call = [&](const pb::Member& witness) {
    request.set_witness_id(witness.incarnation());
    StartCall(runtime_, rpc_, witness, rpc::Method::kRecordCommit, request, timeout, replies);
  };

  const auto is_complete = [&] { return replies->recorded_ids.size() >= required_count; };
  const Duration deadline = runtime_.GetMonotonicTime() + timeout;
  size_t started_count = 0;
  size_t concurrency = required_count;
  while (!is_complete()) {
    const size_t failure_count = replies->failure_count;
    if (failure_count + required_count > witnesses.size() || runtime_.GetMonotonicTime() >= deadline) {
      co_return false;
    }
    while (started_count < std::min(concurrency + failure_count, witnesses.size())) {
      start_call(*witnesses[started_count++]);
    }
    const bool has_changed = co_await replies->changed.WaitUntil(
        [&] { return is_complete() || replies->failure_count > failure_count; }, timeout / kHedgesPerTimeout);
    if (!has_changed) concurrency = std::min(2 * concurrency, witnesses.size());
  }
  preferred_ids_ = replies->recorded_ids;
  co_return true;
}

}  // namespace snapknn::coordinator
