#include "coordinator/health/link_tester.h"

#include <algorithm>
#include <array>

#include "coordinator/health/speed_comparison.h"
#include "rpc/loss_test_service.h"
#include "rpc/speed_test_service.h"

namespace snapknn::coordinator {
namespace {

constexpr uint32_t kMaxLossCount = 3;

}  // namespace

Task<std::vector<std::string>> LinkTester::RunPings(const pb::Member& source,
                                                    std::span<const pb::Member> destinations) {
  pb::TimeSpeedTestsRequest request;
  request.set_is_ping(true);
  for (const pb::Member& member : destinations)
    *request.add_destinations() = rpc::EncodeDestination(rpc::GetDestination(member));
  const auto reply =
      co_await rpc_.Call<pb::TimeSpeedTestsReply>(rpc::GetDestination(source), rpc::Method::kTimeSpeedTests,
                                                  request, {2 * rpc::kSpeedTestTimeout, stop_});
  std::vector<std::string> errors;
  for (const pb::TimeSpeedTestsReply::Test& test : reply.tests()) errors.push_back(test.error());
  co_return errors;
}

Task<std::vector<std::string>> LinkTester::RunInboundPings(std::span<const pb::Member> sources,
                                                           const pb::Member& destination) {
  std::vector<std::string> errors(sources.size());
  co_await RunConcurrently(runtime_, sources.size(), [&](size_t index) -> Task<> {
    Result<std::vector<std::string>> result =
        co_await CatchError(RunPings(sources[index], {&destination, 1}));
    if (result.IsOk()) errors[index] = result.GetValue().at(0);
  });
  co_return errors;
}

Task<pb::NodeFault> LinkTester::FindLinkFault(pb::Member process, std::vector<pb::Member> peers) {
  Result<std::vector<std::string>> outbound = co_await CatchError(RunPings(process, peers));
  if (!outbound.IsOk())
    co_return CreateFault(fmt::format("the coordinator cannot reach it: {}", outbound.GetError().what()));
  for (size_t index = 0; index < peers.size(); ++index) {
    if (const std::string& error = outbound.GetValue().at(index); !error.empty())
      co_return CreateFault(fmt::format("it cannot reach {}: {}", peers[index].name(), error));
  }
  const std::vector<std::string> errors = co_await RunInboundPings(peers, process);
  for (size_t index = 0; index < peers.size(); ++index) {
    if (!errors[index].empty())
      co_return CreateFault(fmt::format("{} cannot reach it: {}", peers[index].name(), errors[index]));
  }
  co_return pb::NodeFault();
}

Task<pb::NodeFault> LinkTester::FindPacketLoss(pb::Member process, std::vector<pb::Member> peers,
                                               LossLimits limits) {
  if (peers.size() < kLossTestPeerCount) co_return pb::NodeFault();
  std::vector<pb::LossTestsReply> replies;
  co_await CatchError(RunConcurrently(runtime_, kLossTestPeerCount, [&](size_t peer_index) -> Task<> {
    pb::LossTestsRequest request;
    *request.add_destinations() = rpc::EncodeDestination(rpc::GetDestination(process));
    *request.add_destinations() = rpc::EncodeDestination(rpc::GetDestination(peers[1 - peer_index]));
    request.set_max_ping_count(limits.max_ping_count);
    request.set_max_loss_count(kMaxLossCount);
    replies.push_back(co_await rpc_.Call<pb::LossTestsReply>(rpc::GetDestination(peers[peer_index]),
                                                             rpc::Method::kRunLossTests, request,
                                                             {2 * rpc::kLossTestTimeout, stop_}));
  }));
  co_return EvaluateLossTests(replies, limits);
}

pb::NodeFault LinkTester::EvaluateLossTests(std::span<const pb::LossTestsReply> replies, LossLimits limits) {
  // The first element counts the pings to the tested process, and the second those between the peers.
  std::array<uint32_t, 2> ping_counts{};
  std::array<uint32_t, 2> loss_counts{};
  size_t lossy_link_count = 0;
  bool has_healthy_link = false;
  bool has_max_loss_count = false;
  for (const pb::LossTestsReply& reply : replies) {
    // Repeated losses of one ping may take all of the test's time, but a single loss may be a cut.
    const pb::LossTestsReply::Test& test = reply.tests().at(0);
    const bool is_complete = test.ping_count() >= limits.max_ping_count;
    lossy_link_count += test.loss_count() >= (is_complete ? kMaxLossCount : 2);
    has_healthy_link |= test.loss_count() < (is_complete ? kMaxLossCount : 1);
    has_max_loss_count |= test.loss_count() >= kMaxLossCount;
    for (int index = 0; index < std::ssize(ping_counts); ++index) {
      ping_counts[index] += reply.tests().at(index).ping_count();
      loss_counts[index] += reply.tests().at(index).loss_count();
    }
  }
  // Heavy loss often leaves one link without a result: its first lost ping lasts until the timeout, or a
  // lossy coordinator misses the reply. The other link then decides, if enough pings rule out the peers.
  if (has_max_loss_count && !has_healthy_link && ping_counts[1] >= limits.max_ping_count)
    lossy_link_count = kLossTestPeerCount;
  if (lossy_link_count < limits.min_lossy_link_count ||
      loss_counts[0] * ping_counts[1] < kMaxPeerRatio * loss_counts[1] * ping_counts[0])
    return pb::NodeFault();
  return CreateFault(fmt::format("its link loses packets: {} of {} pings, and {} of {} between its peers",
                                 loss_counts[0], ping_counts[0], loss_counts[1], ping_counts[1]));
}

Task<std::vector<rpc::NodeId>> LinkTester::FindSmallerSide(const rpc::Topology& topology, FailedLink link) {
  const std::vector<rpc::NodeId>& nodes = topology.GetLiveNodes();
  std::vector<pb::Member> members;
  for (const rpc::NodeId node : nodes) members.push_back(topology.GetMember(node));
  const auto list_failed_nodes = [&](std::span<const std::string> errors, rpc::NodeId end) {
    std::vector<rpc::NodeId> failed_nodes;
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (nodes[index] != end && !errors[index].empty()) failed_nodes.push_back(nodes[index]);
    }
    return failed_nodes;
  };
  const std::array ends{link.source, link.destination};
  // Each side is found from the end of the link that lies on the other one.
  std::array<std::vector<rpc::NodeId>, 2> sides;
  const std::optional<Error> error =
      co_await CatchError(RunConcurrently(runtime_, ends.size(), [&](size_t end) -> Task<> {
        sides[end] = list_failed_nodes(co_await RunPings(topology.GetMember(ends[end]), members), ends[end]);
      }));
  const auto has_source = [&] { return std::ranges::count(sides[1], link.source) > 0; };
  if (error || std::ranges::count(sides[0], link.destination) == 0) co_return std::vector<rpc::NodeId>();
  // The cut has one direction, so the source's side consists of the nodes that cannot reach the destination.
  if (!has_source())
    sides[1] = list_failed_nodes(co_await RunInboundPings(members, topology.GetMember(link.destination)),
                                 link.destination);
  if (!has_source()) co_return std::vector<rpc::NodeId>();
  // The choice between sides of equal size is random, so that a choice that did not help is not repeated
  // forever.
  if (runtime_.GetRandom() % 2 == 0) std::ranges::reverse(sides);
  co_return std::ranges::min(sides, {}, std::ranges::size);
}

}  // namespace snapknn::coordinator
