#include "node/list_reader.h"

#include "base/scheduling.h"

namespace snapknn {

ListReader::ListReader(Engine& engine, Metric metric, std::span<const ListQuery> queries)
    : engine_(engine), metric_(metric), queries_(queries) {
  RequestYields();
}

void ListReader::StartWindow(std::span<const ListQuery> queries) {
  using enum UserShard::PrefetchStage;
  std::ranges::transform(queries, shards_.begin(), [&](const ListQuery& query) {
    return engine_.FindUsers(query.user_id, query.round_number, query.round_epoch);
  });
  if (queries.size() == 1) return;
  for (const UserShard::PrefetchStage stage : {kSlot, kUser, kList}) {
    for (size_t index = 0; index < queries.size(); ++index) {
      if (shards_[index] != nullptr)
        shards_[index]->PrefetchUser(queries[index].user_id, stage, queries[index].count);
    }
  }
}

ListOutcome ListReader::ReadNextList(LookupEntry& entry) {
  if (next_index_ % kWindowSize == 0)
    StartWindow(queries_.subspan(next_index_, std::min(queries_.size() - next_index_, kWindowSize)));
  const UserShard* users = shards_[next_index_ % kWindowSize];
  const ListQuery& query = queries_[next_index_++];
  if (users == nullptr) return ListOutcome::kUnavailable;
  const bool is_readable = users->ReadUser(query.user_id, query.round_number, [&](const UserView& user) {
    entry.is_present = user.state != UserState::kAbsent;
    const size_t count = std::min<size_t>(query.count, user.list.entries.size());
    entry.ids.resize(count * sizeof(uint64_t));
    entry.scores.resize(query.with_scores ? count * sizeof(double) : 0);
    const Neighbor* neighbors = user.list.entries.data();
    char* ids = entry.ids.data();
    for (size_t rank = 0; rank < count; ++rank) std::memcpy(ids + rank * 8, &neighbors[rank].item_id, 8);
    for (size_t rank = 0; query.with_scores && rank < count; ++rank) {
      const double score = ConvertDistanceToScore(metric_, neighbors[rank].distance);
      std::memcpy(&entry.scores[rank * 8], &score, 8);
    }
  });
  if (!is_readable) return ListOutcome::kGone;
  return entry.is_present ? ListOutcome::kPresent : ListOutcome::kAbsent;
}

}  // namespace snapknn
