// Makes snapknn_next stand in for the next minor release: it supports one more version of each protocol.
#include "protocol/release.h"

namespace snapknn {

const Release& GetCurrentRelease() {
  static const Release release{.cluster_versions = {9, 10}, .supervisor_versions = {3, 4}};
  return release;
}

}  // namespace snapknn
