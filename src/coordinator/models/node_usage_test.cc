#include "coordinator/models/node_usage.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::node_usage_test {
namespace {

// Each character is the failure domain of one member. A capital letter marks a draining one.
pb::Placement CreateMembers(std::string_view domains) {
  pb::Placement placement;
  for (const char domain : domains) {
    pb::Member& member = *placement.add_members();
    member.set_name(std::to_string(placement.members_size() - 1));
    member.set_failure_domain(std::string(1, static_cast<char>(std::tolower(domain))));
    member.set_is_draining(std::isupper(domain) != 0);
  }
  return placement;
}

TEST(NodeUsageTest, SurvivorsLackOneNodeOrAMinorityDomain) {
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("ab")), 2);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaaa")), 3);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaabbbccc")), 6);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaaaabbc")), 6);
}

TEST(NodeUsageTest, SurvivorsOfAChangeEqualThoseOfThePlacementAfterIt) {
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aa"), {.entering_name = "new"}), 2);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaaa"), {.entering_name = "new"}), 4);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaaa"), {.entering_name = "1"}), 3);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaAbbcc"), {.entering_name = "2"}), 4);
  EXPECT_EQ(CountSurvivingMembers(CreateMembers("aaaA"), {.leaving_name = "0"}), 2);
}

TEST(NodeUsageTest, OnlyRowsBeyondTheNodesOwnMemorySpill) {
  const ClusterLoad load{
      .rows = {.required_memory = 400e6, .spillable_memory = 4e9, .spillable_growth = 2e9}};
  const NodeUsage usage = PredictNodeUsage(load, 4, 1e9);
  EXPECT_EQ(usage.GetMemoryBytes(), 100e6);
  EXPECT_NEAR(usage.scratch_bytes, 1100e6 - ComputeRowMemoryLimit(1e9), 1);
  EXPECT_NEAR(usage.peak_scratch_bytes, usage.scratch_bytes + 500e6, 1);
  EXPECT_EQ(PredictNodeUsage(load, 4, 3e9).peak_scratch_bytes, 0);
}

}  // namespace
}  // namespace snapknn::coordinator::node_usage_test
