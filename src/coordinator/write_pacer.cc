#include "coordinator/write_pacer.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "protocol/row_counts.h"

namespace snapknn::coordinator {
namespace {

// A write is admitted if all unfinished work then stays within the budget, or that of its own kind stays
// within the reserved share.
constexpr double kBudgetSeconds = 1.6;
constexpr double kReservedSeconds = 0.6;
// A round starts at this much work, so that a load that the cluster sustains never reaches the budget.
constexpr double kRoundSeconds = 1;
constexpr double kRequestSeconds = 0.5;

double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// A row costs at most proportionally more if the other side of the join has grown since the measurement.
double EstimateRowSeconds(const pb::RowCost& cost, uint64_t joined_row_count) {
  constexpr double kUnmeasuredSeconds = 1e-3;
  if (cost.seconds() == 0) return kUnmeasuredSeconds;
  return cost.seconds() * std::max(1.0, (joined_row_count + 1.0) / (cost.joined_row_count() + 1.0));
}

void UpdateCost(pb::RowCost& cost, uint64_t row_count, double seconds, uint64_t joined_row_count) {
  constexpr double kMinRowSeconds = 1e-9;
  if (row_count == 0) return;
  const double estimate = EstimateRowSeconds(cost, joined_row_count);
  const double sample = std::max(kMinRowSeconds, seconds / row_count);
  // A sample includes the fixed cost of its round, so it is an upper bound. It can always lower the estimate,
  // but a small round hardly raises it.
  const double round_share = std::min(1.0, row_count * estimate / kRoundSeconds);
  const double weight = sample < estimate ? 1 : round_share * round_share;
  cost.set_seconds(std::lerp(estimate, sample, weight));
  cost.set_joined_row_count(joined_row_count);
}

}  // namespace

// Without a schedule no snapshot can be late, and before the first list is served only throughput matters.
bool WritePacer::IsActive() const { return state_.GetSnapshotInterval(config_) > 0s && state_.ServesLists(); }

WritePacer::Work WritePacer::GetSecondsPerRow() const {
  const pb::Head& head = state_.head;
  return {EstimateRowSeconds(head.item_cost(), head.totals().user_count()),
          EstimateRowSeconds(head.search_cost(), head.totals().item_count())};
}

WritePacer::Work WritePacer::EstimateWork(const pb::RowCounts& rows) const {
  const Work row_seconds = GetSecondsPerRow();
  return {rows.item_count() * row_seconds[kItems], rows.user_count() * row_seconds[kUsers]};
}

pb::RowCounts WritePacer::CountRows(double seconds) const {
  const Work row_seconds = GetSecondsPerRow();
  return CreateRowCounts(std::ceil(seconds / row_seconds[kItems]), std::ceil(seconds / row_seconds[kUsers]));
}

pb::RowCounts WritePacer::GetCommittedRows() const {
  return CreateRowCounts(backlog_.item_count, backlog_.user_count + state_.head.pending_search_count(),
                         backlog_.exclusion_count);
}

WritePacer::Work WritePacer::GetAdmittedWork() const {
  pb::RowCounts rows = GetCommittedRows();
  if (runtime_.GetMonotonicTime() < reservation_end_) AddRowCounts(rows, reserved_rows_);
  return EstimateWork(rows);
}

void WritePacer::BeginRound() {
  round_number_ = state_.head.round().number() + 1;
  round_start_time_ = runtime_.GetMonotonicTime();
  round_work_ = EstimateWork(GetCommittedRows());
}

// The next round fills while this one runs, so each round gets the whole budget instead of half of it.
WritePacer::Work WritePacer::GetRemainingWork() const {
  Work work = GetAdmittedWork();
  const double round_seconds = round_work_[kItems] + round_work_[kUsers];
  if (round_number_ <= state_.head.round().number() || round_seconds == 0) return work;
  // The round may have failed. The last bound keeps repeated failures from admitting ever more work.
  const double finished_seconds = std::min(
      {ConvertToSeconds(runtime_.GetMonotonicTime() - round_start_time_), round_seconds, kBudgetSeconds});
  for (const Kind kind : {kItems, kUsers}) work[kind] -= round_work_[kind] * finished_seconds / round_seconds;
  return work;
}

bool WritePacer::CanAdmit(Kind kind, const pb::RowCounts& rows) const {
  // A request that exceeds the budget is admitted once nothing else of its kind is unfinished.
  if (!IsActive() || GetAdmittedWork()[kind] == 0) return true;
  const Work remaining = GetRemainingWork();
  const Work added = EstimateWork(rows);
  const double seconds = added[kItems] + added[kUsers];
  return remaining[kind] + seconds <= kReservedSeconds ||
         remaining[kItems] + remaining[kUsers] + seconds <= kBudgetSeconds;
}

Task<> WritePacer::AdmitWrites(pb::RowCounts rows) {
  const Work work = EstimateWork(rows);
  const Kind kind = work[kUsers] > work[kItems] ? kUsers : kItems;
  std::list<Signal>& queue = queues_[kind];
  if (!queue.empty() || !CanAdmit(kind, rows)) {
    CountProbe("write_paced");
    const Duration deadline = runtime_.GetMonotonicTime() + kMaxAdmissionWait;
    const auto waiter = queue.emplace(queue.end(), runtime_);
    changed_.NotifyAll();
    // Every earlier waiter has an earlier deadline.
    co_await waiter->WaitUntil([&] { return waiter == queue.begin(); });
    const bool is_admitted =
        co_await changed_.WaitUntil([&] { return stop_.stop_requested() || CanAdmit(kind, rows); },
                                    deadline - runtime_.GetMonotonicTime());
    queue.pop_front();
    if (!queue.empty()) queue.front().NotifyAll();
    if (!is_admitted) {
      const pb::RowCounts committed = GetCommittedRows();
      throw Error(ErrorCode::kBusy,
                  "the write waited {} s for its turn; rounds have yet to finish {} items and {} users",
                  kMaxAdmissionWait / 1s, committed.item_count(), committed.user_count());
    }
  }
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
  const double free_seconds = kBudgetSeconds - remaining[kItems] - remaining[kUsers];
  return CountRows(std::clamp(free_seconds, 0.0, kRequestSeconds) / state_.topology->GetLiveNodes().size());
}

pb::RowCounts WritePacer::GetRequestLimit() const { return CountRows(IsActive() ? kRequestSeconds : 0); }

bool WritePacer::IsRoundDue() const {
  if (!IsActive()) return false;
  const Work committed = EstimateWork(GetCommittedRows());
  const double seconds = committed[kItems] + committed[kUsers];
  return seconds >= kRoundSeconds || (seconds > 0 && HasWaiters());
}

void WritePacer::RecordRound(const RoundSample& sample, pb::Head& head) {
  // The other steps are attributed in proportion to the two joins.
  const double match_weight = sample.item_count == 0 ? 0 : ConvertToSeconds(sample.match_time + 1ns);
  const double search_weight = sample.search_count == 0 ? 0 : ConvertToSeconds(sample.search_time + 1ns);
  if (match_weight + search_weight == 0) return;
  const double scale = ConvertToSeconds(sample.total_time) / (match_weight + search_weight);
  UpdateCost(*head.mutable_item_cost(), sample.item_count, scale * match_weight, head.totals().user_count());
  UpdateCost(*head.mutable_search_cost(), sample.search_count, scale * search_weight,
             head.totals().item_count());
}

}  // namespace snapknn::coordinator
