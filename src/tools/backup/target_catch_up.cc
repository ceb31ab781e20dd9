#include "tools/backup/target_catch_up.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <regex>
#include <thread>

#include "base/error.h"
#include "tools/formats/field_text.h"

namespace snapknn::transfer {
namespace {

constexpr int64_t kMinSnapshotGap = 64;
constexpr int64_t kMaxSnapshotGap = 1 << 20;
constexpr std::chrono::milliseconds kMinPollTimeout{250};
constexpr std::chrono::milliseconds kCatchUpPollPeriod{10};
constexpr std::chrono::seconds kWaitReportPeriod{5};
// A snapshot is taken once this many of the lagging sources have stored their offsets. It then shows all
// others.
constexpr size_t kMaxPolledSourceCount = 32;

// Beside each offset, the Kafka consumer stores hashes and times by which it recognizes a replaced log. They
// depend on where the consumer started, and are no measure of its progress.
bool IsLogIdentity(const std::string& source_name) {
  static const std::regex kPattern("kafka-[a-z_-]+/[0-9a-f]{64}");
  return source_name.starts_with("kafka-") && std::regex_match(source_name, kPattern);
}

client::SourceOffsets ListLaggingOffsets(const PublishedState& target, const PublishedState& goal) {
  client::SourceOffsets offsets = goal.offsets;
  std::erase_if(offsets, [&](const auto& entry) {
    const auto stored = target.offsets.find(entry.first);
    return stored != target.offsets.end() && stored->second >= entry.second;
  });
  return offsets;
}

// The source keeps publishing behind its fence, and a gap keeps its numbers apart from the target's. It stays
// below Unix time in milliseconds if it can, because a later `restore` continues from there.
uint64_t ComputeSnapshotGap(uint64_t source_snapshot) {
  const int64_t room = absl::ToUnixMillis(absl::Now()) - static_cast<int64_t>(source_snapshot);
  return std::clamp<int64_t>(room / 2, kMinSnapshotGap, kMaxSnapshotGap);
}

class CatchUp {
 public:
  CatchUp(client::Client& client, std::chrono::milliseconds request_timeout, const PublishedState& goal,
          PublishedState& target, SwitchClock::time_point deadline)
      : goal_(goal), target_(target), deadline_(deadline), client_(client) {
    // A failed target must not hold up the return of the readers to the source.
    client_.SetRequestTimeout(std::min(request_timeout, std::max(GetRemainingTime(), kMinPollTimeout)));
  }

  std::optional<std::string> WaitForSnapshot() {
    auto report_time = SwitchClock::now() + kWaitReportPeriod;
    for (std::chrono::milliseconds delay = kCatchUpPollPeriod;;
         delay = std::min(delay * 3 / 2, 20 * kCatchUpPollPeriod)) {
      std::optional<std::string> problem;
      try {
        problem = RunStep();
      } catch (const Error& error) {
        if (error.GetCode() == ErrorCode::kInvalid) throw;
        problem = error.what();
      }
      if (!problem || SwitchClock::now() + delay >= deadline_) return problem;
      if (SwitchClock::now() >= report_time) {
        fmt::print(stderr, "Waiting for the target: {}\n", *problem);
        report_time += kWaitReportPeriod;
      }
      std::this_thread::sleep_for(delay);
    }
  }

 private:
  std::chrono::milliseconds GetRemainingTime() const {
    return std::chrono::ceil<std::chrono::milliseconds>(deadline_ - SwitchClock::now());
  }

  // Removes from lagging_offsets_ those that the target has stored, and describes the first one that it has
  // not.
  std::optional<std::string> PollStoredOffsets() {
    for (size_t count = 0; count < kMaxPolledSourceCount && !lagging_offsets_.empty(); ++count) {
      const auto& [name, offset] = *lagging_offsets_.begin();
      if (count > 0 && SwitchClock::now() >= deadline_) return "its SOURCE offsets are still being compared";
      if (const uint64_t stored_offset = client_.GetOffset(name); stored_offset < offset)
        return fmt::format("the SOURCE {} has offset {}, expected at least {}", formats::QuoteText(name),
                           stored_offset, offset);
      lagging_offsets_.erase(lagging_offsets_.begin());
    }
    return std::nullopt;
  }

  void AdvanceTarget() {
    const uint64_t gap = ComputeSnapshotGap(goal_.record.snapshot());
    if (target_.record.snapshot() > goal_.record.snapshot() + gap / 2 && min_cutoff_time_ms_ == 0) return;
    pb::AdminRequest request;
    request.mutable_advance()->set_snapshot(goal_.record.snapshot() + gap);
    request.mutable_advance()->set_cutoff_time_ms(min_cutoff_time_ms_);
    client_.RunAdminAction(request);
  }

  std::optional<std::string> RunStep() {
    if (!requested_snapshot_) {
      if (auto problem = PollStoredOffsets()) return problem;
      AdvanceTarget();
      requested_snapshot_ = client_.RequestSnapshot(GetRemainingTime());
    }
    if (client_.GetRecord().snapshot() < *requested_snapshot_)
      return fmt::format("snapshot {} is not published", *requested_snapshot_);
    target_ = ReadPublishedState(client_, /*ignores_offsets=*/goal_.offsets.empty(), deadline_);
    requested_snapshot_.reset();
    lagging_offsets_ = ListLaggingOffsets(target_, goal_);
    if (!lagging_offsets_.empty())
      return fmt::format("{} SOURCE offsets are lower than the source's", lagging_offsets_.size());
    if (target_.record.cutoff_time_ms() >= goal_.record.cutoff_time_ms()) return std::nullopt;
    // This is the last resort, because the consumer of a replay sets the time itself.
    min_cutoff_time_ms_ = goal_.record.cutoff_time_ms();
    return fmt::format("the cutoff time is {}, expected at least {}", target_.record.cutoff_time_ms(),
                       min_cutoff_time_ms_);
  }

  const PublishedState& goal_;
  PublishedState& target_;
  const SwitchClock::time_point deadline_;
  client::Client& client_;
  client::SourceOffsets lagging_offsets_ = ListLaggingOffsets(target_, goal_);
  int64_t min_cutoff_time_ms_ = 0;
  std::optional<uint64_t> requested_snapshot_;
};

}  // namespace

PublishedState ReadPublishedState(client::Client& client, bool ignores_offsets,
                                  SwitchClock::time_point deadline) {
  while (true) {
    PublishedState state{.record = client.GetRecord()};
    if (ignores_offsets) return state;
    pb::PinRequest pin;
    pin.set_snapshot(state.record.snapshot());
    pin.set_lease(client::CreateToken());
    try {
      state.offsets = client.ExportOffsets(pin);
      std::erase_if(state.offsets, [](const auto& entry) { return IsLogIdentity(entry.first); });
      pin.set_releases(true);
      client.PinSnapshot(pin);
      return state;
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kGone || SwitchClock::now() >= deadline) throw;
    }
  }
}

std::optional<std::string> CatchUpWithSource(client::Client& client,
                                             std::chrono::milliseconds request_timeout,
                                             const PublishedState& goal, PublishedState& target,
                                             SwitchClock::time_point deadline) {
  return CatchUp(client, request_timeout, goal, target, deadline).WaitForSnapshot();
}

}  // namespace snapknn::transfer
