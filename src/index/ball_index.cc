#include "index/ball_index.h"

#include "base/error.h"
#include "index/item_index.h"

namespace snapknn {

void BallIndex::InsertBalls(BallSpan balls, ParallelRunner&) {
  for (size_t row = 0; row < balls.ids.size(); ++row) {
    const auto vector = balls.vectors.subspan(row * space_.dimension, space_.dimension);
    SNAPKNN_CHECK(
        balls_.try_emplace(balls.ids[row], balls.bounds[row], std::vector(vector.begin(), vector.end()))
            .second);
  }
}

void BallIndex::RemoveBalls(std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) balls_.erase(id);
}

void BallIndex::RemoveBallsIf(absl::FunctionRef<bool(uint64_t)> predicate) {
  std::erase_if(balls_, [&](const auto& ball) { return predicate(ball.first); });
}

JoinResult BallIndex::MatchItems(ItemSpan items, const JoinOptions& options) const {
  ItemIndex index(space_);
  index.InsertItems(items, options.runner);
  JoinResult result{.scanned_pair_count = items.ids.size() * balls_.size()};
  for (const auto& [id, ball] : balls_) {
    const JoinResult part = index.SearchBalls({{&id, 1}, ball.second, {&ball.first, 1}}, options);
    result.hits.insert(result.hits.end(), part.hits.begin(), part.hits.end());
  }
  return result;
}

}  // namespace snapknn
