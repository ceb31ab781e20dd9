#include "tools/backup/reader_switch.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/error.h"
#include "protocol/read_setting.h"
#include "tools/backup/switch_lock.h"
#include "tools/formats/field_text.h"

namespace snapknn::transfer {
namespace {

using SwitchClock = std::chrono::steady_clock;

constexpr int64_t kMinSnapshotGap = 64;
constexpr int64_t kMaxSnapshotGap = 1 << 20;
// If the target does not catch up in this time behind the fence, the source serves again. After
// kShortPauseCount attempts the limit doubles each time, since the target's rounds may never be that short.
constexpr int kShortPauseCount = 3;
constexpr std::chrono::milliseconds kFirstPauseLimit{500};
// Before the fence, the target gets this many chances to catch up between two snapshots of the source.
constexpr int kUnfencedCatchUpCount = 4;
constexpr std::chrono::milliseconds kCatchUpPollPeriod{10};
constexpr std::chrono::seconds kWaitReportPeriod{5};
// A snapshot is taken once this many of the lagging sources have stored their offsets. It then shows all
// others.
constexpr size_t kMaxPolledSourceCount = 32;

struct PublishedState {
  pb::SnapshotRecord record;
  client::SourceOffsets offsets;
};

PublishedState ReadPublishedState(client::Client& client, bool ignores_offsets) {
  while (true) {
    PublishedState state{.record = client.GetRecord()};
    if (ignores_offsets) return state;
    pb::PinRequest pin;
    pin.set_snapshot(state.record.snapshot());
    pin.set_lease(client::CreateToken());
    try {
      state.offsets = client.ExportOffsets(pin);
      pin.set_releases(true);
      client.PinSnapshot(pin);
      return state;
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kGone) throw;
    }
  }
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

// Makes the target publish a snapshot that can follow the source's snapshot `goal`. Its cutoff is taken after
// `goal` was published, so it also has the writes without SOURCE that both clusters had acknowledged by then.
class CatchUp {
 public:
  // `client` has no retries. `target` is what an earlier object has read from the target, and is updated.
  CatchUp(client::Client& client, std::chrono::milliseconds request_timeout, const PublishedState& goal,
          PublishedState& target, SwitchClock::time_point deadline)
      : goal_(goal), target_(target), deadline_(deadline), client_(client) {
    // A failed target must not hold up the return of the readers to the source.
    client_.SetRequestTimeout(std::min(request_timeout, std::max(GetRemainingTime(), kFirstPauseLimit / 2)));
  }

  // Returns what the target still lacks at the deadline, if anything.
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
    target_ = ReadPublishedState(client_, /*ignores_offsets=*/goal_.offsets.empty());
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

// One of the two clusters.
class SwitchSide {
 public:
  SwitchSide(const client::ClientOptions& options, std::string owner)
      : options_(options), owner_(std::move(owner)), client_(options) {
    client_.CheckEndpoints();
    RefreshStatus();
  }

  client::Client& GetClient() { return client_; }
  const pb::ClusterStatus& GetStatus() const { return status_; }
  // Returns the setting as of the last RefreshStatus.
  pb::ReadSetting GetInitialReads() const { return GetReadSetting(status_); }

  void RefreshStatus() {
    status_ = client_.GetStatus();
    status_time_ = SwitchClock::now();
  }

  void AcquireLock() { lock_.emplace(options_, owner_, status_.switch_lock(), status_time_); }

  void SetReads(const pb::ReadSetting& setting) {
    pb::AdminRequest request;
    *request.mutable_reads() = setting;
    request.set_switch_owner(owner_);
    const bool is_change = FormatReadSetting(setting) != FormatReadSetting(GetInitialReads());
    may_be_changed_ |= is_change;
    client_.RunAdminAction(request);
    may_be_changed_ = is_change;
  }

  // Returns a sentence about a failure, or an empty string.
  std::string RestoreReads() {
    try {
      if (may_be_changed_) SetReads(GetInitialReads());
      return "";
    } catch (const Error& error) {
      return fmt::format("\nThe reads of {} could not be set back to {}: {}", options_.endpoints.front(),
                         FormatReadSetting(GetInitialReads()), error.what());
    }
  }

 private:
  const client::ClientOptions& options_;
  const std::string owner_;
  client::Client client_;
  pb::ClusterStatus status_;
  SwitchClock::time_point status_time_;
  std::optional<SwitchLock> lock_;
  bool may_be_changed_ = false;
};

void RequirePublishedLoad(const pb::ClusterStatus& source, const pb::ClusterStatus& target) {
  const bool lacks_items =
      target.snapshot().item_count() == 0 && (target.has_items() || source.snapshot().item_count() > 0);
  const bool lacks_users =
      target.snapshot().user_count() == 0 && (target.has_users() || source.snapshot().user_count() > 0);
  if (!lacks_items && !lacks_users) return;
  throw Error(ErrorCode::kInvalid, "the target's initial load is not published: its snapshot {} has no {}",
              target.snapshot().snapshot(), lacks_items ? "items" : "users");
}

// The readers of a source that is MOVED to a third cluster have seen snapshots that neither side knows.
void RequireNoThirdCluster(const pb::ReadSetting& source_reads, const pb::ClusterStatus& target,
                           const std::vector<std::string>& given_endpoints) {
  const auto is_of_target = [&](const std::string& endpoint) {
    return std::ranges::count(target.nodes(), endpoint, &pb::NodeStatus::endpoint) +
               std::ranges::count(given_endpoints, endpoint) >
           0;
  };
  if (source_reads.mode() != pb::ReadSetting::MOVED ||
      std::ranges::any_of(source_reads.destinations(), is_of_target))
    return;
  throw Error(ErrorCode::kInvalid,
              "the source is {}, which is not the target: pass that cluster as --from. If it is gone, run "
              "`snapknn set --reads off` on the source first",
              FormatReadSetting(source_reads));
}

// Returns MOVED with the advertised endpoints of the target's live nodes. Those among `given_endpoints` come
// first.
pb::ReadSetting CreateRedirection(const pb::ClusterStatus& target,
                                  const std::vector<std::string>& given_endpoints) {
  std::vector<std::string> endpoints;
  for (const pb::NodeStatus& node : target.nodes()) {
    if (node.state() == "live") endpoints.push_back(node.endpoint());
  }
  if (endpoints.empty()) endpoints = given_endpoints;
  std::ranges::stable_partition(endpoints, [&](const std::string& endpoint) {
    return std::ranges::count(given_endpoints, endpoint) > 0;
  });
  endpoints.resize(std::min<size_t>(endpoints.size(), kMaxReadDestinationCount));
  return ParseReadSetting(fmt::format("MOVED {}", fmt::join(endpoints, ",")));
}

// No reader is sent to the target before it is ON, and the source is never set ON after that has been tried.
class ReaderSwitch {
 public:
  explicit ReaderSwitch(const SwitchOptions& options) : options_(options) {}

  void MoveReaders() {
    if (source_.GetStatus().cluster_id() == target_.GetStatus().cluster_id())
      throw Error(ErrorCode::kInvalid, "--from and --to are both cluster {}",
                  source_.GetStatus().cluster_id());
    if (!IsComplete()) AcquireLocks();
    if (IsComplete())
      return fmt::print("The source is already {}, and the target is ON.\n",
                        FormatReadSetting(source_.GetInitialReads()));
    const pb::ReadSetting redirection = CreateRedirection(target_.GetStatus(), options_.target.endpoints);
    try {
      PrepareTarget();
    } catch (const Error& error) {
      std::string notes = source_.RestoreReads();
      notes += target_.RestoreReads();
      if (source_.GetInitialReads().mode() == pb::ReadSetting::OFF && IsFenced(target_.GetInitialReads()))
        notes += "\nNeither cluster serves reads. Run this command again, or with --from and --to swapped.";
      throw Error(error.GetCode(), "{}{}", error.what(), notes);
    }
    try {
      target_.SetReads({});
      source_.SetReads(redirection);
    } catch (const Error& error) {
      throw Error(error.GetCode(), "{}\nThe source's reads may still be OFF. Run this command again.",
                  error.what());
    }
    fmt::print("The target is ON, and the source is {}.\n", FormatReadSetting(redirection));
    if (pause_start_time_)
      fmt::print("Reads were paused for {} ms.\n",
                 (SwitchClock::now() - *pause_start_time_) / std::chrono::milliseconds(1));
  }

 private:
  bool IsComplete() const {
    return source_.GetInitialReads().mode() == pb::ReadSetting::MOVED && !IsFenced(target_.GetInitialReads());
  }

  // Of two switches in opposite directions, one gets both locks, because they take them in the same order.
  void AcquireLocks() {
    std::array sides{&source_, &target_};
    std::ranges::sort(sides, {}, [](const SwitchSide* side) { return side->GetStatus().cluster_id(); });
    for (SwitchSide* side : sides) side->AcquireLock();
    for (SwitchSide* side : sides) side->RefreshStatus();
  }

  PublishedState ReadSource() {
    PublishedState state = ReadPublishedState(source_.GetClient(), options_.ignores_offsets);
    if (options_.ignores_offsets || !state.offsets.empty()) return state;
    throw Error(ErrorCode::kInvalid,
                "snapshot {} of the source has no SOURCE offsets, so nothing shows that the target has its "
                "writes; if every write goes to both clusters, pass --ignore-offsets",
                state.record.snapshot());
  }

  // Returns whether the source has published a later snapshot than `goal`, which that then replaces.
  bool UpdateGoal(PublishedState& goal) {
    if (source_.GetClient().GetRecord().snapshot() == goal.record.snapshot()) return false;
    goal = ReadSource();
    return true;
  }

  [[noreturn]] void FailWithTimeout(const std::string& problem) const {
    throw Error(ErrorCode::kTryAgain, "the target has not caught up within the --timeout of {} ms: {}",
                options_.timeout.count(), problem);
  }

  // Returns once the source is fenced, and the target has a snapshot that can follow the source's last one.
  void PrepareTarget() {
    const auto deadline =
        SwitchClock::now() + std::min<std::chrono::milliseconds>(options_.timeout, std::chrono::years(1));
    const pb::ReadSetting off = ParseReadSetting("OFF");
    RequireNoThirdCluster(source_.GetInitialReads(), target_.GetStatus(), options_.target.endpoints);
    RequirePublishedLoad(source_.GetStatus(), target_.GetStatus());
    // An interrupted run may have stored a fence that some nodes do not know yet, so each setting is set
    // again. That also waits for the leases of failed nodes, which would otherwise lengthen the pause.
    const bool is_source_fenced = IsFenced(source_.GetInitialReads());
    source_.SetReads(source_.GetInitialReads());
    PublishedState goal = ReadSource();
    if (IsFenced(target_.GetInitialReads())) {
      target_.SetReads(target_.GetInitialReads());
    } else if (!is_source_fenced) {
      target_.SetReads(off);
    }
    client::ClientOptions polling_options = options_.target;
    polling_options.retry_timeout = {};
    client::Client polling_client(polling_options);
    PublishedState target;
    const auto catch_up = [&](SwitchClock::time_point end_time) {
      return CatchUp(polling_client, polling_options.request_timeout, goal, target, end_time)
          .WaitForSnapshot();
    };
    std::chrono::milliseconds pause_limit = kFirstPauseLimit;
    for (int attempt = 1;; ++attempt) {
      if (attempt > kShortPauseCount) pause_limit *= 2;
      for (int count = 1;; ++count) {
        if (const auto problem = catch_up(deadline)) FailWithTimeout(*problem);
        if (is_source_fenced) return;
        if (count == kUnfencedCatchUpCount || SwitchClock::now() >= deadline || !UpdateGoal(goal)) break;
      }
      pause_start_time_ = SwitchClock::now();
      source_.SetReads(off);
      if (!UpdateGoal(goal)) return;
      const auto problem = catch_up(SwitchClock::now() + pause_limit);
      if (!problem) return;
      source_.SetReads({});
      if (SwitchClock::now() >= deadline) FailWithTimeout(*problem);
      fmt::print(stderr, "The source serves again after a pause of {} ms: {}\n",
                 (SwitchClock::now() - *pause_start_time_) / std::chrono::milliseconds(1), *problem);
    }
  }

  const SwitchOptions& options_;
  const std::string owner_ = client::CreateToken();
  SwitchSide source_{options_.source, owner_};
  SwitchSide target_{options_.target, owner_};
  std::optional<SwitchClock::time_point> pause_start_time_;
};

}  // namespace

void RunSwitch(const SwitchOptions& options) { ReaderSwitch(options).MoveReaders(); }

}  // namespace snapknn::transfer
