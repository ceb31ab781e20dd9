// Lists with a cold part. The UserShard holds only each list's head: the best k entries and a margin. The
// tail is a row of low priority, which no lookup reads.
#pragma once

#include "whole_lists.h"

namespace snapknn::alternatives {

// Every entry of a tail is beyond the last entry of its head. Tails have no undo records and no deltas.
class SplitLists : public WholeLists {
 public:
  // A new head has k + margin entries, and may grow by the two spare entries of its row.
  SplitLists(row_store::RowCache& cache, uint32_t k, uint32_t margin)
      : WholeLists(cache, k), k_(k), head_size_(k + margin), tail_rows_(cache) {
    tail_rows_.SetPriority(row_store::Priority::kLow);
  }

  static constexpr size_t GetHeapBytesPerUser() { return sizeof(Tail); }

  void AddUser(engine::Slot slot, std::span<const Neighbor> entries) override;
  void ApplyChanges(std::span<const ListChange> changes) override;
  std::vector<Neighbor> ReadEntries(engine::Slot slot) const override;

 private:
  // Edits wait in memory, so that most of them need no disk access. An edit is an entry to add, or a removed
  // ID with a distance of NaN.
  struct Tail {
    engine::SizedRow row;
    uint8_t edit_count = 0;
    uint16_t row_entry_count = 0;
    std::array<Neighbor, 3> edits;
  };

  // Applies `change` to `head`, and appends the resulting edits of the tail to `tail_edits`.
  void EditHead(const ListChange& change, std::vector<Neighbor>& head,
                std::vector<Neighbor>& tail_edits) const;
  std::vector<Neighbor> ReadTail(engine::Slot slot) const;
  void WriteTail(engine::Slot slot, std::span<const Neighbor> entries);

  const uint32_t k_;
  const size_t head_size_;
  engine::SizeClassStore tail_rows_;
  std::vector<Tail> tails_;
};

}  // namespace snapknn::alternatives
