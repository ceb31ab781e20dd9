// The engine's layout, in which each list is one row of a UserShard.
#pragma once

#include "engine/shard/user_shard.h"

namespace snapknn::alternatives {

// Describes what one round does to one list. A user's ID equals its slot.
struct ListChange {
  engine::Slot slot;
  std::vector<uint64_t> removed_ids;
  std::vector<Neighbor> added_entries;  // These entries are ascending, and have new IDs.
};

class WholeLists {
 public:
  // The vectors have one component, so that nearly all of the cache holds lists.
  WholeLists(row_store::RowCache& cache, uint32_t k) : users_(cache, 1, k, 0) { users_.SetIsPrimary(true); }
  virtual ~WholeLists() = default;

  const engine::UserShard& GetUsers() const { return users_; }
  uint64_t GetPublishedRound() const { return round_ - 1; }
  void PublishRound();

  // `slot` must equal the number of users.
  virtual void AddUser(engine::Slot slot, std::span<const Neighbor> entries);
  virtual void ApplyChanges(std::span<const ListChange> changes);
  virtual std::vector<Neighbor> ReadEntries(engine::Slot slot) const;

 protected:
  engine::UserShard users_;

 private:
  uint64_t round_ = 0;
};

}  // namespace snapknn::alternatives
