// Thresholds of an index. No value affects a result; tests lower them to reach rare paths.
#pragma once

#include <cstddef>
#include <string>

namespace snapknn {

struct IndexTuning {
  // A cell may get its own principal components once it has this many rows per component. A smaller
  // cell gains less from the pruning than it loses by coarser codes (journal/design/cell-rotation.md).
  size_t min_rows_per_component = 4096;
  // An index gets a cone (index/cone_training.h) for this many rows, so that few blocks are partly empty.
  size_t rows_per_cone = 1024;
  // It gets none if there would be fewer than this, if its bounding boxes cover a larger fraction of the
  // variance, or if the rows' mean cosine with the largest number of axes is smaller.
  size_t min_cone_count = 256;
  double max_box_fraction_for_cones = 0.5;
  double min_cone_cosine = 0.66;
  // The queries that reach a leaf of a cone are divided by their slack if there are at least this many.
  size_t min_classified_query_count = 768;
  // The estimated cost of a cascade with the tail bound (index/cone_chunk.h) is multiplied by this positive
  // factor.
  float tail_bound_cost_factor = 1;
  // The index is fitted again once the insertions since its last fit reach this multiple of its rows.
  double max_turnover = 8;
  // A refit takes about as long per row as scanning this many pairs. An index tests whether its axes need
  // another conditioning whenever its joins have cost that much, so such refits never cost more than the
  // joins.
  size_t refit_cost_per_row = 8192;
  // Each indexing step of a refit migrates this many rows per thread, which takes about 50 ms, plus one row
  // per new row.
  size_t migrated_rows_per_thread = 16'384;
  // A match replaces near-identical items with a sphere (index/query_cover.h) if there are at least this
  // many.
  size_t min_queries_per_sphere = 256;
  // The sample of a fit, the codes of an insertion batch and those of the rebalanced subtrees each take at
  // most this much. CreateTuning sets it to a fixed share of the memory limit.
  size_t max_buffer_bytes = size_t{1} << 30;
  // Each frequent label with this prefix gets its own indexes (index/category_map.h). With 50 languages, that
  // cuts the joins of users who name theirs to a fraction. It is off by default, since the prefix is the
  // application's, and searches without such a clause get slower. See journal/design/labels-and-filters.md.
  std::string category_prefix = {};
  // A label is frequent once a region's member has received this many of its items.
  size_t min_category_item_count = 256;
};

}  // namespace snapknn
