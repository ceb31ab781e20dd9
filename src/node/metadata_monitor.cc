#include "node/metadata_monitor.h"

namespace snapknn::node {
namespace {

using metadata::MemberHealth;

// A failure is reported for this long without waiting for a new probe, so that a member that hangs does not
// delay each of many requests.
constexpr Duration kMaxFailureAge = 3s;

// These are indexed by MemberHealth.
constexpr std::array kStateNames{"live", "joining", "stalled", "down", "corrupt"};

}  // namespace

void MetadataMonitor::StartProbe(size_t index) {
  LastProbe& last_probe = last_probes_[index];
  if (last_probe.started_count > last_probe.ended_count) return;
  ++last_probe.started_count;
  SpawnTask(runtime_, [this, index, &last_probe]() -> Task<> {
    last_probe.health = co_await store_.ProbeMember(index);
    last_probe.end_time = runtime_.GetMonotonicTime();
    ++last_probe.ended_count;
    probe_ended_.NotifyAll();
  });
}

Task<MemberHealth> MetadataMonitor::GetHealth(size_t index) {
  const LastProbe& last_probe = last_probes_[index];
  const MemberHealth last_health = last_probe.health;
  if (last_health != MemberHealth::kLive &&
      runtime_.GetMonotonicTime() - last_probe.end_time <= kMaxFailureAge) {
    StartProbe(index);
    co_return last_health;
  }
  // A probe that started before this call may report a failure, but no success.
  const uint64_t earlier_count = last_probe.started_count;
  do {
    const uint64_t ended_count = last_probe.ended_count;
    StartProbe(index);
    co_await probe_ended_.WaitUntil([&] { return last_probe.ended_count > ended_count; });
  } while (last_probe.health == MemberHealth::kLive && last_probe.ended_count <= earlier_count);
  co_return last_probe.health;
}

Task<> MetadataMonitor::DescribeMembers(pb::ClusterStatus& status) {
  std::vector<MemberHealth> healths(endpoints_.size());
  co_await RunConcurrently(runtime_, endpoints_.size(),
                           [&](size_t index) -> Task<> { healths[index] = co_await GetHealth(index); });
  for (size_t index = 0; index < endpoints_.size(); ++index) {
    pb::MetadataMemberStatus& member = *status.add_metadata_members();
    member.set_endpoint(endpoints_[index]);
    member.set_state(kStateNames.at(static_cast<size_t>(healths[index])));
    if (healths[index] == MemberHealth::kLive) continue;
    status.add_problems(fmt::format("the metadata member {} is {}; stop no other member until it is live",
                                    member.endpoint(), member.state()));
  }
  if (store_.GetMinMemberCount() > endpoints_.size()) {
    status.add_problems(fmt::format("the metadata has {} members, but --metadata of this node lists only {}",
                                    store_.GetMinMemberCount(), endpoints_.size()));
  }
}

}  // namespace snapknn::node
