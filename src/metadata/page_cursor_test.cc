#include "metadata/page_cursor.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace snapknn::metadata::page_cursor_test {
namespace {

TEST(PageCursorTest, ReadsLargeRowsAfterManySmallRowsInFewSmallPages) {
  std::vector<KeyValue> pairs{{"lineage/0", ""}};
  for (int index = 0; index < 10'000; ++index) pairs.push_back({fmt::format("snapshot/{:05}", index), "s"});
  for (int index = 0; index < 100; ++index)
    pairs.push_back({fmt::format("tokens/{:05}", index), std::string(256 << 10, 't')});

  PageCursor cursor;
  auto expected_first = pairs.begin();
  size_t page_count = 0;
  for (bool has_page = true; has_page; ++page_count) {
    const auto first = std::ranges::lower_bound(pairs, cursor.first_key, {}, &KeyValue::key);
    const auto end = cursor.end_key.empty()
                         ? pairs.end()
                         : std::ranges::lower_bound(pairs, cursor.end_key, {}, &KeyValue::key);
    ASSERT_EQ(first, expected_first);
    const std::span page(first, std::min<size_t>(end - first, cursor.max_key_count));
    size_t page_bytes = 0;
    for (const KeyValue& pair : page) page_bytes += pair.value.size();
    EXPECT_LE(page_bytes, 8 << 20) << cursor.first_key;
    expected_first += std::ssize(page);
    has_page = cursor.SkipPage(page, expected_first != end);
  }
  EXPECT_EQ(expected_first, pairs.end());
  EXPECT_LE(page_count, 15);
}

}  // namespace
}  // namespace snapknn::metadata::page_cursor_test
