// Confirms that a node knows the newest snapshot, for the default lookups that its read lease does not cover.
//
// The coordinator confirms it by a heartbeat reply. While none answers, the metadata store does: a snapshot
// is committed there before any node reports it. So if a read that began after a lookup arrived finds no
// newer snapshot than the node's, none was reported before that lookup. The same holds for the
// read setting. This needs no clock.
#pragma once

#include <deque>

#include "metadata/metadata_store.h"
#include "node/coordinator_link.h"

namespace snapknn::node {

class SnapshotConfirmer {
 public:
  SnapshotConfirmer(Runtime& runtime, const ClusterConfig& config, const engine::Engine& engine,
                    CoordinatorLink& link, metadata::MetadataStore& metadata);

  // Calls back with true once the engine knows every snapshot that was reported before this call, or with
  // false if nothing can confirm that. Callbacks run in order, and concurrent calls share a request.
  void ConfirmSnapshot(std::function<void(bool)> callback);
  // Returns whether neither the coordinator nor the store is expected to confirm a snapshot.
  bool IsCutOff() const { return !link_.IsConnected() && GetRemainingTime() <= 0s; }

 private:
  // Tickets number the calls. Both functions cover the calls before `end_ticket`.
  void AskCoordinator(uint64_t end_ticket);
  void CompleteCalls(uint64_t end_ticket, bool is_confirmed);
  uint64_t GetEndTicket() const { return first_ticket_ + callbacks_.size(); }

  // Returns for how much longer the store may stand in for the coordinator. It may be negative.
  Duration GetRemainingTime() const;
  Task<> RunFallback();
  Task<> AskStore();

  Runtime& runtime_;
  const Duration failure_timeout_;
  const engine::Engine& engine_;
  CoordinatorLink& link_;
  metadata::MetadataStore& metadata_;

  std::deque<std::function<void(bool)>> callbacks_;
  uint64_t first_ticket_ = 0;
  bool has_failed_refresh_ = false;  // The coordinator must be asked again for some of callbacks_.
  // The store is not asked until a later heartbeat than that of this time has been accepted.
  Duration exhausted_heartbeat_time_ = Duration::min();
};

}  // namespace snapknn::node
