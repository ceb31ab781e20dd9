#include "engine/history/checkpoint_reader.h"

#include <numeric>

namespace snapknn::engine {

CheckpointReader::CheckpointReader(Shard& shard, uint64_t round)
    : shard_(shard),
      round_(round),
      slot_count_(shard.users->GetUsers().size()),
      item_rows_(shard.items->FindRows([](const ItemShard::Item& item) { return item.is_live; })),
      exclusions_(shard.exclusions->ListVersions()) {
  SNAPKNN_CHECK(!std::exchange(shard.has_checkpoint_reader, true));
  item_states_.reserve(item_rows_.size());
  for (const row_store::RowId row : item_rows_) item_states_.push_back(shard.items->GetItem(row).GetState());
}

bool CheckpointReader::IsFinished() const {
  return next_slot_ == slot_count_ && next_item_ == item_rows_.size() && exclusions_.empty();
}

std::string CheckpointReader::ReadItems(size_t max_bytes) {
  size_t count = 0;
  for (size_t byte_count = 0; next_item_ + count < item_rows_.size() && byte_count <= max_bytes; ++count) {
    byte_count += GetStoredItemBytes(shard_.items->GetDimension()) +
                  shard_.items->GetLabels(item_rows_[next_item_ + count]).GetBytes().size();
  }
  if (count == 0) return {};
  ItemChanges changes;
  changes.inserted.vectors = shard_.items->ReadVectors(std::span(item_rows_).subspan(next_item_, count));
  for (const size_t end = next_item_ + count; next_item_ < end; ++next_item_) {
    changes.inserted.AddRow(shard_.items->GetItem(item_rows_[next_item_]).id, {}, item_states_[next_item_]);
    changes.inserted.SetLastTag(shard_.items->GetLabels(item_rows_[next_item_]));
  }
  return std::move(changes.EncodeDeltas(max_bytes).at(0));
}

PendingSegment CheckpointReader::ReadSegment(size_t segment_bytes) {
  // The disk reads of one batch overlap. A batch of typical users fills a quarter of the segment at most.
  const size_t batch_size = std::clamp<size_t>(segment_bytes / 8192, 1, 1024);
  std::string user_section;
  while (next_slot_ < slot_count_ && user_section.size() < segment_bytes) {
    std::vector<Slot> slots;
    for (size_t filter_bytes = 0;
         next_slot_ < slot_count_ && slots.size() < batch_size && filter_bytes <= segment_bytes / 4;
         ++next_slot_) {
      slots.push_back(next_slot_);
      filter_bytes += shard_.users->GetFilter(next_slot_, round_).GetBytes().size();
    }
    shard_.users->EncodeUsers(slots, round_, user_section);
  }
  const size_t remaining_bytes = segment_bytes - std::min(segment_bytes, user_section.size());
  std::string primary_section = ReadItems(remaining_bytes);
  for (; !exclusions_.empty() && primary_section.size() < remaining_bytes; exclusions_.pop_back()) {
    const ExclusionShard::Version version = exclusions_.back();
    primary_section +=
        ExclusionShard::EncodeEdit(version.user_id, false, shard_.exclusions->ReadIds(version));
  }
  PendingSegment segment;
  segment.AddSection(shard_.index, GetUserSection(shard_.index), std::move(user_section));
  segment.AddSection(shard_.index, GetPrimarySection(shard_.index), std::move(primary_section));
  return segment;
}

}  // namespace snapknn::engine
