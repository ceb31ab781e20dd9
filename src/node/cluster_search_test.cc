#include "node/cluster_search.h"

#include <gtest/gtest.h>

namespace snapknn::node {
namespace {

TEST(ClusterSearchTest, CountsTheExclusionsOfAUserOncePerNode) {
  EXPECT_EQ(CountQueriesWithinBudget(std::vector<size_t>(20, 1000), /*node_count=*/15, 20'000), 2);
  EXPECT_EQ(CountQueriesWithinBudget(std::vector<size_t>(20, 1000), /*node_count=*/500, 20'000), 1);
  EXPECT_EQ(CountQueriesWithinBudget(std::vector<size_t>(20, 0), /*node_count=*/500, 0), 20);
}

}  // namespace
}  // namespace snapknn::node
