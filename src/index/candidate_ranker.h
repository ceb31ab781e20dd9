// The last stages of a search: ranks each query's candidates by their codes, fetches the best ones in
// batches, and scores them.
#pragma once

#include "index/cell_scanner.h"
#include "index/hit_collector.h"

namespace snapknn::index {

// Adds the IDs of `row` that `query` admits to `collector`. The row must pass the query's filter.
inline void CollectRow(const RowTable& table, View view, RowId row, double distance, const ItemQuery& query,
                       HitCollector& collector) {
  if (distance > collector.GetBound().distance) return;
  table.VisitIds(row, view, [&](uint64_t id) {
    const Neighbor hit{distance, id};
    if (hit > collector.GetBound()) return false;
    if (hit > query.after && !query.ExcludesItem(id)) collector.AddHit(hit);
    return true;
  });
}

// A query with its point, which CoordinateTransform::MapUserQueries has computed.
struct MappedQuery {
  ItemQuery query;
  const float* point;
  ToleranceTerms terms;
};

// The threads that scan different subtrees share one ranker, so each of them prunes with the candidates of
// all. AddCandidates is thread-safe by default, and the other methods may run concurrently for different
// queries.
class CandidateRanker : public CandidateSink {
 public:
  enum class Mode : uint8_t {
    // Estimates lower the tolerances, so few vectors are read, but a result may turn out to be unproven.
    kSpeculative,
    // Only canonical scores lower the tolerances.
    kExact,
  };
  // The hits are the query's answer if `is_proven`. Otherwise better items may exist.
  using ResultVisitor = absl::FunctionRef<void(size_t query, std::span<const Neighbor> hits, bool is_proven)>;

  struct RowAndQuery {
    RowId row;
    uint32_t query;
  };

  CandidateRanker(const RowTable& table, const CodeGeneration& codes, View view,
                  std::span<const MappedQuery> queries, Mode mode);

  const QueryPoints& GetBatch() const { return batch_; }
  uint64_t GetReadVectorCount() const { return read_vector_count_; }

  // Sets the number of threads that may call AddCandidates at once. A single thread takes no lock.
  void SetScannerCount(size_t count) { is_shared_ = count > 1; }
  std::optional<TagTester> CreateTagTester() const override;
  void AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) override;
  // Until the next LowerTolerance, only sample trees may give the query candidates, and its tolerance falls
  // to a value within which all trees very likely hold enough items. The query must have no candidates yet.
  void StartGuess(uint32_t query);
  // Lowers the tolerance as far as the present candidates allow. AddCandidates does so only now and then.
  void LowerTolerance(uint32_t query);
  // Scores the remaining candidates of the queries from `first` to `end`, whose reads overlap, and visits
  // each one's result.
  void FinishQueries(uint32_t first, uint32_t end, ResultVisitor visit);
  // Ends the scan, and returns the remaining candidates of all queries in the order of their rows. The caller
  // must pass each to ScoreCandidate, which is thread-safe, before FinishQueries.
  std::vector<RowAndQuery> TakeCandidates();
  void ScoreCandidate(RowAndQuery candidate, const std::byte* row_bytes);

 private:
  struct Candidate {
    float likely_tolerance;
    float min_tolerance;
    RowId row;
  };
  // During a scan, the mutex also guards the query's state and the writes of its tolerance.
  struct CandidateList {
    Mutex mutex;
    std::vector<Candidate> candidates;
    uint32_t rank;       // The tolerance follows the candidate of this rank.
    uint32_t full_size;  // The tolerance is lowered when there are this many candidates.
  };
  struct QueryState {
    HitCollector collector;
    // A row that needs less tolerance than this precedes the query's `after` key.
    float after_tolerance;
    // A row that needs no more than this may precede it.
    float max_after_tolerance;
  };
  // The pairs whose vectors are read together.
  struct ScoreQueue {
    std::vector<RowId> rows;
    std::vector<uint32_t> queries;
  };

  void AddCandidate(const CandidatePair& pair, RowId row);
  bool IsEligible(const CandidatePair& pair, RowId row) const;
  void SetRank(uint32_t query, uint32_t rank);
  void CompactCandidates(uint32_t query);
  static float FindLikelyTolerance(std::span<const Candidate> candidates, size_t rank);
  void DropFarCandidates(uint32_t query);
  // Queues about the best `count` of the query's candidates, after dropping those out of reach.
  void QueueCandidates(uint32_t query, size_t count, ScoreQueue& queue);
  // Empties `queue`.
  void ScoreRows(ScoreQueue& queue);
  // Returns the tolerance that the query's hits prove.
  float ComputeProvenTolerance(uint32_t query);

  const RowTable& table_;
  const CodeGeneration& codes_;
  const View view_;
  const std::span<const MappedQuery> queries_;
  const Mode mode_;
  bool has_skipped_ids_ = false;  // Some query has excluded IDs or an `after` key.
  bool is_shared_ = true;
  QueryPoints batch_;
  std::vector<CandidateList> lists_;
  std::vector<QueryState> states_;
  std::atomic<uint64_t> read_vector_count_ = 0;
};

}  // namespace snapknn::index
