#include "tools/verify/brute_force.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <mutex>
#include <queue>

#include "protocol/labels.h"
#include "tools/verify/reference_score.h"

namespace snapknn::verify {
namespace {

constexpr size_t kPanelUsers = 16;
constexpr size_t kTileItems = 6;  // A tile needs 12 AVX2 accumulators.
constexpr size_t kBlockItems = 128 * kTileItems;
constexpr int kMaxExcessPassCount = 8;
constexpr float kInfinity = std::numeric_limits<float>::infinity();

using Lanes = float __attribute__((ext_vector_type(kPanelUsers)));
using PanelRow = std::array<float, kPanelUsers>;
using Tile = std::array<PanelRow, kTileItems>;
using Key = std::pair<double, uint64_t>;  // The rank key and the item ID.

// A pair's rank key is at least user_offset + item_offset + dot(user_factor, item_factor), where the item's
// offset and the product are summed in float32. Appends the vector's factor and returns its offset.
//
// That sum errs by less than (dimension + 4) * 2^-23 * (|user|^2 + |item|^2), plus underflow. The offsets
// subtract more than twice as much. Above a squared norm of 1e30 the sum could overflow, and the bound is
// void.
double AppendFactor(Metric metric, std::span<const float> vector, bool is_user, std::vector<float>& factors) {
  double squared_norm = ComputeReferenceScore(Metric::kInnerProduct, vector, vector);
  double scale = is_user ? (metric == Metric::kL2 ? -2 : -1) : 1;
  if (metric == Metric::kCosine) {
    scale /= std::sqrt(squared_norm);
    squared_norm = 1;
  }
  const bool is_bounded = squared_norm <= 1e30;
  if (!is_bounded) scale = 0;
  factors.resize(factors.size() + vector.size());
  std::ranges::transform(vector, factors.end() - std::ssize(vector),
                         [scale](float value) { return static_cast<float>(value * scale); });
  const double margin = static_cast<double>(vector.size() + 8) * 0x1p-22 * squared_norm + 1e-35;
  return is_bounded ? (metric == Metric::kL2 ? squared_norm : 0) - margin : -kInfinity;
}

size_t GetShortFactorSize(size_t dimension) { return dimension / 4 + 1; }

// Appends the first components of `factor`, and then the norm of the others, which is negated for a user. By
// the Cauchy-Schwarz inequality, the product of two short factors is at most that of the whole factors. The
// margin of AppendFactor also covers the rounding of the two norms.
void AppendShortFactor(std::span<const float> factor, bool is_user, std::vector<float>& short_factors) {
  const std::span<const float> tail = factor.subspan(GetShortFactorSize(factor.size()) - 1);
  const double norm = std::sqrt(ComputeReferenceScore(Metric::kInnerProduct, tail, tail));
  short_factors.insert(short_factors.end(), factor.begin(), tail.begin());
  short_factors.push_back(static_cast<float>(is_user ? -norm : norm));
}

// Stores item_offset + dot(user_factor, item_factor) of a tile. Returns whether any is within its user's
// limit.
__attribute__((target_clones("avx512f", "fma", "default"))) bool ComputeTile(
    std::span<const PanelRow> user_factors, const float* item_factors, const float* item_offsets,
    const PanelRow& limits, Tile& bounds) {
#pragma clang fp contract(fast)
  const size_t dimension = user_factors.size();
  Lanes sums[kTileItems];
#pragma unroll
  for (size_t item = 0; item < kTileItems; ++item) sums[item] = item_offsets[item];
  for (size_t index = 0; index < dimension; ++index) {
    Lanes users;
    std::memcpy(&users, &user_factors[index], sizeof(users));
#pragma unroll
    for (size_t item = 0; item < kTileItems; ++item)
      sums[item] += users * item_factors[item * dimension + index];
  }
  Lanes limit_lanes;
  std::memcpy(&limit_lanes, &limits, sizeof(limit_lanes));
  auto is_within = sums[0] <= limit_lanes;
#pragma unroll
  for (size_t item = 0; item < kTileItems; ++item) {
    is_within |= sums[item] <= limit_lanes;
    const Lanes sum = sums[item];
    std::memcpy(&bounds[item], &sum, sizeof(sum));
  }
  return __builtin_reduce_or(is_within) != 0;
}

}  // namespace

// Up to kPanelUsers consecutive users.
struct BruteForce::Panel {
  size_t user_count = 0;
  std::vector<PanelRow> factors;  // There is one row per dimension.
  std::vector<PanelRow> short_factors;
  std::array<double, kPanelUsers> offsets{};

  std::mutex mutex;
  std::array<std::priority_queue<Key>, kPanelUsers> best_keys;
  PanelRow limits{};  // Each is at least the user's k-th rank key less its offset.
};

struct BruteForce::ItemBlock {
  std::span<const uint64_t> ids;
  std::span<const float> vectors;
  std::vector<std::string_view> labels;
  std::vector<float> factors;  // It is padded to whole tiles, like the next two.
  std::vector<float> short_factors;
  std::vector<float> offsets;
};

BruteForce::BruteForce(Space space, uint32_t k, std::vector<float> user_vectors,
                       std::vector<std::vector<uint64_t>> excluded_item_ids, std::vector<std::string> filters)
    : space_(space),
      k_(k),
      user_vectors_(std::move(user_vectors)),
      excluded_item_ids_(std::move(excluded_item_ids)),
      filters_(std::move(filters)),
      panels_((user_vectors_.size() / space.dimension + kPanelUsers - 1) / kPanelUsers) {
  excluded_item_ids_.resize(user_vectors_.size() / space_.dimension);
  filters_.resize(excluded_item_ids_.size());
  for (std::vector<uint64_t>& item_ids : excluded_item_ids_) std::ranges::sort(item_ids);
  for (Panel& panel : panels_) {
    panel.factors.resize(space_.dimension);
    panel.short_factors.resize(GetShortFactorSize(space_.dimension));
    panel.limits.fill(-kInfinity);
  }
  std::vector<float> factor;
  std::vector<float> short_factor;
  for (size_t user = 0; user < user_vectors_.size() / space_.dimension; ++user) {
    Panel& panel = panels_[user / kPanelUsers];
    const size_t lane = panel.user_count++;
    const auto vector = std::span(user_vectors_).subspan(user * space_.dimension, space_.dimension);
    factor.clear();
    panel.offsets[lane] = AppendFactor(space_.metric, vector, true, factor);
    panel.limits[lane] = kInfinity;
    for (size_t index = 0; index < space_.dimension; ++index) panel.factors[index][lane] = factor[index];
    short_factor.clear();
    AppendShortFactor(factor, true, short_factor);
    for (size_t index = 0; index < short_factor.size(); ++index)
      panel.short_factors[index][lane] = short_factor[index];
  }
}

BruteForce::~BruteForce() = default;

void BruteForce::AddItems(std::span<const uint64_t> item_ids, std::span<const float> item_vectors,
                          LabelColumn labels, size_t first_label_row) {
  AddItemsToAll(std::array{this}, item_ids, item_vectors, labels, first_label_row);
}

void BruteForce::AddItemsToAll(std::span<BruteForce* const> instances, std::span<const uint64_t> item_ids,
                               std::span<const float> item_vectors, LabelColumn labels,
                               size_t first_label_row) {
  const Space space = instances.front()->space_;
  const size_t dimension = space.dimension;
  ItemBlock block;
  for (size_t first = 0; first < item_ids.size(); first += kBlockItems) {
    const size_t item_count = std::min(kBlockItems, item_ids.size() - first);
    block.ids = item_ids.subspan(first, item_count);
    block.vectors = item_vectors.subspan(first * dimension, item_count * dimension);
    block.labels.clear();
    block.factors.clear();
    block.short_factors.clear();
    block.offsets.clear();
    for (size_t item = 0; item < item_count; ++item) {
      block.labels.push_back(labels.GetRow(first_label_row + first + item));
      const auto vector = block.vectors.subspan(item * dimension, dimension);
      block.offsets.push_back(static_cast<float>(AppendFactor(space.metric, vector, false, block.factors)));
      AppendShortFactor(std::span(block.factors).last(dimension), false, block.short_factors);
    }
    block.factors.resize(kBlockItems * dimension);
    block.short_factors.resize(kBlockItems * GetShortFactorSize(dimension));
    block.offsets.resize(kBlockItems);
    for (BruteForce* const instance : instances) {
      for (size_t panel_index = 0; panel_index < instance->panels_.size(); ++panel_index)
        instance->ScanBlock(panel_index, block);
    }
  }
}

void BruteForce::ScanBlock(size_t panel_index, const ItemBlock& block) {
  const size_t dimension = space_.dimension;
  Panel& panel = panels_[panel_index];
  std::unique_lock lock(panel.mutex);
  PanelRow limits = panel.limits;  // Limits only decrease, so a stale copy is safe.
  lock.unlock();

  // The short factors are abandoned for this block once they pass well over half of the tiles.
  int excess_pass_count = 0;
  for (size_t first = 0; first < block.ids.size(); first += kTileItems) {
    Tile bounds;
    if (excess_pass_count < kMaxExcessPassCount) {
      const bool passes =
          ComputeTile(panel.short_factors, &block.short_factors[first * panel.short_factors.size()],
                      &block.offsets[first], limits, bounds);
      excess_pass_count += passes ? 1 : -1;
      if (!passes) continue;
    }
    if (!ComputeTile(panel.factors, &block.factors[first * dimension], &block.offsets[first], limits,
                     bounds)) {
      continue;
    }
    for (size_t item = first; item < std::min(first + kTileItems, block.ids.size()); ++item) {
      for (size_t lane = 0; lane < panel.user_count; ++lane) {
        if (bounds[item - first][lane] > limits[lane]) continue;
        const size_t user = panel_index * kPanelUsers + lane;
        if (!PassesFilter(block.labels[item], filters_[user])) continue;
        if (std::ranges::binary_search(excluded_item_ids_[user], block.ids[item])) continue;
        const double score = ComputeReferenceScore(
            space_.metric, std::span(user_vectors_).subspan(user * dimension, dimension),
            block.vectors.subspan(item * dimension, dimension));
        const Key key(GetRankKey(space_.metric, score), block.ids[item]);
        const std::lock_guard guard(panel.mutex);
        std::priority_queue<Key>& keys = panel.best_keys[lane];
        if (keys.size() == k_ && key > keys.top()) continue;
        keys.push(key);
        if (keys.size() > k_) keys.pop();
        if (keys.size() < k_) continue;
        // Finite bounds are far inside this range.
        const double limit = std::clamp(keys.top().first - panel.offsets[lane], -1e38, 1e38);
        limits[lane] = panel.limits[lane] = std::nextafter(static_cast<float>(limit), kInfinity);
      }
    }
  }
}

client::UserList BruteForce::GetList(size_t user_index) const {
  client::UserList list;
  for (auto keys = panels_[user_index / kPanelUsers].best_keys[user_index % kPanelUsers]; !keys.empty();
       keys.pop()) {
    list.scores.push_back(GetRankKey(space_.metric, keys.top().first));  // Its own inverse.
    list.item_ids.push_back(keys.top().second);
  }
  std::ranges::reverse(list.item_ids);
  std::ranges::reverse(list.scores);
  return list;
}

}  // namespace snapknn::verify
