// The last stages of a search: ranks each query's candidates by their codes, fetches the best ones in
// batches, and scores them.
#pragma once

#include "index/cluster_scanner.h"
#include "index/hit_collector.h"

namespace snapknn::index {

// Adds the IDs of `row` that `query` admits to `collector`.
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

  CandidateRanker(const RowTable& table, const CodeIndex& codes, View view,
                  std::span<const ItemQuery> queries, Mode mode);

  const QueryPoints& GetBatch() const { return batch_; }
  uint64_t GetReadVectorCount() const { return read_vector_count_; }

  void AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) override;
  // Calls `scan_sample`, which must scan sample trees only, and then lowers the tolerances of `queries` to
  // values within which all trees very likely hold enough items. The queries must have no candidates yet.
  void GuessTolerances(std::span<const uint32_t> queries, absl::FunctionRef<void()> scan_sample);
  // Lowers the tolerances as far as the present candidates allow. AddCandidates does so only now and then.
  void LowerTolerances(std::span<const uint32_t> queries);
  // Scores the remaining candidates and visits each query's result.
  void FinishQueries(ResultVisitor visit);

 private:
  struct Candidate {
    float likely_tolerance;
    float min_tolerance;
    RowId row;
  };
  struct CandidateList {
    std::vector<Candidate> candidates;
    uint32_t rank;       // The tolerance follows the candidate of this rank.
    uint32_t full_size;  // The tolerance is lowered when there are this many candidates.
  };
  struct QueryState {
    HitCollector collector;
    ToleranceTerms terms;
    // A row that needs less tolerance than this precedes the query's `after` key.
    float after_tolerance;
  };

  bool IsEligible(const CandidatePair& pair, RowId row) const;
  void SetRank(uint32_t query, uint32_t rank);
  void LowerTolerance(uint32_t query);
  float FindLikelyTolerance(std::span<const Candidate> candidates, size_t rank);
  void DropFarCandidates(uint32_t query);
  // Queues about the best `count` of the query's candidates for ScoreQueuedRows, after dropping those out of
  // reach.
  void QueueCandidates(uint32_t query, size_t count);
  void ScoreQueuedRows();
  // Returns the tolerance that the query's hits prove.
  float ComputeProvenTolerance(uint32_t query);

  const RowTable& table_;
  const CodeIndex& codes_;
  const View view_;
  const std::span<const ItemQuery> queries_;
  const Mode mode_;
  bool has_filters_ = false;  // Some query has excluded IDs or an `after` key.
  QueryPoints batch_;
  std::vector<CandidateList> lists_;
  std::vector<QueryState> states_;
  AlignedVector<float> likely_tolerances_;
  std::vector<RowId> queued_rows_;
  std::vector<uint32_t> queued_queries_;
  uint64_t read_vector_count_ = 0;
};

}  // namespace snapknn::index
