#include "tools/benchmarking/change.h"

namespace snapknn::benchmarking {
namespace {

template <typename Function>
void VisitFields(Change& target, const Change& source, Function visit) {
  visit(target.inserts, source.inserts);
  visit(target.expired_item_ids, source.expired_item_ids);
  visit(target.user_updates, source.user_updates);
  visit(target.timed_out_item_ids, source.timed_out_item_ids);
}

}  // namespace

Change SliceChange(const Change& change, size_t part_index, size_t part_count) {
  Change part;
  VisitFields(part, change, [&](auto& target, const auto& source) {
    target.assign(source.begin() + source.size() * part_index / part_count,
                  source.begin() + source.size() * (part_index + 1) / part_count);
  });
  return part;
}

void AppendChange(Change& change, const Change& addition) {
  VisitFields(change, addition, [](auto& target, const auto& source) {
    target.insert(target.end(), source.begin(), source.end());
  });
}

}  // namespace snapknn::benchmarking
