// The SwitchProbe of a node process.
#pragma once

#include <memory>

#include "base/thread_pool.h"
#include "protocol/switch_outcome.h"

namespace snapknn::client {

// The client blocks, so it gets a thread of its own at the first probe.
class SwitchProber {
 public:
  explicit SwitchProber(Runtime& runtime) : runtime_(runtime) {}

  Task<SwitchOutcome> ProbeSource(pb::SwitchSource source);

 private:
  Runtime& runtime_;
  std::unique_ptr<ThreadPool> thread_;
};

}  // namespace snapknn::client
