// Follows a user's undo records back to an earlier round.
#pragma once

#include "engine/shard/list_patch.h"
#include "engine/shard/user_shard.h"

namespace snapknn::engine {

// Returns the link to the user's first edit after `round`, which must exist.
inline UndoLink FindFirstEdit(const User& user, uint64_t round) {
  UndoLink link = user.undo;
  while (link.record->previous.round > round) link = link.record->previous;
  return link;
}

// A user as of some round, and the way to its list: the row of `version`, less the small edits that were made
// in that row since.
class PastVersion {
 public:
  PastVersion() = default;
  PastVersion(const User& user, uint64_t round)
      : round_(round), version_(user), row_edits_(user.undo), row_list_size_(user.list_size) {
    for (UndoLink link = user.undo; link.round > round; link = link.record->previous) {
      if (link.record->version.list_row != version_.list_row || version_.HasPatch()) {
        row_edits_ = link.record->previous;
        row_list_size_ = link.record->version.list_size;
      }
      version_ = link.record->version;
    }
  }

  const UserVersion& GetVersion() const { return version_; }
  SizedRow GetListRow() const { return version_.list_row; }

  // Returns whether the row has been edited in place since the round.
  bool HasRowEdits() const { return GetListRow().IsAllocated() && row_edits_.round > round_; }

  // Reverts those edits in `row`, which has the contents of GetListRow().
  ListView RevertRowEdits(std::span<std::byte> row) const {
    ListEditor list(row, row_list_size_);
    for (UndoLink link = row_edits_; link.round > round_; link = link.record->previous)
      link.record->RevertEntries(list);
    return list;
  }

  // `row` and `patch` refer to the rows of the version. The view is valid until this thread's next call.
  UserView CreateView(const row_store::RowReference& row, const row_store::RowReference& patch) const {
    UserView view{version_.state, version_.vector_row};
    if (!GetListRow().IsAllocated()) return view;
    const std::span bytes(row.GetData(), GetListRow().GetBytes());
    thread_local std::vector<std::byte> copy;
    if (version_.HasPatch()) {
      view.list = ListPatch(patch.GetData()).ApplyEdits(bytes, copy);
    } else if (HasRowEdits()) {
      copy.assign(bytes.begin(), bytes.end());
      view.list = RevertRowEdits(copy);
    } else {
      view.list = {bytes, row_list_size_};
    }
    return view;
  }

 private:
  uint64_t round_ = 0;
  UserVersion version_;
  UndoLink row_edits_;          // This link leads to the newest edit that was made in the row.
  uint16_t row_list_size_ = 0;  // The row holds this many entries after that edit.
};

}  // namespace snapknn::engine
