// Finds the cells that each probe may reach.
#pragma once

#include "index/cell_store.h"

namespace snapknn::index {

// Probes as points of a store's frame.
struct Probes {
  std::span<const float> vectors;
  AlignedVector<float> points;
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

}  // namespace snapknn::index
