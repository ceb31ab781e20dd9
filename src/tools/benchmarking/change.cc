#include "tools/benchmarking/change.h"

namespace snapknn::benchmarking {
namespace {

// Calls `visit` once per field, with that field of each of the `changes`.
template <typename Function, typename... Changes>
void VisitFields(Function visit, Changes&... changes) {
  visit(changes.inserts...);
  visit(changes.expired_item_ids...);
  visit(changes.user_updates...);
  visit(changes.deleted_user_ids...);
  visit(changes.exclusions...);
  visit(changes.timed_out_item_ids...);
}

}  // namespace

Change SliceChange(const Change& change, size_t part_index, size_t part_count) {
  Change part;
  const auto copy_part = [&](auto& target, const auto& source) {
    target.assign(source.begin() + source.size() * part_index / part_count,
                  source.begin() + source.size() * (part_index + 1) / part_count);
  };
  VisitFields(copy_part, part, change);
  return part;
}

void AppendChange(Change& change, const Change& addition) {
  const auto append_rows = [](auto& target, const auto& source) {
    target.insert(target.end(), source.begin(), source.end());
  };
  VisitFields(append_rows, change, addition);
}

size_t CountRows(const Change& change) {
  size_t row_count = 0;
  VisitFields([&row_count](const auto& rows) { row_count += rows.size(); }, change);
  return row_count;
}

}  // namespace snapknn::benchmarking
