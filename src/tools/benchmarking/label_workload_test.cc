#include "tools/benchmarking/label_workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "protocol/labels.h"

namespace snapknn::benchmarking::label_workload_test {
namespace {

// Returns the fraction of 2,000 items that each of 2,000 users passes.
std::vector<double> ComputePassingFractions(std::string_view workload_name) {
  const LabelSource source{ParseFilterWorkload(workload_name), /*seed=*/7};
  std::vector<uint64_t> ids(2000);
  std::iota(ids.begin(), ids.end(), 0);
  const ItemLabels labels = source.CreateLabels(ids);
  std::vector<double> fractions;
  for (const std::string& filter : source.CreateFilters(ids)) {
    const auto passes = [&](uint64_t row) { return PassesFilter(labels.GetColumn().GetRow(row), filter); };
    fractions.push_back(1.0 * std::ranges::count_if(ids, passes) / ids.size());
  }
  return fractions;
}

TEST(LabelWorkloadTest, TheNamedFractionOfItemsPasses) {
  for (const auto& [name, expected] :
       {std::pair{"none", 1.0}, {"pass-50", 0.5}, {"pass-10", 0.1}, {"pass-1", 0.01}}) {
    const std::vector<double> fractions = ComputePassingFractions(name);
    EXPECT_NEAR(std::reduce(fractions.begin(), fractions.end()) / fractions.size(), expected, expected / 20)
        << name;
  }
}

TEST(LabelWorkloadTest, OnePercentOfTheUsersHaveAMistypedLabel) {
  const std::vector<double> fractions = ComputePassingFractions("mistyped");
  const auto empty_count = std::ranges::count(fractions, 0);
  EXPECT_NEAR(empty_count, 20, 12);
  EXPECT_EQ(std::ranges::count(fractions, 1), std::ssize(fractions) - empty_count);
}

}  // namespace
}  // namespace snapknn::benchmarking::label_workload_test
