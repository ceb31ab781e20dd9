#include "engine/shard/item_shard.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/thread_pool.h"
#include "protocol/records.h"
#include "protocol/write_request.h"

namespace snapknn::engine::item_shard_test {
namespace {

TEST(ItemShardTest, FindsExactlyTheExpiredItemsWhileRowsMove) {
  std::mt19937 generator(1);
  row_store::RowCache cache;
  ItemShard shard(cache, 1);
  std::map<uint64_t, int64_t> expire_times;
  uint64_t next_id = 0;
  size_t expired_count = 0;
  for (int64_t time_ms = 0; time_ms < 400; ++time_ms) {
    std::vector<uint64_t> expected_ids;
    for (const auto& [id, expire_time_ms] : expire_times) {
      if (IsExpired(expire_time_ms, time_ms)) expected_ids.push_back(id);
    }
    ItemChanges changes{.removed_ids = shard.FindExpiredItems(time_ms)};
    ASSERT_THAT(changes.removed_ids, testing::UnorderedElementsAreArray(expected_ids));
    if (generator() % 4 == 0) continue;  // An aborted round.
    expired_count += expected_ids.size();
    for (const uint64_t id : expected_ids) expire_times.erase(id);
    if (const uint64_t id = generator() % (next_id + 1); expire_times.erase(id) > 0) {
      changes.removed_ids.push_back(id);
    }
    changes.window_end_ms = time_ms + 100;
    for (int count = 0; count < 10; ++count, ++next_id) {
      const auto explicit_time_ms = static_cast<int64_t>(time_ms + 1 + generator() % 300);
      const int64_t expire_time_ms =
          std::array{kNeverExpires, kWindowNotStarted, explicit_time_ms}[generator() % 3];
      changes.inserted.AddRow(next_id, std::array{1.0F}, {expire_time_ms});
      expire_times[next_id] = expire_time_ms == kWindowNotStarted ? *changes.window_end_ms : expire_time_ms;
    }
    // A delta holds at most 2 removals or 1 insertion in even rounds, and everything in odd ones.
    for (const std::string& delta : changes.EncodeDeltas(time_ms % 2 == 0 ? 8 : 1 << 20))
      shard.ApplyChanges(ItemChanges::DecodeDelta(ParseMessage<pb::PrimaryDelta>(delta)));
    shard.MarkPublished();
    shard.ReclaimVersions();
  }
  EXPECT_GT(expired_count, 1000);
}

TEST(ItemShardTest, KeepsThePublishedVersionOfAReplacedItemUntilTheNextSnapshot) {
  row_store::RowCache cache;
  ItemShard shard(cache, 1);
  const auto read_published = [&] { return shard.ReadVectors(std::array{*shard.FindPublishedRow(7)})[0]; };
  shard.ApplyChanges({.inserted = {{7}, {1}, {{kNeverExpires}}}, .window_end_ms = 0});
  for (const float coordinate : {2.0F, 3.0F}) {
    shard.ApplyChanges({.removed_ids = {7}, .inserted = {{7}, {coordinate}, {{kNeverExpires}}}});
    shard.ReclaimVersions();
    EXPECT_EQ(read_published(), 1);
  }
  shard.ApplyChanges({.window_end_ms = 0});
  shard.MarkPublished();
  EXPECT_EQ(read_published(), 3);
  EXPECT_EQ(shard.FindRows([](const ItemShard::Item&) { return true; }).size(), 1);
}

TEST(ItemShardTest, FindsTheItemsThatSeveralThreadsHaveInserted) {
  // The vectors of a batch take several tasks to copy, and the second batch resizes every stripe.
  constexpr uint32_t kDimension = 256;
  constexpr uint64_t kBatchSize = 5000;
  row_store::RowCache cache;
  ItemShard shard(cache, kDimension);
  ThreadPool pool(3);
  for (const uint64_t first_id : {uint64_t{0}, kBatchSize}) {
    ItemChanges changes;
    for (uint64_t id = first_id; id < first_id + kBatchSize; ++id)
      changes.inserted.AddRow(id, std::vector(kDimension, static_cast<float>(id)), {kNeverExpires});
    shard.ApplyChanges(changes, pool);
  }
  for (uint64_t id = 0; id < 2 * kBatchSize; ++id) {
    const row_store::RowId row = shard.FindLiveRow(id).value_or(row_store::kNoRow);
    ASSERT_NE(row, row_store::kNoRow);
    ASSERT_EQ(shard.ReadVectors({&row, 1}), std::vector(kDimension, static_cast<float>(id)));
  }
}

}  // namespace
}  // namespace snapknn::engine::item_shard_test
