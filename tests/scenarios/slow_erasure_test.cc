// Checks the erasure of deleted users while compactions are slow.
#include "protocol/records.h"
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::slow_erasure_test {
namespace {

class SlowErasureTest : public ClusterFixture {
 protected:
  static constexpr float kUserVector = 0.7310586F;
  static constexpr Duration kLeaseLifetime = 30s;
  // The head rounds the end of a pin up to a multiple of 10 s, and a new coordinator adds 10 s.
  static constexpr Duration kMaxInheritedPinExtension = 20s;

  SlowErasureTest() {
    erase_timeout_ = 30s;
    shard_count_ = 64;
  }

  void SetJobDuration(Duration duration) {
    for (size_t machine = 0; machine < kNodeCount; ++machine)
      cluster_->GetConditions(machine).min_job_duration = duration;
  }

  // Afterwards, both readable snapshots contain `request`.
  void PublishWrite(const pb::WriteRequest& request) {
    ASSERT_EQ(DescribeResult(RunCall(SendWrite(0, request))), "OK");
    for (int count = 0; count < 2; ++count) ASSERT_EQ(DescribeResult(TakeSnapshot(0)), "OK");
  }

  // Writes users with kUserVector to nearly all shards, and returns the request that deletes them.
  pb::WriteRequest PublishUsers() {
    pb::WriteRequest request;
    for (uint64_t user_id = 1000; user_id < 1200; ++user_id) {
      AppendValue(*request.mutable_user_ids(), user_id);
      AppendValue(*request.mutable_user_vectors(), kUserVector);
    }
    PublishWrite(request);
    pb::WriteRequest deletion;
    deletion.set_deleted_user_ids(request.user_ids());
    return deletion;
  }

  bool AreUsersStored() {
    std::string bytes;
    AppendValue(bytes, kUserVector);
    return !cluster_->FindBytes(bytes).empty();
  }

  bool IsErasureReportedOverdue() {
    const pb::ClusterStatus status = GetStatus(0).GetValue();
    return std::ranges::any_of(status.problems(), [](const std::string& problem) {
      return problem.starts_with("the erasure of deleted users is overdue");
    });
  }

  // Calls `on_poll` until a pass has compacted about one shard per node.
  void WaitForCompactions(const std::function<void()>& on_poll = [] {}) {
    const uint64_t expected_count = GetProbeCounts()["shard_compacted"] + kNodeCount;
    ASSERT_LT(MeasureTimeUntil([&] {
                on_poll();
                return GetProbeCounts()["shard_compacted"] >= expected_count;
              }),
              2min);
  }

  void PinSnapshot(const pb::PinRequest& request) {
    const auto send_request = [request](Node& node) -> Task<bool> {
      co_await node.PinSnapshot(request);
      co_return true;
    };
    ASSERT_EQ(DescribeResult(RunCall(cluster_->CallNode<bool>(0, send_request))), "OK");
  }

  // Deletes the users while an export pins 150 snapshots, and returns its pin once a pass is in progress.
  pb::PinRequest StartPassDuringExport() {
    const pb::WriteRequest deletion = PublishUsers();
    pb::PinRequest pin;
    pin.set_snapshot(TakeSnapshot(0).GetValue().snapshot());
    pin.set_lease("export");
    for (int count = 0; count < 150; ++count) {
      PinSnapshot(pin);
      EXPECT_TRUE(WriteRows(0).IsOk() && TakeSnapshot(0).IsOk());
    }
    SetJobDuration(10ms);
    PublishWrite(deletion);
    WaitForCompactions([&] { PinSnapshot(pin); });
    EXPECT_TRUE(AreUsersStored());
    return pin;
  }
};

// Each pinned snapshot slows a compaction, so the pass would outlast the timeout at its initial rate.
TEST_P(SlowErasureTest, ErasesInTimeIfAnExportEndsDuringAPass) {
  pb::PinRequest pin = StartPassDuringExport();
  pin.set_releases(true);
  PinSnapshot(pin);
  AdvanceTime(erase_timeout_);
  EXPECT_FALSE(AreUsersStored());
}

TEST_P(SlowErasureTest, ErasesInTimeIfAPinExpiresDuringAPass) {
  StartPassDuringExport();
  AdvanceTime(kLeaseLifetime - 1s);
  ASSERT_TRUE(AreUsersStored());
  AdvanceTime(1s + erase_timeout_);
  EXPECT_FALSE(AreUsersStored());
}

TEST_P(SlowErasureTest, ErasesInTimeIfAPinExpiresAfterARestart) {
  StartPassDuringExport();
  KillAllNodes();
  StartAllNodes();
  // A pin ages only while a coordinator serves calls.
  ASSERT_LT(MeasureTimeUntil([&] { return GetStatus(0).IsOk(); }), 2min);
  ASSERT_TRUE(AreUsersStored());
  AdvanceTime(kLeaseLifetime + kMaxInheritedPinExtension + erase_timeout_);
  EXPECT_FALSE(AreUsersStored());
}

// The users are deleted during one pass, so the late start of the next one must not reset their deadline.
TEST_P(SlowErasureTest, ReportsTheDelayUntilTheUsersAreErased) {
  const pb::WriteRequest deletion = PublishUsers();
  SetJobDuration(100ms);
  pb::WriteRequest earlier_deletion;
  AppendValue(*earlier_deletion.mutable_deleted_user_ids(), uint64_t{1});
  PublishWrite(earlier_deletion);
  WaitForCompactions();
  PublishWrite(deletion);
  AdvanceTime(erase_timeout_);
  ASSERT_TRUE(AreUsersStored());
  EXPECT_LT(MeasureTimeUntil([&] { return !IsErasureReportedOverdue(); }), 2min);
  AdvanceTime(2s);  // Heartbeat replies carry the removals of the files.
  EXPECT_FALSE(AreUsersStored());
}

// A replaced segment that outlives its term is removed only as an orphan, two GC generations later.
TEST_P(SlowErasureTest, ErasesInTimeIfEveryTermIsShort) {
  PublishWrite(PublishUsers());
  const auto read_generation = [&] {
    return ParseMessage<pb::Head>(cluster_->GetMetadata().GetNewestHead()).gc_generation();
  };
  const uint64_t first_generation = read_generation();
  for (const Duration end_time = scheduler_.GetTime() + erase_timeout_; scheduler_.GetTime() < end_time;) {
    KillAllNodes();
    StartAllNodes();
    ASSERT_LT(MeasureTimeUntil([&] { return TakeSnapshot(0).IsOk(); }), 1min);
    AdvanceTime(1s);
  }
  EXPECT_GE(read_generation(), first_generation + 4);
  EXPECT_FALSE(AreUsersStored());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowErasureTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::slow_erasure_test
