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

CandidateRanker::CandidateRanker(const RowTable& table, const CodeGeneration& codes, View view,
                                 std::span<const MappedQuery> queries, Mode mode)
    : table_(table), codes_(codes), view_(view), queries_(queries), mode_(mode), lists_(queries.size()) {
  const CoordinateTransform& transform = codes.GetTransform();
  const size_t width = transform.GetPointWidth();
  batch_.points.resize(queries.size() * width);
  states_.reserve(queries.size());
  for (uint32_t index = 0; index < queries.size(); ++index) {
    const auto& [query, point, terms] = queries[index];
    has_skipped_ids_ |= query.after || !query.excluded_ids.empty();
    std::copy_n(point, width, &batch_.points[index * width]);
    batch_.tolerances.push_back(transform.ComputeTolerance(terms, query.bound.distance));
    states_.push_back(
        {HitCollector(query.bound, query.limit),
         query.after ? transform.ComputeInnerTolerance(terms, query.after->distance) : -kInfinity,
         query.after ? transform.ComputeTolerance(terms, query.after->distance) : -kInfinity});
    SetRank(index, query.limit);
  }
}

std::optional<TagTester> CandidateRanker::CreateTagTester() const {
  if (std::ranges::all_of(queries_, [](const MappedQuery& mapped) { return mapped.query.filter.IsEmpty(); }))
    return std::nullopt;
  return TagTester(table_.GetTags(), RowKind::kItem,
                   [this](uint32_t query) { return queries_[query].query.filter; });
}

void CandidateRanker::SetRank(uint32_t query, uint32_t rank) {
  CandidateList& list = lists_[query];
  list.rank = rank;
  list.full_size = std::max<size_t>(rank, list.candidates.size()) * 3 / 2 + 4;
}

bool CandidateRanker::IsEligible(const CandidatePair& pair, RowId row) const {
  if (pair.tolerance.upper_bound < states_[pair.query].after_tolerance) return false;
  const ItemQuery& query = queries_[pair.query].query;
  bool is_excluded = !query.excluded_ids.empty();
  if (is_excluded)
    table_.VisitIds(row, view_, [&](uint64_t id) { return is_excluded = query.ExcludesItem(id); });
  return !is_excluded;
}

void CandidateRanker::AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) {
  for (const CandidatePair& pair : pairs) __builtin_prefetch(&lists_[pair.query].candidates, /*rw=*/1);
  for (auto pair = pairs.begin(); pair != pairs.end();) {
    const uint32_t query = pair->query;
    std::unique_lock lock(lists_[query].mutex, std::defer_lock);
    if (is_shared_) lock.lock();
    for (; pair != pairs.end() && pair->query == query; ++pair) AddCandidate(*pair, block.rows[pair->column]);
  }
}

void CandidateRanker::AddCandidate(const CandidatePair& pair, RowId row) {
  Candidate candidate{pair.tolerance.likely_upper_bound, pair.tolerance.lower_bound, row};
  if (has_skipped_ids_) {
    if (!IsEligible(pair, row)) return;
    // A row that may precede the `after` key must be scored, but must not count toward the limit.
    if (candidate.min_tolerance <= states_[pair.query].max_after_tolerance)
      candidate.likely_tolerance = kInfinity;
  }
  CandidateList& list = lists_[pair.query];
  list.candidates.push_back(candidate);
  if (list.candidates.size() >= list.full_size) CompactCandidates(pair.query);
}

void CandidateRanker::StartGuess(uint32_t query) {
  SetRank(query, ChooseSampleRank(queries_[query].query.limit, queries_.size()));
}

void CandidateRanker::LowerTolerance(uint32_t query) {
  CountIterationAndYield();
  CompactCandidates(query);
  SetRank(query, queries_[query].query.limit);
}

void CandidateRanker::CompactCandidates(uint32_t query) {
  // More candidates than this remain only if their codes cannot tell them apart.
  const size_t max_candidate_count = 4 * size_t{queries_[query].query.limit} + 128;
  const CandidateList& list = lists_[query];
  // The point of an outlier says nothing about its distances.
  const bool is_speculative =
      mode_ == Mode::kSpeculative && !CoordinateTransform::IsOutlier(queries_[query].terms);
  if (is_speculative && list.candidates.size() >= list.rank) {
    batch_.LowerTolerance(query, FindLikelyTolerance(list.candidates, list.rank));
    DropFarCandidates(query);
  }
  if (!is_speculative || list.candidates.size() > max_candidate_count) {
    ScoreQueue queue;
    QueueCandidates(query, SIZE_MAX, queue);
    ScoreRows(queue);
    batch_.LowerTolerance(query, ComputeProvenTolerance(query));
  }
  SetRank(query, list.rank);
}

float CandidateRanker::FindLikelyTolerance(std::span<const Candidate> candidates, size_t rank) {
  thread_local AlignedVector<float> likely_tolerances;
  likely_tolerances.resize(candidates.size());
  std::ranges::transform(candidates, likely_tolerances.begin(), &Candidate::likely_tolerance);
  return FindCoveringValue(likely_tolerances, rank);
}

void CandidateRanker::DropFarCandidates(uint32_t query) {
  std::vector<Candidate>& candidates = lists_[query].candidates;
  const float tolerance = batch_.LoadTolerance(query);
  size_t count = 0;
  for (const Candidate candidate : candidates) {
    candidates[count] = candidate;
    count += candidate.min_tolerance <= tolerance ? 1 : 0;
  }
  candidates.resize(count);
}

void CandidateRanker::QueueCandidates(uint32_t query, size_t count, ScoreQueue& queue) {
  DropFarCandidates(query);
  std::vector<Candidate>& candidates = lists_[query].candidates;
  const float max_tolerance = candidates.size() > count ? FindLikelyTolerance(candidates, count) : kInfinity;
  size_t queued_count = queue.rows.size();
  size_t remaining_count = 0;
  queue.rows.resize(queued_count + candidates.size());
  for (const Candidate candidate : candidates) {
    queue.rows[queued_count] = candidate.row;
    candidates[remaining_count] = candidate;
    const bool is_queued = candidate.likely_tolerance <= max_tolerance;
    queued_count += is_queued ? 1 : 0;
    remaining_count += is_queued ? 0 : 1;
  }
  queue.rows.resize(queued_count);
  queue.queries.resize(queued_count, query);
  candidates.resize(remaining_count);
}

void CandidateRanker::ScoreRows(ScoreQueue& queue) {
  constexpr size_t kPrefetchDistance = 8;
  const Space space = codes_.GetSpace();
  table_.GetStore().VisitRows(queue.rows, [&](size_t index, const std::byte* row) {
    CountIterationAndYield();
    table_.PrefetchIds(queue.rows[std::min(index + kPrefetchDistance, queue.rows.size() - 1)]);
    const ItemQuery& query = queries_[queue.queries[index]].query;
    CollectRow(table_, view_, queue.rows[index], ComputeDistance(space, query.vector, GetStoredVector(row)),
               query, states_[queue.queries[index]].collector);
  });
  read_vector_count_ += queue.rows.size();
  queue.rows.clear();
  queue.queries.clear();
}

std::vector<CandidateRanker::RowAndQuery> CandidateRanker::TakeCandidates() {
  batch_.points = AlignedVector<float>();
  size_t count = 0;
  for (uint32_t query = 0; query < queries_.size(); ++query) {
    LowerTolerance(query);
    DropFarCandidates(query);
    count += lists_[query].candidates.size();
  }
  std::vector<RowAndQuery> candidates;
  candidates.reserve(count);
  for (uint32_t query = 0; query < queries_.size(); ++query) {
    for (const Candidate& candidate : std::exchange(lists_[query].candidates, {}))
      candidates.push_back({candidate.row, query});
  }
  std::ranges::sort(candidates, {}, &RowAndQuery::row);
  return candidates;
}

void CandidateRanker::ScoreCandidate(RowAndQuery candidate, const std::byte* row_bytes) {
  const ItemQuery& query = queries_[candidate.query].query;
  const double distance = ComputeDistance(codes_.GetSpace(), query.vector, GetStoredVector(row_bytes));
  const MutexLock lock(lists_[candidate.query].mutex);
  CollectRow(table_, view_, candidate.row, distance, query, states_[candidate.query].collector);
}

float CandidateRanker::ComputeProvenTolerance(uint32_t query) {
  QueryState& state = states_[query];
  if (state.collector.IsFull()) state.collector.DropWorstHits();
  return codes_.GetTransform().ComputeTolerance(queries_[query].terms, state.collector.GetBound().distance);
}

void CandidateRanker::FinishQueries(uint32_t first, uint32_t end, ResultVisitor visit) {
  // The scores of the likely hits give a smaller tolerance, which saves reading some of the other candidates.
  ScoreQueue queue;
  for (uint32_t query = first; query < end; ++query)
    QueueCandidates(query, queries_[query].query.limit, queue);
  ScoreRows(queue);
  for (uint32_t query = first; query < end; ++query) {
    batch_.LowerTolerance(query, ComputeProvenTolerance(query));
    QueueCandidates(query, SIZE_MAX, queue);
    lists_[query].candidates = std::vector<Candidate>();
  }
  ScoreRows(queue);
  for (uint32_t query = first; query < end; ++query) {
    // Every row within the query's lowest tolerance has been scored.
    const bool is_proven =
        mode_ == Mode::kExact || ComputeProvenTolerance(query) <= batch_.LoadTolerance(query);
    HitCollector collector = std::move(states_[query].collector);
    visit(query, collector.SortHits(), is_proven);
  }
}

}  // namespace snapknn::index
