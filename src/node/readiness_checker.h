// Decides whether a node is ready, which a load balancer and a rolling restart both ask.
#pragma once

#include "node/lookup/lookup_service.h"

namespace snapknn::node {

// A process first becomes ready when it holds its share of the shards, so that the next node may be stopped.
// From then on it is ready while it can answer MINSNAPSHOT lookups, which need no coordinator.
class ReadinessChecker {
 public:
  ReadinessChecker(Runtime& runtime, CoordinatorLink& link, LookupService& lookups)
      : runtime_(runtime), link_(link), lookups_(lookups), probe_ended_(runtime) {}

  Task<Readiness> GetReadiness();
  void RecordShutdown() { is_shutting_down_ = true; }

 private:
  // Returns whether most of a sample of MINSNAPSHOT lookups succeeds. Frequent calls share one probe.
  Task<bool> ProbeLookups();
  void StartProbe();

  Runtime& runtime_;
  CoordinatorLink& link_;
  LookupService& lookups_;
  bool is_shutting_down_ = false;

  // These describe the running probe, or else the last one.
  size_t pending_count_ = 0;
  size_t answered_count_ = 0;
  Duration probe_expiry_time_ = Duration::min();
  Signal probe_ended_;
};

}  // namespace snapknn::node
