// The row count and the checksum by which a group member compares a partition with its shard.
#pragma once

#include "base/hash.h"
#include "index/row_table.h"
#include "protocol/step.pb.h"

namespace snapknn::engine {

// Covers the IDs, vectors, tags and bounds of the rows, in any order. An item counts once in each
// searchable view, because a shard stores a renewed item as two rows, and an index may store it as one.
struct RowDigest {
  static RowDigest DecodeDigest(const pb::RowDigest& message) {
    return {message.row_count(), message.checksum()};
  }
  void AddToMessage(pb::RowDigest& message) const {
    message.set_row_count(message.row_count() + row_count);
    message.set_checksum(message.checksum() + checksum);
  }

  void AddItem(uint64_t id, index::ViewSet views, index::RowChecksum row_checksum) {
    for (size_t view = 0; view < index::kSearchableViewCount; ++view) {
      if ((views & index::GetViewBit(view)) != 0) AddRow(id, view, row_checksum);
    }
  }
  void AddBall(uint64_t id, index::RowChecksum row_checksum) {
    AddRow(id, index::kSearchableViewCount, row_checksum);
  }

  friend bool operator==(const RowDigest&, const RowDigest&) = default;

  uint64_t row_count = 0;
  uint64_t checksum = 0;

 private:
  void AddRow(uint64_t id, size_t kind, index::RowChecksum row_checksum) {
    ++row_count;
    checksum += MixBits(MixBits(id) + (uint64_t{row_checksum} << 8) + kind + 1);
  }
};

}  // namespace snapknn::engine
