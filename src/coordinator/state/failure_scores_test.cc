#include "coordinator/state/failure_scores.h"

#include <gtest/gtest.h>

namespace snapknn::coordinator::failure_scores_test {
namespace {

TEST(FailureScoresTest, ChoosesTheDestinationAfterTwoAttempts) {
  FailureScores scores;
  EXPECT_EQ(scores.AddAttempt({{{1, 5}}}), std::nullopt);
  EXPECT_EQ(scores.AddAttempt({{{2, 5}}}), 5);
}

// Node 8 is cut off from nodes 0 and 7. One node can be left out, and each attempt shows one link.
TEST(FailureScoresTest, FindsAndRemembersTheCommonEndOfTwoLinks) {
  FailureScores scores;
  const auto count_attempts = [&]() {
    int attempt_count = 0;
    for (rpc::NodeId excluded = rpc::kNoNode; excluded != 8 && attempt_count < 100; ++attempt_count) {
      const FailedLink link = excluded == 0 ? FailedLink{7, 7} : FailedLink{8, 0};
      excluded = scores.AddAttempt({&link, 1}).value_or(excluded);
    }
    return attempt_count;
  };
  EXPECT_LE(count_attempts(), 7);
  scores.RecordRound({{0, 2, 7}});
  EXPECT_EQ(count_attempts(), 1);
}

TEST(FailureScoresTest, ClearsAllScoresAfterARoundWithTheChosenNode) {
  FailureScores scores;
  scores.AddAttempt({{{1, 5}}});
  ASSERT_EQ(scores.AddAttempt({{{1, 5}}}), 5);
  scores.RecordRound({{1, 2, 5}});
  EXPECT_EQ(scores.AddAttempt({{{5, 1}}}), std::nullopt);
}

}  // namespace
}  // namespace snapknn::coordinator::failure_scores_test
