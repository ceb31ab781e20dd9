#include "engine/exchange.h"

#include <absl/functional/function_ref.h>

#include <cmath>

#include "base/probe.h"

namespace snapknn::engine {
namespace {

// A message is closed once it has this size.
constexpr size_t kMessageBytes = 16 << 20;
// The broadcast bytes that one node forwards for its whole block: 50 ms at 10 Gb/s.
constexpr double kMaxSharedRelayBytes = 64 << 20;
// A larger parcel is split by rows, so that no message exceeds kMaxPeerMessageBytes.
constexpr size_t kMaxParcelBytes = 64 << 20;

// Calls `visit` with parcels of about kMessageBytes that have the same header and together the same rows.
void SplitParcel(pb::Parcel parcel, absl::FunctionRef<void(const pb::Parcel&)> visit) {
  const size_t part_count = parcel.ByteSizeLong() / kMessageBytes;
  const std::string ids = std::exchange(*parcel.mutable_ids(), {});
  const std::string vectors = std::exchange(*parcel.mutable_vectors(), {});
  const std::string attributes = std::exchange(*parcel.mutable_attributes(), {});
  const size_t row_count = ids.size() / sizeof(uint64_t);
  for (size_t part = 0; part < part_count; ++part) {
    const size_t first = part * row_count / part_count;
    const size_t count = (part + 1) * row_count / part_count - first;
    const auto get_rows = [&](const std::string& column) {
      const size_t row_bytes = column.size() / row_count;
      return column.substr(first * row_bytes, count * row_bytes);
    };
    parcel.set_ids(get_rows(ids));
    parcel.set_vectors(get_rows(vectors));
    parcel.set_attributes(get_rows(attributes));
    visit(parcel);
  }
}

}  // namespace

void Outbox::BroadcastParcel(pb::Parcel parcel) {
  // What one relay per block would send if every node broadcast a parcel of this size.
  const double relay_bytes = std::pow(topology_.GetLiveNodes().size(), 1.5) * parcel.ByteSizeLong();
  const rpc::NodeId relay = topology_.GetRelay(topology_.GetBlock(self_), 0);
  if (!uses_relays_ || relay == self_ || relay_bytes > kMaxSharedRelayBytes) {
    return SendParcel(std::move(parcel), topology_.GetLiveNodes());
  }
  parcel.set_is_broadcast(true);
  SendToRelay(parcel, relay);
}

void Outbox::ForwardParcel(pb::Parcel parcel) {
  if (parcel.is_broadcast()) {
    parcel.clear_is_broadcast();
    return SendParcel(std::move(parcel), topology_.GetLiveNodes());
  }
  const std::vector<rpc::NodeId> destinations(parcel.destinations().begin(), parcel.destinations().end());
  parcel.clear_destinations();
  SendParcelDirectly(std::move(parcel), destinations);
}

void Outbox::SendToRelay(const pb::Parcel& parcel, rpc::NodeId relay) {
  const std::lock_guard lock(mutex_);
  AppendParcel(parcel, relay);
  links_[relay].is_relay = true;
}

void Outbox::SendParcel(pb::Parcel parcel, std::span<const rpc::NodeId> destinations) {
  if (parcel.ByteSizeLong() > kMaxParcelBytes) {
    return SplitParcel(std::move(parcel), [&](const pb::Parcel& part) { SendParcel(part, destinations); });
  }
  if (!uses_relays_) return SendParcelDirectly(std::move(parcel), destinations);
  std::map<uint32_t, std::vector<rpc::NodeId>> blocks;
  for (const rpc::NodeId node : destinations) blocks[topology_.GetBlock(node)].push_back(node);
  std::vector<rpc::NodeId> direct_nodes;
  for (const auto& [block, nodes] : blocks) {
    const rpc::NodeId relay = topology_.GetRelay(block, topology_.GetRankInBlock(self_));
    const bool is_own_block = block == topology_.GetBlock(self_);
    if (relay == self_ || (is_own_block && blocks.size() == 1) || nodes == std::vector{relay}) {
      direct_nodes.insert(direct_nodes.end(), nodes.begin(), nodes.end());
      continue;
    }
    parcel.mutable_destinations()->Assign(nodes.begin(), nodes.end());
    SendToRelay(parcel, relay);
  }
  parcel.clear_destinations();
  SendParcelDirectly(std::move(parcel), direct_nodes);
}

void Outbox::SendParcelDirectly(pb::Parcel parcel, std::span<const rpc::NodeId> destinations) {
  const std::lock_guard lock(mutex_);
  for (const rpc::NodeId node : destinations) {
    if (node != self_) AppendParcel(parcel, node);
  }
  if (std::ranges::find(destinations, self_) == destinations.end()) return;
  local_parcels_.push_back(std::move(parcel));
  has_local_parcels_ = true;
}

void Outbox::AppendParcel(const pb::Parcel& parcel, rpc::NodeId next_hop) {
  std::vector<std::string>& messages = links_[next_hop].messages;
  if (messages.empty() || messages.back().size() >= kMessageBytes) {
    AppendValue(messages.emplace_back(), topology_.GetEpoch());
  }
  AppendValue(messages.back(), static_cast<uint32_t>(parcel.ByteSizeLong()));
  parcel.AppendToString(&messages.back());

  const size_t row_count = parcel.ids().size() / sizeof(uint64_t);
  const pb::Parcel::Kind kind = parcel.kind();
  if (kind == pb::Parcel::ITEM_WRITES || kind == pb::Parcel::NEW_ITEMS || kind == pb::Parcel::NEW_HOT_ITEMS) {
    item_delivery_count_ += row_count;
  }
  if (kind == pb::Parcel::QUERIES) search_delivery_count_ += row_count;
}

Task<> Outbox::DeliverMessages(Runtime& runtime, rpc::Rpc& rpc, std::stop_token stop, pb::StepReply& reply) {
  pb::SnapshotRecord& record = *reply.mutable_counters()->mutable_record();
  record.set_item_delivery_count(record.item_delivery_count() + item_delivery_count_);
  record.set_search_delivery_count(search_delivery_count_);
  if (has_local_parcels_) reply.add_recipients(self_);
  std::vector<rpc::NodeId> nodes;
  size_t total_bytes = 0;
  for (const auto& [node, link] : links_) {
    nodes.push_back(node);
    reply.add_recipients(node);
    if (link.is_relay) reply.add_relays(node);
    for (const std::string& message : link.messages) total_bytes += message.size();
  }
  // The messages share this node's bandwidth, and the receiver's with as many from other nodes.
  const rpc::CallOptions options{rpc.GetTransferTimeout(total_bytes), stop};
  co_await RunConcurrently(runtime, nodes.size(), [&](size_t index) -> Task<> {
    for (std::string& message : links_[nodes[index]].messages) {
      const Result<std::string> result =
          co_await CatchError(rpc.CallBytes(topology_.GetAddress(nodes[index]), rpc::Method::kDeliverParcels,
                                            ShareBytes(std::move(message)), options));
      if (result.IsOk()) continue;
      reply.add_unreachable_nodes(nodes[index]);
      break;
    }
  });
}

void Inbox::CheckEpoch(std::string_view message, uint64_t epoch) {
  if (message.size() >= sizeof(uint64_t) && LoadValue<uint64_t>(message) == epoch) return;
  CountProbe("stale_parcel");
  throw Error(ErrorCode::kTryAgain, "the parcels do not belong to epoch {}", epoch);
}

void Inbox::AddMessage(std::string_view message) {
  for (message.remove_prefix(sizeof(uint64_t)); message.size() >= sizeof(uint32_t);) {
    const std::string_view bytes = message.substr(sizeof(uint32_t), LoadValue<uint32_t>(message));
    AddParcel(ParseMessage<pb::Parcel>(bytes));
    message.remove_prefix(sizeof(uint32_t) + bytes.size());
  }
}

void Inbox::AddParcel(pb::Parcel parcel) {
  const bool is_relayed = parcel.is_broadcast() || !parcel.destinations().empty();
  (is_relayed ? relayed_parcels_ : parcels_.at(parcel.kind())).push_back(std::move(parcel));
}

// The rows of parcels that differ in nothing else are concatenated, or a broadcast by all P nodes would
// arrive as P^2 parcels.
void Inbox::ForwardParcels(Outbox& outbox) {
  CountProbe("relay");
  std::map<std::string, pb::Parcel> parcels_by_header;
  for (pb::Parcel& parcel : std::exchange(relayed_parcels_, {})) {
    const std::string ids = std::exchange(*parcel.mutable_ids(), {});
    const std::string vectors = std::exchange(*parcel.mutable_vectors(), {});
    const std::string attributes = std::exchange(*parcel.mutable_attributes(), {});
    std::string header = parcel.SerializeAsString();
    const auto entry = parcels_by_header.try_emplace(std::move(header), std::move(parcel)).first;
    pb::Parcel& merged = entry->second;
    merged.mutable_ids()->append(ids);
    merged.mutable_vectors()->append(vectors);
    merged.mutable_attributes()->append(attributes);
    if (merged.ByteSizeLong() < kMessageBytes) continue;
    outbox.ForwardParcel(std::move(merged));
    parcels_by_header.erase(entry);
  }
  for (auto& [header, parcel] : parcels_by_header) outbox.ForwardParcel(std::move(parcel));
}

}  // namespace snapknn::engine
