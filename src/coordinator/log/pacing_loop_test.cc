// Runs the pacer and the cost estimator in a closed loop with a cluster whose rounds only take time.
#include <gmock/gmock.h>

#include <random>

#include "coordinator/log/write_pacer.h"
#include "protocol/row_counts.h"
#include "testing/manual_clock_runtime.h"

namespace snapknn::coordinator::pacing_loop_test {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Le;
using ::testing::Not;

constexpr Duration kTickPeriod = 20ms;

// The default values are those of 12 nodes of 32 cores with 300M users and 2B items.
struct TrueCosts {
  double per_round = 0.25;
  double per_item = 20e-6;
  double per_search = 140e-6;
  double per_burst = 0;  // This is the cost of each round that has any hot item.
  double noise = 0.1;    // The standard deviation of the logarithm of a round's duration.
};

// It sends one request at a time, which holds the rows that are due, up to the request limit.
struct Writer {
  double items_per_second = 0;
  double users_per_second = 0;
  double due_item_count = 0;
  double due_user_count = 0;
  bool has_hot_items = false;
  bool is_waiting = false;
  Duration max_wait{};
};

class PacingLoopTest : public ::testing::Test {
 protected:
  PacingLoopTest() {
    state_.head.mutable_totals()->set_user_count(300'000'000);
    state_.head.mutable_totals()->set_item_count(2'000'000'000);
  }

  void SetInterval(std::chrono::milliseconds interval) {
    cutoff_time_ = config_.snapshot_interval = interval;
  }

  // Afterwards, lag_seconds_, round_counts_ and the writers' max_wait describe this period.
  void RunFor(Duration period) {
    lag_seconds_.clear();
    round_counts_.clear();
    steady_.max_wait = bulk_.max_wait = 0s;
    AdvanceTime(period);
    ASSERT_FALSE(lag_seconds_.empty());
  }

  // Writes `request_count` requests of `item_count` hot items each, one per `period`.
  void WriteBurst(int request_count, int item_count, Duration period) {
    bulk_.has_hot_items = true;
    for (int index = 0; index < request_count; ++index) {
      bulk_.due_item_count += item_count;
      AdvanceTime(period);
    }
  }

  void AdvanceTime(Duration period) {
    for (const Duration end_time = runtime_.time + period; runtime_.time < end_time;) {
      runtime_.time += kTickPeriod;
      AdvanceRounds();
      SendRequest(steady_);
      SendRequest(bulk_);
      changed_.NotifyAll();
      context_.restart();
      context_.poll();
    }
  }

  ClusterState state_;
  TrueCosts costs_;
  Writer steady_{.items_per_second = 3333, .users_per_second = 500};
  Writer bulk_;
  std::vector<double> lag_seconds_;
  std::vector<int> round_counts_;
  uint64_t searched_count_ = 0;
  std::vector<uint64_t> hot_item_counts_;  // Of each round that had any.

 private:
  void SendRequest(Writer& writer) {
    writer.due_item_count += writer.items_per_second * ConvertToSeconds(kTickPeriod);
    writer.due_user_count += writer.users_per_second * ConvertToSeconds(kTickPeriod);
    const pb::RowCounts limit = pacer_.GetRequestLimit();
    const pb::RowCounts rows = CreateRowCounts(std::min<uint64_t>(writer.due_item_count, limit.item_count()),
                                               std::min<uint64_t>(writer.due_user_count, limit.user_count()));
    if (AreRowCountsWithin(rows, {}) || std::exchange(writer.is_waiting, true)) return;
    SpawnTask(runtime_, [this, rows, &writer, start_time = runtime_.time]() -> Task<> {
      const std::optional<Error> refusal = co_await CatchError(pacer_.AdmitWrites(rows));
      writer.is_waiting = false;
      writer.max_wait = std::max(writer.max_wait, runtime_.time - start_time);
      if (refusal) co_return;
      pacer_.ReleaseRows(rows);
      writer.due_item_count -= rows.item_count();
      writer.due_user_count -= rows.user_count();
      backlog_.item_count += rows.item_count();
      backlog_.user_count += rows.user_count();
      if (writer.has_hot_items) pending_hot_item_count_ += rows.item_count();
      pacer_.RecordBacklogChange();
    });
  }

  void AdvanceRounds() {
    if (round_ && runtime_.time >= round_end_time_) FinishRound();
    if (!cutoff_ && runtime_.time >= cutoff_time_) {
      cutoff_ = {cutoff_time_, backlog_};
      while (cutoff_time_ <= runtime_.time) cutoff_time_ += config_.snapshot_interval;
    }
    if (round_ || (!cutoff_ && pacer_.GetRoundTime() > runtime_.time)) return;
    pacer_.BeginRound();
    const Backlog& rows = cutoff_ ? cutoff_->rows : backlog_;
    const double scale = std::lognormal_distribution(0.0, costs_.noise)(random_);
    const auto create_step = [&](uint64_t row_count, uint64_t joined_row_count, double row_seconds) {
      return RoundSample::Step{row_count, row_count, joined_row_count,
                               ConvertToDuration(scale * row_count * row_seconds)};
    };
    const pb::SnapshotRecord& totals = state_.head.totals();
    round_ = {.match = create_step(rows.item_count, totals.user_count(), 0.8 * costs_.per_item),
              .merge = create_step(2 * rows.item_count, totals.user_count(), 0.1 * costs_.per_item),
              .search = create_step(rows.user_count, totals.item_count(), costs_.per_search)};
    if (pending_hot_item_count_ > 0) {
      round_->hot_item_growth = hot_item_counts_.emplace_back(std::exchange(pending_hot_item_count_, 0));
      round_->merge.duration += ConvertToDuration(costs_.per_burst);
    }
    round_->duration = ConvertToDuration(scale * costs_.per_round) + round_->match.duration +
                       round_->merge.duration + round_->search.duration;
    round_end_time_ = runtime_.time + round_->duration;
    does_round_publish_ = cutoff_.has_value();
  }

  void FinishRound() {
    const RoundSample round = *std::exchange(round_, std::nullopt);
    state_.head.mutable_round()->set_number(state_.head.round().number() + 1);
    estimator_.RecordRound(round, state_.head);
    searched_count_ += round.search.row_count;
    ++round_count_;
    const auto remove_rows = [&](Backlog& rows) {
      rows.item_count -= round.match.row_count;
      rows.user_count -= round.search.row_count;
    };
    remove_rows(backlog_);
    pacer_.RecordBacklogChange();
    if (cutoff_) remove_rows(cutoff_->rows);
    if (!does_round_publish_) return;
    lag_seconds_.push_back(ConvertToSeconds(runtime_.time - std::exchange(cutoff_, std::nullopt)->due_time));
    round_counts_.push_back(std::exchange(round_count_, 0));
  }

  struct Cutoff {
    Duration due_time;
    Backlog rows;
  };

  boost::asio::io_context context_;
  ManualClockRuntime runtime_{context_, 1};
  std::mt19937 random_;
  ClusterConfig config_;
  Backlog backlog_;
  Signal changed_{runtime_};
  Duration cutoff_time_ = config_.snapshot_interval;
  WritePacer pacer_{runtime_, config_, state_, backlog_, [this] { return cutoff_time_; }, changed_, {}};
  CostEstimator estimator_;
  std::optional<Cutoff> cutoff_;
  std::optional<RoundSample> round_;
  Duration round_end_time_{};
  bool does_round_publish_ = false;
  uint64_t pending_hot_item_count_ = 0;
  int round_count_ = 0;
};

TEST_F(PacingLoopTest, TheFullLoadTakesThreeRoundsPerSnapshot) {
  RunFor(1min);
  RunFor(1h);
  EXPECT_THAT(round_counts_, Each(Le(4)));
  EXPECT_LT(std::ranges::count(round_counts_, 4), round_counts_.size() / 4);
  EXPECT_THAT(lag_seconds_, Each(Le(1)));
  EXPECT_EQ(steady_.max_wait, 0s);
}

TEST_F(PacingLoopTest, ALightLoadNeedsOnlyTheRoundOfTheCutoff) {
  costs_ = {.per_round = 0.05, .per_item = 1e-6, .per_search = 5e-6};
  RunFor(5min);
  // The estimates are still falling toward the true costs.
  RunFor(5min);
  EXPECT_THAT(round_counts_, Each(Le(2)));
  EXPECT_THAT(lag_seconds_, Each(Le(0.4)));
  RunFor(10min);
  EXPECT_THAT(round_counts_, Each(1));
}

TEST_F(PacingLoopTest, AViralBurstIsAdmittedAtOnceBesideTheSteadyLoad) {
  RunFor(135s);
  bulk_.due_item_count = 50'000;
  RunFor(30s);
  EXPECT_EQ(bulk_.due_item_count, 0);
  EXPECT_EQ(steady_.max_wait, 0s);
  EXPECT_THAT(lag_seconds_, Each(Le(1)));
}

TEST_F(PacingLoopTest, ABurstThatCostsFarMoreThanPredictedStartsItsRoundAtOnce) {
  steady_ = {.items_per_second = 333, .users_per_second = 50};
  RunFor(315s);
  bulk_.due_item_count = 50'000;
  costs_.per_item *= 12;
  RunFor(30s);
  EXPECT_EQ(bulk_.due_item_count, 0);
  EXPECT_THAT(lag_seconds_, Each(Le(5)));
}

TEST_F(PacingLoopTest, ABurstOfManyRequestsTakesOneRound) {
  steady_ = {.items_per_second = 333, .users_per_second = 50};
  costs_.per_burst = 15;
  RunFor(315s);
  for (int burst_count = 0; burst_count < 2; ++burst_count) {
    hot_item_counts_.clear();
    WriteBurst(10, 5000, 200ms);
    RunFor(298s);
    EXPECT_THAT(hot_item_counts_, ElementsAre(50'000));
    EXPECT_THAT(lag_seconds_, Each(Le(5)));
  }
}

TEST_F(PacingLoopTest, ABurstThatKeepsGrowingDelaysItsRoundByAtMostThreeSeconds) {
  steady_ = {.items_per_second = 333, .users_per_second = 50};
  RunFor(305s);
  WriteBurst(16, 5000, 200ms);
  EXPECT_THAT(hot_item_counts_, Not(IsEmpty()));
}

TEST_F(PacingLoopTest, TheCostOfABurstDoesNotPaceTheSteadyLoad) {
  steady_ = {.items_per_second = 333, .users_per_second = 50};
  costs_.per_burst = 20;
  RunFor(301s);
  const double item_seconds = EstimateRoundCosts(state_.head).per_item;
  WriteBurst(10, 5000, 100ms);
  RunFor(1min);
  EXPECT_EQ(steady_.max_wait, 0s);
  EXPECT_LT(EstimateRoundCosts(state_.head).per_item, 1.5 * item_seconds);
}

// Few rows cost more each than the many rows of an initial join.
TEST_F(PacingLoopTest, CorrectsAFixedCostThatBelongsToTheRows) {
  steady_ = {.users_per_second = 50};
  costs_ = {.per_round = 0.3, .per_search = 1.3e-3};
  state_.head.set_fixed_round_seconds(2.2);
  state_.head.mutable_search_cost()->set_seconds(40e-6);
  state_.head.mutable_search_cost()->set_joined_row_count(state_.head.totals().item_count());
  RunFor(2min);
  RunFor(10min);
  EXPECT_THAT(lag_seconds_, Each(Le(1)));
}

struct Load {
  std::chrono::milliseconds interval;
  double fixed_seconds;
  double busy_share;  // The share of the time that the rows of the steady load take.
};

class SteadyLoadTest : public PacingLoopTest, public ::testing::WithParamInterface<Load> {};

TEST_P(SteadyLoadTest, IsNeverPaced) {
  const auto [interval, fixed_seconds, busy_share] = GetParam();
  SetInterval(interval);
  costs_ = {fixed_seconds, busy_share / 2 / steady_.items_per_second,
            busy_share / 2 / steady_.users_per_second};
  RunFor(10min);
  RunFor(30min);
  EXPECT_EQ(steady_.max_wait, 0s);
}

INSTANTIATE_TEST_SUITE_P(FixedCosts, SteadyLoadTest,
                         ::testing::Values(Load{30s, 0.05, 0.7}, Load{30s, 1, 0}, Load{30s, 1, 0.5},
                                           Load{30s, 3, 0.5}, Load{30s, 10, 0.3}, Load{5s, 2, 0.3},
                                           Load{1s, 0.5, 0.3}, Load{1s, 0.8, 0.05}));

class BulkWriteTest : public PacingLoopTest, public ::testing::WithParamInterface<Load> {};

TEST_P(BulkWriteTest, KeepsMostOfItsThroughputWithoutDelayingSnapshots) {
  const auto [interval, fixed_seconds, busy_share] = GetParam();
  SetInterval(interval);
  costs_.per_round = fixed_seconds;
  steady_ = {.items_per_second = busy_share / costs_.per_item};
  bulk_.due_user_count = 1e9;
  RunFor(10min);
  EXPECT_THAT(lag_seconds_, Each(Le(5)));
  EXPECT_GE(searched_count_ * costs_.per_search, 0.8 * (1 - busy_share) * 600);
  EXPECT_LE(steady_.due_item_count, steady_.items_per_second);
}

INSTANTIATE_TEST_SUITE_P(FixedCosts, BulkWriteTest,
                         ::testing::Values(Load{30s, 0.05, 0.05}, Load{30s, 0.25, 0.05}, Load{30s, 0.5, 0.05},
                                           Load{1s, 0.05, 0.05}, Load{1s, 0.2, 0.05}));

TEST_F(PacingLoopTest, ABulkWriteStaysOnScheduleIfItsRowsBecomeMoreExpensive) {
  bulk_.due_user_count = 1e9;
  for (int change_count = 0; change_count < 8; ++change_count) {
    costs_.per_search *= change_count % 2 == 0 ? 1.6 : 1 / 1.6;
    RunFor(127s);
    EXPECT_THAT(lag_seconds_, Each(Le(5)));
  }
}

}  // namespace
}  // namespace snapknn::coordinator::pacing_loop_test
