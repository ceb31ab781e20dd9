#include "base/sorting.h"

#include <gtest/gtest.h>

namespace snapknn::sorting_test {
namespace {

TEST(SortByCachedKeyTest, KeepsTheOrderOfEqualKeys) {
  std::vector<int> elements = {31, 12, 30, 11, 20};
  SortByCachedKey(elements, [](int element) { return element / 10; });
  EXPECT_EQ(elements, (std::vector{12, 11, 20, 31, 30}));
}

// The key of element 1 passes that of element 0 after its first read, like the delay of an overdue heartbeat.
// std::ranges::stable_sort then reads before the start of the vector.
TEST(SortByCachedKeyTest, UsesTheFirstValueOfAChangingKey) {
  std::vector<int> elements = {0, 1, 2};
  int read_count = 0;
  SortByCachedKey(elements, [&](int element) { return element == 1 ? 1 - 2 * read_count++ : 0; });
  EXPECT_EQ(elements, (std::vector{0, 2, 1}));
  EXPECT_EQ(read_count, 1);
}

}  // namespace
}  // namespace snapknn::sorting_test
