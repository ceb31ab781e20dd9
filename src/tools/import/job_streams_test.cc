#include "tools/import/job_streams.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <atomic>
#include <optional>
#include <span>

#include "base/thread_pool.h"

namespace snapknn::transfer::job_streams_test {
namespace {

// Each value stands for a job, which fails if the value is 0.
RC_GTEST_PROP(JobStreamsTest, RunsEachJobOnceUpToTheFirstFailure,
              (const std::vector<std::vector<uint8_t>>& values)) {
  std::vector<std::atomic<int>> run_counts(100'000);
  std::optional<size_t> expected_failure;
  std::vector<JobStream> streams;
  size_t job_count = 0;
  for (std::span<const uint8_t> remaining : values) {
    streams.emplace_back([&, remaining, next_number = job_count]() mutable -> Job {
      if (remaining.empty()) return {};
      const bool fails = remaining.front() == 0;
      remaining = remaining.subspan(1);
      return [&run_counts, fails, number = next_number++](size_t) {
        ++run_counts.at(number);
        if (fails) throw number;
      };
    });
    for (const uint8_t value : remaining) {
      if (value == 0 && !expected_failure) expected_failure = job_count;
      ++job_count;
    }
  }
  std::optional<size_t> failure;
  try {
    ThreadPool pool(4);
    RunJobStreams(std::move(streams), pool);
  } catch (const size_t number) {
    failure = number;
  }
  RC_ASSERT(failure == expected_failure);
  for (size_t number = 0; number < failure.value_or(job_count); ++number)
    RC_ASSERT(run_counts[number].load() == 1);
}

}  // namespace
}  // namespace snapknn::transfer::job_streams_test
