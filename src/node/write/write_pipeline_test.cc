#include "node/write/write_pipeline.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace snapknn::node::write_pipeline_test {
namespace {

using Write = std::shared_ptr<const PipelinedWrite>;

class WritePipelineTest : public testing::Test {
 protected:
  Write AddWrite(const std::string& token, uint64_t first_id, uint64_t id_count = 1,
                 bool has_more_input = true) {
    pb::WriteRequest request;
    if (!token.empty()) request.set_token(token);
    for (uint64_t id = first_id; id < first_id + id_count; ++id) AppendValue(*request.mutable_item_ids(), id);
    return pipeline_.AddWrite(&request, now_, has_more_input);
  }

  // Finishes the write as the write path would, and returns whether it was applied.
  bool Commit(const Write& write) {
    const bool is_refused = write->FollowsFailure();
    pipeline_.FinishWrite(*write, is_refused, now_);
    return !is_refused;
  }

  void Fail(const Write& write) { pipeline_.FinishWrite(*write, /*needs_retry=*/true, now_); }

  WritePipeline pipeline_;
  Duration now_ = 1h;
};

TEST_F(WritePipelineTest, RefusesOnlyLaterWritesOfTheSameIds) {
  const Write earlier = AddWrite("earlier", 1);
  const Write failed = AddWrite("failed", 1);
  const Write running = AddWrite("running", 1, 2);
  Fail(failed);
  EXPECT_TRUE(Commit(earlier));
  EXPECT_FALSE(Commit(running));
  EXPECT_FALSE(Commit(AddWrite("transitive", 2)));
  EXPECT_TRUE(Commit(AddWrite("other", 3)));
}

TEST_F(WritePipelineTest, ARetryEndsTheRefusalsExceptForWritesInProgress) {
  for (const char* token : {"token", ""}) {
    Fail(AddWrite(token, 1));
    const Write running = AddWrite("running", 1);
    const Write retry = AddWrite(token, 1);
    EXPECT_TRUE(Commit(retry));
    EXPECT_TRUE(Commit(AddWrite("next", 1)));
    EXPECT_FALSE(Commit(running));
    EXPECT_TRUE(Commit(AddWrite("running", 1)));
  }
}

TEST_F(WritePipelineTest, AnUnreadOrLargeWriteCountsForAllIds) {
  Fail(pipeline_.AddWrite(nullptr, now_, true));
  EXPECT_FALSE(Commit(AddWrite("removal", 1)));
  const Write unread_retry = AddWrite("unread", 1);
  const Write removal_retry = AddWrite("removal", 1);
  EXPECT_FALSE(Commit(unread_retry));
  EXPECT_FALSE(Commit(removal_retry));
  EXPECT_TRUE(Commit(AddWrite("unread", 1)));

  Fail(AddWrite("large", 0, 10'000));
  EXPECT_FALSE(Commit(AddWrite("removal", 9999)));
  EXPECT_TRUE(Commit(AddWrite("removal", 9999)));
}

TEST_F(WritePipelineTest, RefusalsEndWithoutARetry) {
  Fail(AddWrite("abandoned", 1));
  now_ += 1100ms;
  EXPECT_TRUE(Commit(AddWrite("after a pause", 1)));
  Fail(AddWrite("abandoned", 1));
  int refusal_count = 0;
  for (; !Commit(AddWrite(std::to_string(refusal_count), 1)); ++refusal_count) now_ += 1s;
  EXPECT_EQ(refusal_count, 46);
}

TEST_F(WritePipelineTest, AClientThatAwaitsEachReplyIsNeverRefused) {
  for (const uint64_t id_count : {1, 10'000}) {
    Fail(AddWrite("insert", 1, id_count, /*has_more_input=*/false));
    EXPECT_TRUE(Commit(AddWrite("removal", 1, 1, /*has_more_input=*/false)));
  }
}

TEST_F(WritePipelineTest, FindsTheDependentWritesOfABatch) {
  const Write first = AddWrite("", 1);
  const Write second = AddWrite("", 2);
  const Write large = AddWrite("", 100, 10'000);
  const std::vector<std::pair<uint64_t, const PipelinedWrite*>> writes{
      {1, first.get()}, {1, second.get()}, {2, first.get()}, {0, nullptr},
      {1, first.get()}, {2, large.get()},  {2, second.get()}};
  EXPECT_THAT(FindDependentWrites(writes),
              testing::ElementsAre(false, false, false, false, true, true, true));
}

}  // namespace
}  // namespace snapknn::node::write_pipeline_test
