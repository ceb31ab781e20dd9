#include "simulation/seed_runner.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <sstream>

#include "base/error.h"
#include "base/probe.h"

namespace snapknn::simulation {
namespace {

// Ends a seed that loops forever. The address sanitizer multiplies the CPU time of the same events.
#if __has_feature(address_sanitizer)
constexpr rlim_t kMaxCpuSeconds = 1200;
#else
constexpr rlim_t kMaxCpuSeconds = 300;
#endif

struct Child {
  uint64_t seed;
  int pipe;
};

// The report is smaller than a pipe's buffer, so the child can exit before the parent reads.
[[noreturn]] void RunChild(uint64_t seed, int pipe) {
  const rlimit cpu_limit{kMaxCpuSeconds, kMaxCpuSeconds};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const SimulationResult result = RunSimulation(seed);
  std::string text = fmt::format("{} {} {} {}\n", result.trace_hash, result.event_count,
                                 result.simulated_time.count(), GetProbeCounts().size());
  for (const auto& [name, count] : GetProbeCounts()) text += fmt::format("{} {}\n", count, name);
  text += result.violation.substr(0, 2000);
  std::exit(write(pipe, text.data(), text.size()) == std::ssize(text) ? EXIT_SUCCESS : EXIT_FAILURE);
}

SeedReport ReadReport(const Child& child, int status) {
  SeedReport report{.seed = child.seed};
  std::array<char, 1 << 16> buffer;
  const ssize_t size = read(child.pipe, buffer.data(), buffer.size());
  close(child.pipe);
  if (status != 0 || size <= 0) {
    report.result.violation =
        WIFSIGNALED(status) ? fmt::format("the process ended with signal '{}'", strsignal(WTERMSIG(status)))
                            : fmt::format("the process exited with code {}", WEXITSTATUS(status));
    return report;
  }
  std::istringstream text(std::string(buffer.data(), size));
  int64_t nanoseconds = 0;
  size_t probe_count = 0;
  text >> report.result.trace_hash >> report.result.event_count >> nanoseconds >> probe_count;
  report.result.simulated_time = Duration(nanoseconds);
  for (; probe_count > 0; --probe_count) {
    uint64_t count = 0;
    std::string name;
    std::getline(text >> count >> std::ws, name);
    report.probe_counts[name] = count;
  }
  std::getline(text >> std::ws, report.result.violation, '\0');
  return report;
}

}  // namespace

void RunSeeds(uint64_t first_seed, uint64_t seed_count, size_t job_count,
              const std::function<void(const SeedReport&)>& report) {
  std::map<pid_t, Child> children;
  for (uint64_t started_count = 0; started_count < seed_count || !children.empty();) {
    if (started_count == seed_count || children.size() == job_count) {
      int status = 0;
      const pid_t child = wait(&status);
      SNAPKNN_CHECK(children.contains(child));
      report(ReadReport(children.extract(child).mapped(), status));
      continue;
    }
    const uint64_t seed = first_seed + started_count++;
    std::array<int, 2> pipe_ends{};
    SNAPKNN_CHECK(pipe(pipe_ends.data()) == 0);
    std::fflush(stdout);
    const pid_t child = fork();
    SNAPKNN_CHECK(child >= 0);
    if (child == 0) RunChild(seed, pipe_ends[1]);
    close(pipe_ends[1]);
    children.emplace(child, Child{seed, pipe_ends[0]});
  }
}

}  // namespace snapknn::simulation
