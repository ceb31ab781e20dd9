// Runs jobs in parallel, although each of their sources can only produce them one after another.
#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "base/parallel.h"

namespace snapknn::transfer {

// `worker_index` is below the runner's thread count. No two running jobs have the same one.
using Job = std::function<void(size_t worker_index)>;

// Returns the next job, or an empty one at the end. It is never called concurrently.
using JobStream = std::function<Job()>;

// Each worker takes a job from the first stream that no other worker is calling, so at most one stream per
// worker is started and unfinished. A stream is destroyed at its end. If streams or jobs throw, only the
// earlier streams continue, and the exception that a sequential run would have thrown is rethrown.
void RunJobStreams(std::vector<JobStream> streams, ParallelRunner& runner);

}  // namespace snapknn::transfer
