#include "metadata/supervisor/recovery_rules.h"

#include <gmock/gmock.h>

#include <ranges>

namespace snapknn::metadata::recovery_rules_test {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Returns a view of the first `count` of three members, which are waiting with intact disks.
ClusterView CreateView(size_t count) {
  ClusterView view{.member_count = 3};
  for (size_t index = 0; index < count; ++index) {
    MemberState& state = view.states.emplace_back();
    for (const char* address : {"a:1", "b:1", "c:1"}) state.add_members(address);
    state.set_address(state.members(static_cast<int>(index)));
    state.set_phase(MemberState::WAITING);
    state.set_session_id(index + 1);
    state.set_cluster_id(7);
    state.mutable_disk()->set_replica_id(index + 1);
  }
  return view;
}

TEST(RecoveryRulesTest, MembersChooseDistinctGenerationsAboveEveryElection) {
  for (const uint64_t term : {uint64_t{0}, uint64_t{5}, 9 * kTermsPerGeneration + 3}) {
    std::set<uint64_t> generations;
    for (const MemberState& state : CreateView(3).states) {
      generations.insert(ChooseRecoveryTerm(term, state) / kTermsPerGeneration);
    }
    EXPECT_EQ(generations.size(), 3);
    EXPECT_GT(*generations.begin(), term / kTermsPerGeneration);
  }
}

TEST(RecoveryRulesTest, PlanOfAMajorityKeepsAVoterForTheAbsentMember) {
  const RecoveryPlan plan = CreateRecoveryPlan(CreateView(2), CreateView(2), 0, 99).value_or(RecoveryPlan());
  ASSERT_EQ(plan.members_size(), 3);
  EXPECT_EQ(plan.members(2).peer_url(), FormatRetiredUrl("c:1", plan.members(2).id()));
  EXPECT_EQ(plan.cluster_id(), 7);
  EXPECT_FALSE(CreateRecoveryPlan(CreateView(1), CreateView(1), 0, 99));
  EXPECT_FALSE(CreateRecoveryPlan(CreateView(2), CreateView(3), 0, 99));
}

TEST(RecoveryRulesTest, EmptyMemberChoosesNeitherOfTwoClusters) {
  ClusterView view = CreateView(3);
  view.states[0].clear_cluster_id();
  view.states[1].set_cluster_id(8);
  EXPECT_FALSE(RemoveForeignMembers(view, MemberState(view.states[0])));
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("different clusters")));
}

TEST(RecoveryRulesTest, CorruptAndEmptyDisksTogetherMustBeAMinority) {
  ClusterView view = CreateView(3);
  view.states[0].mutable_disk()->add_corrupt_replica_ids(1);
  EXPECT_FALSE(FindRecoveryWaitReason(view));
  view.states[1].clear_disk();
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("corrupt")));
}

TEST(RecoveryRulesTest, MembersStopOnlyIfTheReachableVotersCannotElect) {
  ClusterView view = CreateView(2);
  for (MemberState& state : view.states) {
    state.set_phase(MemberState::STALLED);
    state.set_generation_id(1);
  }
  EXPECT_EQ(GetStallCause(view, view.states[0], 3), StallCause::kUnknown);
  // The third member has failed before it could remove its retired voter.
  EXPECT_EQ(GetStallCause(view, view.states[0], 4), StallCause::kTooFewVoters);
  view.states[1].set_generation_id(2);
  EXPECT_EQ(GetStallCause(view, view.states[0], 3), StallCause::kTooFewVoters);
  view.states.pop_back();
  EXPECT_EQ(GetStallCause(view, view.states[0], 3), StallCause::kUnknown);
}

TEST(RecoveryRulesTest, StallWithAnExtraVoterTimesOutWhileAMemberIsAbsent) {
  ClusterView view{5, std::vector<MemberState>(4)};
  for (MemberState& state : view.states) state.set_generation_id(1);
  EXPECT_EQ(GetStallCause(view, view.states[0], 5), StallCause::kUnknown);
  EXPECT_EQ(GetStallCause(view, view.states[0], 6), StallCause::kNoQuorum);
}

TEST(RecoveryRulesTest, LearnerCountsAsRunningOnlyOncePromoted) {
  ClusterView view{3, std::vector<MemberState>(2)};
  view.states[0].set_generation_id(1);
  view.states[1].set_learner_id(7);
  MarkPromotedLearners(view, {4, 5, 6}, 1);
  EXPECT_EQ(GetStallCause(view, view.states[0], 3), StallCause::kTooFewVoters);
  MarkPromotedLearners(view, {4, 5, 7}, 1);
  EXPECT_EQ(GetStallCause(view, view.states[0], 3), StallCause::kUnknown);
}

LogPosition CreatePosition(uint64_t generation, uint64_t index) {
  LogPosition position;
  position.set_term(generation * kTermsPerGeneration + 1);
  position.set_index(index);
  return position;
}

FullRecovery CreateRecovery(uint64_t generation, uint64_t generation_id, const LogPosition& source_position) {
  FullRecovery recovery;
  recovery.set_term(generation * kTermsPerGeneration);
  recovery.set_generation_id(generation_id);
  *recovery.mutable_source_position() = source_position;
  return recovery;
}

TEST(RecoveryRulesTest, HistoryLacksEntriesThatAFullRecoveryLeftOut) {
  FullRecoveries recoveries;
  recoveries.Add(CreateRecovery(7, 100, {}));
  recoveries.Add(CreateRecovery(14, 200, CreatePosition(7, 50)));
  const auto contains_replica = [&](const FullRecovery& recovery, const LogPosition& position) {
    DiskSummary disk;
    *disk.mutable_served_recovery() = recovery;
    *disk.mutable_served_position() = position;
    return ContainsHistory(recoveries, disk);
  };
  EXPECT_TRUE(contains_replica({}, {}));
  EXPECT_TRUE(contains_replica(recoveries[0], CreatePosition(7, 50)));
  EXPECT_TRUE(contains_replica(recoveries[1], CreatePosition(21, 90)));
  EXPECT_FALSE(contains_replica(recoveries[0], CreatePosition(7, 51)));
  EXPECT_FALSE(contains_replica(recoveries[0], CreatePosition(21, 90)));
  EXPECT_FALSE(contains_replica(CreateRecovery(14, 300, CreatePosition(7, 50)), CreatePosition(14, 60)));
  // An older release has stored no recoveries.
  EXPECT_TRUE(contains_replica({}, CreatePosition(14, 60)));
  EXPECT_FALSE(contains_replica({}, CreatePosition(7, 51)));
}

TEST(RecoveryRulesTest, OneIntactDatabaseSufficesOnlyIfItsLogIsTheMostAdvanced) {
  ClusterView view = CreateView(3);
  *view.states[2].mutable_disk()->mutable_position() = CreatePosition(7, 50);
  for (const size_t index : {0, 1}) {
    view.states[index].clear_disk();
    view.states[index].mutable_disk()->add_corrupt_replica_ids(1);
    *view.states[index].mutable_disk()->mutable_corrupt_position() = CreatePosition(7, 50);
  }
  EXPECT_EQ(CreateRecoveryPlan(view, view, 0, 99).value_or(RecoveryPlan()).source_address(), "c:1");
  view.states[0].mutable_disk()->mutable_corrupt_position()->set_index(51);
  view.states[1].mutable_disk()->mutable_corrupt_position()->set_index(51);
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("all replicas are kept")));
}

TEST(RecoveryRulesTest, MismatchNeedsAThirdReplica) {
  ClusterView view = CreateView(3);
  view.states[0].add_differing_addresses("b:1");
  EXPECT_FALSE(FindRecoveryWaitReason(view));
  view.states[2].clear_disk();
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("a:1 and b:1 differ")));
  view.states.pop_back();
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("a:1 and b:1 differ")));
  view.states[1].clear_disk();
  EXPECT_FALSE(FindRecoveryWaitReason(view));
}

TEST(RecoveryRulesTest, OnlyAMajorityVerifiesOrRefutesAReplica) {
  MemberState serving;
  serving.set_phase(MemberState::SERVING);
  MemberState starting;
  starting.set_phase(MemberState::STARTING);
  EXPECT_EQ(ClassifyReplica({}, 1, false), ReplicaVerdict::kVerified);
  EXPECT_EQ(ClassifyReplica({}, 3, false), ReplicaVerdict::kUnconfirmed);
  EXPECT_EQ(ClassifyReplica({.damage = "damage", .equal_peers = {serving}}, 3, false),
            ReplicaVerdict::kCorrupt);
  const VerificationResult split{.equal_peers = {serving}, .differing_peers = {serving}};
  EXPECT_EQ(ClassifyReplica(split, 3, false), ReplicaVerdict::kVerified);
  EXPECT_EQ(ClassifyReplica(split, 3, true), ReplicaVerdict::kUnresolved);
  EXPECT_EQ(ClassifyReplica({.differing_peers = {serving, starting}}, 3, false), ReplicaVerdict::kUnresolved);
  EXPECT_EQ(ClassifyReplica({.differing_peers = {serving, serving}}, 3, false), ReplicaVerdict::kDiverged);
}

TEST(RecoveryRulesTest, NodeConfirmsTheOnlyDirectoryOfAMemberWithANewAddress) {
  ClusterView view = CreateView(3);
  for (MemberState& state : view.states | std::views::drop(1)) {
    state.clear_cluster_id();
    state.clear_disk();
  }
  DiskSummary& disk = *view.states[0].mutable_disk();
  disk.mutable_position()->set_term(2);
  disk.mutable_replica_file()->set_address("127.0.0.1:1");
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("may be the only copy")));
  disk.set_head_cluster_id(9);
  EXPECT_THAT(FindRecoveryWaitReason(view), Optional(HasSubstr("may be the only copy")));
  view.states[0].set_confirmed_head_cluster_id(9);
  EXPECT_EQ(FindRecoveryWaitReason(view), std::nullopt);
}

TEST(RecoveryRulesTest, CopiesOfADatabaseDoNotOutvoteAnotherOne) {
  ClusterView view{.member_count = 3, .states = std::vector<MemberState>(3)};
  MemberState& source = view.states[0];
  for (uint64_t id = 1; MemberState & state : view.states) {
    state.set_address(std::to_string(id));
    state.set_phase(MemberState::STARTING);
    state.set_session_id(id);
    state.mutable_disk()->set_replica_id(id);
    source.mutable_plan()->add_members()->set_id(id++);
  }
  view.states[1].set_has_copied_database(true);
  MemberState& other = view.states[2];
  const auto classify_source = [&](std::vector<MemberState> differing_peers, bool awaits_pending_peers) {
    VerificationResult result{.equal_peers = {view.states[1]}, .differing_peers = std::move(differing_peers)};
    AddRecoveryEvidence(result, view, source, awaits_pending_peers);
    return ClassifyReplica(result, 3, false);
  };
  EXPECT_EQ(classify_source({other}, false), ReplicaVerdict::kUnresolved);
  EXPECT_EQ(classify_source({}, true), ReplicaVerdict::kUnconfirmed);
  EXPECT_EQ(classify_source({}, false), ReplicaVerdict::kVerified);
  other.set_phase(MemberState::STOPPED);
  EXPECT_EQ(classify_source({}, true), ReplicaVerdict::kVerified);
  other.add_differing_addresses(view.states[1].address());
  EXPECT_EQ(classify_source({}, false), ReplicaVerdict::kUnresolved);
  view.states[1].clear_has_copied_database();
  EXPECT_EQ(classify_source({other}, true), ReplicaVerdict::kVerified);
}

}  // namespace
}  // namespace snapknn::metadata::recovery_rules_test
