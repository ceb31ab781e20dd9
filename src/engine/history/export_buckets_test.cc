#include "engine/history/export_buckets.h"

#include <gtest/gtest.h>

namespace snapknn::engine::export_buckets_test {
namespace {

constexpr uint64_t kRowCount = 400;

// The key is the ID. The value has the only coordinate, and the expire time or the only excluded item.
using RowsById = std::multimap<uint64_t, std::pair<float, int64_t>>;

class ExportBucketsTest : public testing::Test {
 protected:
  // Writes the IDs from `first_id` on with `round` as their coordinate, and removes those before `first_id`
  // from `first_removed_id` on. The round starts a window that ends at 1000 times its number.
  void AddRound(int round, uint64_t first_removed_id, uint64_t first_id) {
    const std::vector<float> vector(1, round);
    LoadedDelta& delta = deltas_.emplace_back();
    ItemChanges items{.window_end_ms = 1000 * round};
    for (uint64_t id = first_removed_id; id < kRowCount; ++id) {
      if (expected_items_.erase(id) > 0) items.removed_ids.push_back(id);
      expected_users_.erase(id);
      const uint64_t excluded_id = round;
      delta.primary_section += ExclusionShard::EncodeEdit(id, true, {&excluded_id, id >= first_id});
      UserEdit{id, UserState::kAbsent}.AppendTo(delta.user_section);
      if (id < first_id) continue;
      UserEdit{id, UserState::kPending, {}, ViewBytes(vector)}.AppendTo(delta.user_section);
      items.inserted.AddRow(id, vector, {kWindowNotStarted});
      expected_items_.emplace(id, std::pair(round, 1000 * round));
      expected_users_.emplace(id, std::pair(round, round));
    }
    delta.primary_section += items.EncodeDeltas(SIZE_MAX).at(0);
  }

  ExportBuckets CreateBuckets(size_t total_bytes, size_t page_bytes) {
    pb::ExportRequest request;
    request.set_with_users(true);
    request.set_with_items(true);
    ExportBuckets buckets(cache_, {.space = {1, Metric::kL2}}, request, total_bytes, page_bytes, 1000);
    for (const LoadedDelta& delta : deltas_) buckets.AddDelta(delta);
    buckets.Finish();
    return buckets;
  }

  static RowsById ParseRows(std::string_view ids, std::string_view vectors, std::string_view attributes) {
    RowsById rows;
    for (size_t row = 0; const uint64_t id : CopyArray<uint64_t>(ids)) {
      rows.emplace(id, std::pair(LoadValue<float>(vectors, row), LoadValue<int64_t>(attributes, row)));
      ++row;
    }
    return rows;
  }

  row_store::RowCache cache_;
  std::vector<LoadedDelta> deltas_;
  RowsById expected_items_;
  RowsById expected_users_;
};

TEST_F(ExportBucketsTest, CursorContinuesInsideALargerBucket) {
  AddRound(1, 0, 0);
  AddRound(2, 100, 200);
  AddRound(3, 300, 350);
  const ExportBuckets small_buckets = CreateBuckets(16'000, 1000);
  const ExportBuckets large_buckets = CreateBuckets(1000, 1000);
  pb::ExportReply reply;
  size_t page_count = 0;
  do {
    (++page_count == 4 ? large_buckets : small_buckets).AppendPage(reply.next_cursor(), reply);
  } while (reply.next_cursor() != 0);
  EXPECT_EQ(page_count, 3 + 1 + 8);
  EXPECT_EQ(ParseRows(reply.item_ids(), reply.item_vectors(), reply.expire_times()), expected_items_);
  ASSERT_EQ(reply.excluded_user_ids(), reply.user_ids());
  EXPECT_EQ(ParseRows(reply.user_ids(), reply.user_vectors(), reply.excluded_item_ids()), expected_users_);
}

}  // namespace
}  // namespace snapknn::engine::export_buckets_test
