#include "local_exchange.h"

#include <boost/asio/post.hpp>

#include "protocol/tuning.h"

namespace snapknn::alternatives {
namespace {

// A node's address is its index.
pb::Placement CreatePlacement(uint32_t node_count) {
  pb::Placement placement;
  const uint32_t shard_count = node_count * std::min(32U, 4096 / node_count);
  placement.mutable_schema()->set_shard_count(shard_count);
  pb::Plan::Group& group = *placement.mutable_plan()->add_groups();
  for (rpc::NodeId node = 0; node < node_count; ++node) {
    pb::Member& member = *placement.add_members();
    member.set_incarnation(1);
    member.set_peer_address(std::to_string(node));
    group.add_nodes(node);
  }
  for (uint32_t shard = 0; shard < shard_count; ++shard) placement.add_primaries(shard % node_count);
  return placement;
}

}  // namespace

LocalExchange::LocalExchange(uint32_t node_count)
    : topology_(CreatePlacement(node_count)), inboxes_(node_count) {}

net::Transport::CallId LocalExchange::StartCall(const net::Destination& destination, net::Channel /*channel*/,
                                                uint8_t /*method*/, SharedBytes request,
                                                Callback<std::string> callback) {
  byte_count_ += request->size();
  inboxes_[std::stoul(destination.address)].AddMessages(
      std::array{engine::Message::StoreBytes(*request, {})});
  boost::asio::post(io_context_, [callback = std::move(callback)] { callback(std::string()); });
  return ++message_count_;
}

void LocalExchange::RunStep(rpc::NodeId node, NodeStep step) {
  engine::Outbox outbox(topology_, node, inboxes_.size() > Tuning().max_direct_node_count);
  const engine::RegionMaps region_maps;
  ParallelRunner runner;
  pb::StepReply reply;
  engine::StepContext context{topology_, region_maps, {}, {}, {}, runner, {}, inboxes_[node], outbox, reply};
  step(node, context);
  inboxes_[node].AddMessages(outbox.TakeLocalMessages());
  SpawnTask(runtime_, [&] { return outbox.DeliverMessages(runtime_, rpc_, {}, reply); });
  io_context_.restart();
  io_context_.run();
  SNAPKNN_CHECK(reply.unreachable_nodes().empty());
}

// One relay group receives its rows at a time, so that a large broadcast need not fit into memory.
void LocalExchange::ExchangeRows(NodeStep send, NodeStep receive) {
  const auto forward_batches = [](rpc::NodeId, engine::StepContext& context) {
    context.inbox.ForwardBatches(context.outbox);
  };
  std::map<uint32_t, std::vector<rpc::NodeId>> relay_groups;
  for (const rpc::NodeId node : topology_.GetLiveNodes()) {
    RunStep(node, send);
    relay_groups[topology_.GetRelayGroup(node)].push_back(node);
  }
  // The first member of each relay group has collected the group's small broadcasts.
  for (const auto& [relay_group, nodes] : relay_groups) RunStep(nodes.front(), forward_batches);
  for (const auto& [relay_group, nodes] : relay_groups) {
    for (const rpc::NodeId node : nodes) RunStep(node, forward_batches);
    for (const rpc::NodeId node : nodes) RunStep(node, receive);
  }
}

}  // namespace snapknn::alternatives
