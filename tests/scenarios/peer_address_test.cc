// Checks what happens when a peer address leads to another process than the one that advertises it.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::peer_address_test {
namespace {

using simulation::GetNodeName;
using testing::HasSubstr;

class PeerAddressTest : public ClusterFixture {
 protected:
  void RestartWithAddressOf(size_t machine, size_t owner) {
    cluster_->KillProcess(machine);
    cluster_->SetAdvertisedAddress(machine, owner);
    cluster_->StartProcess(machine);
  }

  Duration MeasureTimeUntilLive(size_t machine) {
    return MeasureTimeUntil([&] { return GetNodeState(machine, machine) == "live"; });
  }

  // Returns for each segment how many disks hold it.
  std::map<std::string, int> CountSegmentCopies() {
    std::map<std::string, int> copy_counts;
    for (size_t machine = 0; machine < kNodeCount; ++machine) {
      for (const auto& [name, contents] : cluster_->GetDisk(machine).GetImage()) {
        if (name.ends_with(".segment")) ++copy_counts[name];
      }
    }
    return copy_counts;
  }
};

TEST_P(PeerAddressTest, CountsNoCopyFromTheNodeAtAReusedAddress) {
  const size_t writer = GetPeer(0);
  for (const size_t machine : {GetPeer(1), GetPeer(2)})
    cluster_->GetNetwork().RedirectAddress(writer, machine, writer);
  const std::map<std::string, int> old_counts = CountSegmentCopies();
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(WriteRows(writer).IsOk());
  std::map<std::string, int> new_counts = CountSegmentCopies();
  std::erase_if(new_counts, [&](const auto& entry) { return old_counts.contains(entry.first); });
  EXPECT_GE(new_counts.size(), 10);
  EXPECT_THAT(new_counts, testing::Each(testing::Pair(testing::_, testing::Ge(3))));
}

TEST_P(PeerAddressTest, RefusesTheAddressOfAnotherMemberAndNamesIt) {
  RestartWithAddressOf(GetPeer(0), GetPeer(1));
  AdvanceTime(10s);
  const std::string message = fmt::format("node '{}' cannot join, because member '{}' has its peer address",
                                          GetNodeName(GetPeer(0)), GetNodeName(GetPeer(1)));
  EXPECT_THAT(GetStatus(coordinator_).GetValue().problems(), testing::Contains(HasSubstr(message)));
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(0)), "down");
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(1)), "live");
  EXPECT_LT(MeasureVisibilitySeconds(coordinator_), 1);

  // The refused node leaves the election to the others, and the next coordinator refuses it too.
  cluster_->KillProcess(coordinator_);
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(1)), 6);
  EXPECT_THAT(GetStatus(GetPeer(1)).GetValue().problems(), testing::Contains(HasSubstr(message)));

  RestartWithAddressOf(GetPeer(0), GetPeer(0));
  EXPECT_LT(MeasureTimeUntilLive(GetPeer(0)), 5s);
  EXPECT_THAT(GetStatus(GetPeer(1)).GetValue().problems(),
              testing::Not(testing::Contains(HasSubstr(message))));
}

TEST_P(PeerAddressTest, AdmitsANodeAtTheAddressOfADeadMember) {
  cluster_->KillProcess(GetPeer(1));
  for (size_t source = 0; source < kNodeCount; ++source)
    cluster_->GetNetwork().RedirectAddress(source, GetPeer(1), GetPeer(0));
  RestartWithAddressOf(GetPeer(0), GetPeer(1));
  AdvanceTime(scenario_.config.failure_timeout);
  EXPECT_LT(MeasureTimeUntilLive(GetPeer(0)), 2s);
  EXPECT_LT(MeasureVisibilitySeconds(GetPeer(0)), 1);
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(1)), "down");
}

TEST_P(PeerAddressTest, ReturnsAnAddressToTheMemberThatListensThere) {
  cluster_->KillProcess(GetPeer(1));
  RestartWithAddressOf(GetPeer(0), GetPeer(1));
  AdvanceTime(scheduler_.GetRandom().DrawDuration(5s, 40s));
  cluster_->StartProcess(GetPeer(1));
  EXPECT_LT(MeasureTimeUntilLive(GetPeer(1)), 10s);
  AdvanceTime(1min);
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(1)), "live");
  EXPECT_EQ(GetNodeState(coordinator_, GetPeer(0)), "down");
}

TEST_P(PeerAddressTest, StatusNamesTheNodeThatAnswersForAMemberThatIsDown) {
  cluster_->KillProcess(GetPeer(0));
  cluster_->GetNetwork().RedirectAddress(coordinator_, GetPeer(0), GetPeer(1));
  AdvanceTime(4 * scenario_.config.failure_timeout);
  const auto has_cause =
      testing::Contains(testing::AllOf(HasSubstr(GetNodeName(GetPeer(0)) + " is down"),
                                       HasSubstr(GetNodeName(GetPeer(1)) + "' answers there")));
  EXPECT_THAT(GetStatus(coordinator_).GetValue().problems(), has_cause);

  cluster_->GetNetwork().RestoreAddress(coordinator_, GetPeer(0));
  cluster_->StartProcess(GetPeer(0));
  EXPECT_LT(MeasureTimeUntilLive(GetPeer(0)), 5s);
  EXPECT_THAT(GetStatus(coordinator_).GetValue().problems(), testing::Not(has_cause));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PeerAddressTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::peer_address_test
