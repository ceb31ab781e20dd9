#include "engine/shard_queries.h"

#include "base/bytes.h"

namespace snapknn::engine {
namespace {

void ExportUsers(const Shard& shard, const pb::ExportRequest& request, const ClusterConfig& config,
                 pb::ExportReply& reply) {
  const UserShard& users = *shard.users;
  const std::vector<Slot> slots = users.FindReadySlots();
  for (const Slot slot : slots) AppendValue(*reply.mutable_user_ids(), users.GetUsers()[slot].id);
  if (request.with_users()) {
    reply.mutable_user_vectors()->assign(ViewBytes(users.ReadVectors(slots)));
    for (const auto& [user_id, version] : shard.exclusions->ListVersions()) {
      reply.mutable_excluded_user_ids()->append(ViewBytes(std::vector(version.id_count, user_id)));
      reply.mutable_excluded_item_ids()->append(ViewBytes(shard.exclusions->ReadIds(version)));
    }
  }
  if (!request.with_lists()) return;
  users.VisitSlots(slots, [&](size_t index) {
    const PinnedList list = users.ReadList(slots[index]);
    const auto length = std::min<uint32_t>(config.k, list.GetSize());
    AppendValue(*reply.mutable_list_lengths(), length);
    reply.mutable_neighbor_ids()->append(ViewBytes(list.GetIds().first(length)));
    for (const double distance : list.GetDistances().first(length))
      AppendValue(*reply.mutable_neighbor_scores(), ConvertDistanceToScore(config.space.metric, distance));
  });
}

}  // namespace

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
  } else if (const std::optional<store::RowId> row = shard.items->FindLiveRow(request.item_id())) {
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
  } else if (const std::optional<store::RowId> row = shard.items->FindPublishedRow(subject.id())) {
    reply.mutable_vector()->assign(ViewBytes(shard.items->ReadVectors({&*row, 1})));
  }
  return reply;
}

pb::ExportReply ExportLoadedShard(const Shard& shard, const pb::ExportRequest& request,
                                  const ClusterConfig& config) {
  pb::ExportReply reply;
  if (shard.users) ExportUsers(shard, request, config, reply);
  if (!request.with_items()) return reply;
  const auto rows = shard.items->FindRows([](const ItemShard::Item& item) { return item.is_live; });
  reply.mutable_item_vectors()->assign(ViewBytes(shard.items->ReadVectors(rows)));
  for (const store::RowId row : rows) {
    AppendValue(*reply.mutable_item_ids(), uint64_t{shard.items->GetItem(row).id});
    AppendValue(*reply.mutable_expire_times(), int64_t{shard.items->GetItem(row).expire_time_ms});
  }
  return reply;
}

}  // namespace snapknn::engine
