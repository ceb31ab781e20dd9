#include "node/search/search_query.h"

#include "base/bytes.h"
#include "engine/steps/search_batch.h"

namespace snapknn::node {
namespace {

std::string PackNeighbor(const Neighbor& neighbor) { return std::string(ViewBytes(std::span(&neighbor, 1))); }

}  // namespace

SearchQuery::SearchQuery(Message message, rpc::NodeId sample_node, size_t group_size)
    : message_(std::move(message)),
      sample_node_(sample_node),
      sample_limit_(engine::GetHomeLimit(message_.limit(), group_size)) {}

std::optional<SearchQuery::Message> SearchQuery::CreateMessage(Pass pass, rpc::NodeId node) const {
  const bool is_bound_sufficient =
      bound_ == kUnbounded || (neighbors_.size() == message_.limit() && neighbors_.back() <= bound_);
  std::optional<Message> message;
  if (pass == Pass::kSample && node == sample_node_) {
    message.emplace(message_).set_limit(sample_limit_);
  } else if (pass == Pass::kWithinBound && node != sample_node_) {
    message.emplace(message_).set_bound(PackNeighbor(bound_));
  } else if (pass == Pass::kBeyondBound && !is_bound_sufficient) {
    message.emplace(message_).set_after(PackNeighbor(bound_));
  }
  return message;
}

void SearchQuery::AddAnswer(Pass pass, std::span<const Neighbor> neighbors) {
  if (pass == Pass::kSample && neighbors.size() == sample_limit_) bound_ = neighbors.back();
  std::vector<Neighbor> merged;
  merged.reserve(neighbors_.size() + neighbors.size());
  // An item that two nodes hold counts once.
  std::ranges::set_union(neighbors_, neighbors, std::back_inserter(merged), std::less());
  merged.resize(std::min<size_t>(merged.size(), message_.limit()));
  neighbors_ = std::move(merged);
}

}  // namespace snapknn::node
