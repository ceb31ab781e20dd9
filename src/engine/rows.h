// Column-wise rows, the form in which users, items and hits travel between nodes.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/scheduling.h"
#include "index/join.h"
#include "protocol/step.pb.h"

namespace snapknn::engine {

// Each row has an ID. The vectors and the attributes are each either present for all rows or absent.
template <typename Attribute>
struct Rows {
  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Attribute> attributes;

  size_t GetSize() const { return ids.size(); }
  bool IsEmpty() const { return ids.empty(); }

  std::span<const float> GetVector(size_t row) const {
    const size_t dimension = vectors.size() / ids.size();
    return {vectors.data() + row * dimension, dimension};
  }

  void AddRow(uint64_t id, std::span<const float> vector) {
    CountIterationAndYield();
    ids.push_back(id);
    vectors.insert(vectors.end(), vector.begin(), vector.end());
  }

  void AddRow(uint64_t id, std::span<const float> vector, const Attribute& attribute) {
    AddRow(id, vector);
    attributes.push_back(attribute);
  }

  void CopyRow(const Rows& source, size_t row) {
    AddRow(source.ids[row], source.GetVector(row));
    if (!source.attributes.empty()) attributes.push_back(source.attributes[row]);
  }

  // Keeps the capacity.
  void ClearRows() {
    ids.clear();
    vectors.clear();
    attributes.clear();
  }

  void AddParcel(const pb::Parcel& parcel) {
    AppendArray(ids, parcel.ids());
    AppendArray(vectors, parcel.vectors());
    AppendArray(attributes, parcel.attributes());
  }

  pb::Parcel ToParcel(pb::Parcel::Kind kind, uint64_t plan = 0, uint32_t region = 0) const {
    pb::Parcel parcel;
    parcel.set_kind(kind);
    parcel.set_plan(plan);
    parcel.set_region(region);
    parcel.mutable_ids()->assign(ViewBytes(ids));
    parcel.mutable_vectors()->assign(ViewBytes(vectors));
    parcel.mutable_attributes()->assign(ViewBytes(attributes));
    return parcel;
  }
};

struct NoAttribute {};

using ItemRows = Rows<NoAttribute>;
using BallRows = Rows<Neighbor>;  // The attribute is the bound.
using HitRows = Rows<Neighbor>;   // The ID is the user's; there are no vectors.

inline index::ItemSpan ViewItems(const ItemRows& items) { return {items.ids, items.vectors}; }
inline index::BallSpan ViewBalls(const BallRows& balls) {
  return {balls.ids, balls.vectors, balls.attributes};
}

// Calls visit(user_id, neighbors) for each user that has hits.
template <typename Visitor>
void VisitUsers(const index::JoinResult& result, Visitor visit) {
  std::vector<Neighbor> neighbors;
  for (size_t index = 0; index < result.hits.size(); ++index) {
    const index::Hit& hit = result.hits[index];
    neighbors.push_back(hit.neighbor);
    if (index + 1 < result.hits.size() && result.hits[index + 1].user_id == hit.user_id) continue;
    visit(hit.user_id, std::span<const Neighbor>(neighbors));
    neighbors.clear();
  }
}

}  // namespace snapknn::engine
