// The methods of Engine that answer reads.
#include "engine/engine.h"
#include "engine/shard_queries.h"

namespace snapknn::engine {
namespace {

const std::shared_ptr<const UserShard> kNoUsers;

}  // namespace

const std::shared_ptr<const UserShard>& Engine::FindUsers(uint64_t user_id, uint64_t round_number,
                                                          uint64_t round_epoch) const {
  const bool holds_round =
      round_number <= committed_round_.number() ||
      (round_ && round_->GetId().number() == round_number && round_->GetId().epoch() == round_epoch);
  return topology_ && holds_round ? users_by_shard_[topology_->GetShard(user_id)] : kNoUsers;
}

const Shard& Engine::GetPrimaryShard(uint64_t id) const {
  const auto found = shards_.find(topology_ ? topology_->GetShard(id) : 0);
  if (found == shards_.end() || !found->second.IsPrimary())
    throw Error(ErrorCode::kTryAgain, "{} is not the primary of ID {}", node_name_, id);
  return found->second;
}

Task<pb::InspectReply> Engine::InspectStoredId(pb::InspectRequest request) {
  pb::InspectReply reply;
  co_await state_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    state_lock_.AssertHeld();
    if (committed_round_.number() < request.min_round())
      throw Error(ErrorCode::kTryAgain, "{} does not hold round {}", node_name_, request.min_round());
    if (publication_.has_partial_write() || publication_.round().number() != committed_round_.number())
      throw Error(ErrorCode::kTryAgain, "{} may have applied only a part of a write", node_name_);
    const Shard& shard = GetPrimaryShard(request.has_item_id() ? request.item_id() : request.user_id());
    co_await RunStateJob([&](ParallelRunner&) {
      reply = InspectShard(shard, request, config_.space.metric, committed_round_.number());
    });
  });
  co_return reply;
}

void Engine::CheckSearchView(const pb::SearchView& view) const {
  if (view.epoch() != epoch_ || configured_epoch_ != epoch_ || !member_->IsComplete())
    throw Error(ErrorCode::kTryAgain, "{} does not hold its partitions of epoch {}", node_name_,
                view.epoch());
  if (view.round().number() != published_round_) {
    throw Error(ErrorCode::kTryAgain, "the search reads round {}, but the newest snapshot on {} has round {}",
                view.round().number(), node_name_, published_round_);
  }
}

Task<pb::SearchSubjectsReply> Engine::ReadSearchSubjects(pb::SearchSubjectsRequest request) {
  pb::SearchSubjectsReply reply;
  co_await state_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    state_lock_.AssertHeld();
    CheckSearchView(request.view());
    co_await RunStateJob([&](ParallelRunner&) {
      state_lock_.AssertHeld();
      size_t exclusion_bytes = 0;
      for (const pb::SearchSubjectsRequest::Subject& subject : request.subjects()) {
        *reply.add_subjects() = ReadSearchSubject(GetPrimaryShard(subject.id()), subject, published_round_,
                                                  request.max_exclusion_bytes());
        const pb::SearchSubjectsReply::Subject& added = *reply.subjects().rbegin();
        exclusion_bytes += added.excluded_ids().size() + added.filter().size();
        if (exclusion_bytes > request.max_reply_bytes()) break;
      }
    });
  });
  co_return reply;
}

Task<pb::SearchItemsReply> Engine::SearchItems(pb::SearchItemsRequest request, std::stop_token stop) {
  pb::SearchItemsReply reply;
  co_await state_lock_.RunExclusively(StateLock::Priority::kBackground, [&]() -> Task<> {
    state_lock_.AssertHeld();
    CheckSearchView(request.view());
    co_await RunStateJob([&](ParallelRunner& runner) {
      reply = member_->SearchPublishedItems(request, self_ == topology_->GetLiveNodes().back(), runner, stop);
    });
  });
  co_return reply;
}

}  // namespace snapknn::engine
