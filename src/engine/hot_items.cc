#include "engine/hot_items.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "index/ball_index.h"

namespace snapknn::engine {
namespace {

// Returns evenly spaced users of the primary shards, which hashing has made a random sample of all users.
// Users with one vector share their searches, so they count once.
BallRows SampleBoundedBalls(const StepContext& context, size_t sample_size) {
  std::vector<BallRows> parts(context.primaries.size());
  context.runner.RunTasks(parts.size(), [&](size_t index) {
    const Shard& shard = *context.primaries[index];
    const std::vector<User>& users = shard.users->GetUsers();
    const size_t stride = std::max<size_t>(1, users.size() * parts.size() / sample_size);
    std::vector<Slot> slots;
    for (size_t slot = shard.index % stride; slot < users.size(); slot += stride) {
      if (users[slot].state == UserState::kReady) slots.push_back(slot);
    }
    parts[index] = shard.ReadBalls(slots);
  });
  BallRows sample;
  absl::flat_hash_set<std::string_view> vectors;
  for (const BallRows& balls : parts) {
    for (size_t row = 0; row < balls.GetSize(); ++row) {
      if (balls.attributes[row] != kUnbounded && vectors.insert(ViewBytes(balls.GetVector(row))).second)
        sample.CopyRow(balls.GetSpan(), row);
    }
  }
  return sample;
}

}  // namespace

void FindHotCandidates(StepContext& context, RoundChanges& changes, uint64_t item_count,
                       double hot_item_factor) {
  constexpr size_t kSampleSize = 1024;
  // The first pass takes out the items that are inside many balls, which bounds the hits of the second.
  constexpr size_t kFirstPassSize = 128;
  constexpr double kMinHitCount = 4;
  // This limit bounds the memory for hits if many items are inside many balls.
  constexpr size_t kBatchItemCount = 4096;

  struct Candidate {
    std::span<const float> vector;
    ItemState* state;
    uint32_t hit_count = 0;
  };
  if (std::ranges::all_of(changes, [](const auto& entry) { return entry.second.items.inserted.IsEmpty(); }))
    return;
  const BallRows sample = SampleBoundedBalls(context, kSampleSize);
  const double expected_hit_count =
      static_cast<double>(sample.GetSize()) * context.policy.target_length / item_count;
  const double min_hit_count = std::max(kMinHitCount, hot_item_factor * expected_hit_count);
  if (min_hit_count > static_cast<double>(sample.GetSize())) return;

  std::vector<Candidate> undecided;
  for (auto& [shard, shard_changes] : changes) {
    Rows<ItemState>& inserted = shard_changes.items.inserted;
    for (size_t row = 0; row < inserted.GetSize(); ++row)
      undecided.push_back({inserted.GetVector(row), &inserted.attributes[row]});
  }
  size_t hot_count = 0;
  size_t sample_row = 0;
  for (const size_t end_row : {std::min(kFirstPassSize, sample.GetSize()), sample.GetSize()}) {
    if (sample_row == end_row || undecided.empty()) break;
    BallRows balls;
    while (sample_row < end_row) balls.CopyRow(sample.GetSpan(), sample_row++);
    index::BallIndex index(context.space);
    index.InsertBalls(ViewBalls(balls), context.runner);
    context.runner.VisitRanges(undecided.size(), kBatchItemCount, [&](size_t first, size_t end) {
      ItemRows batch;  // A row's ID is its index in `undecided`.
      batch.vectors.reserve((end - first) * context.space.dimension);
      for (size_t row = first; row < end; ++row) batch.AddRow(row, undecided[row].vector);
      const index::JoinResult result =
          context.CountPairs(index.MatchItems(ViewItems(batch), context.GetJoinOptions(end - first)));
      for (const index::Hit& hit : result.hits) {
        Candidate& candidate = undecided[hit.neighbor.item_id];
        candidate.state->is_hot = ++candidate.hit_count >= min_hit_count;
      }
    });
    hot_count += std::erase_if(undecided, [](const Candidate& candidate) { return candidate.state->is_hot; });
  }
  context.reply.mutable_counters()->set_hot_candidate_count(hot_count);
}

void LimitHotCandidates(RoundChanges& changes, uint64_t quota) {
  for (auto& [shard, shard_changes] : changes) {
    for (ItemState& state : shard_changes.items.inserted.attributes) {
      state.is_hot &= quota > 0;
      quota -= state.is_hot;
    }
  }
}

ReserveCounter::ReserveCounter(Space space, const index::VersionedItemIndex& hot_items,
                               std::span<const std::vector<Neighbor>> hits)
    : space_(space) {
  std::vector<uint64_t> ids;
  for (const Neighbor& hit : hits | std::views::join) {
    if (rows_.emplace(hit.item_id, ids.size()).second) ids.push_back(hit.item_id);
  }
  vectors_ = hot_items.ReadVectors(ids);
}

// Two items are nearly identical if the distance between them is small beside the radius of the user's list.
// An inner product has no radius, so the items' own lengths serve as the scale.
bool ReserveCounter::AreNearlyIdentical(const float* first, const float* second, double list_distance) const {
  constexpr double kMaxSquaredRatio = 0.05;
  if (space_.metric == Metric::kCosine)
    return 1 + ComputeDistance(space_, first, second) <= kMaxSquaredRatio * (1 + list_distance) + 1e-12;
  const double scale =
      space_.metric == Metric::kL2 ? list_distance : -ComputeDistance(space_, first, first) / 2;
  return ComputeDistance({space_.dimension, Metric::kL2}, first, second) <= kMaxSquaredRatio * scale;
}

Neighbor ReserveCounter::FindBound(std::span<const Neighbor> entries, size_t count) const {
  // The items of a topic have similar scores, so each one is compared only with the last few distinct items.
  std::array<const float*, 4> recent_vectors{};
  for (const Neighbor& entry : entries) {
    if (const auto row = rows_.find(entry.item_id); row != rows_.end()) {
      const float* vector = &vectors_[size_t{row->second} * space_.dimension];
      const bool is_repeated = std::ranges::any_of(recent_vectors, [&](const float* other) {
        return other != nullptr && AreNearlyIdentical(vector, other, entries.back().distance);
      });
      if (is_repeated) continue;
      std::shift_right(recent_vectors.begin(), recent_vectors.end(), 1);
      recent_vectors[0] = vector;
    }
    if (--count == 0) return entry;
  }
  return kUnbounded;
}

}  // namespace snapknn::engine
