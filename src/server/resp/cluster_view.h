// Presents the nodes as a Redis Cluster, in the replies to CLUSTER SLOTS, SHARDS, NODES and INFO.
//
// Every node is a master of the slots of its primary shards. Backups are not listed, because each node has
// both roles, and clients keep one role per address.
#pragma once

#include "net/address.h"
#include "server/resp/resp_writer.h"

namespace snapknn::server {

class ClusterView {
 public:
  // `table` has the hash crc16, and at least one endpoint.
  // A node that `is_cut_off` gives its slots to their backups, as its redirects do, because node-redis
  // ignores the address in MOVED and asks the same node for the slots.
  ClusterView(const pb::RoutingTable& table, bool is_cut_off);
  // Lists the destinations of MOVED. They then redirect a client to the owners in their own cluster.
  explicit ClusterView(const pb::ReadSetting& setting);

  void UseReadOnlyPorts();
  // Lists the answering node without slots, unless it is listed. Lettuce rejects CLUSTER NODES without it.
  void AddSelf(const net::Address& address);

  void WriteSlots(RespWriter& writer) const;
  void WriteShards(RespWriter& writer, bool uses_tls) const;
  void WriteNodes(RespWriter& writer) const;
  void WriteInfo(RespWriter& writer) const;

 private:
  // Both ends are inclusive.
  struct SlotRange {
    uint32_t first;
    uint32_t last;
    size_t node_index;
  };
  struct Node {
    std::string GetId() const;

    net::Address address;
    bool is_self;
    std::vector<size_t> range_indices;
  };

  void AddNode(const std::string& endpoint, bool is_self);
  // Assigns the next slots, up to and including `last`.
  void AssignSlots(uint32_t last, size_t node_index);

  uint64_t epoch_ = 0;
  std::vector<Node> nodes_;
  std::vector<SlotRange> ranges_;
};

// Returns the error that sends a client to `endpoint`.
std::string FormatRedirect(uint32_t slot, std::string_view endpoint, bool uses_read_only_port);
// Returns the error for the `message` of an Error(kMoved), with the read-only port of its endpoint.
std::string ConvertToReadOnlyRedirect(std::string_view message);

}  // namespace snapknn::server
