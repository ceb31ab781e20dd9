#include "tools/verify/list_sample.h"

#include <bit>
#include <optional>
#include <string>

#include "base/error.h"

namespace snapknn::verify {
namespace {

std::optional<std::string> DescribeDifference(const client::UserList& actual,
                                              const client::UserList& expected) {
  const size_t length = expected.item_ids.size();
  if (actual.item_ids.size() != length || actual.scores.size() != length) {
    return fmt::format("has {} IDs and {} scores, but brute force gives {}", actual.item_ids.size(),
                       actual.scores.size(), length);
  }
  for (size_t index = 0; index < length; ++index) {
    if (actual.item_ids[index] != expected.item_ids[index] ||
        std::bit_cast<uint64_t>(actual.scores[index]) != std::bit_cast<uint64_t>(expected.scores[index])) {
      return fmt::format("has item {} with score {} at rank {}, but brute force gives item {} with score {}",
                         actual.item_ids[index], actual.scores[index], index + 1, expected.item_ids[index],
                         expected.scores[index]);
    }
  }
  return std::nullopt;
}

}  // namespace

void CompareLists(const ListSample& sample, const BruteForce& expected) {
  size_t wrong_count = 0;
  std::string first_difference;
  for (size_t index = 0; index < sample.user_ids.size(); ++index) {
    const std::optional<std::string> difference =
        DescribeDifference(sample.lists[index], expected.GetList(index));
    if (difference && wrong_count++ == 0) {
      first_difference = fmt::format("user {} {}", sample.user_ids[index], *difference);
    }
  }
  if (wrong_count > 0) {
    throw Error(ErrorCode::kInvalid, "{} of {} sampled lists of snapshot {} are wrong: {}", wrong_count,
                sample.user_ids.size(), sample.snapshot, first_difference);
  }
}

}  // namespace snapknn::verify
