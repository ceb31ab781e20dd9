#include "engine/shard/item_changes.h"

#include <absl/container/btree_set.h>

#include <utility>

#include "base/bytes.h"
#include "protocol/label_column.h"

namespace snapknn::engine {
namespace {

constexpr char kIsHot = 1;
constexpr char kIsPublished = 2;

}  // namespace

void ItemChanges::AddChanges(const ItemChanges& other) {
  removed_ids.insert(removed_ids.end(), other.removed_ids.begin(), other.removed_ids.end());
  inserted.CopyRows(other.inserted.GetSpan());
}

ItemChanges ItemChanges::MergeChanges(std::span<const ItemChanges> sequence) {
  ItemChanges merged;
  // The changes are visited newest first, so that a removal cancels the insertion before it.
  absl::btree_set<uint64_t> removed_ids;
  for (auto changes = sequence.rbegin(); changes != sequence.rend(); ++changes) {
    for (size_t row = 0; row < changes->inserted.GetSize(); ++row) {
      if (removed_ids.erase(changes->inserted.ids[row]) == 0)
        merged.inserted.CopyRow(changes->inserted.GetSpan(), row);
    }
    removed_ids.insert(changes->removed_ids.begin(), changes->removed_ids.end());
    if (changes->window_end_ms) merged.window_end_ms = changes->window_end_ms;
  }
  merged.removed_ids.assign(removed_ids.begin(), removed_ids.end());
  return merged;
}

// Removals precede insertions and the window starts last, as within one delta.
std::vector<std::string> ItemChanges::EncodeDeltas(size_t delta_bytes) const {
  const size_t dimension = inserted.IsEmpty() ? 0 : inserted.GetVector(0).size();
  const size_t row_bytes = GetStoredItemBytes(dimension);
  std::span<const uint64_t> remaining_ids = removed_ids;
  std::vector<std::string> deltas;
  bool is_complete = removed_ids.empty() && inserted.IsEmpty() && !window_end_ms;
  for (size_t row = 0; !is_complete;) {
    pb::PrimaryDelta delta;
    const size_t removed_count = std::min(remaining_ids.size(), delta_bytes / sizeof(uint64_t) + 1);
    delta.mutable_removed_ids()->assign(ViewBytes(remaining_ids.first(removed_count)));
    remaining_ids = remaining_ids.subspan(removed_count);
    if (delta.removed_ids().size() <= delta_bytes) {
      size_t count = 0;
      for (size_t byte_count = delta.removed_ids().size();
           row + count < inserted.GetSize() && byte_count <= delta_bytes; ++count) {
        const std::string_view labels = inserted.GetTag(row + count).GetBytes();
        if (!inserted.tags.empty())
          SetColumnRow(*delta.mutable_label_ends(), *delta.mutable_labels(), count, labels);
        byte_count += row_bytes + labels.size();
      }
      delta.mutable_ids()->assign(ViewBytes(std::span(inserted.ids).subspan(row, count)));
      delta.mutable_vectors()->assign(
          ViewBytes(std::span(inserted.vectors).subspan(row * dimension, count * dimension)));
      for (const ItemState& state : std::span(inserted.attributes).subspan(row, count)) {
        AppendValue(*delta.mutable_expire_times(), state.expire_time_ms);
        delta.mutable_flags()->push_back((state.is_hot ? kIsHot : 0) |
                                         (state.is_published ? kIsPublished : 0));
      }
      row += count;
    }
    is_complete = remaining_ids.empty() && row == inserted.GetSize();
    if (is_complete && window_end_ms) delta.set_window_end_ms(*window_end_ms);
    deltas.push_back(delta.SerializeAsString());
  }
  return deltas;
}

ItemChanges ItemChanges::DecodeDelta(const pb::PrimaryDelta& delta) {
  ItemChanges changes{CopyArray<uint64_t>(delta.removed_ids()),
                      {CopyArray<uint64_t>(delta.ids()), CopyArray<float>(delta.vectors())}};
  for (size_t row = 0; row < delta.flags().size(); ++row) {
    const char flags = delta.flags()[row];
    changes.inserted.attributes.push_back(
        {LoadValue<int64_t>(delta.expire_times(), row), (flags & kIsHot) != 0, (flags & kIsPublished) != 0});
  }
  const LabelColumn labels{delta.label_ends(), delta.labels()};
  for (size_t row = 0; row < labels.GetRowCount(); ++row)
    changes.inserted.tags.emplace_back(labels.GetRow(row));
  if (delta.has_window_end_ms()) changes.window_end_ms = delta.window_end_ms();
  return changes;
}

}  // namespace snapknn::engine
