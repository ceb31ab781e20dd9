#include "coordinator/health/quarantine_policy.h"

#include <gmock/gmock.h>

namespace snapknn::coordinator::quarantine_policy_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// With a failure timeout of 3 s, a fault must last 2 s.
class QuarantinePolicyTest : public testing::Test {
 protected:
  static constexpr Duration kProbation = 6s;

  QuarantinePolicyTest() {
    for (const std::string name : {"a", "b", "c", "coordinator"}) {
      records_[name].member.set_name(name);
      records_[name].member.set_incarnation(records_.size());
    }
  }

  HealthReport CreateReport(const std::string& name, Duration time, std::string cause = "it is slow") {
    records_[name].last_heartbeat = time_ = time;
    return {&records_[name].member, CreateFault(std::move(cause)), time};
  }
  std::vector<std::string> ListQuarantinedNames() const {
    std::vector<std::string> names;
    for (const auto& [name, record] : records_) {
      if (record.quarantine) names.push_back(name);
    }
    return names;
  }
  bool QuarantineNodes(const std::vector<std::string>& names) {
    if (ListQuarantinedNames().size() + names.size() > max_quarantine_count_) return false;
    for (const std::string& name : names) records_[name].quarantine = {time_, kProbation};
    return true;
  }

  Duration time_{};
  size_t max_quarantine_count_ = 3;
  EvictionCost cost_;
  std::optional<Duration> remaining_duration_;  // Of the last deferral.
  std::map<std::string, Membership::NodeRecord> records_;
  QuarantinePolicy policy_{
      3s,
      500ms,
      records_,
      {[this](const auto& names, const auto&) { return QuarantineNodes(names); },
       [this](const std::string& name) { records_[name].quarantine.reset(); },
       [this] {
         for (auto& [name, record] : records_) record.quarantine.reset();
       },
       [this](const auto&, const auto&, auto duration) { remaining_duration_ = duration; },
       [this](const auto&, const auto&) { return ListQuarantinedNames().size() < max_quarantine_count_; }},
      [this](const pb::Member&) { return cost_; }};
};

TEST_F(QuarantinePolicyTest, APassedReportRestartsTheMinimumDuration) {
  for (const Detector detector : {Detector::kDisk, Detector::kPacketLoss, Detector::kActiveTests}) {
    records_["a"].quarantine.reset();
    EXPECT_FALSE(policy_.AddReport(detector, CreateReport("a", 0s)));
    EXPECT_FALSE(policy_.AddReport(detector, CreateReport("a", 1s, "")));
    EXPECT_FALSE(policy_.AddReport(detector, CreateReport("a", 2s)));
    EXPECT_FALSE(policy_.AddReport(detector, CreateReport("a", 3999ms)));
    EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
    EXPECT_TRUE(policy_.AddReport(detector, CreateReport("a", 4s)));
    EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
  }
}

TEST_F(QuarantinePolicyTest, ASeriesCoversOneDetectorAndOneProcess) {
  policy_.AddReport(Detector::kDisk, CreateReport("a", 0s));
  EXPECT_FALSE(policy_.AddReport(Detector::kPacketLoss, CreateReport("a", 2s)));
  const pb::Member old_process = records_["a"].member;
  records_["a"].member.set_incarnation(100);
  EXPECT_FALSE(policy_.AddReport(Detector::kDisk, {&old_process, CreateFault("it is slow"), 0s, 3s}));
  EXPECT_FALSE(policy_.AddReport(Detector::kDisk, CreateReport("a", 3s)));
}

TEST_F(QuarantinePolicyTest, ANodeStaysUntilItsFaultHasCostAsMuchAsItsEviction) {
  for (Duration time = 0s; time <= 30s; time += 1s) {
    EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
    // The round had run for 20 s, and now waits for the node.
    cost_ = {.uncommitted_duration = 20s + time, .recovery_duration = 10s};
    policy_.AddReport(Detector::kDisk, CreateReport("a", time));
  }
  EXPECT_EQ(remaining_duration_, 1s);
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
}

TEST_F(QuarantinePolicyTest, TheTimeInWhichTheClusterNeedsANodeDoesNotCount) {
  cost_.recovery_duration = 10s;
  for (Duration time = 0s; time <= 70s; time += 1s) {
    EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
    max_quarantine_count_ = time > 60s ? 1 : 0;
    policy_.AddReport(Detector::kDisk, CreateReport("a", time));
  }
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
}

TEST_F(QuarantinePolicyTest, FrequentFaultsAddUpAndRareOnesDoNot) {
  cost_.recovery_duration = 20s;
  for (Duration time = 0s; time < 10min; time += 1s) {
    policy_.AddReport(Detector::kDisk, CreateReport("a", time, time % 15s <= 5s ? "it is slow" : ""));
    policy_.AddReport(Detector::kDisk, CreateReport("b", time, time % 30s <= 5s ? "it is slow" : ""));
  }
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
}

TEST_F(QuarantinePolicyTest, TheOnlyCopyOfAShardStaysUnlessItIsUnreachable) {
  cost_.fails_lookups = true;
  for (Duration time = 0s; time < 1min; time += 1s) {
    for (const Detector detector : {Detector::kDisk, Detector::kUndersizedDisk, Detector::kActiveTests})
      EXPECT_FALSE(policy_.AddReport(detector, CreateReport("a", time)));
  }
  policy_.AddRepeatedFailures("a", CreateFault("its steps fail"));
  policy_.AddLastingFault("a", CreateFault("it loses rows"));
  EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
  for (const Duration time : {60s, 61s})
    policy_.AddPingFailures(std::array{CreateReport("a", time)}, 3, "coordinator");
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
}

TEST_F(QuarantinePolicyTest, AnOmittedNodeHasNoFault) {
  policy_.AddReports(Detector::kDisk, std::array{CreateReport("a", 0s), CreateReport("b", 0s)});
  policy_.AddReports(Detector::kDisk, std::array{CreateReport("b", 1s)});
  EXPECT_THAT(policy_.AddReports(Detector::kDisk, std::array{CreateReport("a", 2s), CreateReport("b", 2s)}),
              ElementsAre("b"));
}

TEST_F(QuarantinePolicyTest, ANodeWithoutHeartbeatsIsOnlySuspect) {
  for (const Duration time : {1s, 2s, 4s})
    policy_.AddReport(Detector::kActiveTests, {&records_["a"].member, CreateFault("it is slow"), time});
  EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
  EXPECT_TRUE(policy_.IsSuspect(records_["a"], 6s));
  EXPECT_FALSE(policy_.IsSuspect(records_["a"], 7s));
}

TEST_F(QuarantinePolicyTest, OnlyUninterruptedActiveTestsDuringTheQuarantineAdmitANode) {
  records_["a"].quarantine = {10s, kProbation};
  for (const Duration time : {9s, 11s, 15s})
    policy_.AddReport(Detector::kActiveTests, CreateReport("a", time, ""));
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
  policy_.AddReport(Detector::kActiveTests, CreateReport("a", 16s));
  for (const Duration time : {11s, 22s}) policy_.AddReport(Detector::kDisk, CreateReport("a", time, ""));
  for (const Duration time : {17s, 22s})
    policy_.AddReport(Detector::kActiveTests, CreateReport("a", time, ""));
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
  policy_.AddReport(Detector::kActiveTests, CreateReport("a", 23s, ""));
  EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
}

TEST_F(QuarantinePolicyTest, ASuspectObserverNeedsFiveFailedPings) {
  HealthReport failure = CreateReport("a", 0s);
  failure.is_observer_suspect = true;
  for (int count = 0; count < 5; ++count) {
    EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
    policy_.AddPingFailures({&failure, 1}, 3, "coordinator");
  }
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("a"));
}

TEST_F(QuarantinePolicyTest, FailedPingsToMostNodesQuarantineTheCoordinator) {
  const std::array failures{CreateReport("a", 0s), CreateReport("b", 0s), CreateReport("c", 0s)};
  policy_.AddPingFailures(failures, 3, "coordinator");
  EXPECT_THAT(ListQuarantinedNames(), IsEmpty());
  policy_.AddPingFailures(failures, 3, "coordinator");
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("coordinator"));
}

TEST_F(QuarantinePolicyTest, RepeatedFailuresReplaceAQuarantineIfTheClusterCannotSpareBoth) {
  max_quarantine_count_ = 1;
  EXPECT_TRUE(policy_.AddPartition({"a"}));
  EXPECT_FALSE(policy_.AddPartition({"b"}));
  policy_.AddRepeatedFailures("b", CreateFault("its calls fail"));
  EXPECT_THAT(ListQuarantinedNames(), ElementsAre("b"));
}

}  // namespace
}  // namespace snapknn::coordinator::quarantine_policy_test
