// tests/compatibility/next_release.cc replaces this object file at link time, so it defines nothing else.
#include "protocol/release.h"

namespace snapknn {

const Release& GetCurrentRelease() {
  static const Release release = [] {
    Release release{.cluster_versions = {8, kClusterVersion9}, .supervisor_versions = {3, 3}};
    for (const char* field : {"snapknn.pb.AdminRequest.switch_step", "snapknn.pb.AdminRequest.forces_reads"})
      release.field_versions[field] = kClusterVersion9;
    return release;
  }();
  return release;
}

}  // namespace snapknn
