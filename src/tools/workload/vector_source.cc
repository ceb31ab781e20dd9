#include "tools/workload/vector_source.h"

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace snapknn::workload {

uint32_t VectorSource::GetItemTopic(uint64_t row) const {
  constexpr uint32_t kSignCount = 10;
  std::vector<float> vector(GetDimension());
  ReadItem(row, vector);
  uint32_t topic = 0;
  for (uint32_t index = 0; index < std::min(kSignCount, GetDimension()); ++index) {
    topic = 2 * topic + (vector[index] < 0 ? 1 : 0);
  }
  return topic;
}

void CheckOptionRange(std::string_view name, double value, double minimum, double maximum) {
  if (!(value >= minimum && value <= maximum)) {
    throw Error(ErrorCode::kInvalid, "{} {} is not between {} and {}", name, value, minimum, maximum);
  }
}

}  // namespace snapknn::workload
