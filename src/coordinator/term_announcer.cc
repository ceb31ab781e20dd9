#include "coordinator/term_announcer.h"

namespace snapknn::coordinator {

Task<bool> TermAnnouncer::SendAnnouncement(std::string address, pb::TermAnnouncement::Event event) {
  pb::TermAnnouncement announcement;
  announcement.set_event(event);
  announcement.set_cluster_id(state_.head.revision().cluster_id());
  announcement.set_renewal_count(state_.head.renewal_count());
  announcement.set_coordinator_address(rpc_.GetOwnAddress());
  const Result<pb::Empty> reply = co_await CatchError(rpc_.Call<pb::Empty>(
      std::move(address), rpc::Method::kAnnounceTerm, announcement, {membership_.GetHeartbeatInterval()}));
  co_return reply.IsOk();
}

Task<> TermAnnouncer::AnnounceToAll(pb::TermAnnouncement::Event event) {
  std::vector<std::string> addresses;
  for (const auto& [name, record] : membership_.GetRecords()) {
    if (membership_.IsSendingHeartbeats(record)) addresses.push_back(record.member.peer_address());
  }
  co_await RunConcurrently(runtime_, addresses.size(), [&](size_t index) -> Task<> {
    co_await SendAnnouncement(addresses[index], event);
  });
}

Task<bool> TermAnnouncer::NominateSuccessor() {
  constexpr size_t kMaxAttemptCount = 3;
  std::vector<pb::Member> candidates = membership_.ListResponsiveMembers();
  std::erase_if(candidates, [&](const pb::Member& member) { return membership_.IsCoordinator(member); });
  for (size_t index = 0; index < std::min(kMaxAttemptCount, candidates.size()); ++index) {
    if (co_await SendAnnouncement(candidates[index].peer_address(), pb::TermAnnouncement::RESIGNED))
      co_return true;
  }
  co_return false;
}

}  // namespace snapknn::coordinator
