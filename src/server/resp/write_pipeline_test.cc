#include "server/resp/write_pipeline.h"

#include <gmock/gmock.h>

#include "base/bytes.h"

namespace snapknn::server::write_pipeline_test {
namespace {

using Write = std::shared_ptr<const node::PipelinedWrite>;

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
    now_ += 1s;
    const Write retry = AddWrite(token, 1);
    EXPECT_TRUE(Commit(retry));
    EXPECT_TRUE(Commit(AddWrite("next", 1)));
    EXPECT_FALSE(Commit(running));
    now_ += 1s;
    EXPECT_TRUE(Commit(AddWrite("running", 1)));
  }
}

TEST_F(WritePipelineTest, AnUnreadOrLargeWriteCountsForAllIds) {
  Fail(pipeline_.AddWrite(nullptr, now_, true));
  EXPECT_FALSE(Commit(AddWrite("removal", 1, 1, /*has_more_input=*/false)));
  const Write unread_retry = AddWrite("unread", 1);
  const Write removal_retry = AddWrite("removal", 1, 1, /*has_more_input=*/false);
  EXPECT_FALSE(Commit(unread_retry));
  EXPECT_FALSE(Commit(removal_retry));
  EXPECT_TRUE(Commit(AddWrite("unread", 1)));

  Fail(AddWrite("large", 0, node::kMaxPipelineKeyCount + 1));
  EXPECT_FALSE(Commit(AddWrite("removal", 9999, 1, /*has_more_input=*/false)));
  EXPECT_TRUE(Commit(AddWrite("removal", 9999)));
}

TEST_F(WritePipelineTest, ADuplicateWithinThePipelineIsNoRetry) {
  Fail(AddWrite("first", 1));
  Fail(AddWrite("second", 2));
  Fail(AddWrite("first", 1));
  EXPECT_FALSE(Commit(AddWrite("removal", 2)));
}

TEST_F(WritePipelineTest, ARetryKeepsTheFailuresOfItsOwnPipeline) {
  Fail(AddWrite("other", 3));
  Fail(AddWrite("retried", 2, 1, /*has_more_input=*/false));
  Fail(AddWrite("insert", 1));
  EXPECT_TRUE(Commit(AddWrite("retried", 2)));
  EXPECT_FALSE(Commit(AddWrite("removal", 1)));
}

TEST_F(WritePipelineTest, BulkWritesOfOtherIdsContinue) {
  Fail(AddWrite("insert", 0, 50'000));
  EXPECT_TRUE(Commit(AddWrite("removal", 50'000, 50'000)));
  EXPECT_GT(pipeline_.GetByteCount(), 50'000 * sizeof(uint64_t));
  pipeline_.DropFailuresIfIdle(now_ + 2s);
  EXPECT_EQ(pipeline_.GetByteCount(), 0);
}

TEST_F(WritePipelineTest, TheWritesOfOneSourceDependOnEachOther) {
  pb::WriteRequest request;
  request.mutable_source()->set_name("source");
  Fail(pipeline_.AddWrite(&request, now_, true));
  request.set_token("next");
  EXPECT_FALSE(Commit(pipeline_.AddWrite(&request, now_, true)));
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
  for (const uint64_t id_count : {size_t{1}, node::kMaxPipelineKeyCount + 1}) {
    Fail(AddWrite("insert", 1, id_count, /*has_more_input=*/false));
    EXPECT_TRUE(Commit(AddWrite("removal", 1, 1, /*has_more_input=*/false)));
  }
}

}  // namespace
}  // namespace snapknn::server::write_pipeline_test
