#include "node/lookup/list_reader.h"

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::node {
namespace {

using engine::ReadStatus;
using engine::UserShard;

void VisitList(Metric metric, const ListQuery& query, const engine::UserView& user, ListVisitor visit) {
  const size_t count = std::min<size_t>({query.count, user.list.GetSize(), kMaxK});
  std::array<double, kMaxK> score_buffer;
  const std::span scores(score_buffer.data(), query.with_scores ? count : 0);
  for (size_t rank = 0; rank < scores.size(); ++rank)
    scores[rank] = ConvertDistanceToScore(metric, user.list.GetDistances()[rank]);
  visit(user.state == engine::UserState::kAbsent ? ListOutcome::kAbsent : ListOutcome::kPresent,
        ViewBytes(user.list.GetIds().first(count)), ViewBytes(scores));
}

}  // namespace

void AppendListReply(std::string& reply, ListOutcome outcome, std::string_view ids, std::string_view scores) {
  AppendValue(reply, outcome);
  AppendValue(reply, static_cast<uint16_t>(ids.size() / sizeof(uint64_t)));
  reply.append(ids).append(scores);
}

uint64_t EstimateListReplyBytes(std::string_view queries) {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < queries.size() / sizeof(ListQuery); ++index)
    byte_count += LoadValue<ListQuery>(queries, index).GetMaxReplyBytes();
  return byte_count;
}

void ReadLists(engine::Engine& engine, Metric metric, std::span<const ListQuery> queries, ListVisitor visit) {
  RequestYields();
  const auto visit_user = [&](size_t index, ReadStatus status, const engine::UserView& user) {
    switch (status) {
      case ReadStatus::kOk:
        return VisitList(metric, queries[index], user, visit);
      case ReadStatus::kNoShard:
        return visit(ListOutcome::kUnavailable, {}, {});
      case ReadStatus::kRoundGone:
        return visit(ListOutcome::kGone, {}, {});
      case ReadStatus::kWouldBlock:
        return visit(ListOutcome::kWouldBlock, {}, {});
    }
  };
  std::array<UserShard::Query, UserShard::kMaxQueryCount> window;
  while (!queries.empty()) {
    const size_t count = std::min(queries.size(), window.size());
    std::ranges::transform(queries.first(count), window.begin(), [&](const ListQuery& query) {
      return UserShard::Query{engine.FindUsers(query.user_id, query.round_number, query.round_epoch).get(),
                              query.user_id, query.round_number, query.count};
    });
    UserShard::ReadResidentUsers(std::span(window).first(count), visit_user);
    queries = queries.subspan(count);
  }
}

Task<std::string> ReadBlockedLists(Runtime& runtime, engine::Engine& engine, Metric metric,
                                   std::vector<ListQuery> queries) {
  CountProbe("blocked_lookup");
  std::vector<std::shared_ptr<const UserShard>> shards;
  for (const ListQuery& query : queries)
    shards.push_back(engine.FindUsers(query.user_id, query.round_number, query.round_epoch));

  std::string reply;
  co_await RunJob(runtime, Pool::kLookup, [&] {
    for (size_t index = 1; index < queries.size(); ++index) {
      if (shards[index]) shards[index]->PrefetchSpilledUser(queries[index].user_id);
    }
    for (size_t index = 0; index < queries.size(); ++index) {
      const ListQuery& query = queries[index];
      const auto append_user = [&](const engine::UserView& user) {
        VisitList(metric, query, user, std::bind_front(AppendListReply, std::ref(reply)));
      };
      ListOutcome outcome = ListOutcome::kUnavailable;
      try {
        if (shards[index] && shards[index]->ReadUser(query.user_id, query.round_number, append_user))
          continue;
        if (shards[index]) outcome = ListOutcome::kGone;
      } catch (const Error&) {
        // The shard has recorded the loss, and the next heartbeat reports it.
        CountProbe("lookup_of_lost_row");
      }
      AppendListReply(reply, outcome, {}, {});
    }
    shards.clear();
  });
  co_return reply;
}

}  // namespace snapknn::node
