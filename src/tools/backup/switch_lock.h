// Holds a cluster's switch lock, so that concurrent runs of `snapknn switch` are refused.
#pragma once

#include <thread>

#include "tools/client/client.h"

namespace snapknn::transfer {

// A thread renews the lock, and the destructor releases it. The lock of a killed or paused process can be
// taken over. That needs no right clock to be safe, because the cluster refuses the read settings of a former
// owner.
class SwitchLock {
 public:
  // The cluster had the lock `observed` at `observation_time`. Throws Error(kInvalid) if its owner is still
  // running.
  SwitchLock(const client::ClientOptions& options, const std::string& owner, const pb::SwitchLock& observed,
             std::chrono::steady_clock::time_point observation_time);

 private:
  std::jthread renewal_thread_;
};

}  // namespace snapknn::transfer
