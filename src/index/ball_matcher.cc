#include "index/ball_matcher.h"

#include <numeric>

#include "base/bytes.h"
#include "base/scheduling.h"

namespace snapknn::index {

using kernel::kBlockRowCount;

DistinctItems::DistinctItems(ItemSpan items) : ids_(items.ids.size()) {
  const size_t dimension = items.vectors.size() / items.ids.size();
  absl::flat_hash_map<std::pair<std::string_view, TagView>, uint32_t> queries_by_vector(items.ids.size());
  std::vector<uint32_t> queries;
  for (size_t item = 0; item < items.ids.size(); ++item) {
    CountIterationAndYield();
    const std::span<const float> vector = items.vectors.subspan(item * dimension, dimension);
    const TagView labels = GetRowTag(items.labels, item);
    const auto [entry, is_new] = queries_by_vector.try_emplace({ViewBytes(vector), labels}, vectors_.size());
    if (is_new && !items.labels.empty()) labels_.push_back(labels);
    if (is_new) vectors_.push_back(vector.data());
    queries.push_back(entry->second);
  }
  // A counting sort groups the IDs by query.
  id_offsets_.resize(vectors_.size() + 1);
  for (const uint32_t query : queries) ++id_offsets_[query];
  std::partial_sum(id_offsets_.begin(), id_offsets_.end(), id_offsets_.begin());
  for (size_t item = items.ids.size(); item-- > 0;) ids_[--id_offsets_[queries[item]]] = items.ids[item];
  for (size_t query = 0; query < vectors_.size(); ++query)
    std::sort(ids_.begin() + id_offsets_[query], ids_.begin() + id_offsets_[query + 1]);
}

std::optional<TagTester> BallMatcher::CreateTagTester() const {
  if (table_.GetTags().IsUnused()) return std::nullopt;
  return TagTester(table_.GetTags(), RowKind::kUser, [this](uint32_t query) -> std::optional<TagView> {
    if (cover_ == nullptr) return items_.GetLabels(query);
    if (query < cover_->sphere_count) return std::nullopt;
    return items_.GetLabels(cover_->uncovered_indices[query - cover_->sphere_count]);
  });
}

const float* BallMatcher::GetRowTolerances(const CodeBlock& block) {
  const auto entry = block_indices_.find(&block);
  return (entry == block_indices_.end() ? block.tolerances : blocks_[entry->second].tolerances).data();
}

void BallMatcher::AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) {
  // A larger batch overlaps more reads, but delays the effect of the hits on the tolerances.
  constexpr size_t kBatchSize = 1024;
  if (balls_.size() * kBallBytes + hit_count_ * sizeof(Neighbor) > max_bytes_) {
    overflow_.request_stop();
    return;
  }
  const auto [entry, is_new] = block_indices_.try_emplace(&block, blocks_.size());
  if (is_new) {
    blocks_.push_back({block.tolerances});
    blocks_.back().ball_indices.fill(kNone);
  }
  for (const CandidatePair& pair : pairs) {
    uint32_t& ball_index = blocks_[entry->second].ball_indices[pair.column];
    if (ball_index == kNone) {
      ball_index = balls_.size();
      balls_.push_back(
          {block.rows[pair.column], static_cast<uint32_t>(entry->second * kBlockRowCount + pair.column)});
    }
    BallState& ball = balls_[ball_index];
    const uint32_t query = cover_ == nullptr ? pair.query : CountCandidate(ball, pair.query);
    if (query == kNone) continue;
    if (ball.last_candidate == kNone) pending_balls_.push_back(ball_index);
    candidates_.push_back({query, std::exchange(ball.last_candidate, candidates_.size())});
  }
  if (candidates_.size() >= kBatchSize) ScoreCandidates();
}

uint32_t BallMatcher::CountCandidate(BallState& ball, uint32_t cover_query) {
  if (ball.item_count > limit_) return kNone;
  if (cover_query >= cover_->sphere_count) {
    const uint32_t query = cover_->uncovered_indices[cover_query - cover_->sphere_count];
    ball.item_count += items_.GetIds(query).size();
    if (ball.item_count <= limit_) return query;
  }
  ball.item_count = limit_ + 1;
  (GetCollector(ball, kBurstMarker) = HitCollector(kBurstMarker, limit_)).AddHit(kBurstMarker);
  SetTolerance(ball, CoordinateTransform::kEmptyTolerance);
  return kNone;
}

HitCollector& BallMatcher::GetCollector(BallState& ball, Neighbor bound) {
  if (ball.collector_index == kNone) {
    ball.collector_index = collectors_.size();
    collectors_.emplace_back(ball.row, HitCollector(bound, limit_));
  }
  return collectors_[ball.collector_index].second;
}

void BallMatcher::SetTolerance(const BallState& ball, float tolerance) {
  blocks_[ball.position / kBlockRowCount].tolerances[ball.position % kBlockRowCount] = tolerance;
}

void BallMatcher::ScoreCandidates() {
  constexpr size_t kPrefetchDistance = 6;
  std::erase_if(pending_balls_, [&](uint32_t index) { return balls_[index].item_count > limit_; });
  for (const uint32_t index : pending_balls_) pending_rows_.push_back(balls_[index].row);
  table_.GetStore().VisitRows(pending_rows_, [&](size_t index, const std::byte* row) {
    const BallState& later_ball =
        balls_[pending_balls_[std::min(index + kPrefetchDistance, pending_balls_.size() - 1)]];
    PrefetchFloats(items_.GetVectors()[candidates_[later_ball.last_candidate].query],
                   codes_.GetSpace().dimension);
    ScoreBall(balls_[pending_balls_[index]], row);
  });
  for (const uint32_t index : pending_balls_) balls_[index].last_candidate = kNone;
  read_vector_count_ += pending_rows_.size();
  candidates_.clear();
  pending_balls_.clear();
  pending_rows_.clear();
}

void BallMatcher::ScoreBall(BallState& ball, const std::byte* row) {
  const Space space = codes_.GetSpace();
  const Neighbor bound = GetStoredBound(space, row);
  bool has_bound_moved = false;
  for (uint32_t index = ball.last_candidate; index != kNone; index = candidates_[index].previous) {
    const uint32_t query = candidates_[index].query;
    const double distance = ComputeDistance(space, GetStoredVector(row), items_.GetVectors()[query]);
    if (distance > bound.distance) continue;
    HitCollector& collector = GetCollector(ball, bound);
    for (const uint64_t id : items_.GetIds(query)) {
      if (Neighbor{distance, id} > collector.GetBound()) break;
      hit_count_ += collector.IsFull() ? 0 : 1;
      has_bound_moved |= collector.AddHit({distance, id});
    }
  }
  if (!has_bound_moved) return;
  SetTolerance(ball, codes_.GetTransform().ComputeRowTolerance(
                         GetStoredVector(row), GetCollector(ball, bound).GetBound().distance));
}

JoinResult BallMatcher::TakeResult(size_t max_hit_count, const HitHandler& handle_hits) {
  constexpr size_t kPrefetchDistance = 16;
  ScoreCandidates();
  JoinResult result{.read_vector_count = std::exchange(read_vector_count_, 0)};
  result.hits.reserve(2 * collectors_.size());
  for (size_t index = 0; index < collectors_.size(); ++index) {
    table_.PrefetchIds(collectors_[std::min(index + kPrefetchDistance, collectors_.size() - 1)].first);
    // The move frees each collector's hits as soon as the result has them.
    auto [row, collector] = std::move(collectors_[index]);
    const std::span<const Neighbor> hits = collector.SortHits();
    if (hits.empty()) continue;
    table_.VisitIds(row, kCurrentView, [&](uint64_t user_id) {
      for (const Neighbor& hit : hits) result.hits.push_back({user_id, hit});
      if (result.hits.size() > max_hit_count) handle_hits(std::exchange(result.hits, {}));
      return true;
    });
  }
  block_indices_.clear();
  blocks_.clear();
  balls_.clear();
  collectors_.clear();
  hit_count_ = 0;
  return result;
}

}  // namespace snapknn::index
