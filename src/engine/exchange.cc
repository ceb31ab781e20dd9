#include "engine/exchange.h"

#include <cmath>
#include <tuple>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// A message of small batches is closed at this size. A batch of this size is a message of its own, which all
// of its destinations share.
constexpr size_t kMinMessageBytes = 256 << 10;
// A larger batch is split by rows.
constexpr size_t kMaxBatchBytes = 4 << 20;
// This many messages to one node are in flight at once.
constexpr size_t kMessagesPerLink = 8;
// One node forwards at most this many broadcast bytes for its whole relay group, which takes 50 ms at 10
// Gb/s.
constexpr double kMaxSharedRelayBytes = 64 << 20;

}  // namespace

void Outbox::Link::CloseMessage() {
  if (!open_message.empty()) messages.push_back(ShareBytes(std::exchange(open_message, {})));
}

// A small batch first goes to the first member of the relay group, which sends those of all members as one.
void Outbox::BroadcastBatch(RawBatch batch) {
  if (batch.GetRowCount() == 0) return;
  // That member would send this many bytes if every node broadcast a batch of this size.
  const double relay_bytes = std::pow(topology_.GetLiveNodes().size(), 1.5) * batch.GetColumnBytes();
  const rpc::NodeId relay = topology_.GetRelay(topology_.GetRelayGroup(self_), 0);
  if (!uses_relays_ || relay == self_ || relay_bytes > kMaxSharedRelayBytes)
    return SendBatch(batch, topology_.GetLiveNodes());
  batch.is_broadcast = true;
  AppendBatch(batch, {&relay, 1});
}

void Outbox::ForwardBatch(RawBatch batch) {
  if (std::exchange(batch.is_broadcast, false)) return SendBatch(batch, topology_.GetLiveNodes());
  const Destinations destinations = std::exchange(batch.destinations, {});
  AppendBatch(batch, destinations);
}

void Outbox::SendBatch(RawBatch batch, Destinations destinations) {
  const size_t row_count = batch.GetRowCount();
  if (row_count == 0) return;
  if (batch.GetColumnBytes() > kMaxBatchBytes && row_count > 1) {
    SendBatch(batch.SliceRows(0, row_count / 2), destinations);
    return SendBatch(batch.SliceRows(row_count / 2, row_count - row_count / 2), destinations);
  }
  if (!uses_relays_) return AppendBatch(batch, destinations);

  std::map<uint32_t, std::vector<rpc::NodeId>> relay_groups;
  for (const rpc::NodeId node : destinations) relay_groups[topology_.GetRelayGroup(node)].push_back(node);
  std::vector<rpc::NodeId> direct_nodes;
  for (const auto& [relay_group, nodes] : relay_groups) {
    const rpc::NodeId relay = topology_.GetRelay(relay_group, topology_.GetRankInRelayGroup(self_));
    const bool is_own_group = relay_group == topology_.GetRelayGroup(self_);
    if (relay == self_ || (is_own_group && relay_groups.size() == 1) || nodes == std::vector{relay}) {
      direct_nodes.insert(direct_nodes.end(), nodes.begin(), nodes.end());
      continue;
    }
    batch.destinations = nodes;
    AppendBatch(batch, {&relay, 1});
  }
  batch.destinations = {};
  if (!direct_nodes.empty()) AppendBatch(batch, direct_nodes);
}

void Outbox::AppendBatch(const RawBatch& batch, Destinations next_hops) {
  const auto append_to = [&](std::string& message) {
    if (message.empty()) AppendValue(message, topology_.GetEpoch());
    batch.AppendTo(message);
  };
  SharedBytes shared_message;
  if (batch.GetColumnBytes() >= kMinMessageBytes) {
    std::string message;
    append_to(message);
    shared_message = ShareBytes(std::move(message));
  }
  const MutexLock lock(mutex_);
  for (const rpc::NodeId node : next_hops) {
    Link& link = links_[node];
    shared_message ? link.messages.push_back(shared_message) : append_to(link.open_message);
    if (link.open_message.size() >= kMinMessageBytes) link.CloseMessage();
    link.is_relay |= batch.is_broadcast || !batch.destinations.empty();
    if (node != self_) delivery_counts_[batch.counter] += batch.GetRowCount();
  }
}

std::vector<SharedBytes> Outbox::TakeLocalMessages() {
  const auto link = links_.find(self_);
  if (link == links_.end()) return {};
  link->second.CloseMessage();
  return std::exchange(link->second.messages, {});
}

Task<> Outbox::DeliverMessages(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop, pb::StepReply& reply) {
  pb::SnapshotRecord& record = *reply.mutable_counters()->mutable_record();
  record.set_item_delivery_count(record.item_delivery_count() + delivery_counts_[DeliveryCounter::kItems]);
  record.set_search_delivery_count(delivery_counts_[DeliveryCounter::kSearches]);

  std::vector<rpc::NodeId> nodes;
  size_t total_bytes = 0;
  for (auto& [node, link] : links_) {
    link.CloseMessage();
    nodes.push_back(node);
    reply.add_recipients(node);
    if (link.is_relay) reply.add_relays(node);
    for (const SharedBytes& message : link.messages) total_bytes += message->size();
  }
  // The messages share this node's bandwidth, and the receiver's with as many from other nodes.
  const rpc::CallOptions options{rpc.GetTransferTimeout(total_bytes), stop};
  co_await RunConcurrently(runtime, nodes.size(), [&](size_t node_index) -> Task<> {
    const rpc::NodeId node = nodes[node_index];
    std::vector<SharedBytes>& messages = links_[node].messages;
    const auto send_message = [&](size_t index) -> Task<> {
      co_await rpc.CallBytes(topology_.GetDestination(node), rpc::Method::kDeliverRows,
                             std::move(messages[index]), options);
    };
    if (co_await CatchError(RunConcurrently(runtime, messages.size(), send_message, kMessagesPerLink)))
      reply.add_unreachable_nodes(node);
  });
}

void Inbox::CheckEpoch(std::string_view message, uint64_t epoch) {
  if (message.size() >= sizeof(uint64_t) && LoadValue<uint64_t>(message) == epoch) return;
  CountProbe("stale_rows");
  throw Error(ErrorCode::kTryAgain, "the rows do not belong to epoch {}", epoch);
}

void Inbox::AddMessages(std::span<const SharedBytes> messages) {
  for (const SharedBytes& message : messages) {
    for (auto bytes = std::string_view(*message).substr(sizeof(uint64_t)); !bytes.empty();) {
      const RawBatch batch = RawBatch::ParseBatch(bytes);
      const bool is_relayed = batch.is_broadcast || !batch.destinations.empty();
      (is_relayed ? relayed_batches_ : batches_[batch.kind]).push_back({batch, message});
    }
  }
}

// Small batches that differ only in their rows are concatenated. Otherwise a broadcast by all P nodes would
// arrive as P^2 batches.
void Inbox::ForwardBatches(Outbox& outbox) {
  CountProbe("relay");
  struct MergedBatch {
    RawBatch batch;
    std::array<std::string, 3> columns;
  };
  using Header = std::tuple<uint8_t, BatchTarget, bool, std::string_view>;
  std::map<Header, MergedBatch> merged_batches;
  for (const auto& [batch, message] : relayed_batches_) {
    if (batch.GetColumnBytes() >= kMinMessageBytes) {
      outbox.ForwardBatch(batch);
      continue;
    }
    const Header header{batch.kind, batch.target, batch.is_broadcast, ViewBytes(batch.destinations)};
    MergedBatch& merged = merged_batches.try_emplace(header, batch).first->second;
    for (size_t index = 0; index < merged.columns.size(); ++index)
      merged.batch.columns[index] = merged.columns[index].append(batch.columns[index]);
    if (merged.batch.GetColumnBytes() < kMinMessageBytes) continue;
    outbox.ForwardBatch(merged.batch);
    merged_batches.erase(header);
  }
  for (const auto& [header, merged] : merged_batches) outbox.ForwardBatch(merged.batch);
  relayed_batches_.clear();
}

}  // namespace snapknn::engine
