// An ItemIndex whose changes since the last commit can be reverted.
#pragma once

#include "engine/rows.h"
#include "index/item_index.h"

namespace snapknn::engine {

// A round removes items first and inserts afterwards.
class StagedItemIndex {
 public:
  explicit StagedItemIndex(Space space) : dimension_(space.dimension), index_(space) {}

  const index::ItemIndex& GetIndex() const { return index_; }
  // For changes between rounds.
  index::ItemIndex& GetCommittedIndex() { return index_; }

  // Ignores absent IDs.
  void RemoveItems(std::span<const uint64_t> ids) {
    for (const uint64_t id : ids) {
      if (const float* vector = index_.FindVector(id)) removed_.AddRow(id, {vector, dimension_});
    }
    index_.RemoveItems(removed_.ids);
  }

  void InsertItems(const ItemRows& items, ParallelRunner& runner) {
    index_.InsertItems(ViewItems(items), runner);
    inserted_ids_ = items.ids;
  }

  void CommitChanges() {
    removed_ = {};
    inserted_ids_ = std::vector<uint64_t>();
  }

  void RevertChanges(ParallelRunner& runner) {
    index_.RemoveItems(inserted_ids_);
    index_.InsertItems(ViewItems(removed_), runner);
    CommitChanges();
  }

 private:
  uint32_t dimension_;
  index::ItemIndex index_;
  ItemRows removed_;
  std::vector<uint64_t> inserted_ids_;
};

}  // namespace snapknn::engine
