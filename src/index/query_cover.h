// Replaces the near-identical queries of a match with a few spheres around them.
#pragma once

#include "index/code_generation.h"

namespace snapknn::index {

struct QueryCover {
  // The first queries are spheres. Each passes the filters of every row that one of its members passes.
  QueryPoints queries;
  size_t sphere_count = 0;
  // Each query after the spheres has its original index here.
  std::vector<uint32_t> uncovered_indices;
};

// `queries` are items that are mapped for the balls of `codes`. docs/internals/kernel.md derives the
// tolerances.
QueryCover CoverQueries(const CodeGeneration& codes, const QueryPoints& queries, size_t min_member_count);

}  // namespace snapknn::index
