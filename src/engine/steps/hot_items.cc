#include "engine/steps/hot_items.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/probe.h"

namespace snapknn::engine {

HotItemTest::HotItemTest(StepContext& context, BallSample& sample, uint64_t ordinary_item_count,
                         double hot_item_factor)
    : context_(context),
      balls_(sample.GetBalls()),
      arrival_baseline_(sample.GetArrivalBaseline()),
      has_pending_users_(std::ranges::any_of(context.primaries, [](const Shard* shard) {
        return shard->users->CountUsers(UserState::kPending) > 0;
      })) {
  constexpr double kMinBallCount = 4;
  sample.UpdateBalls(context);
  // Hot items are left out, because they do not shrink the balls. If they became the majority, they would
  // otherwise keep the balls large and each other hot.
  const double hot_share = hot_item_factor * context.policy.target_length / (ordinary_item_count + 1.0);
  min_ball_count_ = std::ceil(std::max(kMinBallCount, std::min(hot_share, 2.0) * balls_.GetSize()));
}

std::vector<bool> HotItemTest::TestItems(index::ItemSpan items) const {
  std::vector<bool> are_hot(items.ids.size());
  if (min_ball_count_ > balls_.GetSize()) return are_hot;
  for (size_t row = 0; const uint32_t ball_count : balls_.CountBalls(items, min_ball_count_))
    are_hot[row++] = ball_count == min_ball_count_;
  return are_hot;
}

void HotItemTest::ApplyArrivalBaseline(std::span<const NewRow> rows) {
  // Only an inner product lets all users prefer the recent items, without an update of their vectors.
  const double ball_count = balls_.GetSize();
  if (context_.space.metric != Metric::kInnerProduct || min_ball_count_ > ball_count) return;
  const size_t sample_size = std::min(rows.size(), ArrivalBaseline::kSampleSize);
  ItemRows items;
  for (size_t index = 0; index < sample_size; ++index) {
    const auto& [source, row] = rows[index * rows.size() / sample_size];
    items.CopyRow(DropAttributes(*source), row);
  }
  arrival_baseline_.AddItems(context_, balls_, items, min_ball_count_ / ball_count);
  min_ball_count_ =
      std::max<uint32_t>(min_ball_count_, std::ceil(arrival_baseline_.GetHotShare() * ball_count));
}

void HotItemTest::FindCandidates(RoundChanges& changes) {
  constexpr size_t kTaskItemCount = 2048;
  std::vector<NewRow> rows;
  for (auto& [shard, shard_changes] : changes) {
    for (size_t row = 0; row < shard_changes.items.inserted.GetSize(); ++row)
      rows.emplace_back(&shard_changes.items.inserted, row);
  }
  ApplyArrivalBaseline(rows);
  context_.runner.VisitRanges(rows.size(), kTaskItemCount, [&](size_t first, size_t end) {
    const std::span task_rows = std::span(rows).subspan(first, end - first);
    ItemRows items;
    items.vectors.reserve(task_rows.size() * context_.space.dimension);
    for (const auto& [source, row] : task_rows) items.CopyRow(DropAttributes(*source), row);
    const std::vector<bool> are_hot = TestItems(ViewItems(items));
    for (size_t index = 0; const auto& [source, row] : task_rows)
      source->attributes[row].is_hot = are_hot[index++];
    pb::Counters counters;
    counters.set_hot_candidate_count(std::ranges::count(are_hot, true));
    context_.AddCounters(counters);
  });
}

void HotItemTest::DemoteItems(RoundChanges& changes, int64_t cutoff_time_ms) const {
  // A demotion costs as much as an expiry and an insertion, and delays the snapshot.
  constexpr size_t kMaxTestCount = 4096;
  // The sample lacks the balls of pending users, who may be fans.
  if (has_pending_users_) return;
  uint64_t hot_count = 0;
  for (const Shard* shard : context_.primaries) hot_count += shard->items->GetHotCount();
  if (hot_count == 0) return;
  const size_t budget_count =
      context_.buffers.GetBudgetBytes() / 2 / GetStoredItemBytes(context_.space.dimension);
  const size_t test_count = std::min(kMaxTestCount, budget_count);
  // The demoted items of all nodes may go to one group.
  const size_t max_demoted_count = 1 + budget_count / context_.topology.GetLiveNodes().size();
  std::atomic<size_t> failed_count = 0;
  context_.VisitPrimaries([&](Shard& shard) {
    std::vector<row_store::RowId> rows =
        shard.items->TakeNextHotRows(1 + test_count * shard.items->GetHotCount() / hot_count);
    if (rows.empty()) return;
    ShardChanges& shard_changes = changes.at(shard.index);
    ItemChanges& item_changes = shard_changes.items;
    absl::flat_hash_set<uint64_t> written_ids(item_changes.removed_ids.begin(),
                                              item_changes.removed_ids.end());
    written_ids.insert(shard_changes.renewed_items.removed_ids.begin(),
                       shard_changes.renewed_items.removed_ids.end());
    std::erase_if(rows, [&](row_store::RowId row) {
      const ItemShard::Item item = shard.items->GetItem(row);
      return written_ids.contains(uint64_t{item.id}) || IsExpired(item.expire_time_ms, cutoff_time_ms);
    });
    Rows<ItemState> items{.vectors = shard.items->ReadVectors(rows)};
    for (const row_store::RowId row : rows) {
      items.AddRow(shard.items->GetItem(row).id, {}, {shard.items->GetItem(row).expire_time_ms});
      items.SetLastTag(shard.items->GetLabels(row));
    }

    uint64_t demoted_count = 0;
    const std::vector<bool> are_hot = TestItems(ViewItems(items));
    for (size_t row = 0; row < items.GetSize(); ++row) {
      if (are_hot[row] || ++failed_count > max_demoted_count) continue;
      item_changes.removed_ids.push_back(items.ids[row]);
      item_changes.inserted.CopyRow(items.GetSpan(), row);
      ++demoted_count;
    }
    if (demoted_count == 0) return;
    CountProbe("hot_item_demoted");
    pb::Counters counters;
    counters.mutable_record()->set_hot_item_count(-demoted_count);  // All sums are taken modulo 2^64.
    counters.set_new_item_count(demoted_count);
    counters.set_item_change_count(2 * demoted_count);
    context_.AddCounters(counters);
  });
}

void LimitHotCandidates(RoundChanges& changes, uint64_t quota) {
  for (auto& [shard, shard_changes] : changes) {
    for (ItemState& state : shard_changes.items.inserted.attributes) {
      state.is_hot &= quota > 0;
      quota -= state.is_hot;
    }
  }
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
  constexpr size_t kChunkSize = 64;
  // The items of a topic have similar scores, so each one is compared only with the last few distinct items.
  std::array<std::vector<float>, 4> recent_vectors;
  for (size_t first = 0, distinct_hot_count = 0; first < entries.size(); first += kChunkSize) {
    const std::span chunk = entries.subspan(first, std::min(kChunkSize, entries.size() - first));
    std::vector<uint64_t> hot_ids;
    for (const Neighbor& entry : chunk) {
      if (hot_items_.ContainsItem(entry.item_id)) hot_ids.push_back(entry.item_id);
    }
    const std::vector<float> vectors = hot_items_.ReadVectors(hot_ids);
    for (size_t row = 0; const Neighbor& entry : chunk) {
      if (row < hot_ids.size() && hot_ids[row] == entry.item_id) {
        const float* vector = &vectors[row++ * space_.dimension];
        const bool is_repeated = std::ranges::any_of(recent_vectors, [&](const std::vector<float>& other) {
          return !other.empty() && AreNearlyIdentical(vector, other.data(), entries.back().distance);
        });
        if (is_repeated) continue;
        recent_vectors[distinct_hot_count++ % recent_vectors.size()].assign(vector,
                                                                            vector + space_.dimension);
      }
      if (--count == 0) return entry;
    }
  }
  return kUnbounded;
}

}  // namespace snapknn::engine
