// Moves the readers to another cluster. docs/internals/switch-protocol.md has the steps and the promises.
#pragma once

#include <chrono>

#include "tools/client/client_options.h"

namespace snapknn::transfer {

struct SwitchOptions {
  client::ClientOptions source;
  client::ClientOptions target;
  std::chrono::milliseconds timeout = std::chrono::minutes(2);  // For the target to catch up.
  bool ignores_offsets = false;
  bool accepts_unsourced_writes = false;  // ignores_offsets implies it.
};

// Leaves the source MOVED and the target ON. It can be repeated after an interruption at any point. Reports
// to the user on the standard streams.
void RunSwitch(const SwitchOptions& options);

}  // namespace snapknn::transfer
