#include <gtest/gtest.h>

#include "engine/history/checkpoint_reader.h"
#include "testing/single_node.h"

namespace snapknn::engine::node_round_test {
namespace {

constexpr Space kSpace{4, Metric::kL2};
constexpr ListPolicy kPolicy{.k = 5, .target_length = 21};
constexpr size_t kDeltaBytes = 1000;
constexpr size_t kSlackBytes = 100;  // This is one edit or row, and the framing.
constexpr uint64_t kRowCount = 500;
constexpr rpc::NodeId kBackup = 1;

void ApplySegment(PendingSegment segment, const Shard& shard) {
  segment.LoadSections();
  EXPECT_EQ(segment.shards, std::vector{0U});
  if (segment.has_changed_users) return;
  for (const segments::Section& section : segment.sections) {
    EXPECT_LT(section.contents.size(), kDeltaBytes + kSlackBytes);
    if (section.key == GetUserSection(0)) {
      shard.users->ApplyDelta(section.contents);
    } else {
      shard.items->ApplyChanges(ItemChanges::DecodeDelta(ParseMessage<pb::PrimaryDelta>(section.contents)));
    }
  }
}

void ExpectUsers(const Shard& shard, float coordinate) {
  EXPECT_EQ(shard.users->ReadVectors(shard.users->FindPendingSlots(SIZE_MAX)),
            std::vector(kRowCount * kSpace.dimension, coordinate));
}

void ExpectUsersAndItems(const Shard& shard, float coordinate) {
  ExpectUsers(shard, coordinate);
  const auto is_expected = [&](const ItemShard::Item& item) {
    return item.is_live && item.expire_time_ms == static_cast<int64_t>(coordinate);
  };
  EXPECT_EQ(shard.items->ReadVectors(shard.items->FindRows(is_expected)),
            std::vector(kRowCount * kSpace.dimension, coordinate));
}

class NodeRoundTest : public testing::Test {
 protected:
  // Writes every user and item in a round that publishes. The coordinates and the end of the window equal
  // `round_number`.
  std::vector<PendingSegment> WriteAllRows(uint64_t round_number) {
    const std::vector<float> vector(kSpace.dimension, round_number);
    Rows<Position> users;
    Rows<ItemInsert> items;
    for (uint64_t id = 0; id < kRowCount; ++id) {
      users.AddRow(id, vector, {round_number});
      items.AddRow(id, vector, {round_number, kWindowNotStarted});
    }
    primary_.outbox.SendRows<UserWrites>(users.GetSpan(), kBackup);
    primary_.outbox.SendRows<ItemInserts>(items.GetSpan(), kBackup);
    primary_.inbox.AddMessages(primary_.outbox.TakeLocalMessages());

    pb::RoundId id;
    id.set_number(round_number);
    NodeRound round(id, round_number - 1, {.delta_bytes = kDeltaBytes}, primary_.shards, member_);
    NodeRound backup_round(id, round_number - 1, {}, backup_.shards, member_);
    pb::StepRequest request;
    request.mutable_resolve();
    round.RunStep(primary_.context, request);
    backup_round.RunStep(backup_.context, request);
    request.mutable_finish()->set_window_end_ms(round_number);
    std::vector<PendingSegment> segments = round.RunStep(primary_.context, request);
    backup_.inbox.AddMessages(primary_.outbox.TakeLocalMessages());
    request.mutable_prepare();
    backup_round.RunStep(backup_.context, request);
    round.CommitRound(primary_.runner);
    return segments;
  }

  SingleNode primary_{kSpace, kPolicy, 1, kBackup};
  SingleNode backup_{kSpace, kPolicy, 1};
  SingleNode restored_{kSpace, kPolicy, 1};
  GroupMember member_{kSpace, primary_.cache};
};

TEST_F(NodeRoundTest, SplitsAShardsChangesIntoBoundedSections) {
  // The second round replaces every item, so the order of its deltas matters.
  for (const uint64_t round : {1, 2}) {
    for (const PendingSegment& segment : WriteAllRows(round)) ApplySegment(segment, restored_.shards[0]);
  }
  ExpectUsersAndItems(restored_.shards[0], 2);
  ExpectUsers(backup_.shards[0], 2);
}

TEST_F(NodeRoundTest, CheckpointIgnoresTheRoundsThatRunBesideIt) {
  WriteAllRows(1);
  CheckpointReader reader(primary_.shards[0], 1);
  for (uint64_t round = 2; !reader.IsFinished(); ++round) {
    if (round < 6) {
      WriteAllRows(round);
      primary_.shards[0].ReclaimVersions(round - 1);
    }
    ApplySegment(reader.ReadSegment(kDeltaBytes), restored_.shards[0]);
  }
  ExpectUsersAndItems(restored_.shards[0], 1);
}

}  // namespace
}  // namespace snapknn::engine::node_round_test
