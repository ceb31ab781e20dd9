#include "coordinator/link_tester.h"

#include <algorithm>
#include <array>

#include "rpc/speed_test_service.h"

namespace snapknn::coordinator {

Task<std::vector<rpc::NodeId>> FindSmallerSide(Runtime& runtime, rpc::Rpc& rpc,
                                               std::shared_ptr<const rpc::Topology> topology, FailedLink link,
                                               std::stop_token stop) {
  pb::TimeSpeedTestsRequest request;
  request.set_is_ping(true);
  for (const rpc::NodeId node : topology->GetLiveNodes())
    *request.add_destinations() = rpc::EncodeDestination(topology->GetDestination(node));
  // The choice between sides of equal size is random, so that a choice that did not help is not repeated
  // forever.
  std::array ends{link.source, link.destination};
  if (runtime.GetRandom() % 2 == 0) std::ranges::reverse(ends);

  std::array<std::vector<rpc::NodeId>, 2> unreachable_nodes;
  co_await CatchError(RunConcurrently(runtime, ends.size(), [&](size_t end) -> Task<> {
    const auto reply = co_await rpc.Call<pb::TimeSpeedTestsReply>(topology->GetDestination(ends[end]),
                                                                  rpc::Method::kTimeSpeedTests, request,
                                                                  {2 * rpc::kSpeedTestTimeout, stop});
    for (int index = 0; const rpc::NodeId node : topology->GetLiveNodes()) {
      const std::chrono::microseconds duration(reply.durations_us().at(index++));
      if (node != ends[end] && (duration == 0s || duration == rpc::kSpeedTestTimeout))
        unreachable_nodes[end].push_back(node);
    }
  }));
  const bool is_cut = std::ranges::count(unreachable_nodes[0], ends[1]) > 0 &&
                      std::ranges::count(unreachable_nodes[1], ends[0]) > 0;
  if (!is_cut) co_return std::vector<rpc::NodeId>();
  co_return std::ranges::min(unreachable_nodes, {}, std::ranges::size);
}

}  // namespace snapknn::coordinator
