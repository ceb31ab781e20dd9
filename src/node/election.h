// Finds the coordinator in the metadata, and takes over when its lease has lapsed.
#pragma once

#include "coordinator/coordinator.h"
#include "node/coordinator_link.h"
#include "node/data_directory.h"

namespace snapknn::node {

// Serves the coordinator's methods while this node holds that role.
class Election {
 public:
  Election(coordinator::CoordinatorDependencies dependencies, CoordinatorLink& link,
           DataDirectory& directory);

  // Never returns. Throws Error(kInvalid) if this node can never work with the metadata.
  Task<> RunElections();
  // Stops running for election, and hands over the coordinator's role if this node has it. Returns false if
  // it then knows of no successor.
  Task<bool> GiveUpRole();
  // Leaves the cluster, so that the process can exit without a failure timeout. Returns within a few seconds.
  Task<> LeaveCluster();

 private:
  template <typename Request, typename Reply>
  void ServeMethod(rpc::Method method, Task<Reply> (coordinator::Coordinator::*handler)(Request));
  std::shared_ptr<coordinator::Coordinator> GetCoordinator() const;

  void HandleAnnouncement(const pb::TermAnnouncement& announcement);
  // Returns whether this node, which suspects the coordinator, reads the head now.
  bool DrawWatchTurn();
  // Reads the head once, connects to the coordinator that it names, and runs for election if the role is
  // vacant.
  Task<> WatchHead();
  // Returns whether the last head that was read is known not to be a stale answer.
  Task<bool> IsHeadCurrent();
  bool IsCandidacyDue(const pb::Head& head) const;
  // Throws Error(kInvalid) unless this node can work with the cluster that `head` belongs to.
  void BindToCluster(const pb::Head& head);
  Task<> BecomeCoordinator(pb::Head head);
  // Hands the current term to a member once this node is drained. Returns at the end of the term at the
  // latest.
  Task<> HandOverWhenDrained();

  coordinator::CoordinatorDependencies dependencies_;
  CoordinatorLink& link_;
  DataDirectory& directory_;
  std::shared_ptr<coordinator::Coordinator> coordinator_;
  bool is_stopped_ = false;
  bool is_nominated_ = false;  // Reset by the next read of the head.
  net::Destination nominating_coordinator_;
  bool has_handed_over_when_drained_ = false;  // Reset once another node's term has accepted a heartbeat.
  Duration own_term_end_time_{};
  uint64_t own_term_renewal_count_ = 0;  // In the head that last elected this node.
  Duration earliest_candidacy_time_{};
  // The last head that was read, and when it was first read.
  std::optional<std::string> head_bytes_;
  Duration head_time_{};
  uint64_t seen_sequence_ = 0;  // This is the newest transaction that the node knew of at the last read.
};

}  // namespace snapknn::node
