// The SwitchProbe of a node process.
#pragma once

#include <memory>

#include "base/thread_pool.h"
#include "protocol/switch_outcome.h"

namespace snapknn::client {

class Client;

// The client blocks, so it gets a thread of its own at the first probe.
class SwitchProber {
 public:
  explicit SwitchProber(Runtime& runtime) : runtime_(runtime) {}

  // The result refers to this object.
  SwitchProbe CreateProbe();

 private:
  template <typename Reply>
  Task<Reply> CallCluster(PeerCluster cluster, std::function<Reply(Client&)> call);

  Runtime& runtime_;
  std::unique_ptr<ThreadPool> thread_;
};

}  // namespace snapknn::client
