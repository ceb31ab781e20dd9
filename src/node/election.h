// Finds the coordinator in the metadata, and takes over when its lease has lapsed.
#pragma once

#include "coordinator/coordinator.h"
#include "node/coordinator_link.h"
#include "node/data_directory.h"

namespace snapknn::node {

// Serves the coordinator's methods while this node holds that role.
class Election {
 public:
  Election(coordinator::CoordinatorDependencies dependencies, CoordinatorLink& link);
  Election(coordinator::CoordinatorDependencies dependencies, CoordinatorLink& link, DataDirectory& directory)
      : Election(dependencies, link) {
    directory_ = &directory;
  }

  // Returns after StopElections. Throws Error(kInvalid) if this node can never work with the metadata.
  Task<> RunElections();
  // Leaves the cluster, so that the process can exit without a failure timeout. Returns within a few seconds.
  Task<> LeaveCluster();
  // Also resigns, if this node is the coordinator.
  Task<> StopElections();
  // Why the last attempt to find or become the coordinator failed, if it did.
  const std::optional<Error>& GetLastError() const { return last_error_; }

 private:
  template <typename Request, typename Reply>
  void ServeMethod(rpc::Method method, Task<Reply> (coordinator::Coordinator::*handler)(Request));
  std::shared_ptr<coordinator::Coordinator> GetCoordinator() const;

  Task<> WatchHead();
  // Throws Error(kInvalid) unless this node can work with the cluster that `head` belongs to.
  void BindToCluster(const pb::Head& head);
  Task<> BecomeCoordinator(pb::Head head);

  coordinator::CoordinatorDependencies dependencies_;
  CoordinatorLink& link_;
  DataDirectory* directory_ = nullptr;
  std::shared_ptr<coordinator::Coordinator> coordinator_;
  bool is_stopped_ = false;
  std::optional<Error> last_error_;
  // The last head that was read, and when it was first read.
  std::optional<std::string> head_bytes_;
  Duration head_time_{};
};

}  // namespace snapknn::node
