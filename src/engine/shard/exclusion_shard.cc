#include "engine/shard/exclusion_shard.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>

#include "base/bytes.h"

namespace snapknn::engine {

ExclusionShard::Version ExclusionShard::GetPublishedVersion(uint64_t user_id) const {
  for (const auto* versions : {&published_versions_, &committed_versions_}) {
    if (const auto found = versions->find(user_id); found != versions->end()) return found->second;
  }
  return GetVersion(user_id);
}

std::vector<std::pair<uint64_t, ExclusionShard::Version>> ExclusionShard::ListVersions() const {
  std::vector<std::pair<uint64_t, Version>> versions(versions_.begin(), versions_.end());
  std::ranges::sort(versions, {}, &std::pair<uint64_t, Version>::first);
  return versions;
}

std::vector<uint64_t> ExclusionShard::ReadIds(Version version) const {
  if (version.id_count == 0) return {};
  const row_store::RowReference row = rows_.GetStore(version.row).ReadRow(version.row.id);
  return {row.GetData<uint64_t>(), row.GetData<uint64_t>() + version.id_count};
}

std::vector<uint64_t> ExclusionShard::ReadSortedIds(uint64_t user_id) const {
  std::vector<uint64_t> ids = ReadIds(GetVersion(user_id));
  std::ranges::sort(ids);
  return ids;
}

void ExclusionShard::SetVersion(uint64_t user_id, Version version) {
  const uint32_t old_count = GetVersion(user_id).id_count;
  exclusion_count_ += uint64_t{version.id_count} - old_count;
  if (old_count > 0) --user_counts_by_log2_[std::bit_width(old_count) - 1];
  if (version.id_count > 0) ++user_counts_by_log2_[std::bit_width(version.id_count) - 1];
  if (version.id_count == 0) {
    versions_.erase(user_id);
  } else {
    versions_[user_id] = version;
  }
}

ExclusionShard::Difference ExclusionShard::ApplyEdit(uint64_t user_id, bool clears,
                                                     std::span<const uint64_t> item_ids) {
  rows_.GetCache().RequireCapacity();
  const Version old_version = GetVersion(user_id);
  std::vector<uint64_t> ids = ReadIds(old_version);
  // An ID that is excluded again moves to the end, so it is neither added nor dropped.
  absl::flat_hash_set<uint64_t> new_ids(item_ids.begin(), item_ids.end());
  std::erase_if(ids, [&](uint64_t id) { return new_ids.erase(id) > 0; });
  const auto first_kept = ids.end() - (clears ? 0 : std::min(ids.size(), limit_ - item_ids.size()));
  Difference difference{.dropped_ids = {ids.begin(), first_kept}};
  std::ranges::copy_if(item_ids, std::back_inserter(difference.added_ids),
                       [&](uint64_t id) { return new_ids.contains(id); });
  ids.erase(ids.begin(), first_kept);
  ids.insert(ids.end(), item_ids.begin(), item_ids.end());

  Version version{.id_count = static_cast<uint32_t>(ids.size())};
  ids.resize(SizeClassStore::RoundUpSize(ids.size() * sizeof(uint64_t)) / sizeof(uint64_t));
  if (version.id_count > 0) version.row = rows_.AddRow(std::as_bytes(std::span(ids)));
  // No reader has a row of the open round, and a merged delta may replace thousands of them.
  if (!committed_versions_.emplace(user_id, old_version).second) rows_.FreeRow(old_version.row);
  SetVersion(user_id, version);
  return difference;
}

ExclusionShard::Difference ExclusionShard::ExcludeItems(uint64_t user_id, bool clears,
                                                        std::span<const uint64_t> item_ids) {
  if (item_ids.empty() && (!clears || GetVersion(user_id).id_count == 0)) return {};
  std::vector<uint64_t> newest_ids;
  absl::flat_hash_set<uint64_t> seen_ids;
  for (size_t index = item_ids.size(); index-- > 0 && newest_ids.size() < limit_;) {
    if (seen_ids.insert(item_ids[index]).second) newest_ids.push_back(item_ids[index]);
  }
  std::ranges::reverse(newest_ids);
  encoded_edits_.push_back(EncodeEdit(user_id, clears, newest_ids));
  return ApplyEdit(user_id, clears, newest_ids);
}

std::string ExclusionShard::EncodeEdit(uint64_t user_id, bool clears, std::span<const uint64_t> item_ids) {
  pb::PrimaryDelta delta;
  pb::ExclusionEdit& edit = *delta.add_exclusion_edits();
  edit.set_user_id(user_id);
  edit.set_clears(clears);
  edit.mutable_item_ids()->assign(ViewBytes(item_ids));
  return delta.SerializeAsString();
}

std::vector<std::string> ExclusionShard::TakeDeltas(size_t delta_bytes) {
  std::vector<std::string> deltas;
  for (const std::string& edit : std::exchange(encoded_edits_, {})) {
    if (deltas.empty() || deltas.back().size() >= delta_bytes) deltas.emplace_back();
    deltas.back() += edit;
  }
  return deltas;
}

void ExclusionShard::ApplyDelta(const pb::PrimaryDelta& delta) {
  for (const pb::ExclusionEdit& edit : delta.exclusion_edits())
    ApplyEdit(edit.user_id(), edit.clears(), CopyArray<uint64_t>(edit.item_ids()));
}

void ExclusionShard::CommitRound() {
  for (const auto& [user_id, version] : std::exchange(committed_versions_, {})) {
    if (!published_versions_.emplace(user_id, version).second) unused_rows_.push_back(version.row);
  }
}

void ExclusionShard::AbortRound() {
  encoded_edits_.clear();
  for (const auto& [user_id, version] : std::exchange(committed_versions_, {})) {
    unused_rows_.push_back(GetVersion(user_id).row);
    SetVersion(user_id, version);
  }
}

void ExclusionShard::MarkPublished() {
  for (const auto& [user_id, version] : std::exchange(published_versions_, {}))
    unused_rows_.push_back(version.row);
}

void ExclusionShard::ReclaimVersions() {
  for (const SizedRow row : std::exchange(unused_rows_, {})) rows_.FreeRow(row);
}

}  // namespace snapknn::engine
