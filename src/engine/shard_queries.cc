#include "engine/shard_queries.h"

#include <absl/container/flat_hash_set.h>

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
      reply.mutable_filter()->assign(shard.users->GetFilter(user).GetBytes());
      reply.set_list_length(user.list.GetSize());
      if (user.list.GetBall() != kUnbounded)
        reply.set_ball_score(ConvertDistanceToScore(metric, user.list.GetBall().distance));
    });
  } else if (const std::optional<row_store::RowId> row = shard.items->FindLiveRow(request.item_id())) {
    const ItemState state = shard.items->GetItem(*row).GetState();
    reply.set_is_present(true);
    reply.mutable_vector()->assign(ViewBytes(shard.items->ReadVectors({&*row, 1})));
    reply.mutable_labels()->assign(shard.items->GetLabels(*row).GetBytes());
    reply.set_is_hot(state.is_hot);
    if (state.expire_time_ms != kWindowNotStarted) reply.set_expire_time_ms(state.expire_time_ms);
  }
  return reply;
}

pb::SearchSubjectsReply::Subject ReadSearchSubject(const Shard& shard,
                                                   const pb::SearchSubjectsRequest::Subject& subject,
                                                   uint64_t published_round, size_t max_exclusion_bytes) {
  pb::SearchSubjectsReply::Subject reply;
  if (!subject.is_item()) {
    shard.users->ReadUser(subject.id(), published_round, [&](const UserView& user) {
      if (user.state == UserState::kAbsent) return;
      reply.set_vector(shard.users->ReadVector(user));
      if (subject.candidate_ids().empty())
        reply.mutable_filter()->assign(shard.users->GetFilter(user).GetBytes());
    });
    const ExclusionShard::Version version = shard.exclusions->GetPublishedVersion(subject.id());
    const std::vector<uint64_t> candidate_ids = CopyArray<uint64_t>(subject.candidate_ids());
    reply.set_omits_exclusions(candidate_ids.empty() &&
                               version.id_count * sizeof(uint64_t) > max_exclusion_bytes);
    if (reply.omits_exclusions()) return reply;
    std::vector<uint64_t> excluded_ids = shard.exclusions->ReadIds(version);
    if (!candidate_ids.empty()) {
      const absl::flat_hash_set<uint64_t> candidates(candidate_ids.begin(), candidate_ids.end());
      std::erase_if(excluded_ids, [&](uint64_t item_id) { return !candidates.contains(item_id); });
    }
    reply.mutable_excluded_ids()->assign(ViewBytes(excluded_ids));
  } else if (const std::optional<row_store::RowId> row = shard.items->FindPublishedRow(subject.id())) {
    reply.mutable_vector()->assign(ViewBytes(shard.items->ReadVectors({&*row, 1})));
  }
  return reply;
}

}  // namespace snapknn::engine
