#include "simulation/reference.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "base/bytes.h"
#include "protocol/label_column.h"
#include "protocol/labels.h"

namespace snapknn::simulation {
namespace {

template <typename Term>
double SumTerms(const std::vector<float>& left, const std::vector<float>& right, Term term) {
  std::array<double, 8> sums{};
  for (size_t index = 0; index < left.size(); ++index)
    sums[index % 8] += term(double{left[index]}, double{right[index]});
  return ((sums[0] + sums[4]) + (sums[2] + sums[6])) + ((sums[1] + sums[5]) + (sums[3] + sums[7]));
}

double ComputeDotProduct(const std::vector<float>& left, const std::vector<float>& right) {
  return SumTerms(left, right, std::multiplies<>());
}

}  // namespace

void Reference::ApplyWrite(const pb::WriteRequest& request) {
  const size_t row_bytes = config_.space.dimension * sizeof(float);
  const auto copy_row = [&](std::string_view rows, size_t row) {
    return CopyArray<float>(rows.substr(row * row_bytes, row_bytes));
  };
  size_t row = 0;
  for (const uint64_t id : CopyArray<uint64_t>(request.item_ids())) {
    Item& item = items_[id] = {.vector = copy_row(request.item_vectors(), row)};
    item.labels = GetItemLabels(request).GetRow(row);
    if (request.has_expire_times()) {
      item.expire_time_ms = LoadValue<int64_t>(request.expire_times(), row);
    } else if (config_.window.count() == 0) {
      item.expire_time_ms = kNeverExpires;
    }
    ++row;
  }
  row = 0;
  for (const uint64_t id : CopyArray<uint64_t>(request.user_ids()))
    users_[id].vector = copy_row(request.user_vectors(), row++);
  for (const uint64_t id : CopyArray<uint64_t>(request.expired_item_ids())) items_.erase(id);
  for (const uint64_t id : CopyArray<uint64_t>(request.deleted_user_ids())) users_.erase(id);
  row = 0;
  for (const uint64_t id : CopyArray<uint64_t>(request.updated_item_ids())) {
    if (const auto item = items_.find(id); item != items_.end())
      item->second = {copy_row(request.updated_item_vectors(), row), item->second.expire_time_ms, false,
                      item->second.labels};
    ++row;
  }
  row = 0;
  for (const uint64_t id : CopyArray<uint64_t>(request.relabeled_item_ids())) {
    if (const auto item = items_.find(id); item != items_.end()) {
      item->second.labels = GetRelabeledLabels(request).GetRow(row);
      item->second.is_in_snapshot = false;
    }
    ++row;
  }
  row = 0;
  for (const uint64_t id : CopyArray<uint64_t>(request.filtered_user_ids())) {
    if (users_.contains(id)) users_[id].filter = GetUserFilters(request).GetRow(row);
    ++row;
  }
  row = 0;
  for (const uint64_t user_id : CopyArray<uint64_t>(request.excluded_user_ids()))
    ExcludeItem(user_id, LoadValue<uint64_t>(request.excluded_item_ids(), row++));
  if (request.has_source()) offsets_[request.source().name()] = request.source().next_offset();
}

void Reference::ExcludeItem(uint64_t user_id, uint64_t item_id) {
  if (!users_.contains(user_id)) return;
  std::vector<uint64_t>& excluded_ids = users_[user_id].excluded_ids;
  std::erase(excluded_ids, item_id);
  excluded_ids.push_back(item_id);
  if (excluded_ids.size() > config_.exclusion_limit) excluded_ids.erase(excluded_ids.begin());
}

Reference::ItemChanges Reference::ApplyCutoff(int64_t cutoff_time_ms, int64_t window_start_ms) {
  ItemChanges changes;
  for (auto entry = items_.begin(); entry != items_.end();) {
    Item& item = entry->second;
    if (!item.expire_time_ms) item.expire_time_ms = window_start_ms + config_.window.count();
    if (item.expire_time_ms != kNeverExpires && item.expire_time_ms <= cutoff_time_ms) {
      entry = items_.erase(entry);
      continue;
    }
    changes.inserted_count += !std::exchange(item.is_in_snapshot, true);
    ++entry;
  }
  changes.removed_count = snapshot_item_count_ + changes.inserted_count - items_.size();
  snapshot_item_count_ = items_.size();
  return changes;
}

double Reference::ComputeScore(const std::vector<float>& user, const std::vector<float>& item) const {
  if (config_.space.metric == Metric::kL2)
    return SumTerms(user, item, [](double left, double right) { return (left - right) * (left - right); });
  const double dot_product = ComputeDotProduct(user, item);
  if (config_.space.metric == Metric::kInnerProduct) return dot_product;
  return dot_product / (std::sqrt(ComputeDotProduct(user, user)) * std::sqrt(ComputeDotProduct(item, item)));
}

NeighborList Reference::ComputeList(const Query& query) const {
  const double sign = config_.space.metric == Metric::kL2 ? 1 : -1;
  std::vector<std::pair<double, uint64_t>> keys;
  keys.reserve(items_.size());
  const std::set<uint64_t> excluded_ids(query.excluded_ids.begin(), query.excluded_ids.end());
  for (const auto& [id, item] : items_) {
    if (!std::ranges::all_of(query.filters,
                             [&](std::string_view filter) { return PassesFilter(item.labels, filter); }))
      continue;
    const std::pair key(sign * ComputeScore(query.vector, item.vector), id);
    const bool is_after = !query.after || key > std::pair(sign * query.after->first, query.after->second);
    if (is_after && !excluded_ids.contains(id)) keys.push_back(key);
  }
  const size_t count = std::min(query.count, keys.size());
  std::partial_sort(keys.begin(), keys.begin() + count, keys.end());
  keys.resize(count);
  NeighborList list;
  for (const auto& [key, id] : keys) {
    list.ids.push_back(id);
    list.scores.push_back(sign * key);
  }
  return list;
}

}  // namespace snapknn::simulation
