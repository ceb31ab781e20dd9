#include "engine/shard/shard.h"

namespace snapknn::engine {

bool Shard::HasLostRows() const {
  return (users && users->HasLostRows()) ||
         (HasPrimaryState() && (items->HasLostRows() || exclusions->HasLostRows()));
}

void Shard::CreateUsers(row_store::RowCache& cache, const ClusterConfig& config, uint64_t oldest_round) {
  users = std::make_shared<UserShard>(cache, config.space.dimension, config.k, oldest_round);
}

void Shard::CreatePrimaryState(row_store::RowCache& cache, const ClusterConfig& config) {
  items = std::make_unique<ItemShard>(cache, config.space.dimension);
  exclusions = std::make_unique<ExclusionShard>(cache, config.exclusion_limit);
}

BallRows Shard::ReadBalls(std::span<const Slot> slots) const {
  BallRows balls{.vectors = users->ReadVectors(slots)};
  const auto add_ball = [&](size_t row) {
    balls.AddRow(users->GetUsers()[slots[row]].id, {}, users->ReadList(slots[row]).GetBall());
    balls.SetLastTag(users->GetFilter(slots[row]));
  };
  users->VisitSlots(slots, add_ball, kListBoundsBytes);
  return balls;
}

size_t Shard::GetSearchWeight(Slot slot) const {
  constexpr size_t kExclusionsPerSearch = 64;
  constexpr size_t kFilterBytesPerSearch = 1024;
  return 1 + exclusions->GetVersion(users->GetUsers()[slot].id).id_count / kExclusionsPerSearch +
         users->GetFilter(slot).GetBytes().size() / kFilterBytesPerSearch;
}

size_t Shard::CountSearchableSlots(std::span<const Slot> slots, size_t limit) const {
  size_t count = 0;
  for (size_t weight = 0; count < slots.size() && weight < limit; ++count)
    weight += GetSearchWeight(slots[count]);
  return count;
}

void Shard::MarkPublished() {
  if (users) users->MarkPublished();
  if (!HasPrimaryState()) return;
  items->MarkPublished();
  exclusions->MarkPublished();
}

void Shard::ReclaimVersions(uint64_t oldest_round) {
  if (has_checkpoint_reader) return;
  if (users) users->ReclaimVersions(oldest_round);
  if (!HasPrimaryState()) return;
  items->ReclaimVersions();
  exclusions->ReclaimVersions();
}

}  // namespace snapknn::engine
