// The constants of KNN.HISTORY.
#pragma once

#include <cstdint>

namespace snapknn {

// A snapshot with a larger lag is late.
constexpr uint64_t kMaxPunctualLagMs = 1000;
constexpr uint32_t kDefaultHistoryCount = 20;
// A reply is encoded on the event loop, so longer histories are read in pages.
constexpr uint32_t kMaxHistoryCount = 100;

}  // namespace snapknn
