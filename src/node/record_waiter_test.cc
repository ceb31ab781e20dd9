#include "node/record_waiter.h"

#include <gmock/gmock.h>

#include "testing/manual_runtime.h"

namespace snapknn::node::record_waiter_test {
namespace {

using testing::Each;
using testing::ElementsAre;

class RecordWaiterTest : public testing::Test {
 protected:
  ~RecordWaiterTest() override { runtime_.RunUntilIdle(); }

  Task<pb::SnapshotRecord> FetchRecord(pb::RecordRequest request, Duration) {
    max_open_call_count_ = std::max(max_open_call_count_, ++open_call_count_);
    co_await SleepFor(runtime_, 1ms);
    const auto is_published = [&] {
      return request.snapshot() <= cutoffs_.rbegin()->first &&
             request.position() <= cutoffs_.rbegin()->second;
    };
    co_await published_.WaitUntil(is_published, request.timeout_ms() * 1ms);
    --open_call_count_;
    if (!is_published()) throw Error(ErrorCode::kTryAgain, "not published");
    auto entry = cutoffs_.find(request.has_snapshot() ? request.snapshot() : cutoffs_.rbegin()->first);
    if (request.has_position())
      entry = std::ranges::find_if(cutoffs_,
                                   [&](const auto& cutoff) { return cutoff.second >= request.position(); });
    if (entry == cutoffs_.end()) throw Error(ErrorCode::kGone, "skipped");
    pb::SnapshotRecord record;
    record.set_snapshot(entry->first);
    record.set_cutoff_position(entry->second);
    co_return record;
  }

  void StartWait(uint64_t position, Duration timeout = 1min) {
    SpawnTask(runtime_, [=, this]() -> Task<> {
      pb::RecordRequest request;
      request.set_position(position);
      Result<pb::SnapshotRecord> record = co_await CatchError(
          waiter_.WaitForRecord(request, runtime_.GetMonotonicTime() + timeout, stop_.get_token()));
      results_.push_back(record.IsOk() ? std::to_string(record.GetValue().snapshot())
                                       : record.GetError().what());
    });
  }

  void PublishSnapshot(uint64_t snapshot, uint64_t cutoff_position) {
    cutoffs_[snapshot] = cutoff_position;
    published_.NotifyAll();
  }

  ManualRuntime runtime_;
  Signal published_{runtime_};
  std::map<uint64_t, uint64_t> cutoffs_{{1, 10}, {2, 20}};  // By snapshot.
  size_t open_call_count_ = 0;
  size_t max_open_call_count_ = 0;
  std::stop_source stop_;
  std::vector<std::string> results_;
  RecordWaiter waiter_{runtime_, 3s, std::bind_front(&RecordWaiterTest::FetchRecord, this)};
};

TEST_F(RecordWaiterTest, AllWaitsShareOneCall) {
  for (uint64_t position = 21; position <= 120; ++position) StartWait(position);
  runtime_.AdvanceTime(10'500ms);
  PublishSnapshot(3, 120);
  runtime_.AdvanceTime(10ms);
  EXPECT_THAT(results_, testing::AllOf(testing::SizeIs(100), Each("3")));
  EXPECT_EQ(max_open_call_count_, 1);
}

TEST_F(RecordWaiterTest, ReturnsTheFirstSnapshotWithThePositionAcrossGaps) {
  for (const uint64_t position : {5, 25, 35, 45}) StartWait(position);
  runtime_.AdvanceTime(100ms);
  PublishSnapshot(3, 30);
  PublishSnapshot(100, 40);
  PublishSnapshot(101, 50);
  runtime_.AdvanceTime(100ms);
  EXPECT_THAT(results_, ElementsAre("1", "3", "100", "101"));
}

TEST_F(RecordWaiterTest, TimeoutReturnsTheErrorOfTheCoordinator) {
  StartWait(21, 5s);
  runtime_.AdvanceTime(5010ms);
  EXPECT_THAT(results_, ElementsAre("not published"));
}

TEST_F(RecordWaiterTest, CancelledWaitsLeaveNoCall) {
  for (uint64_t position = 21; position <= 120; ++position) StartWait(position);
  runtime_.AdvanceTime(100ms);
  stop_.request_stop();
  runtime_.AdvanceTime(2s);
  EXPECT_THAT(results_, testing::AllOf(testing::SizeIs(100), Each("the wait was cancelled")));
  EXPECT_EQ(open_call_count_, 0);
  EXPECT_EQ(max_open_call_count_, 1);
}

}  // namespace
}  // namespace snapknn::node::record_waiter_test
