#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace snapknn::simulation::simulation_test {
namespace {

class SimulationTest : public testing::TestWithParam<int> {};

// The second run gets other heap addresses, and so other iteration orders of Abseil's hash tables.
TEST_P(SimulationTest, ASeedReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  const uint64_t hash = RunSimulation(GetParam()).trace_hash;
  EXPECT_EQ(RunSimulation(GetParam()).trace_hash, hash);
  EXPECT_NE(hash, GetParam() == 0 ? 0 : RunSimulation(GetParam() - 1).trace_hash);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulationTest, testing::Range(0, 8));

}  // namespace
}  // namespace snapknn::simulation::simulation_test
