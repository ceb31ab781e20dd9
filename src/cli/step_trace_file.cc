#include "cli/step_trace_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <optional>

#include "base/clock.h"
#include "base/error.h"

namespace snapknn::cli {
namespace {

// The columns from user_ms on are the increases of TraceCounters.
constexpr std::string_view kTraceHeader =
    "round,step,start_ms,input_ms,compute_ms,output_ms,received_kb,scanned_kilopairs,"
    "user_ms,system_ms,page_faults,read_kb,written_kb,sent_kb,"
    "machine_busy_ms,machine_idle_ms,machine_disk_wait_ms,machine_stolen_ms\n";

using TraceCounters = std::array<int64_t, 10>;

int64_t ConvertToMs(timeval time) { return time.tv_sec * 1000 + time.tv_usec / 1000; }

int64_t ReadClockMs(clockid_t clock) { return ReadClock(clock) / std::chrono::milliseconds(1); }

TraceCounters ReadTraceCounters(uint64_t sent_bytes) {
  constexpr int64_t kBlockBytes = 512;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);

  // The first line sums all cores, in the order of proc_stat(5).
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<int64_t, 8> times_ms{};
  for (int64_t& time_ms : times_ms) {
    file >> time_ms;
    time_ms = time_ms * 1000 / sysconf(_SC_CLK_TCK);
  }
  const auto [user, nice, system, idle, disk_wait, interrupt, soft_interrupt, stolen] = times_ms;

  return {ConvertToMs(usage.ru_utime),
          ConvertToMs(usage.ru_stime),
          usage.ru_minflt + usage.ru_majflt,
          usage.ru_inblock * kBlockBytes / 1000,
          usage.ru_oublock * kBlockBytes / 1000,
          static_cast<int64_t>(sent_bytes / 1000),
          user + nice + system + interrupt + soft_interrupt,
          idle,
          disk_wait,
          stolen};
}

std::string GetStepName(const pb::StepRequest& request) {
  const auto* const field = pb::StepRequest::GetDescriptor()->FindFieldByNumber(request.step_case());
  return field == nullptr ? "unknown" : field->name();
}

}  // namespace

class StepTraceFile::Span : public engine::StepSpan {
 public:
  Span(StepTraceFile& file, const pb::StepRequest& request)
      : file_(file),
        // A commit step carries the publication of its own round, and every other step that of the previous
        // one.
        round_(request.publication().round().number() + (request.has_commit() ? 0 : 1)),
        name_(GetStepName(request)) {}

  void StartComputation(uint64_t received_bytes) override {
    compute_start_ms_ = ReadClockMs(CLOCK_BOOTTIME);
    received_bytes_ = received_bytes;
  }

  void FinishComputation() override { compute_end_ms_ = ReadClockMs(CLOCK_BOOTTIME); }

  void FinishStep(const pb::StepReply& reply) override {
    const int64_t end_ms = ReadClockMs(CLOCK_BOOTTIME);
    const int64_t compute_end_ms = compute_end_ms_.value_or(end_ms);
    TraceCounters increases = ReadTraceCounters(file_.get_sent_bytes_());
    for (size_t index = 0; index < increases.size(); ++index) increases[index] -= start_counters_[index];
    file_.AppendLine(fmt::format(
        "{},{},{},{},{},{},{},{},{}\n", round_, name_, start_unix_ms_, compute_start_ms_ - start_ms_,
        compute_end_ms - compute_start_ms_, end_ms - compute_end_ms, received_bytes_ / 1000,
        reply.counters().record().scanned_pair_count() / 1000, fmt::join(increases, ",")));
  }

 private:
  StepTraceFile& file_;
  const uint64_t round_;
  const std::string name_;
  const int64_t start_unix_ms_ = ReadClockMs(CLOCK_REALTIME);
  const int64_t start_ms_ = ReadClockMs(CLOCK_BOOTTIME);
  const TraceCounters start_counters_ = ReadTraceCounters(file_.get_sent_bytes_());
  int64_t compute_start_ms_ = start_ms_;
  std::optional<int64_t> compute_end_ms_;
  uint64_t received_bytes_ = 0;
};

StepTraceFile::StepTraceFile(const std::filesystem::path& path, std::function<uint64_t()> get_sent_bytes)
    : file_(path, O_WRONLY | O_CREAT | O_APPEND), get_sent_bytes_(std::move(get_sent_bytes)) {
  AppendLine(std::string(kTraceHeader));
}

std::unique_ptr<engine::StepSpan> StepTraceFile::StartStep(const pb::StepRequest& request) {
  return std::make_unique<Span>(*this, request);
}

void StepTraceFile::AppendLine(std::string line) {
  writer_.PostJob([this, line = std::move(line)] {
    if (has_failed_) return;
    try {
      file_.Write(line);
    } catch (const Error& error) {
      has_failed_ = true;
      spdlog::warn("--step-trace ends here: {}", error.what());
    }
  });
}

}  // namespace snapknn::cli
