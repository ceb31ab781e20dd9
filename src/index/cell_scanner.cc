#include "index/cell_scanner.h"

#include <array>

#include "kernel/quantize.h"

namespace snapknn {
namespace {

constexpr size_t kProbesPerWord = 64;
constexpr size_t kChunkProbeCount = 4 * kTileProbeCount;

// Rescoring a survivor costs as much as one more level for about this many pairs.
constexpr uint64_t kPairsPerSurvivor = 3000;
// A level less lets about this many times more pairs survive.
constexpr uint64_t kSurvivorsPerLevel = 12;

// Survivors are scored in batches, so that their vectors' cache misses overlap.
constexpr size_t kSurvivorBatchSize = 32;

void PrefetchFloats(const float* values, size_t count) {
  for (size_t index = 0; index < count; index += 16) __builtin_prefetch(values + index);
  __builtin_prefetch(values + count - 1);
}

// Sets `bit` in the word of each cell whose sphere the probe may reach.
[[gnu::target_clones("avx512f", "avx2", "default")]] void SelectCells(
    const float* __restrict center_distances, float squared_length, float tolerance,
    const float* __restrict radii, const float* __restrict max_tolerances, size_t cell_count, uint64_t bit,
    uint64_t* __restrict words) {
  for (size_t cell = 0; cell < cell_count; ++cell) {
    const float reach = radii[cell] + std::sqrt(std::max(tolerance + max_tolerances[cell], 0.0F));
    words[cell] |= center_distances[cell] + squared_length <= reach * reach * 1.001F ? bit : 0;
  }
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void SubtractRows(const float* __restrict left,
                                                                       const float* __restrict right,
                                                                       size_t count,
                                                                       float* __restrict differences) {
#pragma clang loop vectorize(enable)
  for (size_t index = 0; index < count; ++index) differences[index] = left[index] - right[index];
}

}  // namespace

CellSelection::CellSelection(const CellStore& store, const Probes& probes,
                             std::span<const float> max_tolerances, ParallelRunner& runner)
    : stride_(store.GetCells().size()) {
  const size_t probe_count = probes.tolerances.size();
  const size_t word_count = (probe_count + kProbesPerWord - 1) / kProbesPerWord;
  const size_t width = store.GetFrame().GetPointWidth();
  const LinearMap& center_distances = store.GetCenterDistances();
  std::vector<float> radii;
  for (const Cell& cell : store.GetCells()) radii.push_back(cell.radius);
  words_.resize(word_count * stride_);
  runner.RunTasks(word_count, [&](size_t word) {
    const size_t first = word * kProbesPerWord;
    const size_t count = std::min(kProbesPerWord, probe_count - first);
    const auto distances =
        std::make_unique_for_overwrite<float[]>(count * center_distances.GetOutputStride());
    center_distances.MapRows(&probes.points[first * width], count, distances.get());
    for (size_t index = 0; index < count; ++index) {
      const float* point = &probes.points[(first + index) * width];
      const double squared_length =
          -ComputeDistance({static_cast<uint32_t>(width), Metric::kInnerProduct}, point, point);
      SelectCells(&distances[index * center_distances.GetOutputStride()],
                  static_cast<float>(squared_length * (1 - store.GetCenterDistanceError())),
                  probes.tolerances[first + index], radii.data(), max_tolerances.data(), stride_,
                  uint64_t{1} << index, &words_[word * stride_]);
    }
  });
}

void CellSelection::ListProbes(size_t cell, std::vector<uint32_t>& probes) const {
  probes.clear();
  for (size_t word = 0; word * stride_ < words_.size(); ++word) {
    for (uint64_t bits = words_[word * stride_ + cell]; bits != 0; bits &= bits - 1) {
      probes.push_back(word * kProbesPerWord + std::countr_zero(bits));
    }
  }
}

void CellScanner::ScanCell(const Cell& cell, std::span<const float> row_tolerances,
                           std::span<const uint32_t> probes, Rescorer rescore) {
  if (cell.GetSize() == 0) return;
  const Frame& frame = store_.GetFrame();
  std::optional<size_t> bias_level;
  for (size_t first = 0; first < probes.size(); first += kChunkProbeCount) {
    if (std::exchange(bias_level, level_) != level_) {
      biases_.resize(cell.GetBlockCount() * kBlockRowCount);
      SubtractRows(row_tolerances.data(), cell.squared_lengths[level_].data(), cell.GetSize(),
                   biases_.data());
      std::fill(biases_.begin() + cell.GetSize(), biases_.end(), -std::numeric_limits<float>::infinity());
    }
    EncodeProbes(cell, probes.subspan(first, std::min(kChunkProbeCount, probes.size() - first)));
    for (size_t probe = 0; probe < encoded_probes_.size(); probe += kTileProbeCount) {
      // The next chunk's points arrive while this tile runs.
      for (size_t next = first + kChunkProbeCount + probe;
           next < std::min(probes.size(), first + kChunkProbeCount + probe + kTileProbeCount); ++next) {
        PrefetchFloats(&probes_.points[probes[next] * frame.GetPointWidth()],
                       (level_ + 1) * frame.GetLevelWidth());
      }
      ScanTile(cell, row_tolerances, probe, rescore);
    }
    RescoreSurvivors(cell, row_tolerances, rescore);
    AdaptLevel(encoded_probes_.size() * cell.GetSize());
  }
}

void CellScanner::EncodeProbes(const Cell& cell, std::span<const uint32_t> probes) {
  const Frame& frame = store_.GetFrame();
  const size_t width = (level_ + 1) * frame.GetLevelWidth();
  const int32_t max_code = store_.GetKernel().max_code;
  // Each of the two code vectors is at most sqrt(width) / 2 from its exact value, whose length is at most
  // max_code.
  const auto margin = static_cast<int32_t>(max_code * std::sqrt(width) + width / 4.0 + 8);
  const float scale_factor = 2.0F / static_cast<float>(max_code * max_code);
  encoded_probes_.resize(probes.size());
  probe_codes_.resize(kChunkProbeCount * frame.GetPointWidth());
  for (size_t index = 0; index < probes.size(); ++index) {
    const QuantizedResidual residual =
        QuantizeResidual(&probes_.points[probes[index] * frame.GetPointWidth()], cell.center.data(), width,
                         max_code, &probe_codes_[index * frame.GetPointWidth()]);
    encoded_probes_[index] = {probes[index], margin - (max_code + 1) * residual.code_sum,
                              residual.scale * scale_factor,
                              residual.squared_length * (1 - frame.GetRoundingBound())};
  }
}

void CellScanner::ScanTile(const Cell& cell, std::span<const float> row_tolerances, size_t first_probe,
                           Rescorer rescore) {
  const Frame& frame = store_.GetFrame();
  const size_t probe_count = std::min(kTileProbeCount, encoded_probes_.size() - first_probe);
  const auto get_threshold = [&](const EncodedProbe& probe) {
    return probe.squared_length - probes_.tolerances[probe.index];
  };
  ProbeTile tile;
  for (size_t slot = 0; slot < kTileProbeCount; ++slot) {
    const size_t index = first_probe + std::min(slot, probe_count - 1);
    tile.codes[slot] = &probe_codes_[index * frame.GetPointWidth()];
    tile.offsets[slot] = encoded_probes_[index].offset;
    tile.scales[slot] = encoded_probes_[index].scale;
    tile.thresholds[slot] =
        slot < probe_count ? get_threshold(encoded_probes_[index]) : std::numeric_limits<float>::infinity();
  }
  const RowBlocks rows{cell.codes.data(),    kBlockRowCount * frame.GetPointWidth(),
                       cell.GetBlockCount(), (level_ + 1) * frame.GetLevelWidth() / kGroupWidth,
                       cell.scales.data(),   biases_.data()};
  const size_t dimension = store_.GetSpace().dimension;
  std::array<uint64_t, kTileProbeCount> masks;
  for (size_t block = 0;
       (block = store_.GetKernel().find_block(tile, rows, block, masks.data())) < rows.block_count; ++block) {
    for (size_t slot = 0; slot < probe_count; ++slot) {
      for (uint64_t bits = masks[slot]; bits != 0; bits &= bits - 1) {
        const size_t row = block * kBlockRowCount + std::countr_zero(bits);
        if (row >= cell.GetSize()) break;
        const uint32_t probe = encoded_probes_[first_probe + slot].index;
        PrefetchFloats(&cell.vectors[row * dimension], dimension);
        PrefetchFloats(&probes_.vectors[probe * dimension], dimension);
        survivors_.push_back({probe, static_cast<uint32_t>(row)});
      }
    }
    if (survivors_.size() < kSurvivorBatchSize) continue;
    RescoreSurvivors(cell, row_tolerances, rescore);
    for (size_t slot = 0; slot < probe_count; ++slot)
      tile.thresholds[slot] = get_threshold(encoded_probes_[first_probe + slot]);
  }
}

void CellScanner::RescoreSurvivors(const Cell& cell, std::span<const float> row_tolerances,
                                   Rescorer rescore) {
  for (const auto [probe, row] : survivors_) {
    if (rescore(probe, row)) {
      biases_[row] = row_tolerances[row] - cell.squared_lengths[level_][row];
    } else {
      ++false_survivor_count_;
    }
  }
  survivors_.clear();
}

void CellScanner::AdaptLevel(uint64_t pair_count) {
  constexpr uint64_t kMinObservedPairCount = 16 * kPairsPerSurvivor;
  scanned_pair_count_ += pair_count;
  observed_pair_count_ += pair_count;
  const uint64_t survivor_cost = false_survivor_count_ * kPairsPerSurvivor;
  if (std::max(observed_pair_count_, survivor_cost) < kMinObservedPairCount) return;
  if (survivor_cost > observed_pair_count_) {
    const size_t step = survivor_cost > kSurvivorsPerLevel * observed_pair_count_ ? 2 : 1;
    level_ = std::min(level_ + step, store_.GetFrame().GetLevelCount() - 1);
  } else if (survivor_cost * kSurvivorsPerLevel < observed_pair_count_ && level_ > 0) {
    --level_;
  }
  observed_pair_count_ = 0;
  false_survivor_count_ = 0;
}

JoinResult CombineResults(std::vector<JoinResult> parts) {
  JoinResult result;
  size_t hit_count = 0;
  for (const JoinResult& part : parts) hit_count += part.hits.size();
  result.hits.reserve(hit_count);
  for (JoinResult& part : parts) {
    result.hits.insert(result.hits.end(), part.hits.begin(), part.hits.end());
    result.scanned_pair_count += std::exchange(part, {}).scanned_pair_count;
  }
  return result;
}

}  // namespace snapknn
