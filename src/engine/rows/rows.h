// Column-wise rows, the form in which users, items and hits travel between steps and between nodes.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/scheduling.h"
#include "index/join.h"

namespace snapknn::engine {

// Each row has an ID. The vectors and the attributes are each either present for all rows or absent. The
// tags are the labels of items or the filters of users, and may end before the rows do.
template <typename Attribute>
struct RowSpan {
  size_t GetSize() const { return ids.size(); }
  std::span<const float> GetVector(size_t row) const {
    const size_t dimension = vectors.size() / ids.size();
    return vectors.subspan(row * dimension, dimension);
  }

  index::TagView GetTag(size_t row) const { return index::GetRowTag(tags, row); }

  std::span<const uint64_t> ids;
  std::span<const float> vectors;
  std::span<const Attribute> attributes;
  std::span<const index::Tag> tags = {};
};

// Owns the columns of a RowSpan.
template <typename Attribute>
struct Rows {
  RowSpan<Attribute> GetSpan() const { return {ids, vectors, attributes, tags}; }
  size_t GetSize() const { return ids.size(); }
  bool IsEmpty() const { return ids.empty(); }
  std::span<const float> GetVector(size_t row) const { return GetSpan().GetVector(row); }
  index::TagView GetTag(size_t row) const { return index::GetRowTag(tags, row); }

  void AddRow(uint64_t id, std::span<const float> vector) {
    CountIterationAndYield();
    ids.push_back(id);
    if (!vector.empty()) vectors.insert(vectors.end(), vector.begin(), vector.end());
  }
  void AddRow(uint64_t id, std::span<const float> vector, const Attribute& attribute) {
    AddRow(id, vector);
    attributes.push_back(attribute);
  }
  // Sets the tag of the row that was added last.
  void SetLastTag(index::TagView tag) {
    if (tag.IsEmpty()) return;
    tags.resize(ids.size());
    tags.back() = index::Tag(tag);
  }
  void CopyRow(RowSpan<Attribute> source, size_t row) {
    AddRow(source.ids[row], source.GetVector(row));
    if (!source.attributes.empty()) attributes.push_back(source.attributes[row]);
    SetLastTag(source.GetTag(row));
  }
  void CopyRows(RowSpan<Attribute> source) {
    if (!source.tags.empty()) tags.resize(ids.size());
    tags.insert(tags.end(), source.tags.begin(), source.tags.end());
    ids.insert(ids.end(), source.ids.begin(), source.ids.end());
    vectors.insert(vectors.end(), source.vectors.begin(), source.vectors.end());
    attributes.insert(attributes.end(), source.attributes.begin(), source.attributes.end());
  }

  // Keeps the capacity.
  void ClearRows() {
    ids.clear();
    vectors.clear();
    attributes.clear();
    tags.clear();
  }

  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Attribute> attributes;
  std::vector<index::Tag> tags = {};
};

template <typename Attribute>
Rows<Attribute> SelectRows(RowSpan<Attribute> source, std::span<const uint32_t> rows) {
  Rows<Attribute> selected;
  if (!rows.empty()) selected.vectors.reserve(rows.size() * source.GetVector(0).size());
  for (const uint32_t row : rows) selected.CopyRow(source, row);
  return selected;
}

struct NoAttribute {};
using ItemRows = Rows<NoAttribute>;
using BallRows = Rows<Neighbor>;  // The attribute is the bound of the ball.

inline RowSpan<NoAttribute> DropAttributes(const auto& rows) {
  return {rows.ids, rows.vectors, {}, rows.tags};
}
inline index::ItemSpan ViewItems(const auto& items) { return {items.ids, items.vectors, items.tags}; }
inline index::BallSpan ViewBalls(const auto& balls) {
  return {balls.ids, balls.vectors, balls.attributes, balls.tags};
}

// Calls `visit` with parts of `rows` and the index at which each part starts. That bounds the memory of a
// pass over a whole shard.
inline void VisitChunks(ParallelRunner& runner, std::span<const uint32_t> rows,
                        absl::FunctionRef<void(std::span<const uint32_t> chunk, size_t first)> visit) {
  constexpr size_t kChunkSize = 8192;
  runner.RunTasks((rows.size() + kChunkSize - 1) / kChunkSize, [&](size_t task) {
    const size_t first = task * kChunkSize;
    visit(rows.subspan(first, std::min(kChunkSize, rows.size() - first)), first);
  });
}

template <typename T>
void SortAndDeduplicate(std::vector<T>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace snapknn::engine
