// The layout of an index's rows in its row store.
#pragma once

#include <cstring>

#include "index/cell_training.h"
#include "index/coordinate_transform.h"

namespace snapknn::index {

// A stored row is its vector. For a user, the bound of its ball follows.
inline size_t GetStoredRowBytes(Space space, RowKind kind) {
  return space.dimension * sizeof(float) + (kind == RowKind::kUser ? sizeof(Neighbor) : 0);
}
inline const float* GetStoredVector(const std::byte* row) { return reinterpret_cast<const float*>(row); }
inline Neighbor GetStoredBound(Space space, const std::byte* row) {
  Neighbor bound;
  std::memcpy(&bound, row + space.dimension * sizeof(float), sizeof(bound));
  return bound;
}

// Copies of some stored rows.
struct StoredRows {
  StoredRows(const RowTable& table, std::span<const RowId> rows, Space space, RowKind kind)
      : bytes(rows.size() * table.GetStore().GetRowBytes()) {
    table.GetStore().ReadRows(rows, bytes);
    for (size_t offset = 0; offset < bytes.size(); offset += table.GetStore().GetRowBytes()) {
      vectors.push_back(GetStoredVector(&bytes[offset]));
      bound_distances.push_back(kind == RowKind::kUser ? GetStoredBound(space, &bytes[offset]).distance : 0);
    }
  }

  Neighbor GetBound(Space space, size_t index) const {
    return GetStoredBound(space, reinterpret_cast<const std::byte*>(vectors[index]));
  }

  RowPoints MapRows(const CoordinateTransform& transform) const {
    RowPoints rows{std::vector<float>(vectors.size() * transform.GetPointWidth()),
                   std::vector<float>(vectors.size())};
    transform.MapIndexRows(vectors, bound_distances, rows.points.data(), rows.tolerances.data());
    return rows;
  }

  std::vector<std::byte> bytes;
  std::vector<const float*> vectors;
  std::vector<double> bound_distances;
};

}  // namespace snapknn::index
