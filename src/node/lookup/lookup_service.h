// Chooses the snapshot that answers a lookup.
#pragma once

#include <deque>

#include "node/coordinator_link.h"
#include "node/lookup/list_fetcher.h"
#include "node/lookup/lookup_slicer.h"
#include "node/lookup/snapshot_confirmer.h"

namespace snapknn::node {

class LookupService {
 public:
  LookupService(Runtime& runtime, const ClusterConfig& config, engine::Engine& engine, CoordinatorLink& link,
                metadata::MetadataStore& metadata, ListFetcher& fetcher);

  // Implements Service::StartLookup.
  bool StartLookup(const LookupRequest& request, Callback<LookupReply>&& callback);
  // Returns whether default lookups are expected to fail, because the newest snapshot is unknown.
  bool IsCutOff() const { return confirmer_.IsCutOff(); }
  // Returns whether the node knows of a snapshot at least as new as request.snapshot.
  bool IsSnapshotKnown(const LookupRequest& request) const;

 private:
  struct WaitingLookup {
    LookupRequest request;
    Callback<LookupReply> callback;
    std::optional<bool> is_refreshed;  // It is set once the lookup waits only for earlier ones.
  };
  // The lookups of one mode that wait for the coordinator, and the later ones, which must not overtake them.
  struct WaitQueue {
    std::deque<WaitingLookup> lookups;
    size_t unanswered_count = 0;  // This includes the lookups in refresh_scheduler_.
  };

  std::optional<Error> ValidateRequest(const LookupRequest& request) const;
  bool StartSmallLookup(const LookupRequest& request, Callback<LookupReply>&& callback);
  void ReleaseLookups(WaitQueue& queue);
  void ResumeLookup(const LookupRequest& request, bool is_refreshed, Callback<LookupReply>&& callback);
  void AnswerRequest(const LookupRequest& request, Callback<LookupReply>&& callback);

  const uint32_t k_;
  engine::Engine& engine_;
  CoordinatorLink& link_;
  ListFetcher& fetcher_;
  SnapshotConfirmer confirmer_;
  LookupSlicer slicer_;
  RequestScheduler refresh_scheduler_;  // One heartbeat may release any number of lookups.
  std::array<WaitQueue, 3> queues_;     // One per LookupRequest::Mode.
};

}  // namespace snapknn::node
