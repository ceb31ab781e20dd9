// Moves parcels between nodes. What a step sends arrives before any node starts the next step.
#pragma once

#include <map>
#include <mutex>
#include <span>

#include "rpc/rpc.h"
#include "rpc/topology.h"

namespace snapknn::engine {

// Collects the parcels of one step and combines them into one message per next hop. Sending is thread-safe.
//
// With relays, a parcel for another block goes once to a member of that block, which forwards it in a relay
// step. A node then talks to about 2 sqrt(P) of the P nodes.
class Outbox {
 public:
  Outbox(const rpc::Topology& topology, rpc::NodeId self, bool uses_relays)
      : topology_(topology), self_(self), uses_relays_(uses_relays) {}

  // The parcel must consist of rows, which may arrive in several parcels.
  void SendParcel(pb::Parcel parcel, std::span<const rpc::NodeId> destinations);
  void SendParcel(pb::Parcel parcel, rpc::NodeId destination) {
    SendParcel(std::move(parcel), {&destination, 1});
  }
  // A small parcel first goes to the block's first member, which sends those of the whole block as one.
  void BroadcastParcel(pb::Parcel parcel);
  // Sends a parcel that arrived at this node as its relay to the next hop.
  void ForwardParcel(pb::Parcel parcel);
  // For large parcels to a fixed, small set of peers.
  void SendParcelDirectly(pb::Parcel parcel, std::span<const rpc::NodeId> destinations);

  std::vector<pb::Parcel> TakeLocalParcels() { return std::move(local_parcels_); }

  // Returns once every message is acknowledged or has failed. Records the deliveries, the recipients, the
  // relays and the unreachable nodes in `reply`.
  Task<> DeliverMessages(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop, pb::StepReply& reply);

 private:
  struct Link {
    std::vector<std::string> messages;
    bool is_relay = false;
  };

  void SendToRelay(const pb::Parcel& parcel, rpc::NodeId relay);
  void AppendParcel(const pb::Parcel& parcel, rpc::NodeId next_hop);

  const rpc::Topology& topology_;
  const rpc::NodeId self_;
  const bool uses_relays_;
  std::mutex mutex_;
  std::map<rpc::NodeId, Link> links_;
  std::vector<pb::Parcel> local_parcels_;
  bool has_local_parcels_ = false;
  uint64_t item_delivery_count_ = 0;
  uint64_t search_delivery_count_ = 0;
};

// The parcels that have arrived and that no step has consumed.
class Inbox {
 public:
  // Throws Error(kTryAgain) unless `message`, as an Outbox sent it, belongs to `epoch`.
  static void CheckEpoch(std::string_view message, uint64_t epoch);

  void AddMessage(std::string_view message);
  void AddParcel(pb::Parcel parcel);

  std::vector<pb::Parcel> TakeParcels(pb::Parcel::Kind kind) { return std::exchange(parcels_[kind], {}); }
  // Sends on the parcels for which this node is the relay.
  void ForwardParcels(Outbox& outbox);

 private:
  std::array<std::vector<pb::Parcel>, pb::Parcel::Kind_ARRAYSIZE> parcels_;
  std::vector<pb::Parcel> relayed_parcels_;
};

}  // namespace snapknn::engine
