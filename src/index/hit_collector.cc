#include "index/hit_collector.h"

#include <utility>

namespace snapknn {

JoinResult CombineResults(std::vector<JoinResult> parts) {
  if (parts.size() == 1) return std::move(parts.front());
  JoinResult result;
  size_t hit_count = 0;
  for (const JoinResult& part : parts) hit_count += part.hits.size();
  result.hits.reserve(hit_count);
  for (JoinResult& part : parts) {
    result.hits.insert(result.hits.end(), part.hits.begin(), part.hits.end());
    result.scanned_pair_count += std::exchange(part, {}).scanned_pair_count;
  }
  return result;
}

}  // namespace snapknn
