#include "coordinator/health/packet_loss_monitor.h"

#include <algorithm>

#include "coordinator/health/speed_comparison.h"

namespace snapknn::coordinator {

Task<> PacketLossMonitor::RunTests() {
  while (!term_.IsStopped()) {
    const std::vector<Peer> peers = RankPeers();
    if (peers.size() > LinkTester::kLossTestPeerCount && peers[0].retransmission_count > 0) {
      std::vector<pb::Member> suspects{peers[0].process};
      if (const auto self = membership_.GetRecords().find(rpc_.GetSelf().name);
          self != membership_.GetRecords().end())
        suspects.push_back(self->second.member);
      std::vector<pb::Member> references;
      for (const Peer& peer : std::span(peers).last(LinkTester::kLossTestPeerCount))
        references.push_back(peer.process);
      co_await RunConcurrently(term_.GetRuntime(), suspects.size(),
                               [&](size_t index) { return TestNode(suspects[index], references); });
    }
    co_await SleepFor(term_.GetRuntime(), membership_.GetHeartbeatInterval(), term_.GetStopToken());
  }
}

std::vector<PacketLossMonitor::Peer> PacketLossMonitor::RankPeers() {
  std::map<uint64_t, uint64_t> previous_totals = std::exchange(retransmission_totals_, {});
  std::vector<Peer> peers;
  for (const auto& [name, record] : membership_.GetRecords()) {
    const pb::Member& process = record.member;
    if (!membership_.IsLive(process) || !membership_.IsResponsive(record) ||
        membership_.IsCoordinator(process))
      continue;
    uint64_t& total = retransmission_totals_[process.incarnation()];
    for (const rpc::Method method : {rpc::Method::kPing, rpc::Method::kRunStep})
      total += rpc_.CountRetransmissions(rpc::GetDestination(process), method);
    // A new connection starts from zero.
    const uint64_t previous_total = previous_totals[process.incarnation()];
    peers.push_back({process, total < previous_total ? total : total - previous_total});
    std::swap(peers.back(), peers[term_.GetRuntime().GetRandom() % peers.size()]);
  }
  std::ranges::stable_sort(peers, std::greater(), &Peer::retransmission_count);
  return peers;
}

Task<> PacketLossMonitor::TestNode(pb::Member process, std::vector<pb::Member> peers) {
  for (bool is_decided = false; !is_decided;) {
    const Duration start_time = term_.GetTime();
    const pb::NodeFault fault =
        co_await links_.FindPacketLoss(process, peers, LinkTester::kQuarantineLossLimits);
    const Membership::NodeRecord& record = membership_.GetRecords().at(process.name());
    is_decided = fault.cause().empty() || record.member.incarnation() != process.incarnation() ||
                 IsLinkBusy(record.load, median_load_) ||
                 policy_.AddReport(Detector::kPacketLoss, {&process, fault, start_time, term_.GetTime()});
  }
  policy_.ClearReports(Detector::kPacketLoss, process.name());
}

}  // namespace snapknn::coordinator
