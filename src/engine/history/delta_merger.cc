#include "engine/history/delta_merger.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::engine {

DeltaMerger::UserCopy DeltaMerger::ReadStoredUser(uint64_t user_id, size_t version) const {
  UserCopy user;
  const bool is_readable = users_.ReadUser(user_id, rounds_[version], [&](const UserView& view) {
    if (view.state != UserState::kAbsent)
      user = {view.state, users_.ReadVector(view), view.list.CopyList(), users_.GetFilter(view)};
  });
  SNAPKNN_CHECK(is_readable);
  std::vector<Neighbor>& entries = user.list.entries;
  if (!IsTruncated(version) || entries.size() <= k_) return user;

  const std::vector<Neighbor> next_entries = ReadStoredUser(user_id, version + 1).list.entries;
  const auto is_omitted = [&](const Neighbor& entry) {
    return !std::binary_search(next_entries.begin(), next_entries.end(), entry);
  };
  const auto first_omitted = std::find_if(entries.begin() + k_, entries.end(), is_omitted);
  if (first_omitted == entries.end()) return user;
  CountProbe("reserve_entries_omitted");
  user.list.ball = *std::prev(first_omitted);
  entries.erase(std::remove_if(first_omitted, entries.end(), is_omitted), entries.end());
  return user;
}

void DeltaMerger::AddUser(uint64_t user_id) {
  const UserCopy previous = version_ == 0 ? UserCopy() : ReadStoredUser(user_id, version_ - 1);
  const UserCopy next = ReadStoredUser(user_id, version_);
  if (next == previous) {
    if (version_ > 0 && next.state == UserState::kAbsent) CountProbe("deleted_user_edit_omitted");
    return;
  }
  const ListDifference difference(previous.list, previous.list.GetSize(), next.list.entries);
  UserEdit edit{.user_id = user_id,
                .state = next.state,
                .removed_indices = ViewBytes(difference.removed_indices),
                .added_entries = ViewBytes(difference.added_entries)};
  if (ViewBounds(next.list) != ViewBounds(previous.list)) edit.bounds = ViewBounds(next.list);
  if (next.state != UserState::kAbsent && next.filter != previous.filter)
    edit.filter = next.filter.GetBytes();
  if (next.vector != previous.vector || edit.filter) edit.vector = next.vector;
  edit.AppendTo(user_edits_);
}

bool DeltaMerger::AddUsers() {
  const std::vector<User>& users = users_.GetUsers();
  for (; next_slot_ < users.size() && user_edits_.size() < segment_bytes_; ++next_slot_) {
    const User& user = users[next_slot_];
    // A free slot keeps the ID of its last user.
    if ((version_ == 0 || user.undo.round > rounds_[version_ - 1]) && users_.FindSlot(user.id) == next_slot_)
      AddUser(user.id);
  }
  if (user_edits_.size() >= segment_bytes_) CloseSegment();
  return next_slot_ == users.size();
}

void DeltaMerger::AddCheckpointPart(CheckpointReader& reader) {
  PendingSegment part = reader.ReadSegment(segment_bytes_ - user_edits_.size());
  PendingSegment segment;
  segment.AddSection(shard_, GetUserSection(shard_), std::exchange(user_edits_, {}));
  for (segments::Section& section : part.sections)
    segment.AddSection(shard_, section.key, std::move(section.contents));
  if (segment.byte_count > 0) segments_.push_back(std::move(segment));
}

bool DeltaMerger::WasUserPresent(uint64_t user_id) const {
  bool was_present = false;
  users_.ReadUser(user_id, rounds_[version_ - 1],
                  [&](const UserView& view) { was_present = view.state != UserState::kAbsent; });
  return was_present;
}

void DeltaMerger::ScanDelta(const LoadedDelta& delta) {
  const auto message = ParseMessage<pb::PrimaryDelta>(delta.primary_section);
  for (const pb::ExclusionEdit& edit : message.exclusion_edits()) {
    if (edit.clears() && !WasUserPresent(edit.user_id())) ++clear_counts_[edit.user_id()];
  }
}

void DeltaMerger::AddDelta(const LoadedDelta& delta) {
  const auto message = ParseMessage<pb::PrimaryDelta>(delta.primary_section);
  for (const pb::ExclusionEdit& edit : message.exclusion_edits()) {
    // The last edit that clears the exclusions may also add those of a user that was written again.
    if (const auto count = clear_counts_.find(edit.user_id()); count != clear_counts_.end()) {
      if (!edit.clears() || --count->second > 0) continue;
      clear_counts_.erase(count);
      if (edit.item_ids().empty()) continue;
    }
    exclusion_edits_ +=
        ExclusionShard::EncodeEdit(edit.user_id(), edit.clears(), CopyArray<uint64_t>(edit.item_ids()));
  }
  item_changes_.push_back(ItemChanges::DecodeDelta(message));
  primary_bytes_ += delta.primary_section.size();
  if (user_edits_.size() + primary_bytes_ >= segment_bytes_ || message.has_window_end_ms()) CloseSegment();
}

void DeltaMerger::EndVersion() {
  SNAPKNN_CHECK(clear_counts_.empty());
  CloseSegment();
  ++version_;
  next_slot_ = 0;
}

void DeltaMerger::CloseSegment() {
  std::vector<std::string> item_deltas =
      ItemChanges::MergeChanges(std::exchange(item_changes_, {})).EncodeDeltas(SIZE_MAX);
  item_deltas.resize(1);
  PendingSegment segment;
  segment.AddSection(shard_, GetUserSection(shard_), std::exchange(user_edits_, {}));
  segment.AddSection(shard_, GetPrimarySection(shard_), item_deltas[0] + std::exchange(exclusion_edits_, {}));
  if (segment.byte_count > 0) segments_.push_back(std::move(segment));
  primary_bytes_ = 0;
}

}  // namespace snapknn::engine
