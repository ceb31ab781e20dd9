// The wire format of rows. A message is an epoch followed by batches, and a batch is a header, a list of
// destinations and three columns. Every part is padded to 8 bytes, so a receiver uses the columns in place.
#pragma once

#include <array>
#include <map>

#include "base/bytes.h"
#include "engine/rows/batch_types.h"
#include "engine/rows/rows.h"
#include "rpc/topology.h"

namespace snapknn::engine {

// Says which part of the receiver's state a batch is for. Each kind uses only some of the fields.
struct BatchTarget {
  uint64_t plan = 0;
  uint32_t region = 0;
  uint16_t shard = 0;
  uint16_t limit = 0;  // A query gets at most this many hits.

  friend auto operator<=>(const BatchTarget&, const BatchTarget&) = default;
};

// A batch of any kind. It does not own its columns.
struct RawBatch {
  size_t GetRowCount() const { return columns[0].size() / sizeof(uint64_t); }
  size_t GetColumnBytes() const { return columns[0].size() + columns[1].size() + columns[2].size(); }
  RawBatch SliceRows(size_t first_row, size_t row_count) const;

  void AppendTo(std::string& message) const;
  // Removes the first batch from `message`. Throws Error(kInvalid) if it is malformed.
  static RawBatch ParseBatch(std::string_view& message);

  uint8_t kind = 0;
  DeliveryCounter counter = DeliveryCounter::kNone;
  BatchTarget target;
  std::array<std::string_view, 3> columns;  // These are the IDs, the vectors and the attributes.
  // On the way to a relay, one of these two fields says where the relay must send the batch.
  bool is_broadcast = false;
  std::span<const rpc::NodeId> destinations;
};

// Rows that have arrived, together with the message that holds them.
template <typename Attribute>
struct RowBatch : RowSpan<Attribute> {
  BatchTarget target;
  SharedBytes message;
};

// Concatenates the batches of each target.
template <typename Attribute>
std::map<BatchTarget, Rows<Attribute>> ConcatenateBatches(std::vector<RowBatch<Attribute>> batches) {
  std::map<BatchTarget, size_t> value_counts;
  for (const auto& batch : batches) value_counts[batch.target] += batch.vectors.size();
  std::map<BatchTarget, Rows<Attribute>> rows;
  for (const auto& [target, value_count] : value_counts) rows[target].vectors.reserve(value_count);
  for (auto& batch : batches) {
    rows[batch.target].CopyRows(batch);
    batch.message.reset();
  }
  return rows;
}

// `bytes` must be aligned for T.
template <typename T>
std::span<const T> ViewArray(std::string_view bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

}  // namespace snapknn::engine
