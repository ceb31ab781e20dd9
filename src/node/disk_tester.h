// Times a small durable write and a read on the node's disk about once per second, for its heartbeats.
#pragma once

#include "base/async.h"
#include "node/data_directory.h"
#include "protocol/peer.pb.h"

namespace snapknn::node {

class DiskTester {
 public:
  DiskTester(Runtime& runtime, DataDirectory& directory) : runtime_(runtime), directory_(directory) {}

  // Never returns. A test queues for the storage pool, as every other file access does.
  Task<> RunTests();

  // Returns the last result, or the age of the running test if that is longer.
  pb::DiskTest GetResult() const;

 private:
  Runtime& runtime_;
  DataDirectory& directory_;
  std::optional<Duration> start_time_;  // Set while a test runs.
  pb::DiskTest last_result_;
};

}  // namespace snapknn::node
