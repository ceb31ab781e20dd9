// A resident set of users' balls that finds the users whom a batch of new items affects.
#pragma once

#include <map>

#include "index/join.h"

namespace snapknn {

// Const methods may run concurrently.
class BallIndex {
 public:
  explicit BallIndex(Space space) : space_(space) {}

  size_t GetSize() const { return balls_.size(); }
  bool ContainsBall(uint64_t id) const { return balls_.contains(id); }

  // No ID may be present already.
  void InsertBalls(BallSpan balls, ParallelRunner& runner);
  // Ignores absent IDs.
  void RemoveBalls(std::span<const uint64_t> ids);
  void RemoveBallsIf(absl::FunctionRef<bool(uint64_t id)> predicate);

  JoinResult MatchItems(ItemSpan items, const JoinOptions& options) const;

 private:
  Space space_;
  std::map<uint64_t, std::pair<Neighbor, std::vector<float>>> balls_;
};

}  // namespace snapknn
