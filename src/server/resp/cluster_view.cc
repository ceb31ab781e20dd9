#include "server/resp/cluster_view.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>
#include <map>
#include <span>

#include "protocol/read_setting.h"

namespace snapknn::server {

ClusterView::ClusterView(const pb::RoutingTable& table, bool is_cut_off) : epoch_(table.epoch()) {
  for (const std::string& endpoint : table.endpoints()) AddNode(endpoint, endpoint == table.own_endpoint());
  const ShardMap shard_map(ShardHash::kCrc16, table.shards_size());
  for (uint32_t next_shard = 0; const pb::RoutingTable::Shard& shard : table.shards()) {
    const auto& copies = shard.endpoint_indices();
    const bool names_backup = is_cut_off && nodes_.at(copies[0]).is_self;
    AssignSlots(shard_map.GetFirstSlot(++next_shard) - 1, names_backup ? *copies.rbegin() : copies[0]);
  }
}

ClusterView::ClusterView(const pb::ReadSetting& setting) {
  std::map<std::string_view, size_t> node_indices;
  for (const std::string& endpoint : setting.destinations()) {
    if (node_indices.emplace(endpoint, nodes_.size()).second) AddNode(endpoint, /*is_self=*/false);
  }
  for (uint32_t slot = 0; slot < kHashSlotCount; ++slot)
    AssignSlots(slot, node_indices.at(GetSlotDestination(setting, slot)));
}

// A node's ID has 40 hexadecimal digits. It follows from the endpoint, so two clusters agree on it.
std::string ClusterView::Node::GetId() const {
  constexpr size_t kIdBytes = 20;
  const std::string endpoint = net::FormatAddress(address);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(endpoint.data()), endpoint.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(kIdBytes), ""));
}

void ClusterView::AddNode(const std::string& endpoint, bool is_self) {
  nodes_.push_back({net::ParseAddress(endpoint), is_self});
}

void ClusterView::UseReadOnlyPorts() {
  for (Node& node : nodes_) node.address = net::GetReadOnlyAddress(node.address);
}

void ClusterView::AddSelf(const net::Address& address) {
  const auto node = std::ranges::find_if(nodes_, [&](const Node& entry) {
    return entry.address.host == address.host && entry.address.port == address.port;
  });
  (node == nodes_.end() ? nodes_.emplace_back(Node{address}) : *node).is_self = true;
}

void ClusterView::AssignSlots(uint32_t last, size_t node_index) {
  if (!ranges_.empty() && ranges_.back().node_index == node_index) {
    ranges_.back().last = last;
    return;
  }
  nodes_.at(node_index).range_indices.push_back(ranges_.size());
  ranges_.push_back({ranges_.empty() ? 0 : ranges_.back().last + 1, last, node_index});
}

void ClusterView::WriteSlots(RespWriter& writer) const {
  std::vector<std::string> ids;
  for (const Node& node : nodes_) ids.push_back(node.GetId());
  writer.BeginArray(ranges_.size());
  for (const SlotRange& range : ranges_) {
    const Node& node = nodes_[range.node_index];
    writer.BeginArray(3);
    writer.WriteInteger(range.first);
    writer.WriteInteger(range.last);
    writer.BeginArray(3);
    writer.WriteBulk(node.address.host);
    writer.WriteInteger(node.address.port);
    writer.WriteBulk(ids[range.node_index]);
  }
}

void ClusterView::WriteShards(RespWriter& writer, bool uses_tls) const {
  const auto write_text = [&](std::string_view name, std::string_view value) {
    writer.WriteBulk(name);
    writer.WriteBulk(value);
  };
  const auto write_number = [&](std::string_view name, int64_t value) {
    writer.WriteBulk(name);
    writer.WriteInteger(value);
  };
  writer.BeginArray(nodes_.size());
  for (const Node& node : nodes_) {
    writer.BeginMap(2);
    writer.WriteBulk("slots");
    writer.BeginArray(2 * node.range_indices.size());
    for (const size_t index : node.range_indices) {
      writer.WriteInteger(ranges_[index].first);
      writer.WriteInteger(ranges_[index].last);
    }
    writer.WriteBulk("nodes");
    writer.BeginArray(1);
    writer.BeginMap(7 + uses_tls);
    write_text("id", node.GetId());
    write_number("port", node.address.port);
    if (uses_tls) write_number("tls-port", node.address.port);
    write_text("ip", node.address.host);
    write_text("endpoint", node.address.host);
    write_text("role", "master");
    write_number("replication-offset", 0);
    write_text("health", "online");
  }
}

void ClusterView::WriteNodes(RespWriter& writer) const {
  std::string text;
  const auto output = std::back_inserter(text);
  for (const Node& node : nodes_) {
    fmt::format_to(output, "{} {}:{}@0 {}master - 0 0 {} connected", node.GetId(), node.address.host,
                   node.address.port, node.is_self ? "myself," : "", epoch_);
    for (const size_t index : node.range_indices) {
      const SlotRange& range = ranges_[index];
      fmt::format_to(output, " {}", range.first);
      if (range.last > range.first) fmt::format_to(output, "-{}", range.last);
    }
    text += '\n';
  }
  writer.WriteBulk(text);
}

void ClusterView::WriteInfo(RespWriter& writer) const {
  const auto owner_count =
      std::ranges::count_if(nodes_, [](const Node& node) { return !node.range_indices.empty(); });
  writer.WriteBulk(fmt::format(
      "cluster_state:ok\r\ncluster_slots_assigned:{0}\r\ncluster_slots_ok:{0}\r\ncluster_slots_pfail:0\r\n"
      "cluster_slots_fail:0\r\ncluster_known_nodes:{1}\r\ncluster_size:{2}\r\ncluster_current_epoch:{3}\r\n"
      "cluster_my_epoch:{3}\r\n",
      kHashSlotCount, nodes_.size(), owner_count, epoch_));
}

// Clients split the address at its last colon, and expect no brackets around an IPv6 address.
std::string FormatRedirect(uint32_t slot, std::string_view endpoint, bool uses_read_only_port) {
  net::Address address = net::ParseAddress(endpoint);
  if (uses_read_only_port) address = net::GetReadOnlyAddress(address);
  return fmt::format("MOVED {} {}:{}", slot, address.host, address.port);
}

std::string ConvertToReadOnlyRedirect(std::string_view message) {
  const size_t port_offset = message.rfind(':') + 1;
  const auto port = static_cast<uint16_t>(std::stoi(std::string(message.substr(port_offset))));
  return fmt::format("MOVED {}{}", message.substr(0, port_offset),
                     net::GetReadOnlyAddress({.port = port}).port);
}

}  // namespace snapknn::server
