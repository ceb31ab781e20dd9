// Lists that a cluster published, and their comparison with brute force.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tools/client/client.h"
#include "tools/verify/brute_force.h"

namespace snapknn::verify {

struct ListSample {
  uint64_t snapshot = 0;
  std::vector<uint64_t> user_ids;
  std::vector<float> user_vectors;
  std::vector<client::UserList> lists;
  std::vector<std::vector<uint64_t>> excluded_item_ids;
  std::vector<std::string> filters;
};

// `expected` has the sample's users and the snapshot's items. Throws Error(kInvalid), describing the first
// difference, unless all IDs and all bits of all scores are equal.
void CompareLists(const ListSample& sample, const BruteForce& expected);

}  // namespace snapknn::verify
