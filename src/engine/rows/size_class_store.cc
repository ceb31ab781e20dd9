#include "engine/rows/size_class_store.h"

#include <map>
#include <vector>

namespace snapknn::engine {
namespace {

SizedRow ChooseSizeClass(size_t byte_count) {
  SizedRow row{.size_class = static_cast<uint8_t>(std::min<size_t>(byte_count / 128, 16))};
  while (row.GetBytes() < byte_count) ++row.size_class;
  return row;
}

}  // namespace

size_t SizeClassStore::RoundUpSize(size_t byte_count) { return ChooseSizeClass(byte_count).GetBytes(); }

SizedRow SizeClassStore::AddRow(std::span<const std::byte> bytes) {
  SizedRow row = ChooseSizeClass(bytes.size());
  std::unique_ptr<row_store::RowStore>& rows = stores_.at(row.size_class);
  if (!rows)
    rows = std::make_unique<row_store::RowStore>(cache_, bytes.size(),
                                                 row_store::RowStoreOptions{.priority = priority_,
                                                                            .erases_freed_rows = true,
                                                                            .keeps_ids_dense = false,
                                                                            .loss_flag = loss_flag_});
  row.id = rows->AddRow(bytes);
  return row;
}

void SizeClassStore::FreeRow(SizedRow row) {
  if (row.IsAllocated()) GetStore(row).FreeRow(row.id);
}

void SizeClassStore::PrefetchSpilledRows(std::span<const SizedRow> rows) const {
  std::map<uint8_t, std::vector<row_store::RowId>> ids_by_class;
  for (const SizedRow row : rows) {
    if (row.IsAllocated() && !GetStore(row).IsResident(row.id))
      ids_by_class[row.size_class].push_back(row_store::RowId{row.id});
  }
  for (const auto& [size_class, ids] : ids_by_class) stores_[size_class]->PrefetchSpilledRows(ids);
}

void SizeClassStore::SetPriority(row_store::Priority priority) {
  if (std::exchange(priority_, priority) == priority) return;
  for (const auto& rows : stores_) {
    if (rows) rows->SetPriority(priority);
  }
}

}  // namespace snapknn::engine
