#include "index/candidate_ranker.h"

#include "base/scheduling.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

// Returns a number of sample rows that a query's best `limit` rows rarely include: for about 1 query in 200,
// or 1 in 2,000 in a small batch, where a second pass over the index costs nearly as much as the first.
uint32_t ChooseSampleRank(uint32_t limit, size_t query_count) {
  const double deviation_count = query_count < 1000 ? 3.3 : 2.5;
  const double mean = static_cast<double>(limit) / kRowsPerSampleRow;
  const double rank = mean + deviation_count * std::sqrt(mean) + deviation_count * deviation_count / 6 + 1;
  return std::min(limit, static_cast<uint32_t>(rank));
}

}  // namespace

CandidateRanker::CandidateRanker(const RowTable& table, const CodeIndex& codes, View view,
                                 std::span<const ItemQuery> queries, Mode mode)
    : table_(table), codes_(codes), view_(view), queries_(queries), mode_(mode), lists_(queries.size()) {
  const CoordinateTransform& transform = codes.GetTransform();
  std::vector<const float*> vectors;
  for (const ItemQuery& query : queries) vectors.push_back(query.vector);
  std::vector<ToleranceTerms> terms(queries.size());
  batch_.points.resize(queries.size() * transform.GetPointWidth());
  transform.MapUserQueries(vectors, batch_.points.data(), terms.data());
  states_.reserve(queries.size());
  for (uint32_t index = 0; index < queries.size(); ++index) {
    const ItemQuery& query = queries[index];
    has_filters_ |= query.after || !query.excluded_ids.empty();
    batch_.tolerances.push_back(transform.ComputeTolerance(terms[index], query.bound.distance));
    states_.push_back(
        {HitCollector(query.bound, query.limit), terms[index],
         query.after ? transform.ComputeInnerTolerance(terms[index], query.after->distance) : -kInfinity});
    SetRank(index, query.limit);
  }
}

void CandidateRanker::SetRank(uint32_t query, uint32_t rank) {
  CandidateList& list = lists_[query];
  list.rank = rank;
  list.full_size = std::max<size_t>(rank, list.candidates.size()) * 3 / 2 + 4;
}

bool CandidateRanker::IsEligible(const CandidatePair& pair, RowId row) const {
  if (pair.tolerance.upper_bound < states_[pair.query].after_tolerance) return false;
  const ItemQuery& query = queries_[pair.query];
  bool is_excluded = !query.excluded_ids.empty();
  if (is_excluded)
    table_.VisitIds(row, view_, [&](uint64_t id) { return is_excluded = query.ExcludesItem(id); });
  return !is_excluded;
}

void CandidateRanker::AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) {
  for (const CandidatePair& pair : pairs) {
    Candidate candidate{pair.tolerance.likely_upper_bound, pair.tolerance.lower_bound,
                        block.rows[pair.column]};
    if (has_filters_) {
      if (!IsEligible(pair, candidate.row)) continue;
      // A row that may precede the `after` key must be scored, but must not count toward the limit.
      if (candidate.min_tolerance <= states_[pair.query].after_tolerance)
        candidate.likely_tolerance = kInfinity;
    }
    CandidateList& list = lists_[pair.query];
    list.candidates.push_back(candidate);
    if (list.candidates.size() >= list.full_size) LowerTolerance(pair.query);
  }
}

void CandidateRanker::GuessTolerances(std::span<const uint32_t> queries,
                                      absl::FunctionRef<void()> scan_sample) {
  for (const uint32_t query : queries)
    SetRank(query, ChooseSampleRank(queries_[query].limit, queries_.size()));
  scan_sample();
  LowerTolerances(queries);
  for (const uint32_t query : queries) SetRank(query, queries_[query].limit);
}

void CandidateRanker::LowerTolerances(std::span<const uint32_t> queries) {
  for (const uint32_t query : queries) LowerTolerance(query);
}

void CandidateRanker::LowerTolerance(uint32_t query) {
  // More candidates than this remain only if their codes cannot tell them apart.
  const size_t max_candidate_count = 4 * size_t{queries_[query].limit} + 128;
  CountIterationAndYield();
  auto& [candidates, rank, full_size] = lists_[query];
  float& tolerance = batch_.tolerances[query];
  // The point of an outlier says nothing about its distances.
  const bool is_speculative =
      mode_ == Mode::kSpeculative && !CoordinateTransform::IsOutlier(states_[query].terms);
  if (is_speculative && candidates.size() >= rank) {
    tolerance = std::min(tolerance, FindLikelyTolerance(candidates, rank));
    DropFarCandidates(query);
  }
  if (!is_speculative || candidates.size() > max_candidate_count) {
    QueueCandidates(query, SIZE_MAX);
    ScoreQueuedRows();
    tolerance = std::min(tolerance, ComputeProvenTolerance(query));
  }
  SetRank(query, rank);
}

float CandidateRanker::FindLikelyTolerance(std::span<const Candidate> candidates, size_t rank) {
  likely_tolerances_.resize(candidates.size());
  std::ranges::transform(candidates, likely_tolerances_.begin(), &Candidate::likely_tolerance);
  return FindCoveringValue(likely_tolerances_, rank);
}

void CandidateRanker::DropFarCandidates(uint32_t query) {
  std::vector<Candidate>& candidates = lists_[query].candidates;
  const float tolerance = batch_.tolerances[query];
  size_t count = 0;
  for (const Candidate candidate : candidates) {
    candidates[count] = candidate;
    count += candidate.min_tolerance <= tolerance ? 1 : 0;
  }
  candidates.resize(count);
}

void CandidateRanker::QueueCandidates(uint32_t query, size_t count) {
  DropFarCandidates(query);
  std::vector<Candidate>& candidates = lists_[query].candidates;
  const float max_tolerance = candidates.size() > count ? FindLikelyTolerance(candidates, count) : kInfinity;
  size_t queued_count = queued_rows_.size();
  size_t remaining_count = 0;
  queued_rows_.resize(queued_count + candidates.size());
  for (const Candidate candidate : candidates) {
    queued_rows_[queued_count] = candidate.row;
    candidates[remaining_count] = candidate;
    const bool is_queued = candidate.likely_tolerance <= max_tolerance;
    queued_count += is_queued ? 1 : 0;
    remaining_count += is_queued ? 0 : 1;
  }
  queued_rows_.resize(queued_count);
  queued_queries_.resize(queued_count, query);
  candidates.resize(remaining_count);
}

void CandidateRanker::ScoreQueuedRows() {
  constexpr size_t kPrefetchDistance = 8;
  const Space space = codes_.GetSpace();
  table_.GetStore().VisitRows(queued_rows_, [&](size_t index, const std::byte* row) {
    CountIterationAndYield();
    table_.PrefetchIds(queued_rows_[std::min(index + kPrefetchDistance, queued_rows_.size() - 1)]);
    const ItemQuery& query = queries_[queued_queries_[index]];
    CollectRow(table_, view_, queued_rows_[index], ComputeDistance(space, query.vector, GetStoredVector(row)),
               query, states_[queued_queries_[index]].collector);
  });
  read_vector_count_ += queued_rows_.size();
  queued_rows_.clear();
  queued_queries_.clear();
}

float CandidateRanker::ComputeProvenTolerance(uint32_t query) {
  QueryState& state = states_[query];
  if (state.collector.IsFull()) state.collector.DropWorstHits();
  return codes_.GetTransform().ComputeTolerance(state.terms, state.collector.GetBound().distance);
}

void CandidateRanker::FinishQueries(ResultVisitor visit) {
  // The reads of this many queries overlap.
  constexpr uint32_t kBatchQueryCount = 32;
  for (uint32_t first = 0; first < queries_.size(); first += kBatchQueryCount) {
    const uint32_t end = std::min<size_t>(first + kBatchQueryCount, queries_.size());
    // The scores of the likely hits give a smaller tolerance, which saves reading some of the other
    // candidates.
    for (uint32_t query = first; query < end; ++query) QueueCandidates(query, queries_[query].limit);
    ScoreQueuedRows();
    for (uint32_t query = first; query < end; ++query) {
      batch_.tolerances[query] = std::min(batch_.tolerances[query], ComputeProvenTolerance(query));
      QueueCandidates(query, SIZE_MAX);
      lists_[query] = {};
    }
    ScoreQueuedRows();
    for (uint32_t query = first; query < end; ++query) {
      // Every row within the query's lowest tolerance has been scored.
      const bool is_proven =
          mode_ == Mode::kExact || ComputeProvenTolerance(query) <= batch_.tolerances[query];
      HitCollector collector = std::move(states_[query].collector);
      visit(query, collector.SortHits(), is_proven);
    }
  }
}

}  // namespace snapknn::index
