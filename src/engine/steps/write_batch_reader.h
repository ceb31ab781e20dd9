// Reads parts of a serialized pb::WriteBatch. A batch may have many times the size of a round, so it is never
// parsed as a whole.
#pragma once

#include <map>

#include "engine/rows/buffer_store.h"

namespace snapknn::engine {

// The consecutive parts of a serialized pb::WriteBatch.
using WriteBatchParts = std::vector<Buffer>;

// The methods may wait for the disk and throw Error(kStorage).
class WriteBatchReader {
 public:
  struct Range {
    size_t offset = 0;
    size_t size = 0;
  };
  // The range of each length-delimited field of a pb::WriteRequest, by its number.
  using RequestFields = std::map<int, Range>;

  explicit WriteBatchReader(WriteBatchParts parts);

  std::vector<RequestFields> ListRequests();
  // The result is shorter than `range` only at the end of the batch.
  std::string ReadRange(Range range);

 private:
  WriteBatchParts parts_;
  std::vector<size_t> end_offsets_;
  // The parts that were read last. A row has up to five columns, which may lie in different parts.
  std::vector<std::pair<size_t, SharedBytes>> cached_parts_;
};

}  // namespace snapknn::engine
