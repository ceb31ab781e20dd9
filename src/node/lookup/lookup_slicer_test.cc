#include "node/lookup/lookup_slicer.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/bytes.h"
#include "testing/manual_runtime.h"

namespace snapknn::node::lookup_slicer_test {
namespace {

class LookupSlicerTest : public testing::Test {
 protected:
  void StartLookup(size_t user_count, LookupRequest::Mode mode = LookupRequest::Mode::kLatest) {
    LookupRequest request{.mode = mode, .user_ids = std::vector<uint64_t>(user_count)};
    std::iota(request.user_ids.begin(), request.user_ids.end(), 0);
    slicer.StartLookup(request, [this](Result<LookupReply> result) { results.push_back(std::move(result)); });
  }

  // Each call sees a newer snapshot. A list starts with its user's ID and its snapshot.
  Result<LookupReply> AnswerSlice(const LookupRequest& slice) {
    const bool is_exact = slice.mode == LookupRequest::Mode::kExactSnapshot;
    if (is_exact && is_snapshot_gone) return Error(ErrorCode::kGone, "gone");
    LookupReply reply{.snapshot = is_exact ? slice.snapshot : ++newest_snapshot};
    for (const uint64_t user_id : slice.user_ids) {
      reply.entries.push_back({true, std::string(ViewBytes(std::array{user_id, reply.snapshot}))});
      reply.entries.back().ids.resize(list_bytes);
    }
    return reply;
  }

  void StartSlice(const LookupRequest& slice, Callback<LookupReply> callback) {
    EXPECT_FALSE(slice.IsLarge());
    max_running_count = std::max(max_running_count, ++running_count);
    runtime.StartTimer(1ms, [=, this] {
      --running_count;
      callback(AnswerSlice(slice));
    });
  }

  ManualRuntime runtime;
  LookupSlicer slicer{runtime, std::bind_front(&LookupSlicerTest::StartSlice, this)};
  std::vector<Result<LookupReply>> results;
  uint64_t newest_snapshot = 0;
  size_t list_bytes = 16;
  bool is_snapshot_gone = false;
  size_t running_count = 0;
  size_t max_running_count = 0;
};

TEST_F(LookupSlicerTest, ReadsEachLookupFromOneSnapshotWithFewSlicesAtATime) {
  for (size_t index = 0; index < 20; ++index) StartLookup(10 * kMaxSmallLookupUsers + index % 2);
  runtime.RunUntilIdle();
  ASSERT_EQ(results.size(), 20);
  for (Result<LookupReply>& result : results) {
    const LookupReply& reply = result.GetValue();
    EXPECT_GE(reply.entries.size(), 10 * kMaxSmallLookupUsers);
    for (uint64_t user_id = 0; user_id < reply.entries.size(); ++user_id)
      ASSERT_THAT(CopyArray<uint64_t>(reply.entries[user_id].ids),
                  testing::ElementsAre(user_id, reply.snapshot));
  }
  EXPECT_EQ(max_running_count, LookupSlicer::kMaxRunningLookups * LookupSlicer::kMaxRunningSlicesPerLookup);
}

TEST_F(LookupSlicerTest, RefusesAReplyAboveTheLimit) {
  list_bytes = 4096;
  StartLookup(kMaxLookupReplyBytes / list_bytes);
  runtime.RunUntilIdle();
  StartLookup(kMaxLookupReplyBytes / list_bytes + 1);
  runtime.RunUntilIdle();
  EXPECT_TRUE(results.at(0).IsOk());
  EXPECT_EQ(results.at(1).GetError().GetCode(), ErrorCode::kInvalid);
}

TEST_F(LookupSlicerTest, ReportsGoneOnlyForANamedSnapshot) {
  is_snapshot_gone = true;
  StartLookup(1000, LookupRequest::Mode::kExactSnapshot);
  StartLookup(1000);
  runtime.RunUntilIdle();
  EXPECT_EQ(results.at(0).GetError().GetCode(), ErrorCode::kGone);
  EXPECT_EQ(results.at(1).GetError().GetCode(), ErrorCode::kTryAgain);
}

}  // namespace
}  // namespace snapknn::node::lookup_slicer_test
