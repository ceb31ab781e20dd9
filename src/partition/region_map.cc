#include "partition/region_map.h"

#include <numeric>

namespace snapknn {

RegionMap RegionMap::Parse(Space space, std::string_view) { return RegionMap(space); }

std::string RegionMap::Serialize() const { return {}; }

std::vector<uint32_t> RegionMap::LocateItems(std::span<const float> vectors, ParallelRunner&) const {
  return std::vector<uint32_t>(vectors.size() / space_.dimension);
}

std::vector<uint32_t> RegionMap::FindHomeRegions(std::span<const float> user_vectors,
                                                 ParallelRunner& runner) const {
  return LocateItems(user_vectors, runner);
}

std::vector<std::vector<uint32_t>> RegionMap::FindCrossingBalls(BallSpan balls, ParallelRunner&) const {
  std::vector<uint32_t> rows(balls.ids.size());
  std::iota(rows.begin(), rows.end(), 0);
  return {rows};
}

}  // namespace snapknn
