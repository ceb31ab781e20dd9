// Scores the candidates of a large search in one pass over the row store. Each spilled row is then read at
// most once, and neighboring rows share a read, however many queries need them.
#pragma once

#include "index/candidate_ranker.h"

namespace snapknn::index {

// Returns whether so many rows are spilled, and `queries` need so many rows, that the pass saves disk reads.
bool PrefersSequentialScoring(const RowTable& table, std::span<const MappedQuery> queries);

// The candidates of a ranker whose scan has ended, as CandidateRanker::TakeCandidates returns them.
struct UnscoredBatch {
  CandidateRanker* ranker;
  std::vector<CandidateRanker::RowAndQuery> candidates;
};

// Returns the count of the scored candidates. After a stop, some remain unscored.
uint64_t ScoreSequentially(const RowTable& table, std::span<const UnscoredBatch> batches,
                           ParallelRunner& runner, const std::stop_token& stop);

}  // namespace snapknn::index
