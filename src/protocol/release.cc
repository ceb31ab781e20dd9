// tests/compatibility/next_release.cc replaces this object file at link time, so it defines nothing else.
#include "protocol/release.h"

namespace snapknn {

const Release& GetCurrentRelease() {
  static const Release release = [] {
    Release release{.cluster_versions = {8, kClusterVersion9}, .supervisor_versions = {3, 3}};
    for (const char* field :
         {"WriteRequest.load", "WriteRequest.Load.run_id", "WriteRequest.Load.restore_stage",
          "AdminRequest.start_load", "AdminRequest.StartLoad.run_id",
          "AdminRequest.StartLoad.known_run_count", "AdminRequest.StartLoad.keys", "AdminRequest.switch_step",
          "AdminRequest.forces_reads"})
      release.field_versions[std::string("snapknn.pb.") + field] = kClusterVersion9;
    release.method_versions[130] = kClusterVersion9;  // kGetMemberReport
    return release;
  }();
  return release;
}

}  // namespace snapknn
