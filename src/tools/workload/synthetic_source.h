// The seeded generators of the benchmarks. journal/design/workloads.md records their calibration.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "tools/workload/vector_source.h"

namespace snapknn::workload {

enum class Distribution : uint8_t {
  // 1,000 Zipf-sized topics, each spanning its own 12 dimensions.
  kSeparated,
  // 1,000 Zipf-sized topics that share a decaying spectrum, with drift, hubs, 2% duplicate items, users with
  // up to three interests, and 1% of the users identical at version 0.
  kOverlapping,
  // Uniform on the sphere.
  kIsotropic,
  // The directions of kOverlapping with log-normal lengths, as in a recommender that ranks by inner product.
  // The long items are hubs: each is among the best items of many users.
  kUneven,
  // The model of kOverlapping with the nearly flat spectrum of trained embeddings, and with the intrinsic
  // dimension of GloVe.
  kFlat,
};

std::string_view GetDistributionName(Distribution distribution);
// Throws Error(kInvalid) for an unknown name.
Distribution ParseDistribution(std::string_view name);

struct SyntheticOptions {
  Distribution distribution = Distribution::kOverlapping;
  uint32_t dimension = 64;
  uint64_t seed = 1;
  // The live item count. An item's time, in windows, is its row divided by this.
  uint64_t window_item_count = 2'000'000;
  // The items of a topic circle its users once in four windows, at this multiple of the topic's radius.
  // The default is 0 for kSeparated and otherwise 0.2; 1 is strong drift. kIsotropic ignores it.
  std::optional<double> drift;
  // Topic t has a share proportional to 1 / (t + 1)^topic_exponent of the users and of the items.
  double topic_exponent = 0.75;
};

// Every vector has length 1, except for kUneven. GetItemTopic returns the topic that generated the item,
// except for kIsotropic. Throws Error(kInvalid) for an option out of range.
std::unique_ptr<VectorSource> CreateSyntheticSource(const SyntheticOptions& options);

}  // namespace snapknn::workload
