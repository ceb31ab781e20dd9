// The join of a batch of probes with the cells of a store, in either direction: users probe items in a
// search, and items probe users in a match.
#pragma once

#include <algorithm>
#include <bit>

#include "index/cell_store.h"

namespace snapknn {

// Probes as points of a store's frame.
struct Probes {
  std::span<const float> vectors;
  std::vector<float> points;
  std::vector<float> tolerances;
};

// A bit per (probe, cell): whether the cell's bounding sphere leaves a hit possible.
class CellSelection {
 public:
  // `max_tolerances` has the largest row tolerance of each cell.
  CellSelection(const CellStore& store, const Probes& probes, std::span<const float> max_tolerances,
                ParallelRunner& runner);

  void ListProbes(size_t cell, std::vector<uint32_t>& probes) const;

 private:
  size_t stride_;
  std::vector<uint64_t> words_;  // [probe / 64][cell]
};

// Keeps a user's best hits, and lowers its bound once there are `limit`.
class HitCollector {
 public:
  // `hit` must be within `bound`.
  void AddHit(Neighbor hit, uint32_t limit, Neighbor& bound) {
    if (hits_.size() == limit) {
      std::ranges::pop_heap(hits_);
      hits_.back() = hit;
      std::ranges::push_heap(hits_);
    } else if (hits_.push_back(hit); hits_.size() == limit) {
      std::ranges::make_heap(hits_);
    } else {
      return;
    }
    bound = hits_.front();
  }

  void MoveHits(uint64_t user_id, std::vector<Hit>& output) {
    std::ranges::sort(hits_);
    for (const Neighbor& hit : hits_) output.push_back({user_id, hit});
    hits_.clear();
  }

 private:
  std::vector<Neighbor> hits_;
};

// Runs the filter. Between chunks of probes, it adapts the number of coordinates to the rate of false
// survivors.
class CellScanner {
 public:
  // Gets each pair that passes, and returns whether it is a hit. It may lower the pair's two tolerances.
  using Rescorer = absl::FunctionRef<bool(uint32_t probe, uint32_t row)>;

  CellScanner(const CellStore& store, const Probes& probes)
      : store_(store), probes_(probes), level_(store.GetFrame().GetLevelCount() - 1) {}

  void ScanCell(const Cell& cell, std::span<const float> row_tolerances, std::span<const uint32_t> probes,
                Rescorer rescore);

  uint64_t GetScannedPairCount() const { return scanned_pair_count_; }

 private:
  struct EncodedProbe {
    uint32_t index;
    int32_t offset;
    float scale;
    float squared_length;
  };

  void EncodeProbes(const Cell& cell, std::span<const uint32_t> probes);
  void ScanTile(const Cell& cell, std::span<const float> row_tolerances, size_t first_probe,
                Rescorer rescore);
  void RescoreSurvivors(const Cell& cell, std::span<const float> row_tolerances, Rescorer rescore);
  void AdaptLevel(uint64_t pair_count);

  const CellStore& store_;
  const Probes& probes_;
  size_t level_;
  std::vector<EncodedProbe> encoded_probes_;
  std::vector<int8_t> probe_codes_;
  AlignedVector<float> biases_;
  std::vector<std::pair<uint32_t, uint32_t>> survivors_;  // Probe and row.
  uint64_t scanned_pair_count_ = 0;
  // Since the last decision on the level.
  uint64_t observed_pair_count_ = 0;
  uint64_t false_survivor_count_ = 0;
};

// Concatenates the results of parallel tasks.
JoinResult CombineResults(std::vector<JoinResult> parts);

}  // namespace snapknn
