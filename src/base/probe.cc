#include "base/probe.h"

#include <mutex>

namespace snapknn {
namespace {

std::mutex probe_mutex;
std::map<std::string, uint64_t, std::less<>> probe_counts;

}  // namespace

void CountProbe(std::string_view name) {
  const std::lock_guard lock(probe_mutex);
  ++probe_counts[std::string(name)];
}

std::map<std::string, uint64_t, std::less<>> GetProbeCounts() {
  const std::lock_guard lock(probe_mutex);
  return probe_counts;
}

}  // namespace snapknn
