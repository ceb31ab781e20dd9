// The wire format of rows. A message is an epoch followed by batches, and a batch is a header, a list of
// destinations, three columns and the tags. Every part is padded to 8 bytes, so a receiver uses the columns
// in place. The tags have a uint32 per row: the size of the encoding that follows it, or 2^31 plus the number
// of rows between it and an earlier one with the same tag. So a relay may concatenate them.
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
  size_t GetColumnBytes() const {
    return columns[0].size() + columns[1].size() + columns[2].size() + tags.size();
  }
  // The batch must have no tags.
  RawBatch SliceRows(size_t first_row, size_t row_count) const;
  // Calls `send` for parts of this batch with `row_tags` added. A part with tags has about 1 MiB at most, so
  // it is never sliced.
  void AttachTags(std::span<const index::Tag> row_tags, absl::FunctionRef<void(const RawBatch&)> send) const;
  // Returns null if the batch has no tags.
  std::shared_ptr<const std::vector<index::Tag>> DecodeTags() const;

  void AppendTo(std::string& message) const;
  // Removes the first batch from `message`. Throws Error(kInvalid) if it is malformed.
  static RawBatch ParseBatch(std::string_view& message);

  uint8_t kind = 0;
  DeliveryCounter counter = DeliveryCounter::kNone;
  BatchTarget target;
  std::array<std::string_view, 3> columns;  // These are the IDs, the vectors and the attributes.
  std::string_view tags = {};
  // On the way to a relay, one of these two fields says where the relay must send the batch.
  bool is_broadcast = false;
  std::span<const rpc::NodeId> destinations;
};

// Rows that have arrived, together with the message that holds them.
template <typename Attribute>
struct RowBatch : RowSpan<Attribute> {
  BatchTarget target;
  SharedBytes message;
  std::shared_ptr<const std::vector<index::Tag>> tag_storage = nullptr;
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
    batch.tag_storage.reset();
  }
  return rows;
}

// `bytes` must be aligned for T.
template <typename T>
std::span<const T> ViewArray(std::string_view bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

template <typename Attribute>
RowBatch<Attribute> ViewBatch(const RawBatch& batch, SharedBytes message) {
  RowBatch<Attribute> rows{{ViewArray<uint64_t>(batch.columns[0]), ViewArray<float>(batch.columns[1]),
                            ViewArray<Attribute>(batch.columns[2])},
                           batch.target,
                           std::move(message),
                           batch.DecodeTags()};
  if (rows.tag_storage) rows.tags = *rows.tag_storage;
  return rows;
}

}  // namespace snapknn::engine
