#include "node/cluster_search.h"

#include "protocol/search.pb.h"

namespace snapknn::node {
namespace {

using Subject = pb::SearchSubjectsReply::Subject;

pb::SearchView CreateView(const ClusterSearchContext& context) {
  pb::SearchView view;
  view.set_epoch(context.topology->GetEpoch());
  *view.mutable_round() = context.snapshot.round();
  return view;
}

rpc::CallOptions GetCallOptions(const ClusterSearchContext& context) {
  return {2 * context.config.failure_timeout};
}

// Returns each request's vector, which is empty for an absent user or item, and a user's exclusions.
Task<std::vector<Subject>> ReadSubjects(const ClusterSearchContext& context,
                                        std::span<const SearchRequest> requests) {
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
    for (const size_t index : indices) {
      pb::SearchSubjectsRequest::Subject& subject = *request.add_subjects();
      subject.set_id(requests[index].subject_id);
      subject.set_is_item(requests[index].subject == SearchRequest::Subject::kItem);
    }
    auto reply = co_await context.rpc.Call<pb::SearchSubjectsReply>(
        topology.GetAddress(primary), rpc::Method::kReadSearchSubjects, request, GetCallOptions(context));
    SNAPKNN_CHECK(reply.subjects_size() == std::ssize(indices));
    for (int row = 0; row < reply.subjects_size(); ++row)
      subjects[indices[row]] = std::move(*reply.mutable_subjects(row));
  });
  co_return subjects;
}

pb::SearchItemsRequest::Query CreateQuery(const ClusterConfig& config, const SearchRequest& request,
                                          const Subject& subject) {
  pb::SearchItemsRequest::Query query;
  query.set_vector(subject.vector());
  query.set_limit(request.GetCount(config.k));
  query.set_excluded_ids(request.excluded_ids + subject.excluded_ids());
  if (request.subject == SearchRequest::Subject::kItem)
    AppendValue(*query.mutable_excluded_ids(), request.subject_id);
  if (request.after) {
    // The conversion is its own inverse.
    const double distance = ConvertDistanceToScore(config.space.metric, request.after->score);
    AppendValue(*query.mutable_after(), Neighbor{distance, request.after->item_id});
  }
  return query;
}

// Both inputs are ascending. An item that both have counts once.
std::vector<Neighbor> MergeNeighbors(std::span<const Neighbor> left, std::span<const Neighbor> right,
                                     size_t limit) {
  std::vector<Neighbor> merged;
  merged.reserve(left.size() + right.size());
  std::ranges::set_union(left, right, std::back_inserter(merged), std::less());
  merged.resize(std::min(merged.size(), limit));
  return merged;
}

// Returns the best items of each query.
Task<std::vector<std::vector<Neighbor>>> SearchNodes(const ClusterSearchContext& context,
                                                     const pb::SearchItemsRequest& request) {
  std::vector<std::vector<Neighbor>> results(request.queries_size());
  if (results.empty()) co_return results;
  const SharedBytes request_bytes = ShareBytes(request.SerializeAsString());
  const std::vector<rpc::NodeId>& nodes = context.topology->GetLiveNodes();
  co_await RunConcurrently(context.runtime, nodes.size(), [&](size_t node_index) -> Task<> {
    const auto reply = ParseMessage<pb::SearchItemsReply>(
        co_await context.rpc.CallBytes(context.topology->GetAddress(nodes[node_index]),
                                       rpc::Method::kSearchItems, request_bytes, GetCallOptions(context)));
    SNAPKNN_CHECK(reply.neighbors_size() == request.queries_size());
    for (int index = 0; index < reply.neighbors_size(); ++index) {
      results[index] = MergeNeighbors(results[index], CopyArray<Neighbor>(reply.neighbors(index)),
                                      request.queries(index).limit());
    }
  });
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

Task<std::vector<LookupReply>> SearchCluster(ClusterSearchContext context,
                                             std::span<const SearchRequest> requests) {
  const std::vector<Subject> subjects = co_await ReadSubjects(context, requests);
  pb::SearchItemsRequest items_request;
  *items_request.mutable_view() = CreateView(context);
  std::vector<size_t> present_indices;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (subjects[index].vector().empty()) continue;
    present_indices.push_back(index);
    *items_request.add_queries() = CreateQuery(context.config, requests[index], subjects[index]);
  }
  const std::vector<std::vector<Neighbor>> results = co_await SearchNodes(context, items_request);

  const LookupReply absent_reply{
      context.snapshot.snapshot(), context.snapshot.cutoff_time_ms(), {LookupEntry()}};
  std::vector<LookupReply> replies(requests.size(), absent_reply);
  for (size_t row = 0; const size_t index : present_indices)
    replies[index].entries[0] =
        CreateEntry(context.config.space.metric, results[row++], requests[index].with_scores);
  co_return replies;
}

}  // namespace snapknn::node
