// Runs each seed in a child process, so that a crash or an endless loop fails only that seed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "simulation/simulation.h"

namespace snapknn::simulation {

struct SeedReport {
  uint64_t seed = 0;
  SimulationResult result;
  std::map<std::string, uint64_t> probe_counts;
};

// Runs `seed_count` seeds from `first_seed`, `job_count` at a time, and reports each as it ends.
void RunSeeds(uint64_t first_seed, uint64_t seed_count, size_t job_count,
              const std::function<void(const SeedReport&)>& report);

}  // namespace snapknn::simulation
