// The row count and the checksum by which a group member compares a partition with its shard.
#pragma once

#include "base/hash.h"
#include "index/row_table.h"
#include "protocol/step.pb.h"

namespace snapknn::engine {

// Covers the IDs of the rows, in any order, so neither side reads a vector. An item counts once in each
// searchable view, because a shard stores a renewed item as two rows, and an index may store it as one.
struct RowDigest {
  static RowDigest DecodeDigest(const pb::RowDigest& message) {
    return {message.row_count(), message.checksum()};
  }
  void AddToMessage(pb::RowDigest& message) const {
    message.set_row_count(message.row_count() + row_count);
    message.set_checksum(message.checksum() + checksum);
  }

  void AddItem(uint64_t id, index::ViewSet views) {
    for (size_t view = 0; view < index::kSearchableViewCount; ++view) {
      if ((views & index::GetViewBit(view)) != 0) AddRow(id, view);
    }
  }
  void AddBall(uint64_t id) { AddRow(id, index::kSearchableViewCount); }

  friend bool operator==(const RowDigest&, const RowDigest&) = default;

  uint64_t row_count = 0;
  uint64_t checksum = 0;

 private:
  void AddRow(uint64_t id, size_t kind) {
    ++row_count;
    checksum += MixBits(MixBits(id) + kind + 1);
  }
};

}  // namespace snapknn::engine
