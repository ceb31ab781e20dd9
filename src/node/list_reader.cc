#include "node/list_reader.h"

#include "base/scheduling.h"

namespace snapknn::node {

void ReadLists(engine::Engine& engine, Metric metric, std::span<const ListQuery> queries, ListVisitor visit) {
  RequestYields();
  std::array<engine::UserShard::Query, engine::UserShard::kMaxQueryCount> window;
  std::vector<double> scores;
  const auto visit_user = [&](size_t index, const engine::UserView* user) {
    if (user == nullptr)
      return visit(window[index].shard == nullptr ? ListOutcome::kUnavailable : ListOutcome::kGone, {}, {});
    const size_t count = std::min<size_t>(queries[index].count, user->list.GetSize());
    scores.resize(queries[index].with_scores ? count : 0);
    for (size_t rank = 0; rank < scores.size(); ++rank)
      scores[rank] = ConvertDistanceToScore(metric, user->list.GetDistance(rank));
    visit(user->state == engine::UserState::kAbsent ? ListOutcome::kAbsent : ListOutcome::kPresent,
          ViewBytes(user->list.GetIds().first(count)), ViewBytes(scores));
  };
  while (!queries.empty()) {
    const size_t count = std::min(queries.size(), window.size());
    std::ranges::transform(queries.first(count), window.begin(), [&](const ListQuery& query) {
      return engine::UserShard::Query{engine.FindUsers(query.user_id, query.round_number, query.round_epoch),
                                      query.user_id, query.round_number, query.count};
    });
    engine::UserShard::ReadUsers(std::span(window).first(count), visit_user);
    queries = queries.subspan(count);
  }
}

void AppendListReply(std::string& reply, ListOutcome outcome, std::string_view ids, std::string_view scores) {
  AppendValue(reply, outcome);
  AppendValue(reply, static_cast<uint16_t>(ids.size() / sizeof(uint64_t)));
  reply.append(ids).append(scores);
}

Task<std::string> ReadBlockedLists(Runtime&, engine::Engine& engine, Metric metric,
                                   std::vector<ListQuery> queries) {
  std::string reply;
  ReadLists(engine, metric, queries, std::bind_front(AppendListReply, std::ref(reply)));
  co_return reply;
}

}  // namespace snapknn::node
