// Divides a read of all metadata keys into pages of a few MiB.
#pragma once

#include <span>
#include <string>

#include "metadata/metadata_store.h"

namespace snapknn::metadata {

// etcd limits a page by its key count only, so the count adapts to the sizes seen. A count that suits one
// table (the keys with one prefix up to '/') can be 1,000 times too large for the next, so a page whose count
// has grown ends with its table.
struct PageCursor {
  static constexpr size_t kFirstKeyCount = 32;

  // Moves behind `page`. `has_more`: max_key_count cut it short. Returns false once every key has been read.
  bool SkipPage(std::span<const KeyValue> page, bool has_more);

  std::string first_key;
  std::string end_key;  // Empty: no bound.
  size_t max_key_count = kFirstKeyCount;
};

}  // namespace snapknn::metadata
