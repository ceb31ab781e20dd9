#include "coordinator/state/phase_timeline.h"

#include <gmock/gmock.h>

#include "protocol/api.pb.h"

namespace snapknn::coordinator::phase_timeline_test {
namespace {

const Activity kMatch{Phase::kMatch};
const Activity kSearch{Phase::kSearch};

TEST(PhaseTimelineTest, SumsOnlyTheLastDuration) {
  PhaseTimeline timeline;
  for (const Activity& activity : {kSearch, kMatch, kSearch}) timeline.AppendActivity(activity, 2s);
  EXPECT_EQ(timeline.SumActivities(3s), (ActivityDurations{{kMatch, 1s}, {kSearch, 2s}}));
  EXPECT_EQ(timeline.SumActivities(1h), (ActivityDurations{{kMatch, 2s}, {kSearch, 4s}}));
  timeline.KeepActivities(3s);
  EXPECT_EQ(timeline.SumActivities(1h), (ActivityDurations{{kMatch, 2s}, {kSearch, 2s}}));
}

TEST(PhaseTimelineTest, KeepsTheTimeOfEachPhaseInBoundedMemory) {
  constexpr int kRoundCount = 50'000;
  PhaseTimeline timeline;
  for (int round = 0; round < kRoundCount; ++round) {
    timeline.AppendActivity({Phase::kMatch, "", std::to_string(round)}, 1ms);
    timeline.AppendActivity(kSearch, 3ms);
  }
  const ActivityDurations sums = timeline.SumActivities(24h);
  EXPECT_LE(sums.size(), 4096);
  std::map<Phase, Duration> totals;
  for (const auto& [activity, duration] : sums) totals[activity.phase] += duration;
  EXPECT_EQ(totals[Phase::kMatch], kRoundCount * 1ms);
  EXPECT_EQ(totals[Phase::kSearch], kRoundCount * 3ms);
}

TEST(PhaseTimelineTest, EveryPhaseHasAStoredField) {
  for (int phase = 0; phase <= static_cast<int>(Phase::kPublish); ++phase) {
    const std::string name(GetPhaseName(static_cast<Phase>(phase)));
    EXPECT_NE(pb::PhaseTimes::descriptor()->FindFieldByName(name), nullptr) << name;
  }
}

}  // namespace
}  // namespace snapknn::coordinator::phase_timeline_test
