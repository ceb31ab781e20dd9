#include "coordinator/log/write_pacer.h"

#include <gmock/gmock.h>

#include "protocol/row_counts.h"
#include "testing/manual_clock_runtime.h"

namespace snapknn::coordinator::write_pacer_test {
namespace {

using ::testing::ElementsAre;

// A cutoff is due now. Every item and every user costs 1 ms.
class WritePacerTest : public ::testing::Test {
 protected:
  WritePacerTest() {
    state_.head.mutable_item_cost()->set_seconds(0.5e-3);
    state_.head.mutable_merge_cost()->set_seconds(0.25e-3);
    state_.head.mutable_search_cost()->set_seconds(1e-3);
  }

  // Once the write is admitted, it is committed and `name` is appended to admitted_names_.
  void StartWrite(std::string name, uint64_t item_count, uint64_t user_count, uint64_t burst_item_count = 0) {
    SpawnTask(runtime_, [=, this]() -> Task<> {
      pb::RowCounts rows = CreateRowCounts(item_count, user_count);
      rows.set_burst_item_count(burst_item_count);
      co_await pacer_.AdmitWrites(rows);
      pacer_.ReleaseRows(CreateRowCounts(item_count, user_count));
      backlog_.item_count += item_count;
      backlog_.user_count += user_count;
      pacer_.RecordBacklogChange();
      admitted_names_.push_back(name);
    });
    RunReadyTasks();
  }

  void RunReadyTasks() {
    changed_.NotifyAll();
    context_.restart();
    context_.poll();
  }

  boost::asio::io_context context_;
  ManualClockRuntime runtime_{context_, 1};
  ClusterConfig config_;
  ClusterState state_;
  Backlog backlog_;
  Signal changed_{runtime_};
  Duration cutoff_time_{};
  WritePacer pacer_{runtime_, config_, state_, backlog_, [this] { return cutoff_time_; }, changed_, {}};
  std::vector<std::string> admitted_names_;
};

TEST_F(WritePacerTest, ItemsKeepTheirShareWhileUsersWait) {
  StartWrite("first users", 0, 1500);
  StartWrite("second users", 0, 1500);
  StartWrite("first items", 200, 0);
  StartWrite("second items", 200, 0);
  EXPECT_THAT(admitted_names_, ElementsAre("first users", "first items", "second items"));
  EXPECT_EQ(pacer_.GetAllowance().user_count(), 0);

  // Users that a round has stored but not searched are still unfinished.
  backlog_ = {};
  state_.head.set_pending_search_count(200);
  RunReadyTasks();
  EXPECT_EQ(admitted_names_.size(), 3);
  EXPECT_EQ(pacer_.GetRoundTime(), runtime_.time);
  state_.head.clear_pending_search_count();
  RunReadyTasks();
  EXPECT_EQ(admitted_names_.back(), "second users");
}

TEST_F(WritePacerTest, ARunningRoundMakesRoomForOneMoreBudgetAtMost) {
  for (const char* name : {"first", "second", "third"}) StartWrite(name, 0, 1500);
  for (int failed_round_count = 0; failed_round_count < 3; ++failed_round_count) {
    pacer_.BeginRound();
    runtime_.time += 5s;
    RunReadyTasks();
    EXPECT_THAT(admitted_names_, ElementsAre("first", "second"));
  }
  runtime_.time += kMaxAdmissionWait;
  EXPECT_THAT([&] { RunReadyTasks(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("3000 users")));
}

TEST_F(WritePacerTest, SmallerWritesDoNotStarveAnOversizedOne) {
  StartWrite("items", 10, 0);
  StartWrite("earlier", 0, 10);
  StartWrite("oversized", 0, 100'000);
  StartWrite("later", 0, 10);
  for (const char* expected_name : {"earlier", "oversized", "later"}) {
    EXPECT_EQ(admitted_names_.back(), expected_name);
    backlog_.user_count = 0;
    RunReadyTasks();
  }
}

TEST_F(WritePacerTest, ABurstExceedsTheBudgetButOrdinaryItemsDoNot) {
  StartWrite("steady", 100, 0);
  for (int index = 0; index < 4; ++index) StartWrite("burst", 12'510, 0, 12'500);
  StartWrite("steady", 100, 10);
  StartWrite("ordinary", 12'500, 0);
  StartWrite("last of the burst", 1000, 0, 1000);
  EXPECT_THAT(admitted_names_,
              ElementsAre("steady", "burst", "burst", "burst", "burst", "steady", "last of the burst"));
  // The waiting write starts no round while the burst may still grow.
  EXPECT_EQ(pacer_.GetRoundTime(), runtime_.time + 500ms);

  // The exemption ends with the round, and does not pass to the ordinary items.
  pacer_.BeginRound();
  backlog_ = {};
  backlog_.item_count = 2000;
  state_.head.mutable_round()->set_number(1);
  pacer_.RecordBacklogChange();
  RunReadyTasks();
  EXPECT_EQ(admitted_names_.back(), "last of the burst");
  backlog_ = {};
  RunReadyTasks();
  EXPECT_EQ(admitted_names_.back(), "ordinary");
}

TEST_F(WritePacerTest, CollectsTheTakedownOfATopicThatHasJustBeenGrowing) {
  cutoff_time_ = runtime_.time + 1s;
  backlog_.item_count = 100'000;
  pacer_.BeginRound();
  state_.head.mutable_round()->set_number(1);
  backlog_ = {};
  pacer_.RecordBacklogChange();
  backlog_.removal_count = 12'500;
  pacer_.RecordBacklogChange();
  EXPECT_EQ(pacer_.GetRoundTime(), runtime_.time + 500ms);
}

TEST_F(WritePacerTest, ABulkWriteOfNearIdenticalItemsIsExemptOnlyOnce) {
  for (int index = 0; index < 6; ++index) StartWrite("bulk", 50'000, 0, 50'000);
  // The third write exhausts the exemption. Its other items pass as the only unfinished paced ones.
  for (size_t expected_count = 3; expected_count <= 6; ++expected_count) {
    EXPECT_EQ(admitted_names_.size(), expected_count);
    pacer_.BeginRound();
    backlog_ = {};
    pacer_.RecordBacklogChange();
    RunReadyTasks();
  }
}

TEST_F(WritePacerTest, PacesNothingWithoutAScheduledCutoff) {
  cutoff_time_ = Duration::max();
  StartWrite("first", 0, 100'000);
  StartWrite("second", 0, 100'000);
  EXPECT_EQ(admitted_names_.size(), 2);
  EXPECT_EQ(pacer_.GetRequestLimit().user_count(), 0);
  EXPECT_EQ(pacer_.GetRoundTime(), Duration::max());
}

TEST_F(WritePacerTest, RemovalsBeyondTheWrittenItemsStartARoundBeforeTheCutoff) {
  // The recent rate of changes covers all that follow, so none of them is a burst.
  backlog_.removal_count = 1'000'000;
  pacer_.BeginRound();
  runtime_.time = 10s;
  cutoff_time_ = 30s;
  backlog_.item_count = backlog_.removal_count = 250;
  EXPECT_EQ(pacer_.GetRoundTime(), Duration::max());
  backlog_.removal_count += 3000;
  EXPECT_NEAR(ConvertToSeconds(pacer_.GetRoundTime()), 30 - 2 * 1 / 0.9, 1e-3);
  backlog_.removal_count = 100'000;
  EXPECT_EQ(pacer_.GetRoundTime(), runtime_.time);
}

}  // namespace
}  // namespace snapknn::coordinator::write_pacer_test
