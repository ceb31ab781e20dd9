#include "row_store/paged_vector.h"

#include <gtest/gtest.h>

namespace snapknn::row_store::paged_vector_test {
namespace {

TEST(PagedVectorTest, KeepsItsValuesAndNeverMovesAFullPage) {
  constexpr size_t kPageSize = PagedVector<size_t>::kPageSize;
  PagedVector<size_t> values;
  for (size_t index = 0; index < kPageSize + 5; ++index) values.AppendValue(index);
  const size_t* first_value = &values[0];
  values.GrowToSize(4 * kPageSize + 1, 7);
  values.GrowToSize(3);
  ASSERT_EQ(values.GetSize(), 4 * kPageSize + 1);
  EXPECT_EQ(&values[0], first_value);
  for (size_t index = 0; index < values.GetSize(); ++index)
    ASSERT_EQ(values[index], index < kPageSize + 5 ? index : 7);
}

}  // namespace
}  // namespace snapknn::row_store::paged_vector_test
