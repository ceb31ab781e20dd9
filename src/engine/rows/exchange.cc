#include "engine/rows/exchange.h"

#include <bit>
#include <cmath>
#include <tuple>

#include "base/probe.h"
#include "rpc/backpressure.h"

namespace snapknn::engine {
namespace {

// A message of small batches is closed at this size. A batch of this size is a message of its own, which all
// of its destinations share.
constexpr size_t kMinMessageBytes = 256 << 10;
// A larger batch is split by rows.
constexpr size_t kMaxBatchBytes = 4 << 20;
// This many messages to one node are in flight at once.
constexpr size_t kMessagesPerLink = 8;
// A message of the row cache takes further memory while it is in flight.
constexpr size_t kSpillableMessagesPerLink = 2;
// One node forwards at most this many broadcast bytes for its whole relay group, which takes 50 ms at 10
// Gb/s.
constexpr double kMaxSharedRelayBytes = 64 << 20;

struct MessageHeader {
  uint64_t epoch;
  uint64_t kinds : 63;
  uint64_t is_spillable : 1;
};
static_assert(sizeof(MessageHeader) == 16 && kBatchKindCount <= Message::kRelayedKind);

size_t GetMessageKind(const RawBatch& batch) {
  return batch.is_broadcast || !batch.destinations.empty() ? Message::kRelayedKind : batch.kind;
}

void AppendToMessage(std::string& message, const RawBatch& batch, uint64_t epoch) {
  if (message.empty()) AppendValue(message, MessageHeader{epoch});
  batch.AppendTo(message);
  auto header = LoadValue<MessageHeader>(message);
  header.kinds |= uint64_t{1} << GetMessageKind(batch);
  header.is_spillable |= kSpillableKinds >> batch.kind & 1;
  std::memcpy(message.data(), &header, sizeof(header));
}

}  // namespace

void Inbox::CheckEpoch(std::string_view bytes, uint64_t epoch) {
  if (bytes.size() >= sizeof(MessageHeader) && LoadValue<MessageHeader>(bytes).epoch == epoch) return;
  CountProbe("stale_rows");
  throw Error(ErrorCode::kTryAgain, "the rows do not belong to epoch {}", epoch);
}

std::optional<Message> Message::TryStoreOnHeap(std::string& bytes, const BufferStore& buffers) {
  const auto header = LoadValue<MessageHeader>(bytes);
  std::optional<Buffer> buffer =
      header.is_spillable != 0 ? buffers.TryStoreOnHeap(bytes) : Buffer(ShareBytes(std::move(bytes)));
  if (!buffer) return std::nullopt;
  return Message{*std::move(buffer), header.kinds};
}

Message Message::StoreBytes(std::string bytes, const BufferStore& buffers) {
  if (std::optional<Message> message = TryStoreOnHeap(bytes, buffers)) return *std::move(message);
  const uint64_t kinds = LoadValue<MessageHeader>(bytes).kinds;
  return {buffers.StoreBytes(std::move(bytes)), kinds};
}

void Message::VisitBatches(size_t kind,
                           absl::FunctionRef<void(const RawBatch&, const SharedBytes&)> visit) const {
  SharedBytes bytes = buffer.ReadBytes();
  // A kind that cannot spill is read all at once, so its batches must not keep spilled ones in memory.
  if (!buffer.IsOnHeap() && kind != kRelayedKind && (kSpillableKinds >> kind & 1) == 0) {
    std::string selected_bytes = bytes->substr(0, sizeof(MessageHeader));
    for (auto remainder = std::string_view(*bytes).substr(sizeof(MessageHeader)); !remainder.empty();) {
      const RawBatch batch = RawBatch::ParseBatch(remainder);
      if (GetMessageKind(batch) == kind) batch.AppendTo(selected_bytes);
    }
    bytes = ShareBytes(std::move(selected_bytes));
  }
  for (auto remainder = std::string_view(*bytes).substr(sizeof(MessageHeader)); !remainder.empty();) {
    const RawBatch batch = RawBatch::ParseBatch(remainder);
    if (GetMessageKind(batch) == kind) visit(batch, bytes);
  }
}

// The message is in memory already, so it stays there.
void Outbox::CloseLastMessage(Link& link) {
  if (link.open_message.empty()) return;
  const uint64_t kinds = LoadValue<MessageHeader>(link.open_message).kinds;
  link.messages.push_back({Buffer(ShareBytes(std::exchange(link.open_message, {}))), kinds});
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
  std::optional<Message> shared_message;
  if (batch.GetColumnBytes() >= kMinMessageBytes) {
    std::string bytes;
    AppendToMessage(bytes, batch, topology_.GetEpoch());
    shared_message = Message::StoreBytes(std::move(bytes), buffers_);
  }
  std::vector<std::pair<Link*, std::string>> full_messages;
  {
    const MutexLock lock(mutex_);
    sent_kinds_ |= uint64_t{1} << batch.kind;
    for (const rpc::NodeId node : next_hops) {
      Link& link = links_[node];
      shared_message ? link.messages.push_back(*shared_message)
                     : AppendToMessage(link.open_message, batch, topology_.GetEpoch());
      if (link.open_message.size() >= std::min(kMinMessageBytes, buffers_.GetPageBytes()))
        full_messages.emplace_back(&link, std::exchange(link.open_message, {}));
      link.is_relay |= GetMessageKind(batch) == Message::kRelayedKind;
      if (node != self_) delivery_counts_[batch.counter] += batch.GetRowCount();
    }
  }
  // Storing a message may wait for the disk, so it does not hold the mutex.
  for (auto& [link, bytes] : full_messages) {
    Message message = Message::StoreBytes(std::move(bytes), buffers_);
    const MutexLock lock(mutex_);
    link->messages.push_back(std::move(message));
  }
}

std::vector<Message> Outbox::TakeLocalMessages() {
  const auto link = links_.find(self_);
  if (link == links_.end()) return {};
  CloseLastMessage(link->second);
  return std::exchange(link->second.messages, {});
}

Task<> Outbox::DeliverMessages(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop, pb::StepReply& reply) {
  rpc.GetVersionGate().RequireBatchKinds(sent_kinds_);
  pb::SnapshotRecord& record = *reply.mutable_counters()->mutable_record();
  record.set_item_delivery_count(record.item_delivery_count() + delivery_counts_[DeliveryCounter::kItems]);
  record.set_search_delivery_count(delivery_counts_[DeliveryCounter::kSearches]);

  std::vector<rpc::NodeId> nodes;
  size_t total_bytes = 0;
  for (auto& [node, link] : links_) {
    CloseLastMessage(link);
    nodes.push_back(node);
    reply.add_recipients(node);
    if (link.is_relay) reply.add_relays(node);
    for (const Message& message : link.messages) total_bytes += message.buffer.GetSize();
  }
  // The messages share this node's bandwidth, and the receiver's with as many from other nodes.
  const rpc::CallOptions options{rpc.GetTransferTimeout(total_bytes), stop};
  const size_t max_loaded_bytes = std::max(buffers_.GetBudgetBytes(), kMinDeliveryBudgetBytes);
  size_t loaded_bytes = 0;
  Signal message_delivered(runtime);
  co_await RunConcurrently(runtime, nodes.size(), [&](size_t node_index) -> Task<> {
    const rpc::NodeId node = nodes[node_index];
    std::vector<Message>& messages = links_[node].messages;
    const auto send_message = [&](size_t index) -> Task<> {
      SharedBytes bytes;
      const bool is_on_heap = messages[index].buffer.IsOnHeap();
      const auto take_bytes = [&] { bytes = Buffer(std::move(messages[index].buffer)).ReadBytes(); };
      if (is_on_heap) take_bytes();
      if (!is_on_heap) co_await RunJob(runtime, Pool::kStorage, take_bytes);
      co_await rpc::CallUntilAdmitted(runtime, rpc, topology_.GetDestination(node), rpc::Method::kDeliverRows,
                                      std::move(bytes), options);
    };
    const auto send_within_budget = [&](size_t index) -> Task<> {
      if (messages[index].buffer.IsOnHeap()) co_return co_await send_message(index);
      co_await message_delivered.WaitUntil([&] { return loaded_bytes < max_loaded_bytes; });
      const size_t byte_count = messages[index].buffer.GetSize();
      loaded_bytes += byte_count;
      const std::optional<Error> error = co_await CatchError(send_message(index));
      loaded_bytes -= byte_count;
      message_delivered.NotifyAll();
      if (error) throw Error(*error);
    };
    const size_t concurrency = std::ranges::all_of(messages, &Buffer::IsOnHeap, &Message::buffer)
                                   ? kMessagesPerLink
                                   : kSpillableMessagesPerLink;
    const std::optional<Error> error =
        co_await CatchError(RunConcurrently(runtime, messages.size(), send_within_budget, concurrency));
    // An unreadable message is a fault of this node, not of the link.
    if (error && error->GetCode() == ErrorCode::kStorage) throw Error(*error);
    if (error) reply.add_unreachable_nodes(node);
  });
}

void Inbox::AddMessages(std::span<const Message> messages) {
  for (const Message& message : messages) {
    for (uint64_t kinds = message.kinds; kinds != 0; kinds &= kinds - 1)
      messages_[std::countr_zero(kinds)].push_back(message);
  }
}

// Small batches that differ only in their rows are concatenated. Otherwise a broadcast by all P nodes would
// arrive as P^2 batches.
void Inbox::ForwardBatches(Outbox& outbox) {
  CountProbe("relay");
  struct MergedBatch {
    RawBatch batch;
    std::array<std::string, 3> columns;
    std::string tags;
  };
  using Header = std::tuple<uint8_t, BatchTarget, bool, bool, std::vector<rpc::NodeId>>;
  std::map<Header, MergedBatch> merged_batches;
  size_t merged_bytes = 0;
  const auto forward_merged_batches = [&] {
    for (const auto& [header, merged] : merged_batches) outbox.ForwardBatch(merged.batch);
    merged_batches.clear();
    merged_bytes = 0;
  };
  const auto forward_batch = [&](const RawBatch& batch, const SharedBytes&) {
    if (batch.GetColumnBytes() >= kMinMessageBytes) return outbox.ForwardBatch(batch);
    Header header{batch.kind,
                  batch.target,
                  batch.is_broadcast,
                  batch.tags.empty(),
                  {batch.destinations.begin(), batch.destinations.end()}};
    auto& [stored_header, merged] = *merged_batches.try_emplace(std::move(header), batch).first;
    merged.batch.destinations = std::get<std::vector<rpc::NodeId>>(stored_header);
    for (size_t index = 0; index < merged.columns.size(); ++index)
      merged.batch.columns[index] = merged.columns[index].append(batch.columns[index]);
    merged.batch.tags = merged.tags.append(batch.tags);
    merged_bytes += batch.GetColumnBytes();
    if (merged_bytes >= kMaxBatchBytes / 2) forward_merged_batches();
  };
  for (Message& message : std::exchange(messages_[Message::kRelayedKind], {}))
    Message(std::move(message)).VisitBatches(Message::kRelayedKind, forward_batch);
  forward_merged_batches();
}

}  // namespace snapknn::engine
