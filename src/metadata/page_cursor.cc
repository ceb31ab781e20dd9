#include "metadata/page_cursor.h"

#include <algorithm>

namespace snapknn::metadata {

bool PageCursor::SkipPage(std::span<const KeyValue> page, bool has_more) {
  constexpr size_t kTargetPageBytes = 4 << 20;
  if (!has_more) {
    *this = {.first_key = end_key};
    return !first_key.empty();
  }
  size_t max_pair_bytes = 1;
  for (const auto& [key, value] : page) max_pair_bytes = std::max(max_pair_bytes, key.size() + value.size());
  const std::string& last_key = page.back().key;
  first_key = last_key + '\0';
  end_key = last_key.substr(0, last_key.find('/')) + '0';  // '0' follows '/'.
  max_key_count = std::clamp<size_t>(kTargetPageBytes / max_pair_bytes, 1, 4 * max_key_count);
  return true;
}

}  // namespace snapknn::metadata
