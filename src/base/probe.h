// Counters that show whether tests reach rare code paths.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace snapknn {

// Counts one pass through the path `name`. Thread-safe; takes a lock, so keep it out of inner loops.
void CountProbe(std::string_view name);

// Returns the process-wide count of every path that was reached.
std::map<std::string, uint64_t, std::less<>> GetProbeCounts();

}  // namespace snapknn
