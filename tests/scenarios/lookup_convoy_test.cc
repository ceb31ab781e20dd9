// Checks that lookups stop waiting for the coordinator once they need not, even if they arrive faster than it
// answers.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::lookup_convoy_test {
namespace {

class LookupConvoyTest : public ClusterFixture {
 protected:
  // Starts about 50 lookups per round trip. They have no users, so a node answers them by itself.
  void StartLookups(const LookupRequest& request) {
    SpawnTask(cluster_->GetClient(), [this, request]() -> Task<> {
      while (true) {
        SpawnTask(cluster_->GetClient(), [this, request] { return RunLookup(request); });
        co_await SleepFor(cluster_->GetClient(), 20us);
      }
    });
    cluster_->GetClient().ResumeProcess();
  }

  Task<> RunLookup(LookupRequest request) {
    const auto start_lookup = [this, request](Node& node, Callback<LookupReply> callback) {
      auto check_order = [this, index = started_count_++, callback](Result<LookupReply> reply) {
        EXPECT_EQ(index, answered_count_++);
        callback(std::move(reply));
      };
      if (!node.StartLookup(request, std::move(check_order))) ++waiting_count_;
    };
    co_await cluster_->CallWithCallback<LookupReply>(GetPeer(0), start_lookup);
  }

  void ExpectEndOfWaiting() {
    AdvanceTime(20ms);
    EXPECT_GT(std::exchange(waiting_count_, 0), 0);
    const size_t previous_count = answered_count_;
    AdvanceTime(20ms);
    EXPECT_GT(answered_count_, previous_count + 500);
    EXPECT_EQ(waiting_count_, 0);
  }

  size_t started_count_ = 0;
  size_t answered_count_ = 0;
  size_t waiting_count_ = 0;
};

TEST_P(LookupConvoyTest, DefaultLookupsUseTheLeaseAgainAfterAPublication) {
  StartLookups({});
  ASSERT_TRUE(TakeSnapshot(GetPeer(1)).IsOk());
  ExpectEndOfWaiting();
}

TEST_P(LookupConvoyTest, LookupsOfAKnownSnapshotStopWaitingAfterItsPublication) {
  const uint64_t snapshot = TakeSnapshot(GetPeer(1)).GetValue().snapshot();
  StartLookups({.mode = LookupRequest::Mode::kExactSnapshot, .snapshot = snapshot + 1});
  ASSERT_TRUE(TakeSnapshot(GetPeer(1)).IsOk());
  ExpectEndOfWaiting();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LookupConvoyTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::lookup_convoy_test
