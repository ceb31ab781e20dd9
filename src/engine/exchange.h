// Moves rows between nodes. What a step sends arrives before any node starts the next step.
#pragma once

#include <map>

#include "base/mutex.h"
#include "engine/row_batch.h"
#include "protocol/step.pb.h"
#include "rpc/rpc.h"

namespace snapknn::engine {

// Collects the rows of one step and combines them into a few messages per next hop. Sending is thread-safe.
//
// With relays, a batch for another relay group goes once to a member of that group, which forwards it in a
// relay step. A node then talks to about 2 sqrt(P) of the P nodes.
class Outbox {
 public:
  using Destinations = std::span<const rpc::NodeId>;

  Outbox(const rpc::Topology& topology, rpc::NodeId self, bool uses_relays)
      : topology_(topology), self_(self), uses_relays_(uses_relays) {}

  // The rows may arrive in several batches, in any order.
  template <typename Type>
  void SendRows(RowSpan<typename Type::Attribute> rows, Destinations destinations, BatchTarget target = {}) {
    SendBatch(CreateBatch<Type>(rows, target), destinations);
  }
  template <typename Type>
  void SendRows(RowSpan<typename Type::Attribute> rows, rpc::NodeId destination, BatchTarget target = {}) {
    SendRows<Type>(rows, {&destination, 1}, target);
  }
  template <typename Type>
  void BroadcastRows(RowSpan<typename Type::Attribute> rows) {
    BroadcastBatch(CreateBatch<Type>(rows, {}));
  }
  // Bypasses the relays, which suits large batches for a fixed, small set of peers.
  template <typename Type>
  void SendRowsDirectly(RowSpan<typename Type::Attribute> rows, rpc::NodeId destination, BatchTarget target) {
    AppendBatch(CreateBatch<Type>(rows, target), {&destination, 1});
  }

  // Sends a batch that has arrived at this node as its relay to the next hop.
  void ForwardBatch(RawBatch batch);

  // Returns the messages that this node has sent to itself.
  std::vector<SharedBytes> TakeLocalMessages();

  // Returns once every other message is acknowledged or has failed. Records the deliveries, the recipients,
  // the relays and the unreachable nodes in `reply`.
  Task<> DeliverMessages(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop, pb::StepReply& reply);

 private:
  struct Link {
    void CloseMessage();

    std::string open_message;  // Small batches are appended to this message.
    std::vector<SharedBytes> messages;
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

  const rpc::Topology& topology_;
  const rpc::NodeId self_;
  const bool uses_relays_;

  // The mutex guards the fields below while the step runs. The messages are taken after it.
  Mutex mutex_;
  std::map<rpc::NodeId, Link> links_;
  std::map<DeliveryCounter, uint64_t> delivery_counts_;
};

// Holds the rows that have arrived and that no step has consumed.
class Inbox {
 public:
  // Throws Error(kTryAgain) unless `message`, as an Outbox sent it, belongs to `epoch`.
  static void CheckEpoch(std::string_view message, uint64_t epoch);

  void AddMessages(std::span<const SharedBytes> messages);

  template <typename Type>
  std::vector<RowBatch<typename Type::Attribute>> TakeBatches() {
    std::vector<RowBatch<typename Type::Attribute>> batches;
    for (auto& [batch, message] : std::exchange(batches_[Type::kKind], {})) {
      batches.push_back({{ViewArray<uint64_t>(batch.columns[0]), ViewArray<float>(batch.columns[1]),
                          ViewArray<typename Type::Attribute>(batch.columns[2])},
                         batch.target,
                         std::move(message)});
    }
    return batches;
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
  struct ReceivedBatch {
    RawBatch batch;
    SharedBytes message;
  };

  std::array<std::vector<ReceivedBatch>, kBatchKindCount> batches_;
  std::vector<ReceivedBatch> relayed_batches_;
};

}  // namespace snapknn::engine
