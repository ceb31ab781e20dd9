// Checks the plans of delta runs and the manifests against a model of one shard's deltas.
#include "coordinator/segments/delta_run_plan.h"

#include <gmock/gmock.h>

#include <random>

#include "coordinator/state/shard_history.h"

namespace snapknn::coordinator::delta_run_plan_test {
namespace {

// A delta is identified by its position. `contents_` has the deltas of each segment, by its nonce.
class DeltaPackerTest : public testing::TestWithParam<int> {
 protected:
  DeltaPackerTest() {
    tuning_.max_unpacked_segment_count = 8 * kMaxAge;
    tuning_.delta_bytes = kDeltasPerSegment;
    pb::Placement placement;
    placement.mutable_schema()->set_shard_count(1);
    placement.add_members()->set_incarnation(1);
    placement.mutable_plan()->add_groups()->add_nodes(0);
    Commit([&](Transaction& transaction) { transaction.PutRow(state_.placement, 0, placement); });
  }

  void Commit(const std::function<void(Transaction&)>& build) {
    Transaction transaction(state_);
    build(transaction);
    transaction.ApplyToState();
  }

  pb::Segment AddSegment(std::vector<DeltaPosition> deltas) {
    pb::Segment segment;
    segment.mutable_id()->set_nonce(contents_.size());
    segment.set_size(deltas.size());
    contents_.push_back(std::move(deltas));
    return segment;
  }

  void AddRound(int delta_count) {
    Commit([&](Transaction& transaction) {
      const uint64_t round = state_.head.round().number() + 1;
      transaction.head.mutable_round()->set_number(round);
      pb::RoundRecord record;
      for (int index = 0; index < delta_count; ++index) {
        all_deltas_.push_back({round, index});
        pb::RoundRecord::Deltas& deltas = *record.add_deltas();
        deltas.add_shards(0);
        *deltas.mutable_segment() = AddSegment({all_deltas_.back()});
      }
      transaction.PutRow(state_.rounds, round, record);
    });
  }

  // Selects the deltas as a node does.
  std::vector<DeltaPosition> ReadDeltas(uint64_t after_round, uint64_t last_round) const {
    pb::RecoveryManifest manifest;
    manifest.set_last_round(last_round);
    ShardHistory(state_, 0).AddDeltas(manifest, after_round);
    std::vector<DeltaPosition> deltas;
    for (const pb::RecoveryManifest::Entry& entry : manifest.entries()) {
      for (const DeltaPosition& delta : contents_[entry.location().segment().id().nonce()]) {
        if (!entry.has_after_round() || (entry.after_round() < delta.round && delta.round <= entry.round()))
          deltas.push_back(delta);
      }
    }
    return deltas;
  }

  void WriteRun(pb::DeltaRun run) {
    const std::vector<DeltaPosition> deltas = ReadDeltas(run.after_round(), run.last_round());
    for (auto first = deltas.begin(); first != deltas.end();) {
      const auto end = first + std::min<ptrdiff_t>(kDeltasPerSegment, deltas.end() - first);
      *run.add_segments() = AddSegment({std::exchange(first, end), end});
      run.add_segment_rounds(std::prev(end)->round);
    }
    run.set_last_round(deltas.back().round);
    Commit([&](Transaction& transaction) {
      transaction.PutRow(state_.delta_runs, GetShardKey(0, run.last_round()), run);
      transaction.DeleteRows(state_.rounds, 0, run.last_round() + 1);
    });
  }

  static constexpr uint64_t kMaxAge = 3;
  static constexpr size_t kDeltasPerSegment = 9;
  Tuning tuning_;
  ClusterState state_;
  std::vector<std::vector<DeltaPosition>> contents_;
  std::vector<DeltaPosition> all_deltas_;
  std::mt19937_64 generator_{static_cast<uint64_t>(GetParam())};
};

TEST_P(DeltaPackerTest, ManifestOfAnyRangeHasEachDeltaOnceAndInOrder) {
  for (uint64_t round = 1; round <= 200; ++round) {
    AddRound(static_cast<int>(generator_() % 3));
    if (const auto run = PlanDeltaRun(state_, tuning_, 0); run && generator_() % 2 == 0) WriteRun(*run);
    for (int trial = 0; trial < 5; ++trial) {
      const uint64_t last_round = generator_() % (round + 1);
      const uint64_t after_round = generator_() % (last_round + 1);
      std::vector<DeltaPosition> expected = all_deltas_;
      std::erase_if(expected,
                    [&](auto delta) { return delta.round <= after_round || delta.round > last_round; });
      ASSERT_EQ(ReadDeltas(after_round, last_round), expected);
    }
  }
  EXPECT_FALSE(state_.delta_runs.rows.empty());
}

// Such a run would keep the data of deleted users after the pass.
TEST_P(DeltaPackerTest, NoRunHasDeltasOnBothSidesOfAnErasurePass) {
  int run_count = 0;
  for (uint64_t round = 1; round <= 200; ++round) {
    AddRound(static_cast<int>(generator_() % 2));
    if (generator_() % 8 == 0) state_.head.mutable_erasure_pass()->set_last_round(round);
    const std::optional<pb::DeltaRun> run = PlanDeltaRun(state_, tuning_, 0);
    if (!run) continue;
    const std::vector<DeltaPosition> deltas = ReadDeltas(run->after_round(), run->last_round());
    const uint64_t erased_round = state_.head.erasure_pass().last_round();
    ASSERT_EQ(deltas.front().round <= erased_round, deltas.back().round <= erased_round);
    WriteRun(*run);
    ++run_count;
  }
  EXPECT_GT(run_count, 20);
}

TEST_P(DeltaPackerTest, SmallDeltasExtendATinyRunButDoNotRewriteALargerOne) {
  tuning_.delta_bytes = 8 << 20;
  for (uint64_t round = 1; round <= 1 + kMaxAge; ++round) AddRound(1);
  for (const auto& [size, after_round] : {std::pair{1 << 10, 0}, {1 << 20, 1}}) {
    pb::DeltaRun previous;
    previous.set_last_round(1);
    previous.add_segments()->set_size(size);
    Commit([&](Transaction& transaction) {
      transaction.PutRow(state_.delta_runs, GetShardKey(0, 1), previous);
    });
    EXPECT_EQ(PlanDeltaRun(state_, tuning_, 0).value().after_round(), after_round);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeltaPackerTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::coordinator::delta_run_plan_test
