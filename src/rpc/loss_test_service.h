// Measures the packet loss between this node and its peers. It counts the kernel's retransmissions, which a
// busy or paused process does not cause, because its kernel still acknowledges every packet.
#pragma once

#include "protocol/control.pb.h"
#include "rpc/rpc.h"

namespace snapknn::rpc {

constexpr Duration kLossTestTimeout = 3s;

// Serves Method::kRunLossTests.
void ServeLossTests(Runtime& runtime, Rpc& rpc);

}  // namespace snapknn::rpc
