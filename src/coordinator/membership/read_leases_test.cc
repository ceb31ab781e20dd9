#include "coordinator/membership/read_leases.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::read_leases_test {
namespace {

pb::Placement CreatePlacementOf(std::initializer_list<uint64_t> incarnations) {
  pb::Placement placement;
  for (const uint64_t incarnation : incarnations) {
    pb::Member& member = *placement.add_members();
    member.set_incarnation(incarnation);
  }
  return placement;
}

// Process 1 was the coordinator. Its last head was read at 100 s, and the new term starts at 102 s.
ReadLeases InheritFromFirstProcess(bool has_resigned) {
  PreviousTerm previous{.head_time = 100s};
  previous.last_head.mutable_revision()->set_sequence(9);
  previous.last_head.set_coordinator_incarnation(1);
  previous.last_head.set_failure_timeout_ms(2000);
  previous.last_head.set_has_resigned(has_resigned);
  ReadLeases leases(2s, previous);
  leases.InheritLeases(CreatePlacementOf({1, 2, 3}), 102s);
  return leases;
}

TEST(ReadLeasesTest, BoundsOnlyTheFailedCoordinatorsLeaseByItsLastCommit) {
  ReadLeases leases = InheritFromFirstProcess(false);
  EXPECT_EQ(leases.GetEvictedNodeLeaseEnd(), 102'200ms);
  leases.ProposePlacement(CreatePlacementOf({2, 3}));
  EXPECT_EQ(leases.GetEvictedNodeLeaseEnd(), 102'200ms);
  leases.ProposePlacement(CreatePlacementOf({3}));
  EXPECT_EQ(leases.GetEvictedNodeLeaseEnd(), 104'200ms);
}

TEST(ReadLeasesTest, LeavesNothingToWaitForAfterAHandover) {
  ReadLeases leases = InheritFromFirstProcess(true);
  leases.ReleaseLease(1);
  leases.ProposePlacement(CreatePlacementOf({2, 3}));
  EXPECT_EQ(leases.GetEvictedNodeLeaseEnd(), 0s);
}

TEST(ReadLeasesTest, GrantsNothingOnceAnEvictionIsProposed) {
  ReadLeases leases = InheritFromFirstProcess(false);
  EXPECT_EQ(leases.GrantLease(2, 200s, 200s), 2s);
  EXPECT_EQ(leases.GrantLease(3, 199s, 200s), 1s);
  leases.ProposePlacement(CreatePlacementOf({1, 3}));
  EXPECT_EQ(leases.GrantLease(2, 201s, 201s), 0s);
  EXPECT_EQ(leases.GetEvictedNodeLeaseEnd(), 202'200ms);
}

}  // namespace
}  // namespace snapknn::coordinator::read_leases_test
