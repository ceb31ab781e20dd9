#include "coordinator/log/write_pacer.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "protocol/row_counts.h"

namespace snapknn::coordinator {
namespace {

// Work that is due at the cutoff must fit into the time until then, even if it takes this many times as long
// as predicted.
constexpr double kSafetyFactor = 2;
// The round of a cutoff may have this much predicted work. With its fixed cost and the higher cost per row of
// a small round, the lag then stays below a second.
constexpr double kMaxCutoffWorkSeconds = 0.3;
// Items may arrive this share of an interval ahead of their recent rate without counting as a burst.
constexpr double kBurstToleranceFraction = 0.25;
// Each round with a part of a viral burst pays for all of its users. So the round starts only when the burst
// has not grown for kBurstIdleTimeout, or kMaxBurstDelay after its first growth.
constexpr Duration kBurstIdleTimeout = 500ms;
constexpr Duration kMaxBurstDelay = 3s;
// This covers two simultaneous bursts of the design target.
constexpr uint64_t kMaxExemptItemCount = 131'072;

pb::RowCounts OmitItems(pb::RowCounts rows, uint64_t item_count) {
  SubtractRowCounts(rows, CreateRowCounts(item_count, 0));
  return rows;
}

// An item that replaces a removed one counts once.
double CountItemChanges(const Backlog& backlog) {
  return std::max(backlog.item_count, backlog.removal_count);
}

}  // namespace

double WritePacer::GetSecondsToCutoff() const {
  return ConvertToSeconds(get_cutoff_time_() - runtime_.GetMonotonicTime());
}

double WritePacer::GetIntervalSeconds() const {
  return ConvertToSeconds(state_.GetSnapshotInterval(config_));
}

double WritePacer::GetSecondsSinceRoundStart() const {
  return ConvertToSeconds(runtime_.GetMonotonicTime() - round_start_time_ + 1ns);
}

double WritePacer::GetDeferrableSeconds() const {
  return std::min(GetSecondsToCutoff() / kSafetyFactor - GetCosts().per_round, kMaxDeferredSeconds);
}

// With a large fixed cost, rounds must be large too. One interval's work suffices for every load that the
// cluster can carry.
double WritePacer::GetBudgetSeconds() const {
  const double fixed_seconds = GetCosts().per_round;
  return std::max({kMinBudgetSeconds, GetDeferrableSeconds(),
                   std::min(kBudgetRatio * fixed_seconds, GetIntervalSeconds())});
}

WritePacer::Work WritePacer::EstimateWork(const pb::RowCounts& rows) const {
  const RoundCosts costs = GetCosts();
  return {rows.item_count() * costs.per_item, rows.user_count() * costs.per_search};
}

pb::RowCounts WritePacer::CountRows(double seconds) const {
  const RoundCosts costs = GetCosts();
  return CreateRowCounts(std::ceil(seconds / costs.per_item), std::ceil(seconds / costs.per_search));
}

pb::RowCounts WritePacer::GetCommittedRows() const {
  return CreateRowCounts(backlog_.item_count, backlog_.user_count + state_.head.pending_search_count(),
                         backlog_.exclusion_count);
}

pb::RowCounts WritePacer::GetAdmittedRows() const {
  pb::RowCounts rows = GetCommittedRows();
  if (runtime_.GetMonotonicTime() < reservation_end_) AddRowCounts(rows, reserved_rows_);
  return rows;
}

uint64_t WritePacer::CountExemptItems(const pb::RowCounts& rows) const {
  if (runtime_.GetMonotonicTime() < next_exemption_time_) return 0;
  return std::min({rows.burst_item_count(), rows.item_count(), kMaxExemptItemCount - exempt_item_count_});
}

WritePacer::Work WritePacer::GetAdmittedWork() const {
  return EstimateWork(OmitItems(GetAdmittedRows(), exempt_item_count_));
}

void WritePacer::BeginRound() {
  const double elapsed_seconds = GetSecondsSinceRoundStart();
  const auto update_rate = [&](double& rate, double count) {
    rate += (count - rate * elapsed_seconds) / std::max(elapsed_seconds, GetIntervalSeconds());
  };
  update_rate(item_change_rate_, CountItemChanges(backlog_));
  update_rate(removal_rate_, backlog_.removal_count);
  round_number_ = state_.head.round().number() + 1;
  round_start_time_ = runtime_.GetMonotonicTime();
  round_exempt_item_count_ = exempt_item_count_;
  round_work_ = EstimateWork(OmitItems(GetCommittedRows(), exempt_item_count_));
  round_budget_seconds_ = GetBudgetSeconds();
}

// The next round fills while this one runs, so each round gets the whole budget instead of half of it.
WritePacer::Work WritePacer::GetRemainingWork() const {
  Work work = GetAdmittedWork();
  const double round_seconds = round_work_[kItems] + round_work_[kUsers];
  if (round_number_ <= state_.head.round().number() || round_seconds == 0) return work;
  const double finished_share = GetSecondsSinceRoundStart() / (GetCosts().per_round + round_seconds);
  // The round may be slower than predicted, or have failed. The last bound limits what that admits.
  const double finished_seconds =
      std::min({finished_share * round_seconds, round_seconds, round_budget_seconds_});
  for (const Kind kind : {kItems, kUsers}) work[kind] -= round_work_[kind] * finished_seconds / round_seconds;
  return work;
}

bool WritePacer::CanAdmit(Kind kind, const pb::RowCounts& rows) const {
  // A request that exceeds the budget is admitted once nothing else of its kind is unfinished.
  if (!IsActive() || GetAdmittedWork()[kind] == 0) return true;
  const Work remaining = GetRemainingWork();
  const Work added = EstimateWork(rows);
  const double seconds = added[kItems] + added[kUsers];
  return remaining[kind] + seconds <= GetBudgetSeconds() / kBudgetRatio ||
         remaining[kItems] + remaining[kUsers] + seconds <= GetBudgetSeconds();
}

Task<> WritePacer::AdmitWrites(pb::RowCounts rows) {
  // An admitted write may have failed.
  exempt_item_count_ = std::min(exempt_item_count_, GetAdmittedRows().item_count());
  uint64_t exempt_count = CountExemptItems(rows);
  const pb::RowCounts paced_rows = OmitItems(rows, exempt_count);
  const Work work = EstimateWork(paced_rows);
  const Kind kind = work[kUsers] > work[kItems] ? kUsers : kItems;
  std::list<Signal>& queue = queues_[kind];
  const bool is_exempt = exempt_count > 0 && AreRowCountsWithin(paced_rows, {});
  if (!is_exempt && (!queue.empty() || !CanAdmit(kind, paced_rows))) {
    CountProbe("write_paced");
    // A bulk write of near-identical items is no burst. It gets no further exemption until it has paused.
    if (exempt_count < rows.burst_item_count())
      next_exemption_time_ = runtime_.GetMonotonicTime() + 2 * kMaxAdmissionWait;
    const Duration deadline = runtime_.GetMonotonicTime() + kMaxAdmissionWait;
    const auto waiter = queue.emplace(queue.end(), runtime_);
    changed_.NotifyAll();
    // Every earlier waiter has an earlier deadline.
    co_await waiter->WaitUntil([&] { return waiter == queue.begin(); });
    const bool is_admitted = co_await changed_.WaitUntil(
        [&] { return stop_.stop_requested() || CanAdmit(kind, OmitItems(rows, CountExemptItems(rows))); },
        deadline - runtime_.GetMonotonicTime());
    queue.pop_front();
    if (!queue.empty()) queue.front().NotifyAll();
    if (!is_admitted) {
      const pb::RowCounts committed = GetCommittedRows();
      throw Error(ErrorCode::kBusy,
                  "the write waited {} s for its turn; rounds have yet to finish {} items and {} users",
                  kMaxAdmissionWait / 1s, committed.item_count(), committed.user_count());
    }
    exempt_count = CountExemptItems(rows);
  }
  if (exempt_count > 0) CountProbe("burst_items_exempted");
  exempt_item_count_ += exempt_count;
  if (runtime_.GetMonotonicTime() >= reservation_end_) reserved_rows_.Clear();
  // Later admissions do not extend a reservation, or that of a failed node might never expire.
  if (AreRowCountsWithin(reserved_rows_, {}))
    reservation_end_ = runtime_.GetMonotonicTime() + config_.failure_timeout;
  AddRowCounts(reserved_rows_, rows);
}

void WritePacer::ReleaseRows(const pb::RowCounts& rows) { SubtractRowCounts(reserved_rows_, rows); }

pb::RowCounts WritePacer::GetAllowance() const {
  // Pacing may become active while a node holds this allowance, so it covers only a batch of small writes.
  constexpr uint64_t kInactiveRowCount = 4096;
  if (!IsActive()) return CreateRowCounts(kInactiveRowCount, kInactiveRowCount);
  if (HasWaiters()) return {};
  const Work remaining = GetRemainingWork();
  const double free_seconds = GetBudgetSeconds() - remaining[kItems] - remaining[kUsers];
  return CountRows(std::clamp(free_seconds, 0.0, kMinWorkSeconds) / state_.topology->GetLiveNodes().size());
}

pb::RowCounts WritePacer::GetRequestLimit() const { return CountRows(IsActive() ? kMinWorkSeconds : 0); }

// Removals also have their own rate, or a topic's recent growth would hide the start of its takedown.
double WritePacer::CountBurstChanges() const {
  const double seconds = GetSecondsSinceRoundStart() + kBurstToleranceFraction * GetIntervalSeconds();
  return std::max({0.0, CountItemChanges(backlog_) - item_change_rate_ * seconds,
                   backlog_.removal_count - removal_rate_ * seconds});
}

// Fewer changes are not worth a round, or may be one batch of the steady load.
double WritePacer::GetMinBurstGrowth() const {
  return std::max(kMaxCutoffWorkSeconds / kUnmeasuredRowSeconds,
                  item_change_rate_ * ConvertToSeconds(kBurstIdleTimeout));
}

void WritePacer::RecordBacklogChange() {
  const uint64_t old_item_count = std::exchange(backlog_item_count_, backlog_.item_count);
  const uint64_t finished_count = std::min({old_item_count - std::min(old_item_count, backlog_item_count_),
                                            round_exempt_item_count_, exempt_item_count_});
  round_exempt_item_count_ -= finished_count;
  exempt_item_count_ -= finished_count;

  const double change_count = CountBurstChanges();
  burst_change_count_ = std::min(burst_change_count_, change_count);
  if (change_count < burst_change_count_ + GetMinBurstGrowth()) return;
  const Duration now = runtime_.GetMonotonicTime();
  if (burst_change_count_ == 0) burst_deadline_ = now + kMaxBurstDelay;
  burst_idle_time_ = now + kBurstIdleTimeout;
  burst_change_count_ = change_count;
}

Duration WritePacer::GetBurstEndTime() const {
  const bool has_uncommitted_items = reserved_rows_.item_count() >= GetMinBurstGrowth();
  return has_uncommitted_items ? burst_deadline_ : std::min(burst_idle_time_, burst_deadline_);
}

// The costs were fitted to the usual items, but those of a burst may be viral, or be the takedown of viral
// ones. So they count as unmeasured, and their round starts at once instead of just before the cutoff.
double WritePacer::EstimateBacklogSeconds() const {
  const RoundCosts costs = GetCosts();
  const Work work = EstimateWork(GetCommittedRows());
  return work[kItems] + work[kUsers] +
         (CountItemChanges(backlog_) - backlog_.item_count) * costs.per_removal +
         CountBurstChanges() * kUnmeasuredRowSeconds;
}

Duration WritePacer::GetRoundTime() const {
  const double fixed_seconds = GetCosts().per_round;
  const double seconds = EstimateBacklogSeconds();
  if (!IsActive() || seconds == 0) return Duration::max();
  const Duration now = runtime_.GetMonotonicTime();
  if (HasWaiters()) return exempt_item_count_ >= GetMinBurstGrowth() ? std::max(now, GetBurstEndTime()) : now;
  // Rounds of one size cannot tell the fixed cost from that of the rows, so one round per interval assumes
  // that the fixed cost belongs to the rows.
  const bool is_first_round = 2 * GetSecondsSinceRoundStart() > GetIntervalSeconds();
  const double saved_seconds =
      std::min(std::max(seconds, is_first_round ? fixed_seconds : 0), GetSecondsToCutoff() - fixed_seconds);
  if (saved_seconds < kMaxCutoffWorkSeconds) return Duration::max();
  // Writes keep arriving, so only the share of the time that they leave idle reduces the backlog.
  const double idle_share = 1 - seconds / GetSecondsSinceRoundStart();
  if (idle_share <= 0 || seconds >= idle_share * GetDeferrableSeconds())
    return std::max(now, GetBurstEndTime());
  return std::max(
      get_cutoff_time_() - ConvertToDuration(kSafetyFactor * (fixed_seconds + seconds / idle_share)),
      GetBurstEndTime());
}

}  // namespace snapknn::coordinator
