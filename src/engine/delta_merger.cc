#include "engine/delta_merger.h"

#include "base/bytes.h"
#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

void VisitEdits(std::string_view section, uint32_t dimension,
                absl::FunctionRef<void(const UserEdit&)> visit) {
  for (const char* input = section.data(); input < section.data() + section.size();)
    visit(UserEdit::DecodeEdit(input, dimension));
}

}  // namespace

bool DeltaMerger::WasUserPresent(uint64_t user_id) const {
  if (const auto found = previous_presence_.find(user_id); found != previous_presence_.end())
    return found->second;
  const std::optional<Slot> slot = base_users_.FindSlot(user_id);
  return slot && base_users_.GetUsers()[*slot].state != UserState::kAbsent;
}

void DeltaMerger::ScanDelta(const LoadedDelta& delta) {
  VisitEdits(delta.user_section, dimension_, [&](const UserEdit& edit) {
    const bool is_deletion = edit.state == UserState::kAbsent;
    if (is_deletion || !edit.vector.empty()) next_presence_[edit.user_id] = !is_deletion;
    if (is_deletion && !WasUserPresent(edit.user_id)) ++deletion_counts_[edit.user_id];
  });
  const auto message = ParseMessage<pb::PrimaryDelta>(delta.primary_section);
  for (const pb::ExclusionEdit& edit : message.exclusion_edits()) {
    if (edit.clears() && !WasUserPresent(edit.user_id())) ++clear_counts_[edit.user_id()];
  }
}

void DeltaMerger::AddDelta(const LoadedDelta& delta) {
  VisitEdits(delta.user_section, dimension_, [&](const UserEdit& edit) {
    const auto count = deletion_counts_.find(edit.user_id);
    if (count == deletion_counts_.end()) return edit.AppendTo(user_edits_);
    CountProbe("deleted_user_edit_omitted");
    if (edit.state == UserState::kAbsent && --count->second == 0) deletion_counts_.erase(count);
  });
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
  input_bytes_ += delta.user_section.size() + delta.primary_section.size();
  if (input_bytes_ >= segment_bytes_ || message.has_window_end_ms()) CloseSegment();
}

void DeltaMerger::EndInterval() {
  SNAPKNN_CHECK(deletion_counts_.empty() && clear_counts_.empty());
  CloseSegment();
  for (const auto& [user_id, is_present] : std::exchange(next_presence_, {}))
    previous_presence_[user_id] = is_present;
}

void DeltaMerger::CloseSegment() {
  std::vector<std::string> item_deltas =
      ItemChanges::MergeChanges(std::exchange(item_changes_, {})).EncodeDeltas(SIZE_MAX);
  item_deltas.resize(1);
  PendingSegment segment;
  segment.AddSection(shard_, GetUserSection(shard_), std::exchange(user_edits_, {}));
  segment.AddSection(shard_, GetPrimarySection(shard_), item_deltas[0] + std::exchange(exclusion_edits_, {}));
  if (segment.byte_count > 0) segments_.push_back(std::move(segment));
  input_bytes_ = 0;
}

}  // namespace snapknn::engine
