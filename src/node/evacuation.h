// The node's part of a planned stop: it asks the coordinator to move its shards and partitions away, and
// waits. coordinator/rounds/evacuation_planner.h has the coordinator's part.
#pragma once

#include "node/election.h"

namespace snapknn::node {

class Evacuation {
 public:
  Evacuation(Runtime& runtime, rpc::Rpc& rpc, const engine::Engine& engine, CoordinatorLink& link,
             Election& election, Duration failure_timeout);

  // Returns once the cluster continues without this node, or if that cannot be reached within `timeout`, or
  // soon after `stop`. The process must then exit: it has no read lease any more, and never joins again.
  Task<> EvacuateNode(Duration timeout, std::stop_token stop);

 private:
  // Returns why the evacuation ends before it is complete, or an empty string.
  Task<std::string> WaitForEvacuation(Duration timeout, std::stop_token stop);
  // Returns false if no majority of the members runs without stopping, so that no election can succeed.
  Task<bool> MayHaveRunningMajority(std::stop_token stop);

  Runtime& runtime_;
  rpc::Rpc& rpc_;
  const engine::Engine& engine_;
  CoordinatorLink& link_;
  Election& election_;
  const Duration failure_timeout_;
};

}  // namespace snapknn::node
