// One seed, from the first start of the nodes to the last check.
#pragma once

#include <cstdint>
#include <string>

#include "base/runtime.h"

namespace snapknn::simulation {

struct SimulationResult {
  std::string violation;  // Empty if the seed passed.
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
};

// Logs through spdlog's default logger at its current level, with simulated times and process names. Only
// one simulation may run in a process at a time.
SimulationResult RunSimulation(uint64_t seed);

}  // namespace snapknn::simulation
