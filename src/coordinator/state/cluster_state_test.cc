#include "coordinator/state/cluster_state.h"

#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

namespace snapknn::coordinator::cluster_state_test {
namespace {

// A new placement counts the segments that have no copy. A write in the same transaction must not be one of
// them.
TEST(TransactionTest, FinalEffectsSeeTheCopiesOfEveryAdoptedSegment) {
  ClusterState state;
  pb::Placement placement;
  placement.add_members()->set_incarnation(7);
  placement.mutable_plan()->add_groups()->add_nodes(0);
  pb::StoredSegment stored;
  stored.add_holders()->set_incarnation(7);

  state.topology = std::make_shared<rpc::Topology>(placement);
  Transaction transaction(state);
  transaction.PutRow(state.placement, 0, placement);
  std::optional<int> copy_count;
  transaction.RunAfterAllChanges(
      [&] { copy_count = state.segments.LocateSegment(stored.segment()).nodes_size(); });
  pb::LogRecord record;
  *record.add_entries()->mutable_segment() = transaction.AdoptSegment(stored);
  transaction.PutRow(state.log, 1, record);
  transaction.ApplyToState();
  EXPECT_EQ(copy_count, 1);
}

TEST(TransactionTest, DropsTheFieldsOfANewerRelease) {
  ClusterState state;
  pb::Placement placement;
  placement.mutable_plan()->add_groups()->add_nodes(0);
  pb::Member& member = *placement.add_members();
  member.set_incarnation(7);
  const std::string known_bytes = placement.SerializeAsString();
  pb::Member::GetReflection()->MutableUnknownFields(&member)->AddVarint(1000, 1);
  Transaction transaction(state);
  transaction.PutRow(state.placement, 0, placement);
  transaction.ApplyToState();
  EXPECT_EQ(state.placement.rows.at(0).SerializeAsString(), known_bytes);
}

}  // namespace
}  // namespace snapknn::coordinator::cluster_state_test
