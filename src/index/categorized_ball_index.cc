#include "index/categorized_ball_index.h"

#include <algorithm>
#include <cstring>

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {

CategorizedBallIndex::CategorizedBallIndex(Space space, row_store::RowCache& cache, const IndexTuning& tuning,
                                           const CategorizedItemIndex& items, EntryObserver observer)
    : space_(space), cache_(cache), tuning_(tuning), items_(items), observer_(std::move(observer)) {
  AddIndexes(1);
}

void CategorizedBallIndex::AddIndexes(size_t count) {
  for (uint32_t category = indexes_.size(); category < count; ++category) {
    BallIndex& index = indexes_.emplace_back(space_, cache_, kernel::GetDefaultFilterKernel(), tuning_);
    index.GetJoinHistory().RecordQueries(indexes_.front().GetJoinHistory().GetQuerySample());
    if (!observer_) continue;
    index.SetObserver([this, category](uint64_t id, ViewSet old_views, ViewSet views, RowChecksum checksum) {
      if (IsFirstCopy(id, category)) observer_(id, old_views, views, checksum);
    });
  }
}

CategorizedBallIndex::Copies CategorizedBallIndex::GetCopies(uint64_t id) const {
  const auto entry = copies_.find(id);
  return entry == copies_.end() ? Copies() : entry->second;
}

void CategorizedBallIndex::RestoreCopies(uint64_t id, Copies copies) {
  if (copies.extra_count > 0 && copies_.try_emplace(id, copies).second)
    extra_copy_count_ += copies.extra_count;
}

void CategorizedBallIndex::RowCopies::AddRow(uint64_t id, std::span<const float> vector, Tag tag) {
  CountIterationAndYield();
  ids.push_back(id);
  vectors.insert(vectors.end(), vector.begin(), vector.end());
  tags.push_back(std::move(tag));
}

size_t CategorizedBallIndex::GetSize() const {
  size_t size = 0;
  for (const BallIndex& index : indexes_) size += index.GetSize();
  return size - extra_copy_count_;
}

bool CategorizedBallIndex::ContainsBall(uint64_t id) const {
  return std::ranges::any_of(indexes_, [&](const BallIndex& index) { return index.ContainsBall(id); });
}

bool CategorizedBallIndex::IsFirstCopy(uint64_t id, uint32_t category) const {
  if (category == 0) return true;
  const auto entry = copies_.find(id);
  return entry == copies_.end() || entry->second.first_category == category;
}

void CategorizedBallIndex::VisitEntries(RowTable::EntryVisitor visit) const {
  for (uint32_t category = 0; category < indexes_.size(); ++category) {
    indexes_[category].VisitEntries([&](uint64_t id, ViewSet views, RowChecksum checksum) {
      if (IsFirstCopy(id, category)) visit(id, views, checksum);
    });
  }
}

void CategorizedBallIndex::RecordQueries(std::span<const float> vectors) const {
  for (const BallIndex& index : indexes_) index.GetJoinHistory().RecordQueries(vectors);
}

void CategorizedBallIndex::AddCopies(const BallSpan& batch, size_t row, std::span<RowCopies> parts) {
  const TagView filter = GetRowTag(batch.filters, row);
  const auto add_copy = [&](uint32_t category, Tag copy_filter) {
    parts[category].AddRow(batch.ids[row], batch.vectors.subspan(row * space_.dimension, space_.dimension),
                           std::move(copy_filter));
    parts[category].bounds.push_back(batch.bounds[row]);
  };
  const std::optional<CategoryMap::Clause> clause = items_.GetCategories().FindClause(filter);
  if (!clause || clause->has_other_labels ||
      (clause->categories.size() > 1 && CountCategoryCopies(filter, tuning_.category_prefix) == 0) ||
      batch.bounds[row] == kUnbounded || items_.IsSelective(filter))
    return add_copy(0, Tag(filter));
  add_copy(clause->categories.front().number, Tag(filter));
  if (clause->categories.size() == 1) return;
  CountProbe("ball_in_several_categories");
  std::string bytes(filter.GetBytes());
  for (size_t rank = 1; rank < clause->categories.size(); ++rank) {
    // An encoding starts with the labels of none_of.
    const std::string_view earlier_label = clause->categories[rank - 1].label;
    bytes.insert(0, earlier_label).insert(0, 1, static_cast<char>(earlier_label.size()));
    add_copy(clause->categories[rank].number, Tag(bytes));
  }
  const auto extra_count = static_cast<uint16_t>(clause->categories.size() - 1);
  copies_[batch.ids[row]] = {static_cast<uint16_t>(clause->categories.front().number), extra_count};
  extra_copy_count_ += extra_count;
}

void CategorizedBallIndex::AppendBalls(std::span<const BallSpan> batches, ParallelRunner& runner) {
  const auto is_selective = [&](TagView filter) { return items_.IsSelective(filter); };
  if (std::ranges::all_of(batches, [](const BallSpan& batch) { return batch.filters.empty(); }) ||
      items_.GetCategories().GetSize() == 1)
    return indexes_.front().AppendBalls(batches, runner, is_selective);
  AddIndexes(items_.GetCategories().GetSize());
  std::vector<RowCopies> parts(indexes_.size());
  const auto append_parts = [&] {
    runner.RunTasks(parts.size(), [&](size_t category) {
      const RowCopies part = std::exchange(parts[category], {});
      const BallSpan balls{part.ids, part.vectors, part.bounds, part.tags};
      if (category == 0) return indexes_.front().AppendBalls({&balls, 1}, runner, is_selective);
      if (!part.ids.empty()) indexes_[category].AppendBalls({&balls, 1}, runner);
    });
  };
  for (size_t byte_count = 0; const BallSpan& batch : batches) {
    for (size_t row = 0; row < batch.ids.size(); ++row) AddCopies(batch, row, parts);
    if ((byte_count += batch.vectors.size_bytes()) < tuning_.max_buffer_bytes / 4) continue;
    append_parts();
    byte_count = 0;
  }
  append_parts();
}

void CategorizedBallIndex::IndexBalls(ParallelRunner& runner) {
  runner.RunTasks(indexes_.size(), [&](size_t category) { indexes_[category].IndexBalls(runner); });
}

void CategorizedBallIndex::IndexPage(size_t upcoming_count, ParallelRunner& runner) {
  const double size = GetSize();
  runner.RunTasks(indexes_.size(), [&](size_t category) {
    const double fraction = size == 0 ? 1 : indexes_[category].GetSize() / size;
    indexes_[category].IndexPage(upcoming_count * fraction, runner);
  });
}

void CategorizedBallIndex::RemoveBalls(std::span<const uint64_t> ids) {
  for (BallIndex& index : indexes_) index.RemoveBalls(ids);
  for (size_t index = 0; index < ids.size() && !copies_.empty(); ++index) {
    if (const auto entry = copies_.extract(ids[index])) extra_copy_count_ -= entry.mapped().extra_count;
  }
}

ErasePass CategorizedBallIndex::RemoveBallsIf(absl::FunctionRef<bool(uint64_t)> predicate,
                                              ParallelRunner& runner, ErasePass pass, size_t max_count) {
  std::vector<uint64_t> copied_ids;
  pass = ContinueErasePass(pass, indexes_.size(), max_count, [&](ErasePass part, size_t count) {
    const auto is_removed = [&](uint64_t id) {
      if (!IsFirstCopy(id, part.index) || !predicate(id)) return false;
      if (part.index > 0 && copies_.contains(id)) copied_ids.push_back(id);
      return true;
    };
    return indexes_[part.index].RemoveBallsIf(is_removed, runner, part, count);
  });
  RemoveBalls(copied_ids);
  return pass;
}

void CategorizedBallIndex::ExtractBalls(size_t max_row_count,
                                        absl::FunctionRef<void(const BallSpan&)> visit) {
  RowCopies balls;
  std::vector<float> vector(space_.dimension);
  const auto add_balls = [&](std::span<const NewEntry> entries) {
    for (const NewEntry& entry : entries) {
      if (!IsFirstCopy(entry.id, extracted_category_)) continue;
      std::memcpy(vector.data(), entry.row_bytes, sizeof(float) * vector.size());
      balls.AddRow(entry.id, vector, Tag(entry.tag));
      std::memcpy(&balls.bounds.emplace_back(), entry.row_bytes + sizeof(float) * vector.size(),
                  sizeof(Neighbor));
    }
  };
  const RowId end_row =
      indexes_[extracted_category_].ReadEntries(next_extracted_row_, max_row_count, add_balls);
  if (std::exchange(next_extracted_row_, end_row) == end_row) {
    extracted_category_ = (extracted_category_ + 1) % indexes_.size();
    next_extracted_row_ = 0;
  }
  visit({balls.ids, balls.vectors, balls.bounds, balls.tags});
  RemoveBalls(balls.ids);
}

JoinResult CategorizedBallIndex::MatchItems(ItemSpan items, const JoinOptions& options, size_t thread_bytes,
                                            const HitHandler& handle_hits) const {
  JoinResult result = indexes_.front().MatchItems(items, options, thread_bytes, handle_hits);
  if (indexes_.size() == 1) return result;
  std::vector<std::vector<uint32_t>> rows_by_category(items_.GetCategories().GetSize());
  for (uint32_t row = 0; row < items.labels.size(); ++row) {
    CountIterationAndYield();
    for (const CategoryMap::Category& category : items_.GetCategories().ListCategories(items.labels[row]))
      rows_by_category[category.number].push_back(row);
  }
  Mutex mutex;
  options.runner.RunTasks(indexes_.size(), [&](size_t category) {
    RowCopies part;
    for (const size_t row : rows_by_category[category])
      part.AddRow(items.ids[row], items.vectors.subspan(row * space_.dimension, space_.dimension),
                  items.labels[row]);
    if (part.ids.empty()) return;
    const JoinResult matched = indexes_[category].MatchItems({part.ids, part.vectors, part.tags}, options,
                                                             thread_bytes, handle_hits);
    handle_hits(matched.hits);
    const MutexLock lock(mutex);
    result.scanned_pair_count += matched.scanned_pair_count;
    result.read_vector_count += matched.read_vector_count;
  });
  return result;
}

}  // namespace snapknn::index
