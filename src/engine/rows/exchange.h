// Moves rows between nodes. What a step sends arrives before any node starts the next step.
#pragma once

#include <map>

#include "base/mutex.h"
#include "engine/rows/buffer_store.h"
#include "engine/rows/row_batch.h"
#include "protocol/step.pb.h"
#include "rpc/rpc.h"

namespace snapknn::engine {

// The messages that a node has read from its row cache to send them, and those that wait to enter it, each
// take about the budget of its BufferStore, and at least this much.
constexpr size_t kMinDeliveryBudgetBytes = 64 << 10;

// The batches that a node sends to one next hop in one call.
struct Message {
  // Both take bytes that an Outbox sent. The first one never blocks, and fails if they must leave the heap.
  static std::optional<Message> TryStoreOnHeap(std::string& bytes, const BufferStore& buffers);
  static Message StoreBytes(std::string bytes, const BufferStore& buffers);

  // Calls `visit` for the batches of `kind` that have reached their destination, or for all the others if
  // `kind` is kRelayedKind.
  void VisitBatches(size_t kind, absl::FunctionRef<void(const RawBatch&, const SharedBytes&)> visit) const;

  // It is part of the peer protocol. Bit 63 of a message's mask says that it is spillable.
  static constexpr size_t kRelayedKind = 62;

  Buffer buffer;
  uint64_t kinds;  // This mask has a bit for each `kind` for which VisitBatches finds a batch.
};

// Some of the messages that have batches of `Type`.
template <typename Type>
struct BatchPage {
  std::vector<RowBatch<typename Type::Attribute>> ReadBatches() const {
    std::vector<RowBatch<typename Type::Attribute>> batches;
    for (const Message& message : messages) {
      message.VisitBatches(Type::kKind, [&](const RawBatch& batch, const SharedBytes& bytes) {
        batches.push_back(ViewBatch<typename Type::Attribute>(batch, bytes));
      });
    }
    return batches;
  }
  // Empties the page, so that each message is freed with its last batch.
  auto TakeBatches() { return std::exchange(*this, {}).ReadBatches(); }

  std::vector<Message> messages;
};

// Collects the rows of one step and combines them into a few messages per next hop. Sending is thread-safe.
//
// With relays, a batch for another relay group goes once to a member of that group, which forwards it in a
// relay step. A node then talks to about 2 sqrt(P) of the P nodes.
class Outbox {
 public:
  using Destinations = std::span<const rpc::NodeId>;

  Outbox(const rpc::Topology& topology, rpc::NodeId self, bool uses_relays, BufferStore buffers = {})
      : topology_(topology), self_(self), uses_relays_(uses_relays), buffers_(std::move(buffers)) {}

  // The rows may arrive in several batches, in any order.
  template <typename Type>
  void SendRows(RowSpan<typename Type::Attribute> rows, Destinations destinations, BatchTarget target = {}) {
    CreateBatch<Type>(rows, target).AttachTags(rows.tags, [&](const RawBatch& part) {
      SendBatch(part, destinations);
    });
  }
  template <typename Type>
  void SendRows(RowSpan<typename Type::Attribute> rows, rpc::NodeId destination, BatchTarget target = {}) {
    SendRows<Type>(rows, {&destination, 1}, target);
  }
  template <typename Type>
  void BroadcastRows(RowSpan<typename Type::Attribute> rows) {
    CreateBatch<Type>(rows, {}).AttachTags(rows.tags, [&](const RawBatch& part) { BroadcastBatch(part); });
  }
  // Bypasses the relays, which suits large batches for a fixed, small set of peers.
  template <typename Type>
  void SendRowsDirectly(RowSpan<typename Type::Attribute> rows, rpc::NodeId destination, BatchTarget target) {
    CreateBatch<Type>(rows, target).AttachTags(rows.tags, [&](const RawBatch& part) {
      AppendBatch(part, {&destination, 1});
    });
  }

  // Sends a batch that has arrived at this node as its relay to the next hop.
  void ForwardBatch(RawBatch batch);

  // Returns the messages that this node has sent to itself.
  std::vector<Message> TakeLocalMessages();

  // Returns once every other message is acknowledged or has failed. Records the deliveries, the recipients,
  // the relays and the unreachable nodes in `reply`. Sends nothing, and throws, if the cluster version lacks
  // a kind.
  Task<> DeliverMessages(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop, pb::StepReply& reply);

 private:
  struct Link {
    std::string open_message;  // Small batches are appended to this message.
    std::vector<Message> messages;
    bool is_relay = false;
  };

  template <typename Type>
  static RawBatch CreateBatch(RowSpan<typename Type::Attribute> rows, BatchTarget target) {
    return {Type::kKind,
            Type::kCounter,
            target,
            {ViewBytes(rows.ids), ViewBytes(rows.vectors), ViewBytes(rows.attributes)}};
  }
  void SendBatch(RawBatch batch, Destinations destinations);
  void BroadcastBatch(RawBatch batch);
  void AppendBatch(const RawBatch& batch, Destinations next_hops);
  static void CloseLastMessage(Link& link);

  const rpc::Topology& topology_;
  const rpc::NodeId self_;
  const bool uses_relays_;
  const BufferStore buffers_;

  // The mutex guards the fields below while the step runs. The messages are taken after it.
  Mutex mutex_;
  std::map<rpc::NodeId, Link> links_;
  std::map<DeliveryCounter, uint64_t> delivery_counts_;
  uint64_t sent_kinds_ = 0;  // It has one bit per kind.
};

// Holds the rows that have arrived and that no step has consumed.
class Inbox {
 public:
  // Throws Error(kTryAgain) unless `bytes`, as an Outbox sent them, belong to `epoch`.
  static void CheckEpoch(std::string_view bytes, uint64_t epoch);

  void AddMessages(std::span<const Message> messages);

  // Divides the messages of `Type` into pages of about `page_bytes`. There is at least one page.
  template <typename Type>
  std::vector<BatchPage<Type>> TakePages(size_t page_bytes) {
    std::vector<BatchPage<Type>> pages(1);
    for (size_t byte_count = 0; Message & message : std::exchange(messages_[Type::kKind], {})) {
      if (byte_count > page_bytes) {
        pages.emplace_back();
        byte_count = 0;
      }
      byte_count += message.buffer.GetSize();
      pages.back().messages.push_back(std::move(message));
    }
    return pages;
  }

  template <typename Type>
  std::vector<RowBatch<typename Type::Attribute>> TakeBatches() {
    return TakePages<Type>(SIZE_MAX).front().TakeBatches();
  }

  template <typename Type>
  std::map<BatchTarget, Rows<typename Type::Attribute>> TakeRowsByTarget() {
    return ConcatenateBatches(TakeBatches<Type>());
  }
  // Concatenates the batches of a kind that has no targets.
  template <typename Type>
  Rows<typename Type::Attribute> TakeRows() {
    return std::move(TakeRowsByTarget<Type>()[{}]);
  }

  // Sends on the batches for which this node is the relay.
  void ForwardBatches(Outbox& outbox);

 private:
  // The index is the kind. A message is listed under each of its kinds.
  std::array<std::vector<Message>, Message::kRelayedKind + 1> messages_;
};

}  // namespace snapknn::engine
