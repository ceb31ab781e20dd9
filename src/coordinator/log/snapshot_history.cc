#include "coordinator/log/snapshot_history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

#include "protocol/history_limits.h"

namespace snapknn::coordinator {
namespace {

// The metadata keeps 11,000 snapshots, all of which may be late.
constexpr size_t kMaxCauseBytes = 400;
// The cause names an activity that has taken at least this fraction of the lag, and always the longest one.
constexpr double kMinCauseFraction = 0.15;

void SetPhaseTime(pb::PhaseTimes& times, Phase phase, Duration duration) {
  const auto* field = pb::PhaseTimes::descriptor()->FindFieldByName(std::string(GetPhaseName(phase)));
  SNAPKNN_CHECK(field != nullptr);
  pb::PhaseTimes::GetReflection()->SetUInt64(&times, field,
                                             std::chrono::round<std::chrono::milliseconds>(duration).count());
}

// The time of one phase that had one thing to wait for.
struct Wait {
  Duration duration{};
  std::map<std::string, Duration> last_node_durations;
};

std::string DescribeWait(Phase phase, const std::string& waiting_for, const Wait& wait) {
  std::string text = fmt::format("{:.1f} s in phase '{}'", wait.duration / 1.0s, GetPhaseName(phase));
  // The rounds idle with a snapshot due only until its cutoff is stored.
  if (phase == Phase::kIdle && waiting_for.empty()) text += ", waiting for the cutoff";
  if (!waiting_for.empty() && waiting_for != kStepWait) text += ", waiting for " + waiting_for;
  const auto last =
      std::ranges::max_element(wait.last_node_durations, {}, [](const auto& entry) { return entry.second; });
  if (last != wait.last_node_durations.end() && 2 * last->second >= wait.duration)
    text += fmt::format(" ({:.1f} s only for {})", last->second / 1.0s, last->first);
  return text;
}

// `queue_duration` is the part of the activities before the previous snapshot's publication.
std::string DescribeLag(const ActivityDurations& activities, Duration election_duration,
                        const std::string& election_cause, Duration queue_duration, Duration lag) {
  std::map<std::pair<Phase, std::string>, Wait> waits;
  std::map<std::string, Duration> failures;
  for (const auto& [activity, duration] : activities) {
    Wait& wait = waits[{activity.phase, activity.waiting_for}];
    wait.duration += duration;
    if (!activity.last_nodes.empty()) wait.last_node_durations[activity.last_nodes] += duration;
    if (!activity.failure.empty()) failures[activity.failure] += duration;
  }
  std::multimap<Duration, std::string, std::greater<>> parts;
  if (election_duration > 0s) {
    parts.emplace(election_duration, fmt::format("{:.1f} s before this coordinator's term{}",
                                                 election_duration / 1.0s, election_cause));
  }
  for (const auto& [key, wait] : waits)
    parts.emplace(wait.duration, DescribeWait(key.first, key.second, wait));

  std::vector<std::string> texts;
  if (!failures.empty())
    texts.push_back(std::ranges::max_element(failures, {}, [](const auto& entry) {
                      return entry.second;
                    })->first.substr(0, kMaxCauseBytes / 2));
  for (bool is_longest = true; const auto& [duration, text] : parts) {
    if (std::exchange(is_longest, false) || duration >= kMinCauseFraction * lag) texts.push_back(text);
  }
  if (queue_duration >= kMinCauseFraction * lag)
    texts.push_back(fmt::format("{:.1f} s of the lag behind earlier snapshots", queue_duration / 1.0s));
  // A stored string must be valid UTF-8, which neither an error nor a truncated text needs to be.
  return boost::locale::conv::utf_to_utf<char>(
      fmt::format("{}", fmt::join(texts, "; ")).substr(0, kMaxCauseBytes));
}

}  // namespace

void RecordTiming(const PhaseTracker& phases, pb::StoredSnapshot& snapshot) {
  pb::SnapshotTiming& timing = *snapshot.mutable_timing();
  Duration duration_since_publication{};
  for (const auto& [phase, duration] : phases.GetDurationsSincePublication()) {
    SetPhaseTime(*timing.mutable_phase_ms(), phase, duration);
    duration_since_publication += duration;
  }

  const Duration lag = std::chrono::milliseconds(snapshot.record().lag_ms());
  const ActivityDurations activities = phases.SumActivities(lag);
  std::map<Phase, Duration> lag_durations;
  Duration election_duration = lag;
  for (const auto& [activity, duration] : activities) {
    lag_durations[activity.phase] += duration;
    election_duration -= duration;
  }
  for (const auto& [phase, duration] : lag_durations)
    SetPhaseTime(*timing.mutable_lag_phase_ms(), phase, duration);
  timing.mutable_lag_phase_ms()->set_election(election_duration / 1ms);
  if (snapshot.record().lag_ms() <= kMaxPunctualLagMs) return;
  const Duration queue_duration = lag - election_duration - duration_since_publication;
  timing.set_late_cause(
      DescribeLag(activities, election_duration, phases.GetElectionCause(), queue_duration, lag));
}

pb::SnapshotHistory ListSnapshots(const ClusterState& state, const pb::HistoryRequest& request) {
  if (request.count() == 0 || request.count() > kMaxHistoryCount)
    throw Error(ErrorCode::kInvalid, "COUNT is {}, but must be 1 to {}", request.count(), kMaxHistoryCount);
  uint64_t end_snapshot = state.head.published_snapshot() + 1;
  if (request.has_before_snapshot()) end_snapshot = std::min(end_snapshot, request.before_snapshot());
  const auto& rows = state.snapshots.rows;
  pb::SnapshotHistory history;
  // Snapshot 0 was never published.
  for (auto row = std::make_reverse_iterator(rows.lower_bound(end_snapshot));
       row != rows.rend() && row->first > 0 && std::cmp_less(history.snapshots_size(), request.count());
       ++row) {
    const pb::StoredSnapshot& stored = row->second;
    const bool is_late = stored.record().lag_ms() > kMaxPunctualLagMs;
    if (request.lists_only_late() && !is_late) continue;
    pb::SnapshotHistory::Entry& entry = *history.add_snapshots();
    *entry.mutable_record() = stored.record();
    entry.set_publication_time_ms(stored.due_time_ms() + static_cast<int64_t>(stored.record().lag_ms()));
    *entry.mutable_phase_ms() = stored.timing().phase_ms();
    *entry.mutable_lag_phase_ms() = stored.timing().lag_phase_ms();
    entry.set_late_cause(is_late && !stored.has_timing() ? "not recorded by the release that published it"
                                                         : stored.timing().late_cause());
  }
  std::ranges::reverse(*history.mutable_snapshots());
  return history;
}

}  // namespace snapknn::coordinator
