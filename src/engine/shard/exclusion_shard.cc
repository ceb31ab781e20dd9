#include "engine/shard/exclusion_shard.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/bytes.h"
#include "base/scheduling.h"
#include "engine/rows/rows.h"

namespace snapknn::engine {
namespace {

// Erases the elements of `ids` that are in `erased_ids`, and returns them.
std::vector<uint64_t> EraseIds(std::span<const uint64_t> erased_ids, std::vector<uint64_t>& ids) {
  std::vector<uint64_t> found_ids;
  if (erased_ids.empty() || ids.empty()) return found_ids;
  const absl::flat_hash_set<uint64_t> erased_set(erased_ids.begin(), erased_ids.end());
  std::erase_if(ids, [&](uint64_t id) {
    const bool is_erased = erased_set.contains(id);
    if (is_erased) found_ids.push_back(id);
    return is_erased;
  });
  return found_ids;
}

}  // namespace

ExclusionShard::Layer ExclusionShard::GetBase(uint64_t user_id) const {
  const auto found = bases_.find(user_id);
  return found == bases_.end() ? Layer() : found->second;
}

ExclusionShard::Version ExclusionShard::FindVersion(uint64_t user_id, Stage last_stage) const {
  if (const auto found = layers_.find(user_id); found != layers_.end()) {
    const Layers& layers = found->second;
    const uint32_t count = std::ranges::upper_bound(layers, last_stage, {}, &Layer::stage) - layers.begin();
    if (count > 0) return {user_id, layers[count - 1].id_count, count};
  }
  return {user_id, GetBase(user_id).id_count};
}

std::vector<ExclusionShard::Version> ExclusionShard::ListVersions() const {
  std::vector<Version> versions;
  versions.reserve(std::reduce(user_counts_by_log2_.begin(), user_counts_by_log2_.end()));
  for (const auto& [user_id, base] : bases_) {
    if (!layers_.contains(user_id)) versions.push_back({user_id, base.id_count});
  }
  for (const auto& [user_id, layers] : layers_) {
    if (layers.back().id_count > 0) versions.push_back(GetVersion(user_id));
  }
  std::ranges::sort(versions, {}, &Version::user_id);
  return versions;
}

std::vector<uint64_t> ExclusionShard::ApplyLayers(const Layer& base, std::span<const Layer> layers) const {
  const Layer* first = &base;
  size_t max_id_count = base.row_id_count;
  for (const Layer& layer : std::span(layers)) {
    max_id_count += layer.row_id_count;
    if (layer.row_id_count < layer.id_count) continue;
    // The layer keeps none of the preceding IDs, so their rows are not read.
    first = &layer;
    layers = layers.subspan(&layer + 1 - layers.data());
    max_id_count = layer.row_id_count;
  }
  std::vector<uint64_t> ids;
  ids.reserve(max_id_count);
  const auto apply_layer = [&](const Layer& layer) {
    if (layer.row_id_count == 0) return;
    const row_store::RowReference row = rows_.GetStore(layer.row).ReadRow(layer.row.id);
    const std::span row_ids(row.GetData<uint64_t>(), layer.row_id_count);
    if (layer.has_repeated_ids && !ids.empty()) EraseIds(row_ids, ids);
    ids.insert(ids.end(), row_ids.begin(), row_ids.end());
    ids.erase(ids.begin(), ids.end() - std::min<size_t>(ids.size(), layer.id_count));
  };
  apply_layer(*first);
  std::ranges::for_each(layers, apply_layer);
  return ids;
}

std::vector<uint64_t> ExclusionShard::ReadIds(Version version) const {
  if (version.id_count == 0) return {};
  std::span<const Layer> layers;
  if (version.layer_count > 0) layers = std::span(layers_.at(version.user_id)).first(version.layer_count);
  return ApplyLayers(GetBase(version.user_id), layers);
}

std::vector<uint64_t> ExclusionShard::ReadSortedIds(uint64_t user_id) const {
  std::vector<uint64_t> ids = ReadIds(GetVersion(user_id));
  std::ranges::sort(ids);
  return ids;
}

void ExclusionShard::WriteIds(std::vector<uint64_t> ids, Layer& layer) {
  const size_t id_count = ids.size();
  ids.resize(SizeClassStore::RoundUpSize(id_count * sizeof(uint64_t)) / sizeof(uint64_t));
  const std::span bytes = std::as_bytes(std::span(ids));
  if (id_count > 0 && bytes.size() == layer.row.GetBytes()) {
    rows_.GetStore(layer.row).WriteRow(layer.row.id, bytes);
  } else {
    rows_.FreeRow(std::exchange(layer.row, id_count > 0 ? rows_.AddRow(bytes) : SizedRow()));
  }
  layer.row_id_count = id_count;
}

void ExclusionShard::MergeLayers(Layer& first, std::span<const Layer> later_layers) {
  if (later_layers.empty()) return;
  if (later_layers.size() == 1 && first.row_id_count == 0) {
    first = later_layers.front();
    return;
  }
  WriteIds(ApplyLayers(first, later_layers), first);
  first.id_count = later_layers.back().id_count;
  for (const Layer& layer : later_layers) {
    first.has_repeated_ids |= layer.has_repeated_ids;
    rows_.FreeRow(layer.row);
  }
}

void ExclusionShard::UpdateCounts(uint32_t old_id_count, uint32_t new_id_count) {
  exclusion_count_ += uint64_t{new_id_count} - old_id_count;
  if (old_id_count > 0) --user_counts_by_log2_[std::bit_width(old_id_count) - 1];
  if (new_id_count > 0) ++user_counts_by_log2_[std::bit_width(new_id_count) - 1];
}

ExclusionShard::Difference ExclusionShard::ApplyEdit(uint64_t user_id, bool clears,
                                                     std::span<const uint64_t> item_ids) {
  if (!item_ids.empty()) rows_.GetCache().RequireCapacity();
  const Version old_version = GetVersion(user_id);
  std::vector<uint64_t> old_ids = ReadIds(old_version);
  // An ID that is excluded again moves to the end, so it is neither added nor dropped.
  Difference difference{.added_ids = {item_ids.begin(), item_ids.end()}};
  const std::vector<uint64_t> repeated_ids = EraseIds(item_ids, old_ids);
  EraseIds(repeated_ids, difference.added_ids);
  const size_t kept_count = clears ? 0 : std::min(old_ids.size(), limit_ - item_ids.size());
  difference.dropped_ids.assign(old_ids.begin(), old_ids.end() - kept_count);

  Layer layer{.stage = Stage::kOpen,
              .has_repeated_ids = !repeated_ids.empty(),
              .id_count = static_cast<uint32_t>(kept_count + item_ids.size())};
  WriteIds({item_ids.begin(), item_ids.end()}, layer);
  // No reader has a version of the open round, and a merged delta may have thousands of edits of one user.
  if (Layers& layers = layers_[user_id]; !layers.empty() && layers.back().stage == Stage::kOpen) {
    MergeLayers(layers.back(), {&layer, 1});
  } else {
    layers.push_back(layer);
    open_user_ids_.push_back(user_id);
  }
  UpdateCounts(old_version.id_count, layer.id_count);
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
  for (const uint64_t user_id : std::exchange(open_user_ids_, {})) {
    Layers& layers = layers_.at(user_id);
    layers.back().stage = Stage::kCommitted;
    if (layers.size() > 1) mergeable_user_ids_.push_back(user_id);
  }
}

void ExclusionShard::AbortRound() {
  encoded_edits_.clear();
  for (const uint64_t user_id : std::exchange(open_user_ids_, {})) {
    Layers& layers = layers_.at(user_id);
    const Layer aborted = layers.back();
    layers.pop_back();
    if (layers.empty()) layers_.erase(user_id);
    rows_.FreeRow(aborted.row);
    UpdateCounts(aborted.id_count, FindVersion(user_id, Stage::kCommitted).id_count);
  }
}

void ExclusionShard::MarkPublished() {
  mergeable_user_ids_.clear();
  for (auto& [user_id, layers] : layers_) {
    for (Layer& layer : layers) {
      if (layer.stage == Stage::kCommitted) layer.stage = Stage::kPublished;
    }
    mergeable_user_ids_.push_back(user_id);
  }
}

void ExclusionShard::ReclaimUser(uint64_t user_id) {
  Layers& layers = layers_.at(user_id);
  if (const auto published = std::ranges::equal_range(layers, Stage::kPublished, {}, &Layer::stage)) {
    Layer base = GetBase(user_id);
    MergeLayers(base, published);
    layers.erase(published.begin(), published.end());
    if (base.id_count == 0) {
      bases_.erase(user_id);
    } else {
      bases_[user_id] = base;
    }
  }
  if (const auto committed = std::ranges::equal_range(layers, Stage::kCommitted, {}, &Layer::stage)) {
    MergeLayers(committed.front(), committed.next());
    layers.erase(committed.begin() + 1, committed.end());
  }
  if (layers.empty()) layers_.erase(user_id);
}

void ExclusionShard::ReclaimVersions() {
  // In this order, the file is read sequentially, and the bases that change their size class leave one chunk
  // after the other, which releases it.
  std::vector<std::tuple<uint8_t, row_store::RowId, uint64_t>> bases;
  bases.reserve(mergeable_user_ids_.size());
  for (const uint64_t user_id : std::exchange(mergeable_user_ids_, {})) {
    const SizedRow row = GetBase(user_id).row;
    bases.emplace_back(row.size_class, row_store::RowId{row.id}, user_id);
  }
  SortAndDeduplicate(bases);
  for (const auto& [size_class, row_id, user_id] : bases) {
    CountIterationAndYield();
    if (layers_.contains(user_id)) ReclaimUser(user_id);
  }
  if (layers_.empty()) layers_ = decltype(layers_)();
}

}  // namespace snapknn::engine
