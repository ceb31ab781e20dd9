#include "metadata/commit_witness.h"

#include <gtest/gtest.h>

#include <array>

#include "base/error.h"

namespace snapknn::metadata::commit_witness_test {
namespace {

using Ids = std::vector<uint64_t>;

class CommitWitnessTest : public testing::Test {
 protected:
  CommitWitnessTest() {
    for (size_t id = 0; id < witnesses_.size(); ++id) witnesses_[id].SetId(id);
  }

  // Records a commit of term 1. A quorum of each of `sets` is two witnesses.
  void RecordCommit(uint64_t witness_id, uint64_t revision, const std::vector<Ids>& sets) {
    RecordCommitRequest request;
    request.set_witness_id(witness_id);
    CommitRecord& record = *request.mutable_record();
    record.mutable_receipt()->set_term(1);
    record.mutable_receipt()->set_revision(revision);
    record.set_index(sets.size() - 1);
    for (const Ids& ids : sets) {
      WitnessSet& set = *record.add_witness_sets();
      set.mutable_ids()->Assign(ids.begin(), ids.end());
      set.set_quorum_size(2);
    }
    witnesses_[witness_id].RecordCommit(request);
  }

  WitnessTally AskWitnesses(const Ids& ids, uint64_t session_id = 1) {
    WitnessQuery query;
    query.set_term(2);
    query.set_session_id(session_id);
    WitnessTally tally(query);
    for (const uint64_t id : ids) tally.AddReport(witnesses_[id].AnswerQuery(query));
    return tally;
  }

  // Returns 0 if the reports prove nothing.
  uint64_t FindLastRevision(const Ids& ids) {
    return AskWitnesses(ids).FindLastCommit().value_or(CommitReceipt()).revision();
  }

  std::array<CommitWitness, 5> witnesses_;
};

TEST_F(CommitWitnessTest, ProofNeedsAQuorumOfDistinctListedWitnesses) {
  EXPECT_EQ(FindLastRevision({3, 4}), 0);
  RecordCommit(0, 10, {{0, 1, 2}});
  RecordCommit(1, 11, {{0, 1, 2}});
  RecordCommit(1, 10, {{0, 1, 2}});  // This call was delayed.
  EXPECT_EQ(FindLastRevision({0, 0, 3}), 0);
  EXPECT_EQ(FindLastRevision({1, 0}), 11);
}

TEST_F(CommitWitnessTest, AnnouncedPlacementNeedsAQuorumOfBothSets) {
  RecordCommit(0, 10, {{0, 1, 2}});
  RecordCommit(2, 10, {{0, 1, 2}, {2, 3, 4}});
  EXPECT_EQ(FindLastRevision({0, 2}), 0);
  EXPECT_EQ(FindLastRevision({2, 3}), 0);
  EXPECT_EQ(FindLastRevision({0, 2, 3}), 10);
}

TEST_F(CommitWitnessTest, RefusesRecordsAfterAReportOrARestart) {
  AskWitnesses({0});
  EXPECT_THROW(RecordCommit(0, 10, {{0, 1, 2}}), Error);
  witnesses_[1].SetId(99);
  EXPECT_THROW(RecordCommit(1, 10, {{0, 1, 2}}), Error);
}

TEST_F(CommitWitnessTest, TwoSessionsCannotRecoverAtOneTerm) {
  RecordCommit(1, 10, {{0, 1, 2}});
  RecordCommit(2, 10, {{0, 1, 2}});
  EXPECT_EQ(FindLastRevision({0, 1}), 10);
  const WitnessTally other_tally = AskWitnesses({1, 2}, /*session_id=*/2);
  EXPECT_FALSE(other_tally.FindLastCommit());
  EXPECT_EQ(other_tally.GetConflictingTerm(), 2);
}

TEST_F(CommitWitnessTest, SummaryCountsOnlyForItsOwnQuery) {
  RecordCommit(0, 10, {{0, 1, 2}});
  RecordCommit(1, 11, {{0, 1, 2}});
  WitnessTally tally = AskWitnesses({0});
  tally.AddSummary(AskWitnesses({0}).CreateSummary());
  tally.AddSummary(AskWitnesses({2}, /*session_id=*/2).CreateSummary());
  EXPECT_FALSE(tally.FindLastCommit());
  tally.AddSummary(AskWitnesses({1, 2}).CreateSummary());
  EXPECT_EQ(tally.FindLastCommit().value_or(CommitReceipt()).revision(), 11);
  EXPECT_EQ(tally.GetConflictingTerm(), 2);
}

TEST_F(CommitWitnessTest, AnotherClusterGetsNeitherAReportNorAPromise) {
  for (const uint64_t cluster_id : {8, 7}) {
    WitnessQuery query;
    query.set_term(2);
    query.set_cluster_id(cluster_id);
    WitnessTally tally(query);
    for (const uint64_t id : {0, 1}) {
      witnesses_[id].SetClusterId(7);
      RecordCommit(id, 10, {{0, 1, 2}});
      tally.AddReport(witnesses_[id].AnswerQuery(query));
    }
    EXPECT_EQ(tally.FindLastCommit().has_value(), cluster_id == 7);
  }
}

TEST_F(CommitWitnessTest, WrongRevisionOfOneMemberHidesNoLaterCommit) {
  for (const auto& [head_position, revision] : {std::pair(10, 1 << 24), std::pair(11, 12)}) {
    RecordCommitRequest request;
    request.mutable_record()->mutable_receipt()->set_head_position(head_position);
    request.mutable_record()->mutable_receipt()->set_revision(revision);
    witnesses_[0].RecordCommit(request);
  }
  EXPECT_EQ(witnesses_[0].AnswerQuery({}).newest_record().receipt().head_position(), 11);
}

}  // namespace
}  // namespace snapknn::metadata::commit_witness_test
