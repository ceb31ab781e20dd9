#include "node/search/cluster_search.h"

#include <absl/container/flat_hash_set.h>

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/probe.h"
#include "node/search/search_executor.h"
#include "node/search/search_query.h"
#include "protocol/labels.h"

namespace snapknn::node {
namespace {

using Subject = pb::SearchSubjectsReply::Subject;

pb::SearchView CreateView(const ClusterSearchContext& context) {
  pb::SearchView view;
  view.set_epoch(context.topology->GetEpoch());
  *view.mutable_round() = context.snapshot.round();
  return view;
}

// Returns the bytes of exclusions or of results that one query may exchange with one node.
size_t GetCallBudgetBytes(const ClusterSearchContext& context) {
  return std::max(context.tuning.min_search_call_bytes,
                  context.tuning.peer_read_bytes / context.topology->GetLiveNodes().size());
}

bool OmitsRequestExclusions(const ClusterSearchContext& context, const SearchRequest& request) {
  return request.excluded_ids.size() > GetCallBudgetBytes(context);
}

// A busy node may need many seconds for a call, but answers pings meanwhile. A paused or cut-off one does
// not.
template <typename Reply>
Task<Reply> CallNode(const ClusterSearchContext& context, rpc::NodeId node, rpc::Method method,
                     const google::protobuf::MessageLite& request) {
  const Duration failure_timeout = context.config.failure_timeout;
  const net::Destination destination = context.topology->GetDestination(node);
  std::stop_source stop;
  SpawnTask(context.runtime, [=, &runtime = context.runtime, &rpc = context.rpc]() mutable -> Task<> {
    const rpc::CallOptions options{failure_timeout / 3, stop.get_token()};
    while (true) {
      co_await SleepFor(runtime, failure_timeout / 6, options.stop);
      if (stop.stop_requested()) co_return;
      const auto reply =
          co_await CatchError(rpc.Call<pb::Empty>(destination, rpc::Method::kPing, pb::Empty(), options));
      if (!reply.IsOk()) stop.request_stop();
    }
  });
  const Duration timeout = SearchExecutor::kMaxRequestTime + SearchExecutor::kMaxCallTime + failure_timeout;
  Result<Reply> reply =
      co_await CatchError(context.rpc.Call<Reply>(destination, method, request, {timeout, stop.get_token()}));
  const bool has_ping_failed = !stop.request_stop();
  if (has_ping_failed && !reply.IsOk())
    throw Error(ErrorCode::kUnreachable, "{} does not answer", context.topology->GetMember(node).name());
  co_return std::move(reply.GetValue());
}

// Returns each request's vector, which is empty for an absent user or item, and a user's exclusions.
// `budget_bytes` bounds the exclusions of all requests.
Task<std::vector<Subject>> ReadSubjects(const ClusterSearchContext& context,
                                        std::span<const SearchRequest> requests, size_t budget_bytes) {
  const rpc::Topology& topology = *context.topology;
  std::vector<Subject> subjects(requests.size());
  std::map<rpc::NodeId, std::vector<size_t>> indices_by_primary;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].subject == SearchRequest::Subject::kVector) {
      subjects[index].set_vector(requests[index].vector);
    } else {
      indices_by_primary[topology.GetPrimary(topology.GetShard(requests[index].subject_id))].push_back(index);
    }
  }
  auto next_entry = indices_by_primary.begin();
  co_await RunConcurrently(context.runtime, indices_by_primary.size(), [&](size_t) -> Task<> {
    const auto& [primary, indices] = *next_entry++;
    pb::SearchSubjectsRequest request;
    *request.mutable_view() = CreateView(context);
    request.set_max_exclusion_bytes(GetCallBudgetBytes(context));
    // Twice the mean lets one call suffice, unless most users have one primary.
    request.set_max_reply_bytes(
        std::max(GetCallBudgetBytes(context), 2 * budget_bytes / topology.GetLiveNodes().size()));
    for (const size_t index : indices) {
      pb::SearchSubjectsRequest::Subject& subject = *request.add_subjects();
      subject.set_id(requests[index].subject_id);
      subject.set_is_item(requests[index].subject == SearchRequest::Subject::kItem);
    }
    for (auto next_index = indices.begin(); next_index != indices.end();) {
      auto reply = co_await CallNode<pb::SearchSubjectsReply>(context, primary,
                                                              rpc::Method::kReadSearchSubjects, request);
      SNAPKNN_CHECK(reply.subjects_size() > 0 && reply.subjects_size() <= request.subjects_size());
      for (Subject& subject : *reply.mutable_subjects()) subjects[*next_index++] = std::move(subject);
      request.mutable_subjects()->DeleteSubrange(0, reply.subjects_size());
    }
  });
  co_return subjects;
}

SearchQuery::Message CreateMessage(const ClusterSearchContext& context, const SearchRequest& request,
                                   const Subject& subject) {
  const ClusterConfig& config = context.config;
  SearchQuery::Message query;
  query.set_vector(subject.vector());
  query.set_limit(request.GetCount(config.k));
  query.set_excluded_ids(subject.excluded_ids());
  query.set_filter(CombineFilters(subject.filter(), request.filter));
  if (!OmitsRequestExclusions(context, request)) *query.mutable_excluded_ids() += request.excluded_ids;
  if (request.subject == SearchRequest::Subject::kItem)
    AppendValue(*query.mutable_excluded_ids(), request.subject_id);
  if (request.after) {
    // The conversion is its own inverse.
    const double distance = ConvertDistanceToScore(config.space.metric, request.after->score);
    AppendValue(*query.mutable_after(), Neighbor{distance, request.after->item_id});
  }
  return query;
}

Task<std::vector<SearchQuery>> CreateQueries(const ClusterSearchContext& context,
                                             std::vector<SearchQuery::Message> messages) {
  const uint64_t plan_id = context.topology->GetPlans().front()->id();
  const auto region_map = context.region_maps.find(plan_id);
  if (region_map == context.region_maps.end())
    throw Error(ErrorCode::kTryAgain, "this node has not loaded the regions of plan {} yet", plan_id);
  std::vector<uint32_t> home_regions;
  // A hung disk can block the threads of every pool, so the event loop does this in small parts.
  constexpr size_t kPartSize = 16;
  while (home_regions.size() < messages.size()) {
    const std::span rest = std::span(messages).subspan(home_regions.size());
    std::vector<float> vectors;
    for (const SearchQuery::Message& message : rest.first(std::min(rest.size(), kPartSize)))
      AppendArray(vectors, message.vector());
    ParallelRunner serial_runner;
    std::ranges::copy(region_map->second.FindHomeRegions(vectors, serial_runner),
                      std::back_inserter(home_regions));
    co_await boost::asio::post(context.runtime.GetExecutor(), boost::asio::use_awaitable);
  }
  // The queries of one region share their sample node, so the other members read their index only once.
  const uint64_t member_rank = context.runtime.GetRandom();
  std::vector<SearchQuery> queries;
  for (size_t index = 0; index < messages.size(); ++index) {
    const std::vector<rpc::NodeId>& group = context.topology->GetGroup(plan_id, home_regions[index]);
    queries.emplace_back(std::move(messages[index]), group[member_rank % group.size()], group.size());
  }
  co_return queries;
}

Task<> SearchNode(const ClusterSearchContext& context, SearchQuery::Pass pass, rpc::NodeId node,
                  std::span<SearchQuery> queries) {
  pb::SearchItemsRequest request;
  *request.mutable_view() = CreateView(context);
  std::vector<SearchQuery*> sent_queries;
  for (SearchQuery& query : queries) {
    std::optional<SearchQuery::Message> message = query.CreateMessage(pass, node);
    if (!message) continue;
    *request.add_queries() = *std::move(message);
    sent_queries.push_back(&query);
  }
  if (sent_queries.empty()) co_return;
  const auto reply =
      co_await CallNode<pb::SearchItemsReply>(context, node, rpc::Method::kSearchItems, request);
  SNAPKNN_CHECK(reply.neighbors_size() == request.queries_size());
  for (int index = 0; index < reply.neighbors_size(); ++index)
    sent_queries[index]->AddAnswer(pass, CopyArray<Neighbor>(reply.neighbors(index)));
}

Task<std::vector<SearchQuery>> RunQueries(const ClusterSearchContext& context,
                                          std::vector<SearchQuery::Message> messages) {
  if (messages.empty()) co_return std::vector<SearchQuery>();
  // Each call in flight holds two copies of its exclusions and filters.
  constexpr size_t kMaxInFlightExclusionBytes = 2 << 20;
  size_t exclusion_bytes = 1;
  for (const SearchQuery::Message& message : messages)
    exclusion_bytes += message.excluded_ids().size() + message.filter().size();
  const size_t concurrency = std::max<size_t>(1, kMaxInFlightExclusionBytes / exclusion_bytes);
  std::vector<SearchQuery> queries = co_await CreateQueries(context, std::move(messages));
  const std::vector<rpc::NodeId>& nodes = context.topology->GetLiveNodes();
  for (const auto pass : SearchQuery::kPasses) {
    co_await RunConcurrently(
        context.runtime, nodes.size(),
        [&](size_t index) { return SearchNode(context, pass, nodes[index], queries); }, concurrency);
  }
  co_return queries;
}

// A search of a present subject, and the exclusions that its message lacks.
struct PresentSearch {
  size_t request_index;
  bool omits_request_exclusions;
  bool omits_user_exclusions;

  bool NeedsFilter() const { return omits_request_exclusions || omits_user_exclusions; }
};

Task<> RemoveExcludedItems(const ClusterSearchContext& context, const SearchRequest& request,
                           PresentSearch search, std::vector<Neighbor>& page) {
  const auto remove_ids = [&](std::string_view excluded_ids) {
    absl::flat_hash_set<uint64_t> eligible_ids;
    for (const Neighbor& neighbor : page) eligible_ids.insert(neighbor.item_id);
    for (size_t index = 0; index < excluded_ids.size() / sizeof(uint64_t); ++index)
      eligible_ids.erase(LoadValue<uint64_t>(excluded_ids, index));
    std::erase_if(page, [&](const Neighbor& neighbor) { return !eligible_ids.contains(neighbor.item_id); });
  };
  if (search.omits_request_exclusions) remove_ids(request.excluded_ids);
  if (!search.omits_user_exclusions || page.empty()) co_return;
  pb::SearchSubjectsRequest test_request;
  *test_request.mutable_view() = CreateView(context);
  pb::SearchSubjectsRequest::Subject& subject = *test_request.add_subjects();
  subject.set_id(request.subject_id);
  for (const Neighbor& neighbor : page) AppendValue(*subject.mutable_candidate_ids(), neighbor.item_id);
  const rpc::NodeId primary = context.topology->GetPrimary(context.topology->GetShard(request.subject_id));
  const auto reply = co_await CallNode<pb::SearchSubjectsReply>(
      context, primary, rpc::Method::kReadSearchSubjects, test_request);
  remove_ids(reply.subjects(0).excluded_ids());
}

// Returns the first message.limit() results that are not excluded. `page` is the answer to `message`.
Task<std::vector<Neighbor>> FilterResults(const ClusterSearchContext& context, const SearchRequest& request,
                                          PresentSearch search, SearchQuery::Message message,
                                          std::vector<Neighbor> page) {
  // Each page costs a scan of all nodes, which takes longer than a few hundred further results.
  constexpr size_t kPageGrowthFactor = 32;
  CountProbe("search_results_filtered");
  const size_t result_count = message.limit();
  const size_t max_page_size = std::max(result_count, GetCallBudgetBytes(context) / sizeof(Neighbor));
  std::vector<Neighbor> results;
  while (!page.empty()) {
    const bool is_last_page = page.size() < message.limit();
    message.clear_after();
    AppendValue(*message.mutable_after(), page.back());
    co_await RemoveExcludedItems(context, request, search, page);
    std::ranges::copy_n(page.begin(), std::min(page.size(), result_count - results.size()),
                        std::back_inserter(results));
    if (is_last_page || results.size() == result_count) break;
    message.set_limit(std::min(kPageGrowthFactor * message.limit(), max_page_size));
    std::vector<SearchQuery::Message> messages(1, message);
    page = (co_await RunQueries(context, std::move(messages)))[0].GetNeighbors();
  }
  co_return results;
}

LookupEntry CreateEntry(Metric metric, std::span<const Neighbor> neighbors, bool with_scores) {
  LookupEntry entry{.is_present = true};
  for (const Neighbor& neighbor : neighbors) {
    AppendValue(entry.ids, neighbor.item_id);
    if (with_scores) AppendValue(entry.scores, ConvertDistanceToScore(metric, neighbor.distance));
  }
  return entry;
}

}  // namespace

size_t CountQueriesWithinBudget(std::span<const size_t> exclusion_bytes, size_t node_count,
                                size_t budget_bytes) {
  size_t query_count = 0;
  for (size_t byte_count = 0; query_count < exclusion_bytes.size() && byte_count <= budget_bytes;)
    byte_count += node_count * exclusion_bytes[query_count++];
  return query_count;
}

Task<> SearchCluster(ClusterSearchContext context, std::span<const SearchRequest> requests,
                     std::vector<LookupReply>& replies) {
  // SearchService sizes a batch for one copy of each user's exclusions, but every node receives one.
  const size_t user_count =
      std::ranges::count(requests, SearchRequest::Subject::kUser, &SearchRequest::subject);
  const size_t max_exclusion_bytes =
      std::min(context.config.exclusion_limit * sizeof(uint64_t), GetCallBudgetBytes(context));
  const size_t budget_bytes = user_count * max_exclusion_bytes;
  const size_t first_index = replies.size();
  std::vector<Subject> subjects = co_await ReadSubjects(context, requests.subspan(first_index), budget_bytes);
  std::vector<SearchQuery::Message> messages;
  std::vector<PresentSearch> searches;
  std::vector<size_t> exclusion_bytes;
  for (size_t index = first_index; index < requests.size(); ++index) {
    const Subject subject = std::move(subjects[index - first_index]);
    if (subject.vector().empty()) continue;
    searches.push_back({index, OmitsRequestExclusions(context, requests[index]), subject.omits_exclusions()});
    // The pages of a filtered search replace its exclusions.
    exclusion_bytes.push_back(subject.filter().size() + (subject.omits_exclusions()
                                                             ? max_exclusion_bytes
                                                             : subject.excluded_ids().size()));
    messages.push_back(CreateMessage(context, requests[index], subject));
  }

  const LookupReply absent_reply{
      context.snapshot.snapshot(), context.snapshot.cutoff_time_ms(), {LookupEntry()}};
  for (size_t row = 0; row < messages.size();) {
    const size_t query_count = CountQueriesWithinBudget(
        std::span(exclusion_bytes).subspan(row), context.topology->GetLiveNodes().size(), budget_bytes);
    const std::span part = std::span(messages).subspan(row, query_count);
    std::vector<SearchQuery::Message> part_messages(part.begin(), part.end());
    std::vector<std::vector<Neighbor>> results;
    for (const SearchQuery& query : co_await RunQueries(context, std::move(part_messages)))
      results.push_back(query.GetNeighbors());
    std::vector<size_t> filtered_indices;
    for (size_t index = 0; index < query_count; ++index) {
      if (searches[row + index].NeedsFilter()) filtered_indices.push_back(index);
    }
    co_await RunConcurrently(context.runtime, filtered_indices.size(), [&](size_t task) -> Task<> {
      const size_t index = filtered_indices[task];
      const PresentSearch search = searches[row + index];
      results[index] = co_await FilterResults(context, requests[search.request_index], search,
                                              std::move(part[index]), std::move(results[index]));
    });
    for (const std::vector<Neighbor>& neighbors : results) {
      const size_t index = searches[row++].request_index;
      replies.resize(index + 1, absent_reply);
      replies[index].entries[0] =
          CreateEntry(context.config.space.metric, neighbors, requests[index].with_scores);
    }
  }
  replies.resize(requests.size(), absent_reply);
}

}  // namespace snapknn::node
