#include "engine/item_shard.h"

#include <algorithm>

#include "base/error.h"
#include "protocol/records.h"

namespace snapknn::engine {
namespace {

constexpr char kIsHot = 1;
constexpr char kIsPublished = 2;
constexpr size_t kBlockSize = 64;

// Removals precede insertions and the window starts last, as within one delta.
std::vector<std::string> EncodeRows(std::span<const uint64_t> removed_ids, const Rows<ItemState>& inserted,
                                    std::optional<int64_t> window_end_ms, size_t delta_bytes) {
  const size_t dimension = inserted.IsEmpty() ? 0 : inserted.GetVector(0).size();
  const size_t row_bytes = dimension * sizeof(float) + sizeof(uint64_t) + sizeof(int64_t) + 1;
  std::vector<std::string> deltas;
  for (size_t row = 0; !removed_ids.empty() || row < inserted.GetSize() || window_end_ms;) {
    pb::ItemDelta delta;
    const size_t removed_count = std::min(removed_ids.size(), delta_bytes / sizeof(uint64_t) + 1);
    delta.mutable_removed_ids()->assign(ViewBytes(removed_ids.first(removed_count)));
    removed_ids = removed_ids.subspan(removed_count);
    if (delta.removed_ids().size() <= delta_bytes) {
      const size_t count =
          std::min(inserted.GetSize() - row, (delta_bytes - delta.removed_ids().size()) / row_bytes + 1);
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
    if (removed_ids.empty() && row == inserted.GetSize() && window_end_ms)
      delta.set_window_end_ms(*std::exchange(window_end_ms, std::nullopt));
    deltas.push_back(delta.SerializeAsString());
  }
  return deltas;
}

}  // namespace

std::vector<std::string> ItemChanges::EncodeDeltas(size_t delta_bytes) const {
  return EncodeRows(removed_ids, inserted, window_end_ms, delta_bytes);
}

ItemChanges ItemChanges::DecodeDelta(std::string_view bytes) {
  const auto delta = ParseMessage<pb::ItemDelta>(bytes);
  ItemChanges changes{CopyArray<uint64_t>(delta.removed_ids()),
                      {CopyArray<uint64_t>(delta.ids()), CopyArray<float>(delta.vectors())}};
  for (size_t row = 0; row < delta.flags().size(); ++row) {
    const char flags = delta.flags()[row];
    changes.inserted.attributes.push_back(
        {LoadValue<int64_t>(delta.expire_times(), row), (flags & kIsHot) != 0, (flags & kIsPublished) != 0});
  }
  if (delta.has_window_end_ms()) changes.window_end_ms = delta.window_end_ms();
  return changes;
}

const ItemState* ItemShard::FindItem(uint64_t id) const {
  const auto found = row_indices_.find(id);
  return found == row_indices_.end() ? nullptr : &items_.attributes[found->second];
}

// The negative expire times, which never expire, convert to the largest values.
void ItemShard::LowerBlockTime(size_t row) {
  if (row / kBlockSize == block_times_.size()) block_times_.push_back(UINT64_MAX);
  uint64_t& block_time = block_times_[row / kBlockSize];
  block_time = std::min<uint64_t>(block_time, items_.attributes[row].expire_time_ms);
}

std::vector<uint64_t> ItemShard::FindExpiredItems(int64_t cutoff_time_ms) {
  std::vector<uint64_t> ids;
  for (size_t block = 0; block < block_times_.size(); ++block) {
    if (!IsExpired(static_cast<int64_t>(block_times_[block]), cutoff_time_ms)) continue;
    block_times_[block] = UINT64_MAX;
    for (size_t row = block * kBlockSize; row < std::min((block + 1) * kBlockSize, items_.GetSize()); ++row) {
      LowerBlockTime(row);
      if (IsExpired(items_.attributes[row].expire_time_ms, cutoff_time_ms)) ids.push_back(items_.ids[row]);
    }
  }
  return ids;
}

pb::InspectReply ItemShard::InspectItem(uint64_t id) const {
  const std::lock_guard lock(mutex_);
  pb::InspectReply reply;
  if (const ItemState* state = FindItem(id)) {
    reply.set_is_present(true);
    reply.mutable_vector()->assign(ViewBytes(items_.GetVector(row_indices_.at(id))));
    reply.set_is_hot(state->is_hot);
    if (state->expire_time_ms != kWindowNotStarted) reply.set_expire_time_ms(state->expire_time_ms);
  }
  return reply;
}

void ItemShard::RemoveItem(uint64_t id) {
  const auto found = row_indices_.find(id);
  SNAPKNN_CHECK(found != row_indices_.end());
  const size_t row = found->second;
  const size_t last_row = items_.GetSize() - 1;
  const std::span<const float> last_vector = items_.GetVector(last_row);
  row_indices_.erase(found);
  hot_count_ -= items_.attributes[row].is_hot;
  unpublished_count_ -= !items_.attributes[row].is_published;
  if (row != last_row) {
    items_.ids[row] = items_.ids[last_row];
    items_.attributes[row] = items_.attributes[last_row];
    std::ranges::copy(last_vector, &items_.vectors[row * last_vector.size()]);
    row_indices_[items_.ids[row]] = row;
    LowerBlockTime(row);
  }
  items_.ids.pop_back();
  items_.attributes.pop_back();
  items_.vectors.resize(last_row * last_vector.size());
}

void ItemShard::ApplyChanges(const ItemChanges& changes) {
  const std::lock_guard lock(mutex_);
  for (const uint64_t id : changes.removed_ids) RemoveItem(id);
  for (size_t row = 0; row < changes.inserted.GetSize(); ++row) {
    SNAPKNN_CHECK(row_indices_.emplace(changes.inserted.ids[row], items_.GetSize()).second);
    items_.CopyRow(changes.inserted, row);
    LowerBlockTime(items_.GetSize() - 1);
    hot_count_ += changes.inserted.attributes[row].is_hot;
    unpublished_count_ += !changes.inserted.attributes[row].is_published;
  }
  if (!changes.window_end_ms) return;
  // New items are appended, so a scan from the end usually finds them all early.
  for (size_t row = items_.GetSize(); unpublished_count_ > 0;) {
    ItemState& state = items_.attributes[--row];
    if (state.is_published) continue;
    if (state.expire_time_ms == kWindowNotStarted) state.expire_time_ms = *changes.window_end_ms;
    LowerBlockTime(row);
    state.is_published = true;
    --unpublished_count_;
  }
}

std::vector<std::string> ItemShard::CreateCheckpoint(size_t delta_bytes) const {
  return EncodeRows({}, items_, std::nullopt, delta_bytes);
}

}  // namespace snapknn::engine
