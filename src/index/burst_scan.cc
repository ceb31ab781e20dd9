#include "index/burst_scan.h"

#include <absl/cleanup/cleanup.h>

#include <bitset>
#include <cmath>
#include <numeric>

#include "base/probe.h"
#include "base/scheduling.h"
#include "index/burst_sort.h"
#include "index/selection.h"

namespace snapknn::index {
namespace {

constexpr double kNoGuess = std::numeric_limits<double>::infinity();

// A query, and the smallest scale of its codes.
struct ScaledQuery {
  double min_scale;
  uint32_t index;

  friend auto operator<=>(const ScaledQuery&, const ScaledQuery&) = default;
};

// One pass over a topic for a batch of queries that share a scale. The pairs that pass the kernel are scored
// at once, so a large batch reads each item's vector only once.
//
// A speculative scan drops the items beyond a guess of a query's last hit, and the number of hits then shows
// whether it was right. The first guess is `max_standard_key` deviations from the query's mean key. The rows
// are in random order, so the hits of a prefix give further guesses.
class TopicScan {
 public:
  TopicScan(const BurstTopic& topic, std::span<const ScaledQuery> batch,
            std::optional<double> max_standard_key, BurstSearch& search)
      : topic_(topic),
        batch_(batch),
        is_speculative_(max_standard_key.has_value()),
        search_(search),
        query_scale_(batch.back().min_scale),
        unit_(2 * query_scale_ * topic.row_scale),
        word_count_(topic.shape.GetWordCount()),
        codes_((batch.size() + kernel::kListPadding) * word_count_ + kernel::kTileWordCount, 0),
        thresholds_(batch.size() + kernel::kListPadding),
        encodings_(batch.size()),
        states_(batch.size()) {
    // This odd number keeps the queries' hits in different cache sets.
    constexpr size_t kSpareHitCount = 21;
    for (size_t query = 0; query < batch.size(); ++query) {
      CountIterationAndYield();
      EncodeQuery(query);
      const ItemQuery& input = GetQuery(query);
      states_[query] = {search.GetHitBound(batch[query].index), input.vector, 0, !input.excluded_ids.empty()};
      const TopicQuery& mapping = encodings_[query].mapping;
      const double max_key = topic.mean_bias + max_standard_key.value_or(kNoGuess) * mapping.key_deviation;
      LowerBound(query, {(max_key - mapping.key_offset) / mapping.key_factor, kUnbounded.item_id});
      has_filters_ |= !input.filter.IsEmpty();
      hit_capacity_ =
          std::max(hit_capacity_, 2 * std::min<size_t>(input.limit, topic.item_count) + kSpareHitCount);
    }
    hits_.resize(batch.size() * hit_capacity_);
  }

  // Adds the hits to the search's result, except for the queries whose guess was too low. It appends those to
  // `unproven_queries`, and returns a max_standard_key that about one in 200 similar queries exceeds.
  double ScanTopic(std::vector<ScaledQuery>& unproven_queries) {
    const size_t block_count = topic_.GetBlockCount();
    for (size_t first = 0, end = 1; first < block_count;
         first = std::exchange(end, std::min(block_count, 3 * end))) {
      for (size_t query = 0; is_speculative_ && first > 0 && query < batch_.size(); ++query)
        GuessFromPrefix(query, static_cast<double>(first) / block_count);
      ScanBlocks(first, end);
    }
    search_.result.scanned_pair_count += batch_.size() * topic_.rows.size();

    std::vector<double> standard_keys(batch_.size(), kNoGuess);
    for (size_t query = 0; query < batch_.size(); ++query) {
      const std::span next_hits = GetHits(std::min(query + 1, batch_.size() - 1));
      PrefetchFloats(next_hits.data(), next_hits.size_bytes() / sizeof(float));
      if (!IsProven(query)) {
        unproven_queries.push_back(batch_[query]);
        continue;
      }
      search_.AddHits(batch_[query].index, SortHits(query));
      const TopicQuery& mapping = encodings_[query].mapping;
      standard_keys[query] =
          (mapping.GetMaxKey(search_.GetHitBound(batch_[query].index).distance) - topic_.mean_bias) /
          mapping.key_deviation;
    }
    constexpr size_t kMinSampleSize = 64;
    const double high_key = FindQuantile(standard_keys, 0.9);
    if (batch_.size() < kMinSampleSize || !std::isfinite(high_key)) return kNoGuess;
    return 2 * high_key - FindQuantile(standard_keys, 0.5);
  }

 private:
  // The kernel takes this many queries at a time.
  static constexpr size_t kListSize = 192;
  static constexpr size_t kCacheLineBytes = 64;

  struct QueryEncoding {
    TopicQuery mapping;
    // A pair's sum in the kernel exceeds this value, less the pair's key in units of unit_.
    double min_sum;
  };

  // What each passing pair reads of its query.
  struct QueryState {
    Neighbor bound;  // The query's hits are all items of the scanned rows up to this key.
    const float* vector;
    uint32_t hit_count;
    bool has_exclusions;
  };

  const ItemQuery& GetQuery(size_t query) const { return search_.queries[batch_[query].index]; }
  std::span<Neighbor> GetHits(size_t query) {
    return {&hits_[query * hit_capacity_], states_[query].hit_count};
  }
  std::span<const Neighbor> SortHits(size_t query) {
    CountIterationAndYield();
    SortBurstHits(GetHits(query));
    return GetHits(query);
  }

  void EncodeQuery(size_t query) {
    // This covers the truncation of a bias, and its float32 arithmetic.
    constexpr double kArithmeticError = 16;
    std::array<double, kernel::kMaxPointWidth> buffer;
    const std::span offset(buffer.data(), topic_.space.dimension);
    auto& [mapping, min_sum] = encodings_[query];
    mapping = topic_.MapUser(GetQuery(query).vector, offset);
    const std::span codes(&codes_[query * word_count_], word_count_);
    const kernel::CodeLengths lengths =
        kernel::QuantizeRow(ScaledOffset(topic_.shape, offset, query_scale_).GetResidual(), 1, codes.data());
    const double length = mapping.offset_length / query_scale_;
    min_sum = -(length * topic_.mean_code_error + lengths.errors.back() * topic_.mean_code_length +
                kArithmeticError);
    max_query_length_ = std::max(max_query_length_, static_cast<float>(length));
    max_query_error_ = std::max(max_query_error_, lengths.errors.back());
    if (search_.kernel.has_unsigned_rows) {
      min_sum += double{kernel::kCodeOffset} * lengths.code_sums.back();
    } else {
      for (uint32_t& word : codes) word ^= kernel::kWordOffset;
    }
  }

  // Every row passes the lowest threshold, except for the padding.
  void LowerBound(size_t query, Neighbor bound) {
    constexpr double kLimit = kernel::kMaxThreshold / 2.0;
    bound = states_[query].bound = std::min(states_[query].bound, bound);
    const auto& [mapping, min_sum] = encodings_[query];
    thresholds_[query] = static_cast<int32_t>(
        std::clamp(std::floor(min_sum - mapping.GetMaxKey(bound.distance) / unit_), -kLimit, kLimit));
  }

  // Keeps the first `count` hits, which must be sorted.
  void TruncateHits(size_t query, size_t count) {
    states_[query].hit_count = count;
    LowerBound(query, GetHits(query).back());
  }

  // The number of final hits in the scanned rows is binomial. It reaches `rank` for about one query in
  // 10,000.
  void GuessFromPrefix(size_t query, double scanned_fraction) {
    const double mean = scanned_fraction * GetQuery(query).limit;
    auto rank = static_cast<size_t>(mean + 3.5 * std::sqrt(mean * (1 - scanned_fraction)) + 3.5);
    // With fewer hits, the guess would not pay for the sort.
    if (2 * size_t{states_[query].hit_count} < 3 * rank) return;
    const std::span hits = SortHits(query);
    // The copies of a vector count once.
    for (size_t count = 1; count < hits.size(); ++count) {
      if (hits[count].distance != hits[count - 1].distance && --rank == 0) return TruncateHits(query, count);
    }
  }

  // Returns whether the query needs no item beyond its bound.
  bool IsProven(size_t query) const {
    const QueryState& state = states_[query];
    const std::vector<Neighbor>& old_hits = search_.result.hits[batch_[query].index];
    const size_t old_count = std::ranges::upper_bound(old_hits, state.bound) - old_hits.begin();
    return state.bound == GetQuery(query).bound || old_count + state.hit_count >= GetQuery(query).limit;
  }

  // Returns the queries that have a passing row. `buffers` has room for kStripCount + 1 lists.
  kernel::QueryList FilterByTiles(const kernel::CodeTest& test, kernel::QueryList queries,
                                  std::span<uint32_t> buffers) const {
    const size_t capacity = buffers.size() / (kernel::kStripCount + 1);
    std::array<kernel::QueryList, kernel::kStripCount> strip_lists;
    for (size_t strip = 0; strip < strip_lists.size(); ++strip)
      strip_lists[strip] = {&buffers[(1 + strip) * capacity], 0};
    search_.kernel.filter_block_by_tiles(test, queries, strip_lists.data());
    std::bitset<kListSize> is_listed;
    size_t count = 0;
    for (const kernel::QueryList& list : strip_lists) {
      for (const uint32_t query : std::span(list.indices, list.size)) {
        buffers[count] = query;
        count += is_listed[query] ? 0 : 1;
        is_listed[query] = true;
      }
    }
    return {buffers.data(), count};
  }

  // Returns the cache lines of one of `part_count` parts of what the scan reads of `block`. `buffer` has room
  // for those of a whole block.
  kernel::PrefetchList ListCacheLines(size_t block, size_t part, size_t part_count,
                                      const void** buffer) const {
    const size_t first_row = block * kernel::kBlockRowCount + part * kernel::kBlockRowCount / part_count;
    const size_t end_row = std::min(topic_.rows.size(), block * kernel::kBlockRowCount +
                                                            (part + 1) * kernel::kBlockRowCount / part_count);
    size_t count = 0;
    const auto list_bytes = [&](const void* start, size_t byte_count) {
      for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes)
        buffer[count++] = static_cast<const char*>(start) + offset;
    };
    if (first_row >= end_row) return {};
    // Fewer queries score only some of the rows.
    for (size_t row = first_row; part_count > 1 && row < end_row; ++row) {
      __builtin_prefetch(&topic_.rows[std::min(row + kernel::kBlockRowCount, topic_.rows.size() - 1)]);
      list_bytes(topic_.rows[row].vector, topic_.space.dimension * sizeof(float));
      buffer[count++] = topic_.rows[row].vector + topic_.space.dimension - 1;
    }
    list_bytes(&topic_.codes[first_row * word_count_],
               (end_row - first_row) * word_count_ * sizeof(uint32_t));
    if (part == 0) list_bytes(&topic_.blocks[block], sizeof(BurstBlock));
    return {buffer, count};
  }

  void ScanBlocks(size_t first_block, size_t end_block) {
    const kernel::FilterKernel& kernel = search_.kernel;
    std::array<uint32_t, kListSize + kernel::kListPadding> indices;
    AlignedVector<uint32_t> pairs(kernel::kBlockRowCount * kListSize);
    // A row has a vector and codes, and the first may start and end within a cache line.
    const size_t row_bytes = topic_.space.dimension * sizeof(float) + word_count_ * sizeof(uint32_t);
    AlignedVector<const void*> cache_lines(kernel::kBlockRowCount * (row_bytes / kCacheLineBytes + 3) +
                                           sizeof(BurstBlock) / kCacheLineBytes + 2);
    BurstBlock::Values biases;
    kernel::CodeTest test{.query_stride = word_count_,
                          .row_tolerances = biases.data(),
                          .word_count = word_count_,
                          .tolerance_factor = 1,
                          .product_scale = 1};
    const float bias_factor =
        std::max(static_cast<float>(topic_.max_bias_magnitude / unit_), kernel::kMinScale);
    // A tile multiplies 16 queries at once.
    constexpr size_t kMinTileQueryCount = 32;
    const bool uses_tiles = kernel.filter_block_by_tiles != nullptr && batch_.size() >= kMinTileQueryCount &&
                            2 * word_count_ >= kernel::kTileWordCount;
    AlignedVector<uint32_t> tile_lists(uses_tiles ? (kernel::kStripCount + 1) * indices.size() : 0);
    const absl::Cleanup release_tiles = [&] {
      if (uses_tiles) kernel.release_tiles();
    };
    const size_t list_count = RoundUp(batch_.size(), kListSize) / kListSize;
    for (size_t block = first_block; block < end_block; ++block) {
      if (block % 4 == 0) YieldIfDue();
      const size_t first_row = block * kernel::kBlockRowCount;
      test.row_codes = &topic_.codes[first_row * word_count_];
      const auto& [tolerances, excess_lengths, excess_errors] = topic_.blocks[block];
      for (size_t row = 0; row < biases.size(); ++row) {
        biases[row] = bias_factor * tolerances[row] + max_query_error_ * excess_lengths[row] +
                      max_query_length_ * excess_errors[row];
      }
      for (size_t list = 0; list < list_count; ++list) {
        const size_t first_query = list * kListSize;
        test.query_codes = &codes_[first_query * word_count_];
        test.query_thresholds = &thresholds_[first_query];
        std::iota(indices.begin(), indices.end(), 0);
        kernel::QueryList queries{indices.data(), std::min(kListSize, batch_.size() - first_query)};
        if (uses_tiles) queries = FilterByTiles(test, queries, tile_lists);
        if (queries.size == 0) continue;
        const size_t pair_count = kernel.collect_pairs(
            test, queries, ListCacheLines(block + 1, list, list_count, cache_lines.data()), pairs.data());
        ScorePairs(std::span(pairs).first(pair_count), first_query, &topic_.rows[first_row]);
      }
    }
  }

  // The pairs' queries start at `first_query`.
  void ScorePairs(std::span<uint32_t> pairs, size_t first_query, const BurstRow* rows) {
    const auto get_query = [&](uint32_t pair) { return first_query + pair / kernel::kBlockRowCount; };
    const auto get_row = [&](uint32_t pair) -> const BurstRow& {
      return rows[pair % kernel::kBlockRowCount];
    };
    if (has_filters_) {
      const auto fails_filter = [&](uint32_t pair) {
        return !GetQuery(get_query(pair)).filter.AcceptsLabels(search_.items.GetLabels(get_row(pair).index));
      };
      pairs = pairs.first(pairs.size() - std::ranges::remove_if(pairs, fails_filter).size());
    }
    search_.result.read_vector_count += pairs.size();
    constexpr size_t kChunkSize = 256;
    std::array<VectorPair, kChunkSize> vectors;
    std::array<double, kChunkSize> distances;
    for (size_t count = 0; !pairs.empty(); pairs = pairs.subspan(count)) {
      count = std::min(kChunkSize, pairs.size());
      for (size_t index = 0; index < count; ++index) {
        const size_t query = get_query(pairs[index]);
        vectors[index] = {states_[query].vector, get_row(pairs[index]).vector};
        __builtin_prefetch(&hits_[query * hit_capacity_ + states_[query].hit_count]);
      }
      ComputeDistances(topic_.space, std::span(vectors).first(count), distances.data());
      for (size_t index = 0; index < count; ++index)
        AddRow(get_query(pairs[index]), get_row(pairs[index]), distances[index]);
    }
  }

  void AddRow(size_t query, const BurstRow& row, double distance) {
    if (!row.has_copies && !states_[query].has_exclusions) return AddHit(query, {distance, row.first_id});
    for (const uint64_t id : search_.items.GetIds(row.index)) {
      if (Neighbor{distance, id} > states_[query].bound) break;
      if (!GetQuery(query).ExcludesItem(id)) AddHit(query, {distance, id});
    }
  }

  // About half of the pairs are beyond the bound, so this has no branch on that.
  void AddHit(size_t query, Neighbor hit) {
    QueryState& state = states_[query];
    hits_[query * hit_capacity_ + state.hit_count] = hit;
    state.hit_count += hit.distance < state.bound.distance ? 1 : 0;
    if (hit.distance == state.bound.distance && hit <= state.bound) [[unlikely]]
      ++state.hit_count;
    if (state.hit_count < hit_capacity_) [[likely]]
      return;
    SortHits(query);
    TruncateHits(query, GetQuery(query).limit);
  }

  const BurstTopic& topic_;
  const std::span<const ScaledQuery> batch_;  // It is ascending. A `query` is an index into it.
  const bool is_speculative_;
  BurstSearch& search_;
  const double query_scale_;
  const double unit_;  // This is the key that corresponds to a kernel's sum of -1.
  const size_t word_count_;
  // These two are in units of query_scale_.
  float max_query_length_ = 0;
  float max_query_error_ = 0;
  bool has_filters_ = false;
  AlignedVector<uint32_t> codes_;  // The layout is [query][word].
  std::vector<int32_t> thresholds_;
  std::vector<QueryEncoding> encodings_;
  AlignedVector<QueryState> states_;
  size_t hit_capacity_ = 0;  // Per query.
  AlignedVector<Neighbor> hits_;
};

}  // namespace

void BurstSearch::AddHits(size_t index, std::span<const Neighbor> new_hits) {
  std::vector<Neighbor>& hits = result.hits[index];
  const size_t limit = queries[index].limit;
  new_hits = new_hits.first(std::min(limit, new_hits.size()));
  const auto first_new = hits.insert(hits.end(), new_hits.begin(), new_hits.end());
  std::inplace_merge(hits.begin(), first_new, hits.end());
  hits.resize(std::min(limit, hits.size()));
}

double SearchBurstTopic(const BurstTopic& topic, std::span<const uint32_t> query_indices, double guess,
                        BurstSearch& search) {
  // A batch without a guess scores twice as many pairs.
  constexpr size_t kFirstBatchSize = 96;
  // The vectors and the codes of this many queries stay in the L2 cache.
  constexpr size_t kMaxBatchSize = 960;
  // A query's codes may be this many times coarser than it needs.
  constexpr double kMaxScaleRatio = 4;
  // A float32 holds a bias of this many units to within half a unit.
  constexpr double kMaxBiasValue = 1 << 22;
  const double min_scale = topic.max_bias_magnitude / (2 * topic.row_scale * kMaxBiasValue);
  std::vector<ScaledQuery> queries;
  std::vector<double> offset(topic.space.dimension);
  for (const uint32_t index : query_indices) {
    CountIterationAndYield();
    const TopicQuery mapping = topic.MapUser(search.queries[index].vector, offset);
    if (mapping.min_key > mapping.GetMaxKey(search.GetHitBound(index).distance)) continue;
    const double scale = FindMinScale(topic.shape, offset, mapping.offset_length, search.kernel.query_limits);
    queries.push_back({std::max(scale, min_scale), index});
  }
  std::ranges::sort(queries);
  enum class Pass : uint8_t { kAllGuesses, kPrefixGuesses, kNoGuesses };
  size_t max_count = guess == kNoGuess ? kFirstBatchSize : kMaxBatchSize;
  for (const Pass pass : {Pass::kAllGuesses, Pass::kPrefixGuesses, Pass::kNoGuesses}) {
    if (pass == Pass::kNoGuesses && !queries.empty()) CountProbe("burst_scan_repeated");
    std::vector<ScaledQuery> unproven_queries;
    for (std::span remaining(queries); !remaining.empty() && !search.stop.stop_requested();) {
      const size_t similar_count =
          std::ranges::upper_bound(remaining, kMaxScaleRatio * remaining[0].min_scale, {},
                                   &ScaledQuery::min_scale) -
          remaining.begin();
      const size_t count = similar_count / (RoundUp(similar_count, max_count) / max_count);
      std::optional<double> max_standard_key;
      if (pass != Pass::kNoGuesses) max_standard_key = pass == Pass::kAllGuesses ? guess : kNoGuess;
      const double next_guess =
          TopicScan(topic, remaining.first(count), max_standard_key, search).ScanTopic(unproven_queries);
      if (pass == Pass::kAllGuesses) guess = next_guess;
      remaining = remaining.subspan(count);
      max_count = kMaxBatchSize;
    }
    queries = std::move(unproven_queries);
  }
  return guess;
}

}  // namespace snapknn::index
