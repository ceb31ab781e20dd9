// A fixed amount of work for a node's network link and CPU. Unlike a step, it is the same for every node, so
// the durations of several nodes can be compared.
#pragma once

#include "protocol/control.pb.h"
#include "protocol/tuning.h"
#include "rpc/rpc.h"

namespace snapknn::rpc {

constexpr Duration kSpeedTestTimeout = 1s;

// Serves Method::kPing, Method::kRunLossTests, Method::kRunSpeedTest, and Method::kTimeSpeedTests, which
// calls the latter on other nodes.
class SpeedTestService {
 public:
  SpeedTestService(Runtime& runtime, Rpc& rpc, const Tuning& tuning);

 private:
  Task<std::string> RunTest(std::string payload);
  Task<pb::TimeSpeedTestsReply> TimeTests(pb::TimeSpeedTestsRequest request);

  Runtime& runtime_;
  Rpc& rpc_;
  const uint32_t hash_count_;
  const uint32_t thread_count_;
};

}  // namespace snapknn::rpc
