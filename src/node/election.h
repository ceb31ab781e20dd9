// Finds the coordinator in the metadata, and takes over when its lease has lapsed.
#pragma once

#include "coordinator/coordinator.h"
#include "node/coordinator_link.h"

namespace snapknn::node {

// Serves the coordinator's methods while this node holds that role.
class Election {
 public:
  Election(coordinator::CoordinatorDependencies dependencies, CoordinatorLink& link);

  // Returns after StopElections. Throws Error(kInvalid) if this node can never work with the metadata.
  Task<> RunElections();
  // Also resigns, if this node is the coordinator.
  Task<> StopElections();
  // Why the last attempt to find or become the coordinator failed, if it did.
  const std::optional<Error>& GetLastError() const { return last_error_; }

 private:
  template <typename Request, typename Reply>
  void ServeMethod(rpc::Method method, Task<Reply> (coordinator::Coordinator::*handler)(Request));
  std::shared_ptr<coordinator::Coordinator> GetCoordinator() const;

  Task<> WatchHead();
  bool IsRolledBack(const pb::Head& head) const;
  Task<> BecomeCoordinator(pb::Head head);

  coordinator::CoordinatorDependencies dependencies_;
  CoordinatorLink& link_;
  std::shared_ptr<coordinator::Coordinator> coordinator_;
  bool is_stopped_ = false;
  std::optional<Error> last_error_;
  // The last head that was read, and when it was first read.
  std::optional<std::string> head_bytes_;
  Duration head_time_{};
};

}  // namespace snapknn::node
