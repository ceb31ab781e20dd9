// Keeps the connections of one job on one cluster.
#pragma once

#include <string>

#include "base/mutex.h"
namespace snapknn::client {

// Remembers the cluster ID that the first endpoint reported. The class is thread-safe.
class ClusterIdentity {
 public:
  // Throws Error(kInvalid), naming both endpoints, if an earlier call had another `cluster_id`.
  void CheckClusterId(const std::string& endpoint, const std::string& cluster_id);

 private:
  Mutex mutex_;
  std::string first_endpoint_ ABSL_GUARDED_BY(mutex_);
  std::string cluster_id_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace snapknn::client
