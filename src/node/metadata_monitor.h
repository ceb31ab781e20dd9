// Reports the state of each metadata member in the cluster's status.
#pragma once

#include "metadata/metadata_store.h"
#include "protocol/api.pb.h"

namespace snapknn::node {

// A member is reported as live only if it answers after the request. An operator who has just restarted it
// would otherwise see its previous process as live, and stop the next member.
class MetadataMonitor {
 public:
  MetadataMonitor(Runtime& runtime, metadata::MetadataStore& store) : runtime_(runtime), store_(store) {}

  // Adds every member to `status`, and a problem for each one that is not live.
  Task<> DescribeMembers(pb::ClusterStatus& status);

 private:
  struct LastProbe {
    metadata::MemberHealth health = metadata::MemberHealth::kLive;
    Duration end_time{};
    // A member gets one probe at a time, however many requests there are.
    uint64_t started_count = 0;
    uint64_t ended_count = 0;
  };

  Task<metadata::MemberHealth> GetHealth(size_t index);
  // Does nothing if a probe of that member is running.
  void StartProbe(size_t index);

  Runtime& runtime_;
  metadata::MetadataStore& store_;
  const std::vector<std::string> endpoints_ = store_.ListMemberEndpoints();
  std::vector<LastProbe> last_probes_{endpoints_.size()};
  Signal probe_ended_{runtime_};
};

}  // namespace snapknn::node
