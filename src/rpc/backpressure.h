// Bounds the bytes of the requests that wait for a node's disk. The node refuses a request beyond its budget,
// and the caller sends it again. Neither side waits while it holds a budget of the other, so nothing can
// deadlock.
#pragma once

#include "rpc/rpc.h"

namespace snapknn::rpc {

// Like Rpc::ServeBytes, but replies Error(kBusy) while the running requests have `budget_bytes` or more.
// `handler` must not throw that code.
void ServeWithinBudget(Rpc& rpc, Method method, size_t budget_bytes,
                       std::function<Task<std::string>(std::string)> handler);

// Like Rpc::CallBytes, but repeats a refused call. After options.timeout, it throws Error(kUnreachable).
Task<std::string> CallUntilAdmitted(Runtime& runtime, Rpc& rpc, net::Destination destination, Method method,
                                    SharedBytes request, CallOptions options);

}  // namespace snapknn::rpc
