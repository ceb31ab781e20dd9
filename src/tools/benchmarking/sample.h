// The lists that a benchmark has read from one snapshot, with everything needed to verify them later.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "base/parallel.h"
#include "base/space.h"
#include "tools/benchmarking/dataset.h"
#include "tools/benchmarking/live_items.h"
#include "tools/client/client.h"

namespace snapknn::benchmarking {

struct SampledUser {
  UserUpdate user;
  std::vector<uint64_t> excluded_item_ids;
  client::UserList list;
};

struct Sample {
  uint64_t snapshot = 0;
  Metric metric = Metric::kL2;
  uint32_t k = 0;
  DatasetSettings dataset;
  std::vector<IdRange> item_ranges;
  std::vector<SampledUser> users;
};

// Regenerates the vectors, and throws Error(kInvalid) unless every list equals brute force. Consecutive
// samples with the same data set and metric share one pass over the items.
void VerifySamples(std::span<const Sample> samples, ParallelRunner& runner);

// Throws Error(kStorage) if `path` exists.
void WriteSampleFile(const Sample& sample, const std::filesystem::path& path);
// Throws Error(kInvalid) if WriteSampleFile did not write `path`.
Sample ReadSampleFile(const std::filesystem::path& path);

}  // namespace snapknn::benchmarking
