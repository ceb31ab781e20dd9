#include "engine/shard/list_patch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace snapknn::engine {
namespace {

// A patch with only a header and a full log fills a row of the smallest size class.
constexpr size_t kMaxPatchLogBytes = 122;
constexpr size_t kMaxLoggedRemovalCount = 15;

// The ID of a patch has its size class above this many bits, so that it takes only 4 bytes per user.
constexpr int kPatchRowBits = 27;

SizedRow DecodePatchId(row_store::RowId id) {
  return {id & ((1U << kPatchRowBits) - 1), static_cast<uint8_t>(id >> kPatchRowBits)};
}

std::string_view TakePatchBytes(std::string_view& bytes, size_t size) {
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

// The arrays of an overlay that is being built.
struct Overlay {
  void AddEntry(size_t index, Neighbor entry) {
    indices.push_back(index);
    entries.push_back(entry);
  }

  absl::InlinedVector<uint16_t, 64> indices;
  absl::InlinedVector<Neighbor, 64> entries;
};

// Writes `overlay` after the additions of `edit`, which join it if the edit names their indices.
void AddToOverlay(const Overlay& overlay, const UserEdit& edit, Overlay& result) {
  size_t added_count = 0;
  const auto add_entries_before = [&](const Neighbor* end) {
    for (; added_count < edit.GetAddedCount(); ++added_count) {
      const auto entry = LoadValue<Neighbor>(edit.added_entries, added_count);
      if (end != nullptr && entry > *end) break;
      if (!edit.added_indices.empty())
        result.AddEntry(LoadValue<uint16_t>(edit.added_indices, added_count), entry);
    }
  };
  for (size_t rank = 0; rank < overlay.entries.size(); ++rank) {
    add_entries_before(&overlay.entries[rank]);
    result.AddEntry(overlay.indices[rank] + added_count, overlay.entries[rank]);
  }
  add_entries_before(nullptr);
}

}  // namespace

ListPatch::ListPatch(const std::byte* row) {
  const char* input = reinterpret_cast<const char*>(row);
  const auto take_bytes = [&](size_t size) {
    return std::string_view(std::exchange(input, input + size), size);
  };
  header_ = LoadValue<Header>(take_bytes(sizeof(Header)));
  log_ = take_bytes(header_.log_bytes);
  hot_bound_ = take_bytes(header_.hot_bound_bytes);
  overlay_indices_ = take_bytes(header_.overlay_size * sizeof(uint16_t));
  overlay_entries_ = take_bytes(header_.overlay_size * sizeof(Neighbor));
}

bool ListPatch::EncodeEdit(const UserEdit& edit, std::string& row) const {
  // A removal drops an entry of the overlay, or else goes to the log, whose indices skip the overlay.
  Overlay kept;
  absl::InlinedVector<uint16_t, kMaxLoggedRemovalCount> logged_indices;
  size_t removed_count = 0;
  const auto get_removed_index = [&]() -> size_t {
    return removed_count < edit.GetRemovedCount() ? LoadValue<uint16_t>(edit.removed_indices, removed_count)
                                                  : SIZE_MAX;
  };
  for (size_t rank = 0; rank <= header_.overlay_size; ++rank) {
    const size_t index = rank < header_.overlay_size ? LoadValue<uint16_t>(overlay_indices_, rank) : SIZE_MAX;
    for (; get_removed_index() < index; ++removed_count) logged_indices.push_back(get_removed_index() - rank);
    if (rank == header_.overlay_size) break;
    if (get_removed_index() == index) {
      ++removed_count;
    } else {
      kept.AddEntry(index - removed_count, LoadValue<Neighbor>(overlay_entries_, rank));
    }
  }
  const std::string_view logged_entries = edit.added_indices.empty() ? edit.added_entries : "";
  const size_t logged_bytes = ViewBytes(logged_indices).size() + logged_entries.size();
  const size_t log_bytes = log_.size() + logged_bytes + (logged_bytes > 0 ? 1 : 0);
  if (logged_indices.size() > kMaxLoggedRemovalCount || log_bytes > kMaxPatchLogBytes) return false;

  std::string_view indices = edit.added_indices;
  std::string_view entries = indices.empty() ? "" : edit.added_entries;
  Overlay overlay;
  if (!kept.entries.empty()) {
    AddToOverlay(kept, edit, overlay);
    indices = ViewBytes(overlay.indices);
    entries = ViewBytes(overlay.entries);
  }
  const std::string_view hot_bound = edit.hot_bound.empty() ? hot_bound_ : edit.hot_bound;
  row.clear();
  AppendValue(row, Header{header_.base_size, static_cast<uint16_t>(entries.size() / sizeof(Neighbor)),
                          static_cast<uint8_t>(log_bytes), static_cast<uint8_t>(hot_bound.size())});
  row += log_;
  if (logged_bytes > 0)
    row += static_cast<char>(logged_entries.size() / sizeof(Neighbor) << 4 | logged_indices.size());
  for (const std::string_view part : {ViewBytes(logged_indices), logged_entries, hot_bound, indices, entries})
    row += part;
  return true;
}

ListView ListPatch::ApplyEdits(std::span<const std::byte> base_row, std::vector<std::byte>& buffer) const {
  const ListView base(base_row, header_.base_size);
  buffer.resize(GetListBytes(header_.base_size + log_.size() / sizeof(Neighbor) + header_.overlay_size));
  ListEditor list(buffer, 0);
  list.SetBounds(base.GetBall(), hot_bound_.empty() ? base.GetHotBound() : LoadValue<Neighbor>(hot_bound_));
  list.CopyEntries(base, {});
  for (std::string_view edits = log_; !edits.empty();) {
    const auto counts = static_cast<uint8_t>(TakePatchBytes(edits, 1)[0]);
    list.RemoveEntries(TakePatchBytes(edits, (counts & 15) * sizeof(uint16_t)));
    list.AddEntries(TakePatchBytes(edits, (counts >> 4) * sizeof(Neighbor)));
  }
  list.InsertEntries(overlay_entries_, overlay_indices_);
  return list;
}

PatchStore::PatchStore(row_store::RowCache& cache, std::atomic<bool>* loss_flag)
    : small_rows_(cache, loss_flag), large_rows_(cache, loss_flag) {
  small_rows_.SetPriority(row_store::Priority::kHigh);
}

row_store::RowId PatchStore::AddRow(std::string& row) {
  // The last size class would include kNoRow.
  constexpr SizedRow kLargestRow{.size_class = (row_store::kNoRow >> kPatchRowBits) - 1};
  if (row.size() > kLargestRow.GetBytes()) return row_store::kNoRow;
  row.resize(SizeClassStore::RoundUpSize(row.size()));
  SizeClassStore& store = row.size() == SizeClassStore::RoundUpSize(1) ? small_rows_ : large_rows_;
  const SizedRow stored = store.AddRow(std::as_bytes(std::span(row)));
  if (stored.id >> kPatchRowBits == 0)
    return row_store::RowId{stored.size_class} << kPatchRowBits | stored.id;
  store.FreeRow(stored);
  return row_store::kNoRow;
}

void PatchStore::FreeRow(row_store::RowId id) {
  const SizedRow row = DecodePatchId(id);
  GetClassStore(row).FreeRow(row);
}

row_store::RowReference PatchStore::ReadRow(row_store::RowId id) const {
  const SizedRow row = DecodePatchId(id);
  return GetRowStore(row).ReadRow(row.id);
}

std::optional<row_store::RowReference> PatchStore::ReadRowIfResident(row_store::RowId id) const {
  const SizedRow row = DecodePatchId(id);
  return GetRowStore(row).ReadRowIfResident(row.id);
}

void PatchStore::PrefetchRow(row_store::RowId id) const {
  const SizedRow row = DecodePatchId(id);
  GetRowStore(row).PrefetchRow(row.id);
}

void PatchStore::PrefetchSpilledRows(std::span<const row_store::RowId> ids) const {
  std::vector<SizedRow> small_rows;
  std::vector<SizedRow> large_rows;
  for (const row_store::RowId id : ids) {
    if (id == row_store::kNoRow) continue;
    const SizedRow row = DecodePatchId(id);
    (row.size_class == 1 ? small_rows : large_rows).push_back(row);
  }
  small_rows_.PrefetchSpilledRows(small_rows);
  large_rows_.PrefetchSpilledRows(large_rows);
}

}  // namespace snapknn::engine
