#include "coordinator/membership/term_announcer.h"

#include <algorithm>

namespace snapknn::coordinator {

Task<bool> TermAnnouncer::SendAnnouncement(net::Destination destination, pb::TermAnnouncement::Event event) {
  pb::TermAnnouncement announcement;
  announcement.set_event(event);
  announcement.set_cluster_id(state_.head.revision().cluster_id());
  announcement.set_renewal_count(state_.head.renewal_count());
  *announcement.mutable_coordinator() = rpc::EncodeDestination(rpc_.GetSelf());
  const Result<pb::Empty> reply =
      co_await CatchError(rpc_.Call<pb::Empty>(std::move(destination), rpc::Method::kAnnounceTerm,
                                               announcement, {membership_.GetHeartbeatInterval()}));
  co_return reply.IsOk();
}

Task<> TermAnnouncer::AnnounceToAll(pb::TermAnnouncement::Event event) {
  std::vector<net::Destination> destinations;
  for (const auto& [name, record] : membership_.GetRecords()) {
    if (membership_.IsSendingHeartbeats(record)) destinations.push_back(rpc::GetDestination(record.member));
  }
  co_await RunConcurrently(runtime_, destinations.size(), [&](size_t index) -> Task<> {
    co_await SendAnnouncement(destinations[index], event);
  });
}

Task<bool> TermAnnouncer::NominateSuccessor() {
  constexpr size_t kMaxAttemptCount = 3;
  std::vector<pb::Member> candidates = membership_.ListResponsiveMembers();
  std::erase_if(candidates, [&](const pb::Member& member) { return membership_.IsCoordinator(member); });
  std::ranges::stable_partition(candidates, [&](const pb::Member& member) {
    return !membership_.GetRecords().at(member.name()).is_stopping;
  });
  for (size_t index = 0; index < std::min(kMaxAttemptCount, candidates.size()); ++index) {
    if (co_await SendAnnouncement(rpc::GetDestination(candidates[index]), pb::TermAnnouncement::RESIGNED))
      co_return true;
  }
  co_return false;
}

}  // namespace snapknn::coordinator
