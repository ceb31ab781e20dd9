#include "engine/shard_queries.h"

#include "base/bytes.h"

namespace snapknn::engine {

pb::InspectReply InspectShard(const Shard& shard, const pb::InspectRequest& request, Metric metric,
                              uint64_t round) {
  pb::InspectReply reply;
  reply.set_shard(shard.index);
  if (!request.has_item_id()) {
    shard.users->ReadUser(request.user_id(), round, [&](const UserView& user) {
      if (user.state == UserState::kAbsent) return;
      reply.set_is_present(true);
      reply.set_vector(shard.users->ReadVector(user));
      reply.set_list_length(user.list.GetSize());
      if (user.list.GetBall() != kUnbounded)
        reply.set_ball_score(ConvertDistanceToScore(metric, user.list.GetBall().distance));
    });
  } else if (const std::optional<row_store::RowId> row = shard.items->FindLiveRow(request.item_id())) {
    const ItemState state = shard.items->GetItem(*row).GetState();
    reply.set_is_present(true);
    reply.mutable_vector()->assign(ViewBytes(shard.items->ReadVectors({&*row, 1})));
    reply.set_is_hot(state.is_hot);
    if (state.expire_time_ms != kWindowNotStarted) reply.set_expire_time_ms(state.expire_time_ms);
  }
  return reply;
}

pb::SearchSubjectsReply::Subject ReadSearchSubject(const Shard& shard,
                                                   const pb::SearchSubjectsRequest::Subject& subject,
                                                   uint64_t published_round) {
  pb::SearchSubjectsReply::Subject reply;
  if (!subject.is_item()) {
    shard.users->ReadUser(subject.id(), published_round, [&](const UserView& user) {
      if (user.state != UserState::kAbsent) reply.set_vector(shard.users->ReadVector(user));
    });
    const ExclusionShard& exclusions = *shard.exclusions;
    reply.mutable_excluded_ids()->assign(
        ViewBytes(exclusions.ReadIds(exclusions.GetPublishedVersion(subject.id()))));
  } else if (const std::optional<row_store::RowId> row = shard.items->FindPublishedRow(subject.id())) {
    reply.mutable_vector()->assign(ViewBytes(shard.items->ReadVectors({&*row, 1})));
  }
  return reply;
}

}  // namespace snapknn::engine
