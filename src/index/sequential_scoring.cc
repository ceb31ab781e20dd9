#include "index/sequential_scoring.h"

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {

bool PrefersSequentialScoring(const RowTable& table, std::span<const MappedQuery> queries) {
  // With fewer candidates than one per this many bytes of rows, few of them would share a read.
  constexpr size_t kMaxBytesPerCandidate = 16 << 10;
  // The pass visits the queries in random order, which costs as much as reading 1 in 16 rows from the file.
  constexpr size_t kSampleSize = 64;
  constexpr size_t kMinSpilledCount = kSampleSize / 16;
  const row_store::RowStore& rows = table.GetStore();
  size_t limit_sum = 0;
  for (const MappedQuery& mapped : queries) limit_sum += mapped.query.limit;
  if (limit_sum * kMaxBytesPerCandidate < rows.GetRowCount() * rows.GetRowBytes()) return false;
  size_t spilled_count = 0;
  for (size_t index = 0; index < kSampleSize; ++index) {
    const RowId row = index * rows.GetRowIdLimit() / kSampleSize;
    spilled_count += table.IsLive(row) && !rows.IsResident(row) ? 1 : 0;
  }
  return spilled_count >= kMinSpilledCount;
}

uint64_t ScoreSequentially(const RowTable& table, std::span<const UnscoredBatch> batches,
                           ParallelRunner& runner, const std::stop_token& stop) {
  constexpr size_t kTaskCandidateCount = 1 << 16;
  CountProbe("sequential_scoring");
  size_t candidate_count = 0;
  for (const UnscoredBatch& batch : batches) candidate_count += batch.candidates.size();
  const size_t task_count = std::max(candidate_count / kTaskCandidateCount, runner.GetThreadCount());
  const size_t row_id_limit = table.GetStore().GetRowIdLimit();
  // Each task has one range of the rows.
  runner.RunTasks(task_count, [&](size_t task) {
    if (stop.stop_requested()) return;
    std::vector<RowId> rows;
    std::vector<std::pair<CandidateRanker*, uint32_t>> queries;
    for (const auto& [ranker, candidates] : batches) {
      auto candidate = std::ranges::lower_bound(candidates, task * row_id_limit / task_count, {},
                                                &CandidateRanker::RowAndQuery::row);
      for (const size_t end_row = (task + 1) * row_id_limit / task_count;
           candidate != candidates.end() && candidate->row < end_row; ++candidate) {
        rows.push_back(candidate->row);
        queries.emplace_back(ranker, candidate->query);
      }
    }
    table.GetStore().VisitRows(rows, [&](size_t index, const std::byte* bytes) {
      CountIterationAndYield();
      queries[index].first->ScoreCandidate({rows[index], queries[index].second}, bytes);
    });
  });
  return candidate_count;
}

}  // namespace snapknn::index
