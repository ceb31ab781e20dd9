#include "split_lists.h"

#include <cmath>

namespace snapknn::alternatives {
namespace {

constexpr size_t kSpareEntryCount = 2;

void ApplyTailEdits(std::vector<Neighbor>& entries, std::span<const Neighbor> edits) {
  for (const Neighbor& edit : edits) {
    if (std::isnan(edit.distance)) {
      std::erase_if(entries, [&](const Neighbor& entry) { return entry.item_id == edit.item_id; });
    } else {
      entries.insert(std::ranges::upper_bound(entries, edit), edit);
    }
  }
}

}  // namespace

void SplitLists::AddUser(engine::Slot slot, std::span<const Neighbor> entries) {
  const size_t head_size = std::min(head_size_, entries.size());
  WholeLists::AddUser(slot, entries.first(head_size));
  tails_.emplace_back();
  WriteTail(slot, entries.subspan(head_size));
}

std::vector<Neighbor> SplitLists::ReadTail(engine::Slot slot) const {
  const Tail& tail = tails_[slot];
  std::vector<Neighbor> entries;
  if (tail.row.IsAllocated()) {
    const row_store::RowReference row = tail_rows_.GetStore(tail.row).ReadRow(tail.row.id);
    entries.assign(row.GetData<Neighbor>(), row.GetData<Neighbor>() + tail.row_entry_count);
  }
  ApplyTailEdits(entries, {tail.edits.data(), tail.edit_count});
  return entries;
}

// A tail stays in its row if it fits, because filling a hole in a spilled chunk loads the whole chunk.
void SplitLists::WriteTail(engine::Slot slot, std::span<const Neighbor> entries) {
  Tail& tail = tails_[slot];
  tail.edit_count = 0;
  tail.row_entry_count = entries.size();
  if (entries.empty()) return;
  std::vector<std::byte> bytes(
      std::max(tail.row.GetBytes(), engine::SizeClassStore::RoundUpSize(entries.size_bytes())));
  std::ranges::copy(std::as_bytes(entries), bytes.begin());
  if (bytes.size() == tail.row.GetBytes()) return tail_rows_.GetStore(tail.row).WriteRow(tail.row.id, bytes);
  tail_rows_.FreeRow(std::exchange(tail.row, tail_rows_.AddRow(bytes)));
}

void SplitLists::EditHead(const ListChange& change, std::vector<Neighbor>& head,
                          std::vector<Neighbor>& tail_edits) const {
  for (const Neighbor& entry : change.added_entries) {
    if (const auto next = std::ranges::upper_bound(head, entry); next != head.end()) {
      head.insert(next, entry);
    } else {
      tail_edits.push_back(entry);
    }
  }
  for (const uint64_t id : change.removed_ids) {
    if (std::erase_if(head, [&](const Neighbor& entry) { return entry.item_id == id; }) == 0)
      tail_edits.push_back({std::numeric_limits<double>::quiet_NaN(), id});
  }
  for (; head.size() > head_size_ + kSpareEntryCount; head.pop_back()) tail_edits.push_back(head.back());
}

void SplitLists::ApplyChanges(std::span<const ListChange> changes) {
  // A list needs its tail if the head is short of k entries, or the tail has no room for its edits.
  struct Rewrite {
    engine::Slot slot;
    std::vector<Neighbor> head;
    std::vector<Neighbor> tail_edits;
  };
  std::vector<Rewrite> rewrites;
  std::vector<engine::SizedRow> rewritten_rows;
  std::vector<engine::Slot> slots(changes.size());
  std::ranges::transform(changes, slots.begin(), &ListChange::slot);
  users_.VisitSlots(slots, [&](size_t index) {
    const engine::Slot slot = slots[index];
    std::vector<Neighbor> head = WholeLists::ReadEntries(slot);
    std::vector<Neighbor> tail_edits;
    EditHead(changes[index], head, tail_edits);
    Tail& tail = tails_[slot];
    if (head.size() < k_ || tail.edit_count + tail_edits.size() > tail.edits.size()) {
      rewrites.push_back({slot, std::move(head), std::move(tail_edits)});
      return rewritten_rows.push_back(tail.row);
    }
    for (const Neighbor& edit : tail_edits) tail.edits[tail.edit_count++] = edit;
    users_.SetList(slot, {std::move(head)});
  });

  tail_rows_.PrefetchSpilledRows(rewritten_rows);
  for (auto& [slot, head, tail_edits] : rewrites) {
    std::vector<Neighbor> tail = ReadTail(slot);
    ApplyTailEdits(tail, tail_edits);
    const size_t moved_count = std::min(tail.size(), head_size_ + kSpareEntryCount - head.size());
    std::copy_n(tail.begin(), moved_count, std::back_inserter(head));
    users_.SetList(slot, {std::move(head)});
    WriteTail(slot, std::span(tail).subspan(moved_count));
  }
}

std::vector<Neighbor> SplitLists::ReadEntries(engine::Slot slot) const {
  std::vector<Neighbor> entries = WholeLists::ReadEntries(slot);
  std::ranges::copy(ReadTail(slot), std::back_inserter(entries));
  return entries;
}

}  // namespace snapknn::alternatives
