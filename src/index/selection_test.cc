#include "index/selection.h"

#include <gtest/gtest.h>

#include <random>

namespace snapknn::index::selection_test {
namespace {

TEST(SelectionTest, MovesTheSmallestValuesToTheFront) {
  std::mt19937 generator(1);
  for (size_t trial = 0; trial < 3000; ++trial) {
    std::vector<uint32_t> values(trial % 100);
    for (uint32_t& value : values) value = generator() % (trial % 3 == 0 ? 3 : 1000);
    std::vector<uint32_t> expected = values;
    std::ranges::sort(expected);
    const size_t count = generator() % (values.size() + 1);
    SelectSmallest(std::span(values), count, std::less());
    std::sort(values.begin(), values.begin() + count);
    std::sort(values.begin() + count, values.end());
    ASSERT_EQ(values, expected);
  }
}

}  // namespace
}  // namespace snapknn::index::selection_test
