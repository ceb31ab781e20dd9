#include "node/metadata_monitor.h"

#include <gmock/gmock.h>

#include <span>

#include "testing/manual_runtime.h"

namespace snapknn::node::metadata_monitor_test {
namespace {

using metadata::MemberHealth;

// The store has one member, which answers after probe_duration_ unless it is down.
class MetadataMonitorTest : public testing::Test, public metadata::MetadataStore {
 protected:
  Task<std::string> ReadHead() override { co_return ""; }
  Task<std::string> ReadCurrentHead() override { return ReadHead(); }
  Task<std::optional<metadata::CommitReceipt>> TryCommit(metadata::MetadataTransaction) override {
    co_return std::nullopt;
  }
  Task<std::vector<metadata::KeyValue>> ReadAll() override { co_return std::vector<metadata::KeyValue>(); }
  std::vector<std::string> ListMemberEndpoints() const override { return {"host-a:7379"}; }
  Task<MemberHealth> ProbeMember(size_t) override {
    const MemberHealth health = health_;
    ++probe_count_;
    co_await SleepFor(runtime_, health == MemberHealth::kDown ? 1s : probe_duration_);
    co_return health;
  }

  // Requests the status after `delay`, and returns the member's state and the time that the reply took.
  std::pair<std::string, Duration> RequestState(Duration delay = 0s) {
    Duration reply_time{};
    SpawnTask(runtime_, [&]() -> Task<> {
      co_await SleepFor(runtime_, delay);
      const Duration start_time = runtime_.GetMonotonicTime();
      co_await monitor_.DescribeMembers(status_ = {});
      reply_time = runtime_.GetMonotonicTime() - start_time;
    });
    runtime_.RunUntilIdle();
    return {status_.metadata_members(0).state(), reply_time};
  }

  ManualRuntime runtime_;
  MetadataMonitor monitor_{runtime_, *this};
  MemberHealth health_ = MemberHealth::kLive;
  Duration probe_duration_{};
  int probe_count_ = 0;
  pb::ClusterStatus status_;
};

TEST_F(MetadataMonitorTest, NeverReportsAStaleSuccess) {
  EXPECT_EQ(RequestState().first, "live");
  EXPECT_THAT(status_.problems(), testing::IsEmpty());
  health_ = MemberHealth::kJoining;
  EXPECT_EQ(RequestState().first, "joining");
  EXPECT_THAT(status_.problems(), testing::ElementsAre(testing::HasSubstr("host-a:7379 is joining")));
}

TEST_F(MetadataMonitorTest, HangingMemberDelaysOnlyTheFirstOfFrequentRequests) {
  health_ = MemberHealth::kDown;
  EXPECT_THAT(RequestState(), testing::Pair("down", 1s));
  for (int index = 0; index < 10; ++index) EXPECT_THAT(RequestState(1s), testing::Pair("down", 0s));
  health_ = MemberHealth::kLive;
  RequestState();
  EXPECT_EQ(RequestState().first, "live");
}

TEST_F(MetadataMonitorTest, ConcurrentRequestsShareAProbeThatStartsAfterThem) {
  probe_duration_ = 10ms;
  std::vector<pb::ClusterStatus> statuses(100);
  for (pb::ClusterStatus& status : statuses) {
    SpawnTask(runtime_, [&]() -> Task<> {
      if (probe_count_ > 0) health_ = MemberHealth::kJoining;
      co_await monitor_.DescribeMembers(status);
    });
  }
  runtime_.RunUntilIdle();
  EXPECT_EQ(probe_count_, 2);
  EXPECT_EQ(statuses[0].metadata_members(0).state(), "live");
  for (const pb::ClusterStatus& status : std::span(statuses).subspan(1))
    EXPECT_EQ(status.metadata_members(0).state(), "joining");
}

TEST_F(MetadataMonitorTest, DiscardsAnOldFailure) {
  health_ = MemberHealth::kDown;
  RequestState();
  health_ = MemberHealth::kLive;
  EXPECT_EQ(RequestState(1min).first, "live");
}

}  // namespace
}  // namespace snapknn::node::metadata_monitor_test
