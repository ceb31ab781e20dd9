#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace snapknn::simulation::simulation_test {
namespace {

// The second run gets other heap addresses, and so other iteration orders of Abseil's hash tables.
TEST(SimulationTest, ASeedReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  uint64_t previous_hash = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const uint64_t hash = RunSimulation(seed).trace_hash;
    EXPECT_EQ(RunSimulation(seed).trace_hash, hash) << "seed " << seed;
    EXPECT_NE(hash, std::exchange(previous_hash, hash));
  }
}

}  // namespace
}  // namespace snapknn::simulation::simulation_test
