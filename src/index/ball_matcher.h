// The last stages of a match: fetches the candidates' balls in batches, scores the pairs and collects the
// hits.
#pragma once

#include "index/ball_index.h"
#include "index/cell_scanner.h"
#include "index/hit_collector.h"
#include "index/query_cover.h"

namespace snapknn::index {

// A batch of items in which those with identical vectors and labels form one query.
class DistinctItems {
 public:
  // `items` must not be empty, and its vectors and labels must outlive this object.
  explicit DistinctItems(ItemSpan items);

  std::span<const float* const> GetVectors() const { return vectors_; }
  TagView GetLabels(size_t query) const { return labels_.empty() ? TagView() : labels_[query]; }
  // Returns the IDs of the query's items, in ascending order.
  std::span<const uint64_t> GetIds(size_t query) const {
    return std::span(ids_).subspan(id_offsets_[query], id_offsets_[query + 1] - id_offsets_[query]);
  }

 private:
  std::vector<const float*> vectors_;
  std::vector<TagView> labels_;
  std::vector<uint32_t> id_offsets_;
  std::vector<uint64_t> ids_;
};

class BallMatcher : public CandidateSink {
 public:
  // The matcher overflows once its state exceeds about `max_bytes`. Its result is then incomplete.
  BallMatcher(const RowTable& table, const CodeGeneration& codes, const DistinctItems& items, uint32_t limit,
              size_t max_bytes)
      : table_(table), codes_(codes), items_(items), limit_(limit), max_bytes_(max_bytes) {}

  // Returns the largest state of one ball.
  static size_t GetMaxBallBytes(uint32_t limit) { return kBallBytes + 2 * size_t{limit} * sizeof(Neighbor); }
  // A stop is requested from this source at an overflow.
  std::stop_source GetOverflowSource() const { return overflow_; }

  // The candidates will refer to the queries of `cover`, and the result will be that of
  // JoinOptions::marks_bursts.
  void EnableBurstMarkers(const QueryCover& cover) { cover_ = &cover; }

  // Returns the test of the items' labels. The spheres of a cover stand for any labels.
  std::optional<TagTester> CreateTagTester() const override;
  const float* GetRowTolerances(const CodeBlock& block) override;
  void AddCandidates(const CodeBlock& block, std::span<const CandidatePair> pairs) override;
  // Returns the hits of all candidates since the last call. Their balls must get no further candidates.
  // Whenever the hits exceed `max_hit_count`, they go to `handle_hits` instead.
  JoinResult TakeResult(size_t max_hit_count, const HitHandler& handle_hits);

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  // This is the state of a ball that has candidates, without its hits.
  static constexpr size_t kBallBytes = 96;

  // The state of a block that has had a candidate.
  struct BlockState {
    std::array<float, kernel::kBlockRowCount> tolerances;
    std::array<uint32_t, kernel::kBlockRowCount> ball_indices;  // These are indices in balls_, or kNone.
  };
  struct BallState {
    RowId row;
    uint32_t position;                 // This is the index in blocks_ times kBlockRowCount, plus the column.
    uint32_t last_candidate = kNone;   // This is the head of a list in candidates_.
    uint32_t collector_index = kNone;  // A ball gets a collector with its first hit.
    uint32_t item_count = 0;           // With a cover, this counts the items of the ball's candidates.
  };
  struct Candidate {
    uint32_t query;
    uint32_t previous;
  };

  // Counts a query of the cover toward the ball's limit. Returns the query's index in items_, or kNone if the
  // ball has a marker.
  uint32_t CountCandidate(BallState& ball, uint32_t cover_query);
  HitCollector& GetCollector(BallState& ball, Neighbor bound);
  void SetTolerance(const BallState& ball, float tolerance);
  void ScoreCandidates();
  void ScoreBall(BallState& ball, const std::byte* row);

  const RowTable& table_;
  const CodeGeneration& codes_;
  const DistinctItems& items_;
  const uint32_t limit_;
  const QueryCover* cover_ = nullptr;
  const size_t max_bytes_;
  std::stop_source overflow_;
  size_t hit_count_ = 0;
  absl::flat_hash_map<const CodeBlock*, uint32_t> block_indices_;
  std::vector<BlockState> blocks_;
  std::vector<BallState> balls_;
  std::vector<std::pair<RowId, HitCollector>> collectors_;
  // These are the candidates that await their scores, their distinct balls, and the rows of those balls.
  std::vector<Candidate> candidates_;
  std::vector<uint32_t> pending_balls_;
  std::vector<RowId> pending_rows_;
  uint64_t read_vector_count_ = 0;
};

}  // namespace snapknn::index
