// What admission needs to know about the filters of a shard's present users.
#pragma once

#include <algorithm>

#include "index/category_map.h"

namespace snapknn::engine {

struct FilterGauges {
  void ReplaceFilter(index::TagView old_filter, index::TagView new_filter) {
    if (old_filter.GetBytes().data() == new_filter.GetBytes().data()) return;
    byte_count += new_filter.GetBytes().size() - old_filter.GetBytes().size();
    max_bytes = std::max<uint64_t>(max_bytes, new_filter.GetBytes().size());
    category_copy_count += index::CountCategoryCopies(new_filter, category_prefix) -
                           index::CountCategoryCopies(old_filter, category_prefix);
  }

  std::string category_prefix;
  uint64_t byte_count = 0;           // Of the encodings.
  uint64_t max_bytes = 0;            // Of one encoding. It does not fall when that filter is replaced.
  uint64_t category_copy_count = 0;  // The sum of index::CountCategoryCopies.
};

}  // namespace snapknn::engine
