// Packs cells into regions of equal load that few balls cross.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <span>
#include <vector>

#include "partition/cell_set.h"

namespace snapknn::partition {

// What a sample shows of each cell. Each array of shares sums to 1.
struct CellProfile {
  Eigen::ArrayXd item_shares;
  Eigen::ArrayXd user_shares;  // A user counts for the cell that contains its vector.
  // A cell costs a fixed amount per user, and the scanned pairs of its items and the balls that cross it.
  Eigen::ArrayXd work_shares;
  Eigen::Array<uint8_t, Eigen::Dynamic, Eigen::Dynamic> is_crossed;  // One row per cell, one column per ball.
  Eigen::ArrayXi ball_counts;
  // This fraction of the pairs of an item and a ball remains after the cells' bounds.
  double crossed_pair_share;
  // The cells remove this fraction of the items' median squared distance from the origin.
  double explained_variance_share;
};

// `items` should not have been used to train `cells`. Either sample may be empty. `pairs_per_item` is the
// count of user-item pairs per new item if every ball crosses every cell, and the indexes scan
// `scan_share` of those.
CellProfile MeasureCells(const CellSet& cells, std::span<const float> items, index::BallSpan balls,
                         double pairs_per_item, double scan_share, ParallelRunner& runner);

struct PackedRegion {
  std::vector<uint32_t> cells;
  double item_share = 0;
  double user_share = 0;
  double work_share = 0;
  double ball_share = 0;  // The fraction of the balls that cross the region; 1 if no ball was sampled.
};

// Returns `region_count` non-empty regions whose loads suit groups of node_count / region_count nodes,
// rounded either way. `region_count` is at most the cell count and at most `node_count`.
std::vector<PackedRegion> PackCells(const CellSet& cells, const CellProfile& profile, uint32_t region_count,
                                    uint32_t node_count);

}  // namespace snapknn::partition
