#include "node/list_reader.h"

#include "base/scheduling.h"

namespace snapknn {

namespace {

// One list's cache lines fill the miss queue, so they load while the caller writes the replies before it.
constexpr size_t kListPrefetchDistance = 2;

}  // namespace

ListReader::ListReader(Engine& engine, Metric metric, std::span<const ListQuery> queries)
    : engine_(engine), metric_(metric), queries_(queries) {
  RequestYields();
}

void ListReader::PrefetchUser(size_t index, UserShard::PrefetchStage stage) const {
  if (index >= window_.size() || shards_[index] == nullptr) return;
  shards_[index]->PrefetchUser(window_[index].user_id, stage, window_[index].count);
}

void ListReader::StartWindow() {
  using enum UserShard::PrefetchStage;
  window_ = queries_.first(std::min(queries_.size(), kWindowSize));
  queries_ = queries_.subspan(window_.size());
  next_index_ = 0;
  std::ranges::transform(window_, shards_.begin(), [&](const ListQuery& query) {
    return engine_.FindUsers(query.user_id, query.round_number, query.round_epoch);
  });
  if (window_.size() == 1) return;
  for (size_t index = 0; index < window_.size(); ++index) PrefetchUser(index, kSlot);
  for (size_t index = 0; index < window_.size(); ++index) PrefetchUser(index, kUser);
  for (size_t index = 0; index < kListPrefetchDistance; ++index) PrefetchUser(index, kList);
}

ListOutcome ListReader::ReadNextList(LookupEntry& entry) {
  if (next_index_ == window_.size()) StartWindow();
  PrefetchUser(next_index_ + kListPrefetchDistance, UserShard::PrefetchStage::kList);
  const UserShard* users = shards_[next_index_];
  const ListQuery& query = window_[next_index_++];
  if (users == nullptr) return ListOutcome::kUnavailable;
  const bool is_readable = users->ReadUser(query.user_id, query.round_number, [&](const UserView& user) {
    entry.is_present = user.state != UserState::kAbsent;
    const size_t count = std::min<size_t>(query.count, user.list.GetSize());
    entry.ids.assign(ViewBytes(user.list.GetIds().first(count)));
    entry.scores.resize(query.with_scores ? count * sizeof(double) : 0);
    for (size_t rank = 0; query.with_scores && rank < count; ++rank) {
      const double score = ConvertDistanceToScore(metric_, user.list.GetDistance(rank));
      std::memcpy(&entry.scores[rank * 8], &score, 8);
    }
  });
  if (!is_readable) return ListOutcome::kGone;
  return entry.is_present ? ListOutcome::kPresent : ListOutcome::kAbsent;
}

}  // namespace snapknn
