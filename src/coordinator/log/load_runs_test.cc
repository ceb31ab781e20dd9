#include "coordinator/log/load_runs.h"

#include <gmock/gmock.h>

namespace snapknn::coordinator::load_runs_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LoadRunsTest : public testing::Test {
 protected:
  void StartRun(uint64_t run_id, const std::vector<uint64_t>& keys,
                std::optional<uint64_t> known_count = {}) {
    pb::AdminRequest::StartLoad request;
    request.set_run_id(run_id);
    request.set_known_run_count(known_count.value_or(CountLoadRuns(state_)));
    request.mutable_keys()->Assign(keys.begin(), keys.end());
    Transaction transaction(state_);
    StartLoadRun(state_, request, transaction);
    transaction.ApplyToState();
  }

  ClusterState state_;
};

TEST_F(LoadRunsTest, OnlyTheNewestRunOfALoadWrites) {
  StartRun(1, {10, 11});
  StartRun(2, {20}, /*known_count=*/0);
  StartRun(3, {30, 11});
  EXPECT_THAT([&] { RequireCurrentLoadRun(state_, 1); }, ThrowsMessage<Error>(HasSubstr("has superseded")));
  EXPECT_NO_THROW(RequireCurrentLoadRun(state_, 2));
  EXPECT_NO_THROW(RequireCurrentLoadRun(state_, 3));
  EXPECT_THROW(RequireCurrentLoadRun(state_, 4), Error);
}

TEST_F(LoadRunsTest, ADelayedOrRepeatedStartSupersedesNoLaterRun) {
  StartRun(1, {10}, 0);
  StartRun(1, {10}, 0);
  EXPECT_EQ(CountLoadRuns(state_), 1);
  StartRun(2, {10}, 1);
  EXPECT_THROW(StartRun(1, {10}, 0), Error);
  EXPECT_THROW(StartRun(3, {10}, 1), Error);
  EXPECT_THROW(StartRun(3, {10}, 3), Error);
  EXPECT_NO_THROW(RequireCurrentLoadRun(state_, 2));
}

TEST_F(LoadRunsTest, AForgottenRunStaysRefused) {
  StartRun(1, {0});
  StartRun(2, {0});
  for (uint64_t run_id = 3; run_id < kRetainedLoadRunCount + 3; ++run_id) StartRun(run_id, {run_id});
  EXPECT_EQ(state_.load_runs.rows.size(), kRetainedLoadRunCount);
  EXPECT_THAT([&] { RequireCurrentLoadRun(state_, 1); }, ThrowsMessage<Error>(HasSubstr("cannot tell")));
  EXPECT_THAT([&] { StartRun(1, {0}, 0); }, ThrowsMessage<Error>(HasSubstr("cannot tell")));
  EXPECT_THROW(StartRun(0, {0}, 1), Error);
  EXPECT_NO_THROW(RequireCurrentLoadRun(state_, 3));
  EXPECT_NO_THROW(StartRun(0, {0}, 2));
}

}  // namespace
}  // namespace snapknn::coordinator::load_runs_test
