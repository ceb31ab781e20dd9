#include "tools/benchmarking/change_generator.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace snapknn::benchmarking {
namespace {

constexpr double kExpiringTopicCount = 4;

}  // namespace

ChangeGenerator::ChangeGenerator(Dataset& dataset, const BenchOptions& options, const WorkloadSize& size,
                                 int64_t start_time_ms)
    : dataset_(dataset),
      uses_expire_times_(options.uses_expire_times),
      start_time_ms_(start_time_ms),
      next_row_(size.item_count),
      user_versions_(size.user_count),
      next_user_id_(size.user_count) {}

ItemInsert ChangeGenerator::CreateInsert(uint64_t row) const {
  return {row, uses_expire_times_ ? start_time_ms_ + static_cast<int64_t>(row) + 1 : -1};
}

Change ChangeGenerator::SlideWindow(uint64_t insert_count, uint64_t expiry_count,
                                    uint64_t user_update_count) {
  Change change;
  std::vector<uint64_t>& removed_ids =
      uses_expire_times_ ? change.timed_out_item_ids : change.expired_item_ids;
  for (; removed_ids.size() < expiry_count && oldest_row_ < next_row_; ++oldest_row_) {
    if (expired_rows_.erase(oldest_row_) == 0) removed_ids.push_back(oldest_row_);
  }
  std::erase_if(viral_items_, [&](const ItemInsert& item) {
    const bool is_expired = item.expire_time_ms >= 0 && item.expire_time_ms <= GetTime();
    if (is_expired) change.timed_out_item_ids.push_back(item.item_id);
    return is_expired;
  });
  while (change.inserts.size() < insert_count) change.inserts.push_back(CreateInsert(next_row_++));
  while (change.user_updates.size() < user_update_count) {
    const uint64_t user_id = GetScatteredUser(user_update_count_++, user_versions_.size());
    ++user_versions_[user_id].number;
    change.user_updates.push_back({user_id, user_versions_[user_id]});
  }
  return change;
}

Change ChangeGenerator::ExpireTopics(uint64_t expiry_count) {
  std::map<uint32_t, std::vector<uint64_t>> rows_by_topic;
  for (uint64_t row = oldest_row_; row < next_row_; ++row) {
    if (!expired_rows_.contains(row))
      rows_by_topic[dataset_.GetStormSource().GetItemTopic(row)].push_back(row);
  }
  std::vector<std::span<const uint64_t>> topics;
  topics.reserve(rows_by_topic.size());
  for (const auto& [topic, rows] : rows_by_topic) topics.emplace_back(rows);
  const double ideal_size = 2 * static_cast<double>(expiry_count) / kExpiringTopicCount;
  std::ranges::sort(topics, {}, [ideal_size](std::span<const uint64_t> rows) {
    return std::pair(std::abs(std::log(static_cast<double>(rows.size()) / ideal_size)), rows.front());
  });

  Change change;
  std::vector<uint64_t>& expired_ids = change.expired_item_ids;
  for (const std::span<const uint64_t> rows : topics) {
    const size_t count = std::min((rows.size() + 1) / 2, expiry_count - expired_ids.size());
    expired_ids.insert(expired_ids.end(), rows.begin(), rows.begin() + count);
  }
  expired_rows_.insert(expired_ids.begin(), expired_ids.end());
  return change;
}

Change ChangeGenerator::InsertViralItems(uint64_t count, uint64_t id_prefix,
                                         std::optional<int64_t> lifetime_ms) {
  const int64_t expire_time_ms =
      lifetime_ms ? GetTime() + *lifetime_ms : CreateInsert(next_row_).expire_time_ms;
  Change change;
  while (change.inserts.size() < count)
    change.inserts.push_back({id_prefix | next_viral_row_++, expire_time_ms});
  viral_items_.insert(viral_items_.end(), change.inserts.begin(), change.inserts.end());
  return change;
}

Change ChangeGenerator::ExpireNewestViralItems(uint64_t remaining_count) {
  Change change;
  for (; viral_items_.size() > remaining_count; viral_items_.pop_back()) {
    change.expired_item_ids.push_back(viral_items_.back().item_id);
  }
  return change;
}

Change ChangeGenerator::ExpireOldestViralItems(uint64_t remaining_count) {
  Change change;
  for (; viral_items_.size() > remaining_count; viral_items_.pop_front()) {
    change.expired_item_ids.push_back(viral_items_.front().item_id);
  }
  return change;
}

Change ChangeGenerator::SetUserKind(UserKind kind, absl::FunctionRef<bool(uint64_t)> is_selected) {
  Change change;
  for (uint64_t user_id = 0; user_id < user_versions_.size(); ++user_id) {
    UserVersion& version = user_versions_[user_id];
    if (is_selected(user_id) == (version.kind == kind)) continue;
    version.kind = version.kind == kind ? UserKind::kOrdinary : kind;
    change.user_updates.push_back({user_id, version});
  }
  return change;
}

Change ChangeGenerator::UpdateUsers(absl::FunctionRef<bool(uint64_t)> is_selected) {
  Change change;
  for (uint64_t user_id = 0; user_id < user_versions_.size(); ++user_id) {
    if (!is_selected(user_id)) continue;
    ++user_versions_[user_id].number;
    change.user_updates.push_back(GetUser(user_id));
  }
  return change;
}

Change ChangeGenerator::RewriteUsers() const {
  Change change;
  for (uint64_t user_id = 0; user_id < user_versions_.size(); ++user_id)
    change.user_updates.push_back(GetUser(user_id));
  return change;
}

Change ChangeGenerator::AddUsers(uint64_t count, UserKind kind) {
  Change change;
  for (; change.user_updates.size() < count; ++next_user_id_) {
    change.user_updates.push_back({next_user_id_, {.kind = kind}});
    added_user_ids_.push_back(next_user_id_);
  }
  return change;
}

Change ChangeGenerator::DeleteAddedUsers() {
  return {.deleted_user_ids = std::exchange(added_user_ids_, {})};
}

}  // namespace snapknn::benchmarking
