#include "node/search_query.h"

#include "base/bytes.h"
#include "engine/search_batch.h"

namespace snapknn::node {
namespace {

std::string PackNeighbor(const Neighbor& neighbor) { return std::string(ViewBytes(std::span(&neighbor, 1))); }

}  // namespace

SearchQuery::SearchQuery(Message message, std::span<const rpc::NodeId> home_nodes)
    : message_(std::move(message)),
      home_limit_(engine::GetHomeLimit(message_.limit(), std::max<size_t>(home_nodes.size(), 1))) {
  for (const rpc::NodeId node : home_nodes) home_cursors_[node] = std::nullopt;
}

std::optional<SearchQuery::Message> SearchQuery::CreateMessage(Pass pass, rpc::NodeId node) const {
  const auto home = home_cursors_.find(node);
  const bool is_home = home != home_cursors_.end();
  const Neighbor bound = neighbors_.size() == message_.limit() ? neighbors_.back() : kUnbounded;
  const bool may_have_more = !is_home || (home->second && *home->second < bound);
  if (pass == Pass::kHomeNodes ? !is_home : !may_have_more) return std::nullopt;

  Message message = message_;
  if (pass == Pass::kHomeNodes) {
    message.set_limit(home_limit_);
  } else {
    message.set_bound(PackNeighbor(bound));
    if (is_home) message.set_after(PackNeighbor(*home->second));
  }
  return message;
}

void SearchQuery::AddAnswer(Pass pass, rpc::NodeId node, std::span<const Neighbor> neighbors) {
  if (pass == Pass::kHomeNodes && neighbors.size() == home_limit_) home_cursors_[node] = neighbors.back();
  std::vector<Neighbor> merged;
  merged.reserve(neighbors_.size() + neighbors.size());
  // An item that two nodes hold counts once.
  std::ranges::set_union(neighbors_, neighbors, std::back_inserter(merged), std::less());
  merged.resize(std::min<size_t>(merged.size(), message_.limit()));
  neighbors_ = std::move(merged);
}

}  // namespace snapknn::node
