// The labels and filters of a benchmark. They depend only on the seed and the ID, and not on the vectors.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/api.pb.h"
#include "protocol/label_column.h"

namespace snapknn::benchmarking {

// docs/benchmarks.md describes these.
enum class FilterWorkload : uint8_t { kNone, kPass50, kPass10, kPass1, kMistyped, kLanguages, kCreators };

std::string_view GetFilterWorkloadName(FilterWorkload workload);
// Throws Error(kInvalid) for an unknown name.
FilterWorkload ParseFilterWorkload(std::string_view name);

struct ItemLabels {
  LabelColumn GetColumn() const { return {ends, data}; }

  std::string ends;
  std::string data;
};

// The results have the encodings of protocol/labels.h.
struct LabelSource {
  ItemLabels CreateLabels(std::span<const uint64_t> item_ids) const;
  std::vector<std::string> CreateFilters(std::span<const uint64_t> user_ids) const;
  // Gives the rows of ITEMS their labels, and those of USERS their filters.
  void CompleteRequest(pb::WriteRequest& request) const;

  FilterWorkload workload = FilterWorkload::kNone;
  uint64_t seed = 0;
};

}  // namespace snapknn::benchmarking
