#include "index/cell_selection.h"

#include <bit>

#include "base/scheduling.h"

namespace snapknn::index {
namespace {

constexpr size_t kProbesPerWord = 64;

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

}  // namespace

CellSelection::CellSelection(const CellStore& store, const Probes& probes,
                             std::span<const float> max_tolerances, ParallelRunner& runner)
    : stride_(store.GetCells().size()) {
  const size_t probe_count = probes.tolerances.size();
  const size_t word_count = (probe_count + kProbesPerWord - 1) / kProbesPerWord;
  const size_t width = store.GetFrame().GetPointWidth();
  const kernel::LinearMap& center_distances = store.GetCenterDistances();
  std::vector<float> radii;
  for (const Cell& cell : store.GetCells()) radii.push_back(cell.GetRadius());
  words_.resize(word_count * stride_);
  runner.RunTasks(word_count, [&](size_t word) {
    const size_t first = word * kProbesPerWord;
    const size_t count = std::min(kProbesPerWord, probe_count - first);
    const auto distances =
        std::make_unique_for_overwrite<float[]>(count * center_distances.GetOutputStride());
    center_distances.MapRows(&probes.points[first * width], count, distances.get());
    for (size_t index = 0; index < count; ++index) {
      CountIterationAndYield();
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

}  // namespace snapknn::index
