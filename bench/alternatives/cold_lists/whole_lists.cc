#include "whole_lists.h"

#include "base/bytes.h"

namespace snapknn::alternatives {

void WholeLists::PublishRound() {
  users_.TakeChanges();
  users_.MarkPublished();
  users_.ReclaimVersions(std::max<uint64_t>(round_, 1) - 1);
  ++round_;
  users_.BeginRound(round_, round_ - 1);
}

void WholeLists::AddUser(engine::Slot slot, std::span<const Neighbor> entries) {
  users_.PutUser(slot, std::array{0.0F});
  users_.SetList(slot, {{entries.begin(), entries.end()}});
}

// This method makes the same calls as ShardMerger::EditList.
void WholeLists::ApplyChanges(std::span<const ListChange> changes) {
  std::vector<engine::Slot> slots(changes.size());
  std::ranges::transform(changes, slots.begin(), &ListChange::slot);
  std::vector<uint16_t> removed_indices;
  users_.VisitSlots(slots, [&](size_t index) {
    const ListChange& change = changes[index];
    const engine::PinnedList list = users_.ReadList(change.slot);
    const std::span ids = list.GetIds();
    removed_indices.clear();
    for (const uint64_t id : change.removed_ids)
      removed_indices.push_back(std::ranges::find(ids, id) - ids.begin());
    std::ranges::sort(removed_indices);
    users_.EditUser(change.slot, {.user_id = change.slot,
                                  .removed_indices = ViewBytes(removed_indices),
                                  .added_entries = ViewBytes(change.added_entries)});
  });
}

std::vector<Neighbor> WholeLists::ReadEntries(engine::Slot slot) const {
  return users_.ReadList(slot).CopyList().entries;
}

}  // namespace snapknn::alternatives
