#include "index/hit_collector.h"

#include <utility>

#include "base/scheduling.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

// Equal distances are rare, so that branch is predictable.
constexpr auto kIsNearer = [](const Neighbor& left, const Neighbor& right) {
  if (left.distance == right.distance) [[unlikely]]
    return left.item_id < right.item_id;
  return left.distance < right.distance;
};

}  // namespace

void HitCollector::DropWorstHits() {
  SelectSmallest(std::span(hits_), limit_, kIsNearer);
  hits_.resize(limit_);
  bound_ = std::ranges::max(hits_, kIsNearer);
}

std::span<const Neighbor> HitCollector::SortHits() {
  CountIterationAndYield();
  if (hits_.size() > limit_) DropWorstHits();
  std::ranges::sort(hits_, kIsNearer);
  return hits_;
}

JoinResult CombineResults(std::vector<JoinResult> parts) {
  if (parts.size() == 1) return std::move(parts.front());
  JoinResult result;
  size_t hit_count = 0;
  for (const JoinResult& part : parts) hit_count += part.hits.size();
  result.hits.reserve(hit_count);
  for (JoinResult& part : parts) {
    result.hits.insert(result.hits.end(), part.hits.begin(), part.hits.end());
    result.read_vector_count += part.read_vector_count;
    result.scanned_pair_count += std::exchange(part, {}).scanned_pair_count;
  }
  return result;
}

}  // namespace snapknn::index
