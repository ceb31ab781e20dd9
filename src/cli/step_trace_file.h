// The file of `snapknn node --step-trace`, which bench/report_steps.py reads.
#pragma once

#include <filesystem>

#include "base/posix_file.h"
#include "base/thread_pool.h"
#include "engine/step_tracer.h"

namespace snapknn::cli {

// Appends a CSV header, and then one line per finished step. Its counters cover the whole process or machine
// during the step, so they include lookups and background work. docs/benchmarks.md lists the columns.
class StepTraceFile : public engine::StepTracer {
 public:
  // Throws Error(kStorage) if `path` cannot be opened. `get_sent_bytes` returns the total sent to other
  // nodes.
  StepTraceFile(const std::filesystem::path& path, std::function<uint64_t()> get_sent_bytes);

  std::unique_ptr<engine::StepSpan> StartStep(const pb::StepRequest& request) override;

 private:
  class Span;

  // The trace ends at the first failed write, and the node continues.
  void AppendLine(std::string line);

  const PosixFile file_;
  const std::function<uint64_t()> get_sent_bytes_;
  bool has_failed_ = false;  // Only writer_ uses it.
  ThreadPool writer_{1};
};

}  // namespace snapknn::cli
