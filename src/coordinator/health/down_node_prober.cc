#include "coordinator/health/down_node_prober.h"

namespace snapknn::coordinator {

// A node with an address conflict sends heartbeats, and has a problem of its own in the status.
bool DownNodeProber::IsDown(const pb::Member& member) const {
  const Membership::NodeRecord& record = membership_.GetRecords().at(member.name());
  return !member.is_retired() && !membership_.IsSendingHeartbeats(record) &&
         !membership_.HasAddressConflict(record);
}

Task<> DownNodeProber::RunProbes() {
  const rpc::CallOptions options{term_.GetConfig().failure_timeout, term_.GetStopToken()};
  // No member counts as down earlier in a term.
  co_await SleepFor(term_.GetRuntime(), options.timeout * 4 / 5, options.stop);
  co_await term_.GetChangeSignal().WaitUntil([&] { return state_.topology || term_.IsStopped(); });
  while (!term_.IsStopped()) {
    std::vector<net::Destination> destinations;
    for (const pb::Member& member : state_.topology->GetPlacement().members()) {
      if (!IsDown(member)) continue;
      net::Destination& destination =
          destinations.emplace_back(rpc::GetDestination(membership_.GetRecords().at(member.name()).member));
      if (destination.incarnation == 0) destination.incarnation = member.last_incarnation();
    }
    std::map<std::string, std::string> causes;
    co_await RunConcurrently(term_.GetRuntime(), destinations.size(), [&](size_t index) -> Task<> {
      // A speed test without a payload is a ping.
      const Result<std::string> reply = co_await CatchError(
          rpc_.CallBytes(destinations[index], rpc::Method::kRunSpeedTest, ShareBytes(""), options));
      causes[destinations[index].name] =
          reply.IsOk() ? "it answers calls, but exchanges no heartbeats with the coordinator"
                       : reply.GetError().what();
    });
    causes_ = std::move(causes);
    co_await SleepFor(term_.GetRuntime(), options.timeout, options.stop);
  }
}

std::string DownNodeProber::DescribeDownNode(const std::string& name) const {
  const auto entry = causes_.find(name);
  if (entry == causes_.end() || !IsDown(state_.topology->GetMember(state_.topology->FindNode(name))))
    return "";
  return fmt::format("{} is down: {}", name, entry->second);
}

std::string DownNodeProber::DescribeFirstDownNode() const {
  if (causes_.empty()) return "";
  return fmt::format("{} is down: {}", causes_.begin()->first, causes_.begin()->second);
}

}  // namespace snapknn::coordinator
