#include "engine/steps/ball_sample.h"

namespace snapknn::engine {
namespace {

// An item must be inside 4 sampled balls to be hot. With one sampled user in 16 per thread, a topic is
// therefore hot once its takedown would cost each thread of the cluster 64 searches, at any user count.
size_t ChooseStride(const StepContext& context) {
  constexpr size_t kStridePerThread = 16;
  constexpr size_t kMinSampleSize = 1024;
  size_t user_count = 0;
  for (const Shard* shard : context.primaries)
    user_count += shard->users->CountUsers(UserState::kReady) + shard->users->CountUsers(UserState::kPending);
  return std::clamp<size_t>(std::bit_floor(user_count / kMinSampleSize), 1,
                            kStridePerThread * context.runner.GetThreadCount());
}

}  // namespace

void BallSample::RecordChanges(const Shard& shard, const UserShard::Changes& changes) {
  const auto entry = changed_ids_by_shard_.find(shard.index);
  if (entry == changed_ids_by_shard_.end()) return;
  const auto record_id = [&](uint64_t id) {
    if (IsSampled(id)) entry->second.insert(id);
  };
  std::ranges::for_each(changes.removed_ball_ids, record_id);
  for (const Slot slot : changes.new_ball_slots) record_id(shard.users->GetUsers()[slot].id);
}

void BallSample::FollowPrimaries(const StepContext& context) {
  const size_t stride = ChooseStride(context);
  const size_t dropped_count = std::erase_if(changed_ids_by_shard_, [&](const auto& entry) {
    return stride != stride_ || std::ranges::count(context.primaries, entry.first, &Shard::index) == 0;
  });
  if (dropped_count > 0)
    balls_.RemoveBallsIf(
        [&](uint64_t id) { return !changed_ids_by_shard_.contains(context.topology.GetShard(id)); },
        context.runner);
  stride_ = stride;
  for (const Shard* shard : context.primaries) {
    const auto [entry, is_new] = changed_ids_by_shard_.try_emplace(shard->index);
    if (!is_new) continue;
    for (const User& user : shard->users->GetUsers()) {
      CountIterationAndYield();
      if (user.state == UserState::kReady && IsSampled(user.id)) entry->second.insert(user.id);
    }
  }
}

void BallSample::UpdateBalls(StepContext& context) {
  FollowPrimaries(context);
  if (std::ranges::all_of(changed_ids_by_shard_, [](const auto& entry) { return entry.second.empty(); }))
    return;
  std::vector<BallRows> parts(context.primaries.size());
  context.runner.RunTasks(parts.size(), [&](size_t index) {
    const Shard& shard = *context.primaries[index];
    std::vector<Slot> slots;
    for (const uint64_t id : changed_ids_by_shard_.at(shard.index)) {
      const std::optional<Slot> slot = shard.users->FindSlot(id);
      if (slot && shard.users->GetUsers()[*slot].state == UserState::kReady) slots.push_back(*slot);
    }
    std::ranges::sort(slots);
    const BallRows balls = shard.ReadBalls(slots);
    for (size_t row = 0; row < balls.GetSize(); ++row) {
      if (balls.attributes[row] != kUnbounded) parts[index].CopyRow(balls.GetSpan(), row);
    }
  });
  std::vector<uint64_t> changed_ids;
  for (auto& [shard, ids] : changed_ids_by_shard_)
    std::ranges::copy(std::exchange(ids, {}), std::back_inserter(changed_ids));
  balls_.RemoveBalls(changed_ids);
  std::vector<index::BallSpan> batches;
  for (const BallRows& balls : parts) batches.push_back(ViewBalls(balls));
  balls_.AppendBalls(batches, context.runner);
  balls_.IndexBalls(context.runner);
}

}  // namespace snapknn::engine
