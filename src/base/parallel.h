// Data parallelism for compute code.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>

namespace snapknn {

// The base class runs every task on the calling thread.
class ParallelRunner {
 public:
  virtual ~ParallelRunner() = default;

  virtual size_t GetThreadCount() const { return 1; }

  // Calls task(0) to task(task_count - 1) in any order and returns when all have returned. The caller
  // takes part, so calls may nest. If tasks throw, one of the exceptions is rethrown.
  virtual void RunTasks(size_t task_count, absl::FunctionRef<void(size_t)> task) {
    for (size_t index = 0; index < task_count; ++index) task(index);
  }

  // Runs visit(first, end) as one task for each consecutive range of at most `range_size` of `count` indices.
  void VisitRanges(size_t count, size_t range_size, absl::FunctionRef<void(size_t first, size_t end)> visit) {
    RunTasks((count + range_size - 1) / range_size,
             [&](size_t task) { visit(task * range_size, std::min(count, (task + 1) * range_size)); });
  }
};

}  // namespace snapknn
