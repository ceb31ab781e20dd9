// The join of a batch of probes with the cells of a store, in either direction: users probe items in a
// search, and items probe users in a match.
#pragma once

#include "index/cascade_planner.h"
#include "index/cell_selection.h"

namespace snapknn::index {

// Encodes the probes for a cell in chunks, and passes each chunk through the filters of each block.
class CellScanner {
 public:
  // Gets each pair that passes, with its canonical distance. It may lower the pair's two tolerances.
  using PairVisitor = absl::FunctionRef<void(uint32_t probe, uint32_t row, double distance)>;

  CellScanner(const CellStore& store, const Probes& probes, std::stop_token stop);

  // The tolerance of a hole is -infinity. Returns the number of pairs whose codes were tested.
  uint64_t ScanCell(const Cell& cell, std::span<const float> row_tolerances, std::span<const uint32_t> probes,
                    PairVisitor visit);

 private:
  struct Survivor {
    uint32_t row;
    kernel::ProbeIndex probe;
  };

  void SortProbesByScale(std::span<const uint32_t> probes);
  void EncodeChunk(std::span<const uint32_t> probes, float scale);
  // Returns the number of pairs whose codes were tested.
  uint64_t ScanBlock(size_t block, PairVisitor visit);
  size_t SelectProbes(size_t block);
  kernel::CodeTest CreateCodeTest(size_t block, size_t level) const;
  void SampleFilters(size_t block);
  void PrefetchBlock(size_t block) const;
  void AddSurvivors(size_t block, size_t count);
  void ScoreSurvivors(PairVisitor visit);

  const CellStore& store_;
  const kernel::FilterKernel& kernel_;
  const kernel::PointShape shape_;
  const Probes& probes_;
  const std::stop_token stop_;
  CascadePlanner planner_;

  const Cell* cell_ = nullptr;
  std::span<const float> row_tolerances_;
  std::vector<float> scales_;
  std::vector<uint32_t> sorted_probes_;
  std::vector<float> sorted_scales_;

  // The current chunk. Its arrays have one column per probe, as in CodeColumns.
  std::span<const uint32_t> chunk_;
  const size_t stride_;
  kernel::CodeBounds bounds_{};
  AlignedVector<uint32_t> codes_;
  AlignedVector<float> squared_lengths_;
  AlignedVector<float> tolerances_;
  AlignedVector<float> thresholds_;  // Each squared length less the tolerance.

  size_t stage_count_ = 1;  // The filters on codes that the last block needed.
  std::vector<kernel::ProbeIndex> list_;
  std::vector<uint64_t> masks_;
  std::vector<Survivor> survivors_;
};

}  // namespace snapknn::index
