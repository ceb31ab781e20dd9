// tests/compatibility/next_release.cc replaces this object file at link time, so it defines nothing else.
#include "protocol/release.h"

namespace snapknn {

const Release& GetCurrentRelease() {
  static const Release release = [] {
    Release release{.cluster_versions = {7, kClusterVersion8}, .supervisor_versions = {3, 3}};
    release.method_versions[90] = kClusterVersion8;  // kObservePublication.
    for (const char* field :
         {"AdminRequest.reads", "AdminRequest.lock_switch", "AdminRequest.LockSwitch.expected_owner",
          "AdminRequest.LockSwitch.owner", "AdminRequest.switch_owner", "WriteRequest.model"})
      release.field_versions[std::string("snapknn.pb.") + field] = kClusterVersion8;
    for (const uint8_t standby_kind : {25, 26, 27, 28})
      release.batch_kind_versions[standby_kind] = kClusterVersion8;
    release.batch_kind_versions[29] = kClusterVersion8;  // StoredUserDelta.
    for (const std::string message : {"Send", "Install"}) {
      release.field_versions["snapknn.pb.StepRequest.TransferPartitions." + message + ".is_standby"] =
          kClusterVersion8;
    }
    return release;
  }();
  return release;
}

}  // namespace snapknn
