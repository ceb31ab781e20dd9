#include "tools/client/cluster_identity.h"

#include "base/error.h"

namespace snapknn::client {

void ClusterIdentity::CheckClusterId(const std::string& endpoint, const std::string& cluster_id) {
  const MutexLock lock(mutex_);
  if (first_endpoint_.empty()) {
    first_endpoint_ = endpoint;
    cluster_id_ = cluster_id;
  }
  if (cluster_id == cluster_id_) return;
  throw Error(ErrorCode::kInvalid,
              "endpoint {} belongs to cluster {}, but the connection to {} reached cluster {}; all endpoints "
              "must belong to one cluster",
              endpoint, cluster_id, first_endpoint_, cluster_id_);
}

}  // namespace snapknn::client
