// The input of the offline partitioning tools: all items, and the l2 balls of a sample of the users.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "index/join.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn {

struct Balls {
  // Returns rows `first` to `first + count - 1`.
  index::BallSpan GetRows(size_t first, size_t count) const;
  index::BallSpan GetRows() const { return GetRows(0, ids.size()); }

  std::vector<uint64_t> ids;
  std::vector<float> vectors;
  std::vector<Neighbor> bounds;
};

struct DataSetOptions {
  std::string name;  // A distribution, or a directory with users.npy and items.npy.
  workload::SyntheticOptions synthetic;
  double sparse_share = 0;
  size_t ball_count = 12'288;
  uint32_t neighbor_count = 100;  // The items inside a ball.
};

struct DataSet {
  size_t GetItemCount() const { return items.size() / space.dimension; }
  // Returns at most `count` evenly spaced items.
  std::vector<float> SampleItems(size_t count) const;

  Space space;
  uint32_t neighbor_count;
  std::vector<float> items;
  Balls balls;
};

// Returns the l2 bound of each user's `neighbor_count` nearest items, within float32 rounding, or kUnbounded
// if there are fewer items.
std::vector<Neighbor> FindBounds(Space space, std::span<const float> users, std::span<const float> items,
                                 uint32_t neighbor_count, ParallelRunner& runner);

// Adds the data set's flags to `app`, parses the command line, loads the data set and calls `tool`. Returns
// the exit status.
int RunTool(CLI::App& app, int argc, char** argv, DataSetOptions options,
            const std::function<void(const DataSet&, ParallelRunner&)>& tool);

}  // namespace snapknn
