// Searches everything that the cluster stores for the data of certain users.
#pragma once

#include "simulation/cluster.h"

namespace snapknn::simulation {

class UserTraces {
 public:
  // Adds the user IDs, the vectors, the filters and the excluded item IDs of `request`. Their bytes must be
  // unique.
  void AddUsers(const pb::WriteRequest& request);
  // Lets the current segments of the change feed hold user IDs until they are collected, which is some
  // seconds after their records expire.
  void ExemptChangeFiles(Cluster& cluster);

  // Describes each occurrence in a file, a scratch file or the metadata. The segments of the change feed may
  // hold the user IDs.
  std::vector<std::string> FindTraces(Cluster& cluster) const;

 private:
  std::map<std::string, std::string_view> kinds_by_pattern_;
  std::set<std::string> exempt_files_;
};

}  // namespace snapknn::simulation
