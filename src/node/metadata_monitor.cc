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

Task<MemberHealth> MetadataMonitor::ProbeMember(size_t index) {
  const MemberHealth health = co_await store_.ProbeMember(index);
  last_probes_[index].health = health;
  last_probes_[index].end_time = runtime_.GetMonotonicTime();
  co_return health;
}

Task<MemberHealth> MetadataMonitor::GetHealth(size_t index) {
  LastProbe& last_probe = last_probes_[index];
  const MemberHealth last_health = last_probe.health;
  if (last_health == MemberHealth::kLive ||
      runtime_.GetMonotonicTime() - last_probe.end_time > kMaxFailureAge)
    co_return co_await ProbeMember(index);
  if (!std::exchange(last_probe.is_repeating, true)) {
    SpawnTask(runtime_, [this, index]() -> Task<> {
      co_await ProbeMember(index);
      last_probes_[index].is_repeating = false;
    });
  }
  co_return last_health;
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
