#include "base/probe.h"

#include "base/mutex.h"

namespace snapknn {
namespace {

Mutex probe_mutex;
std::map<std::string, uint64_t, std::less<>> probe_counts ABSL_GUARDED_BY(probe_mutex);

}  // namespace

void CountProbe(std::string_view name) {
  const MutexLock lock(probe_mutex);
  ++probe_counts[std::string(name)];
}

std::map<std::string, uint64_t, std::less<>> GetProbeCounts() {
  const MutexLock lock(probe_mutex);
  return probe_counts;
}

}  // namespace snapknn
