#include "index/burst_scan.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>
#include <numeric>

#include "base/probe.h"
#include "base/scheduling.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

// A query, and the smallest scale of its codes.
struct ScaledQuery {
  double min_scale;
  uint32_t index;

  friend auto operator<=>(const ScaledQuery&, const ScaledQuery&) = default;
};

// One pass over a topic for a batch of queries that share a scale. A value is a key in units of twice the
// product of both scales, which is the unit of the kernel's sums.
//
// The rows are in random order, so the best values of a prefix predict the value of a query's last hit. A
// speculative scan drops the rows beyond that guess, and the exact scores then show whether it was right.
class TopicScan {
 public:
  TopicScan(const BurstTopic& topic, std::span<const ScaledQuery> batch, bool is_speculative,
            BurstSearch& search)
      : topic_(topic),
        batch_(batch),
        is_speculative_(is_speculative),
        search_(search),
        query_scale_(batch.back().min_scale),
        unit_(2 * query_scale_ * topic.row_scale),
        fine_scale_(kernel::GetFineScale(topic.shape, search.kernel.query_limits)),
        word_count_(topic.shape.GetWordCount()),
        list_capacity_(batch.size() + kernel::kListPadding),
        codes_by_query_((batch.size() + kernel::kListPadding) * word_count_ + kernel::kTileWordCount, 0),
        codes_by_word_(list_capacity_ * word_count_, 0),
        fine_codes_(codes_by_query_.size(), 0),
        offset_products_(2 * batch.size()),
        thresholds_(list_capacity_),
        states_(batch.size()),
        candidate_counts_(batch.size()) {
    for (size_t query = 0; query < batch.size(); ++query) {
      EncodeQuery(query);
      candidate_capacity_ = std::max<size_t>(
          candidate_capacity_, 3 * std::min<size_t>(GetQuery(query).limit, topic.vector_indices.size()) +
                                   2 * kernel::kBlockRowCount);
    }
    candidates_.resize(batch.size() * candidate_capacity_);
    values_.resize(candidate_capacity_);
    selected_indices_.resize(candidate_capacity_);
  }

  // Returns the queries whose guess was too low. Their hits are genuine, but some may be missing.
  std::vector<ScaledQuery> ScanTopic() {
    const size_t block_count = topic_.GetBlockCount();
    for (size_t first = 0, end = 1; first < block_count;
         first = std::exchange(end, std::min(block_count, 3 * end))) {
      for (size_t query = 0; query < batch_.size(); ++query) {
        if (is_speculative_) {
          LowerGuess(query, static_cast<double>(first) / block_count);
        } else {
          ScoreCandidates(query);
        }
        UpdateThreshold(query);
      }
      ScanBlocks(first, end);
    }
    search_.result.scanned_pair_count += batch_.size() * topic_.vector_indices.size();
    std::vector<ScaledQuery> unproven_queries;
    for (size_t query = 0; query < batch_.size(); ++query) {
      YieldIfDue();
      ScoreCandidates(query);
      if (GetMaxHitValue(query) > states_[query].guess) unproven_queries.push_back(batch_[query]);
    }
    return unproven_queries;
  }

 private:
  struct QueryState {
    TopicQuery mapping;
    // These bound the difference between a pair's value and the kernel's integer sum or its estimate.
    double sum_error;
    double estimate_error;
    double guess = std::numeric_limits<double>::infinity();
  };

  struct Candidate {
    float estimate;
    uint32_t vector_index;
  };

  const ItemQuery& GetQuery(size_t query) const { return search_.queries[batch_[query].index]; }
  std::vector<Neighbor>& GetHits(size_t query) const { return search_.result.hits[batch_[query].index]; }
  std::span<Candidate> GetCandidates(size_t query) {
    return {&candidates_[query * candidate_capacity_], candidate_counts_[query]};
  }

  // No row with a larger value can enter the query's hits.
  double GetMaxHitValue(size_t query) const {
    return states_[query].mapping.GetMaxKey(GetHitBound(GetQuery(query), GetHits(query)).distance) / unit_;
  }

  void EncodeQuery(size_t query) {
    // This covers the truncation of a bias, and the float32 arithmetic on values below 2^25.
    constexpr double kArithmeticError = 16;
    std::array<double, kernel::kMaxPointWidth> buffer;
    const std::span offset(buffer.data(), topic_.space.dimension);
    QueryState& state = states_[query];
    state.mapping = topic_.MapUser(GetQuery(query).vector, offset);
    const bool has_unsigned_rows = search_.kernel.has_unsigned_rows;
    uint32_t* codes = &codes_by_query_[query * word_count_];
    kernel::CodeLengths lengths;
    const int32_t fine_sum = kernel::QuantizeQuery(
        ScaledOffset(topic_.shape, offset, query_scale_).GetResidual(), 1, fine_scale_,
        has_unsigned_rows ? 0 : kernel::kCodeOffset, codes, &fine_codes_[query * word_count_], lengths);
    for (size_t word = 0; word < word_count_; ++word)
      codes_by_word_[word * list_capacity_ + query] = codes[word];
    if (has_unsigned_rows) {
      offset_products_[2 * query] = kernel::kCodeOffset * static_cast<int32_t>(lengths.code_sums.back());
      offset_products_[2 * query + 1] = kernel::kCodeOffset * fine_sum;
    }
    const double row_error =
        state.mapping.offset_length / query_scale_ * topic_.max_code_error + kArithmeticError;
    const double fine_error = fine_scale_ * std::sqrt(topic_.shape.GetWidth()) / 2 + 0.01;
    state.sum_error = row_error + lengths.errors.back() * topic_.max_code_length;
    state.estimate_error = row_error + fine_error * topic_.max_code_length;
  }

  // Every row passes the lowest threshold, except for the padding.
  void UpdateThreshold(size_t query) {
    constexpr double kLimit = kernel::kMaxThreshold / 2.0;
    const double max_value = std::min(states_[query].guess, GetMaxHitValue(query));
    thresholds_[query] = static_cast<int32_t>(std::clamp(
        std::floor(offset_products_[2 * query] - max_value - states_[query].sum_error), -kLimit, kLimit));
  }

  // Returns an estimate that `rank` candidates do not exceed, or infinity if there are fewer.
  float FindEstimate(size_t query, size_t rank) {
    const std::span candidates = GetCandidates(query);
    if (candidates.size() < rank) return std::numeric_limits<float>::infinity();
    std::ranges::transform(candidates, values_.begin(), &Candidate::estimate);
    return FindCoveringValue(std::span(values_).first(candidates.size()), rank);
  }

  // The number of hits in the scanned rows is binomial. It reaches `rank` for about one query in 10,000.
  void LowerGuess(size_t query, double scanned_fraction) {
    QueryState& state = states_[query];
    const double mean = scanned_fraction * GetQuery(query).limit;
    const auto rank = static_cast<size_t>(mean + 3.5 * std::sqrt(mean * (1 - scanned_fraction)) + 3.5);
    state.guess = std::min(state.guess, FindEstimate(query, rank) + state.estimate_error / 4);
    const double max_estimate = state.guess + state.estimate_error;
    const std::span candidates = GetCandidates(query);
    uint32_t kept_count = 0;
    for (const Candidate candidate : candidates) {
      candidates[kept_count] = candidate;
      kept_count += candidate.estimate <= max_estimate ? 1 : 0;
    }
    candidate_counts_[query] = kept_count;
  }

  // Empties the query's candidates. The scores of the likely hits give a bound that excludes most others.
  void ScoreCandidates(size_t query) {
    const double error = states_[query].estimate_error;
    const auto score_range = [&](double above, double up_to) {
      size_t count = 0;
      for (const Candidate candidate : GetCandidates(query)) {
        selected_indices_[count] = candidate.vector_index;
        count += static_cast<size_t>(candidate.estimate > above) &
                 static_cast<size_t>(candidate.estimate <= up_to);
      }
      search_.ranker.AddHits(GetQuery(query), std::span(selected_indices_).first(count), GetHits(query));
      search_.result.read_vector_count += count;
    };
    const double likely_estimate =
        std::min(FindEstimate(query, GetQuery(query).limit) + error / 16, GetMaxHitValue(query)) + error;
    score_range(-std::numeric_limits<double>::infinity(), likely_estimate);
    if (const double max_estimate = GetMaxHitValue(query) + error; max_estimate > likely_estimate)
      score_range(likely_estimate, max_estimate);
    candidate_counts_[query] = 0;
  }

  void ScanBlocks(size_t first_block, size_t end_block) {
    const kernel::FilterKernel& kernel = search_.kernel;
    AlignedVector<uint32_t> indices((1 + kernel::kStripCount) * list_capacity_);
    std::iota(indices.begin(), indices.begin() + batch_.size(), 0);
    std::array<kernel::QueryList, kernel::kStripCount> strip_lists;
    for (size_t strip = 0; strip < strip_lists.size(); ++strip)
      strip_lists[strip] = {&indices[(1 + strip) * list_capacity_], 0};
    AlignedVector<uint32_t> pairs(kernel::kStripRowCount * list_capacity_);
    AlignedVector<float> products(pairs.size());
    const kernel::FineCodes fine_codes{fine_codes_.data(), fine_scale_, offset_products_.data()};
    kernel::CodeTest test{.query_codes = codes_by_query_.data(),
                          .query_stride = word_count_,
                          .query_thresholds = thresholds_.data(),
                          .word_count = word_count_,
                          .tolerance_factor = std::max(static_cast<float>(topic_.max_bias_magnitude / unit_),
                                                       kernel::kMinScale),
                          .product_scale = 1};
    // A tile multiplies 16 queries at once.
    constexpr size_t kMinTileQueryCount = 32;
    const bool uses_tiles = kernel.filter_block_by_tiles != nullptr && batch_.size() >= kMinTileQueryCount &&
                            2 * word_count_ >= kernel::kTileWordCount;
    const absl::Cleanup release_tiles = [&] {
      if (uses_tiles) kernel.release_tiles();
    };
    for (size_t block = first_block; block < end_block; ++block) {
      if (block % 16 == 0) YieldIfDue();
      const size_t first_row = block * kernel::kBlockRowCount;
      test.row_codes = &topic_.codes[first_row * word_count_];
      test.row_tolerances = &topic_.tolerances[first_row];
      if (block + 1 < end_block)
        PrefetchFloats(test.row_codes + kernel::kBlockRowCount * word_count_,
                       kernel::kBlockRowCount * word_count_);
      if (uses_tiles) {
        kernel.filter_block_by_tiles(test, {indices.data(), batch_.size()}, strip_lists.data());
      } else {
        kernel::CodeTest block_test = test;
        block_test.query_codes = codes_by_word_.data();
        block_test.query_stride = list_capacity_;
        kernel.filter_block(block_test, {indices.data(), batch_.size()}, strip_lists.data());
      }
      for (size_t strip = 0; strip < strip_lists.size(); ++strip) {
        if (strip_lists[strip].size == 0) continue;
        const size_t pair_count = kernel.estimate_pairs(test, fine_codes, strip, strip_lists[strip],
                                                        {pairs.data(), products.data()});
        for (size_t index = 0; index < pair_count; ++index) {
          const size_t row = first_row + pairs[index] % kernel::kBlockRowCount;
          AddCandidate(
              pairs[index] / kernel::kBlockRowCount,
              {products[index] - test.tolerance_factor * topic_.tolerances[row], topic_.vector_indices[row]});
        }
      }
    }
  }

  void AddCandidate(size_t query, Candidate candidate) {
    if (!search_.ranker.PassesFilter(GetQuery(query), candidate.vector_index)) return;
    candidates_[query * candidate_capacity_ + candidate_counts_[query]] = candidate;
    if (++candidate_counts_[query] < candidate_capacity_) [[likely]]
      return;
    ScoreCandidates(query);
    UpdateThreshold(query);
  }

  const BurstTopic& topic_;
  const std::span<const ScaledQuery> batch_;  // It is ascending. A `query` is an index into it.
  const bool is_speculative_;
  BurstSearch& search_;
  const double query_scale_;
  const double unit_;
  const float fine_scale_;
  const size_t word_count_;
  const size_t list_capacity_;
  AlignedVector<uint32_t> codes_by_query_;
  AlignedVector<uint32_t> codes_by_word_;
  AlignedVector<uint32_t> fine_codes_;
  std::vector<int32_t> offset_products_;
  std::vector<int32_t> thresholds_;
  std::vector<QueryState> states_;
  std::vector<uint32_t> candidate_counts_;
  size_t candidate_capacity_ = 0;  // Per query.
  AlignedVector<Candidate> candidates_;
  // These two buffers serve one query at a time.
  AlignedVector<float> values_;
  AlignedVector<uint32_t> selected_indices_;
};

}  // namespace

void SearchBurstTopic(const BurstTopic& topic, std::span<const uint32_t> query_indices, BurstSearch& search) {
  constexpr size_t kMaxBatchSize = 384;
  // A query's codes may be this many times coarser than it needs.
  constexpr double kMaxScaleRatio = 4;
  // A float32 holds a bias of this many units to within half a unit.
  constexpr double kMaxBiasValue = 1 << 22;
  const double min_scale = topic.max_bias_magnitude / (2 * topic.row_scale * kMaxBiasValue);
  std::vector<ScaledQuery> queries;
  std::vector<double> offset(topic.space.dimension);
  for (const uint32_t index : query_indices) {
    CountIterationAndYield();
    const ItemQuery& query = search.queries[index];
    const TopicQuery mapping = topic.MapUser(query.vector, offset);
    if (mapping.min_key > mapping.GetMaxKey(GetHitBound(query, search.result.hits[index]).distance)) continue;
    const double scale = FindMinScale(topic.shape, offset, mapping.offset_length, search.kernel.query_limits);
    queries.push_back({std::max(scale, min_scale), index});
  }
  std::ranges::sort(queries);
  for (const bool is_speculative : {true, false}) {
    if (!is_speculative && !queries.empty()) CountProbe("burst_scan_repeated");
    std::vector<ScaledQuery> unproven_queries;
    for (std::span remaining(queries); !remaining.empty() && !search.stop.stop_requested();) {
      const size_t similar_count =
          std::ranges::upper_bound(remaining, kMaxScaleRatio * remaining[0].min_scale, {},
                                   &ScaledQuery::min_scale) -
          remaining.begin();
      const size_t count = similar_count / (RoundUp(similar_count, kMaxBatchSize) / kMaxBatchSize);
      std::ranges::copy(TopicScan(topic, remaining.first(count), is_speculative, search).ScanTopic(),
                        std::back_inserter(unproven_queries));
      remaining = remaining.subspan(count);
    }
    queries = std::move(unproven_queries);
  }
}

}  // namespace snapknn::index
