// Chooses the snapshot that answers a lookup.
#pragma once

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

 private:
  std::optional<Error> ValidateRequest(const LookupRequest& request) const;
  // Returns whether the node knows of a snapshot at least as new as request.snapshot.
  bool IsSnapshotKnown(const LookupRequest& request) const;
  bool StartSmallLookup(const LookupRequest& request, Callback<LookupReply>&& callback);
  void ResumeLookup(const LookupRequest& request, bool is_refreshed, Callback<LookupReply>&& callback);
  void AnswerRequest(const LookupRequest& request, Callback<LookupReply>&& callback);

  const uint32_t k_;
  engine::Engine& engine_;
  CoordinatorLink& link_;
  ListFetcher& fetcher_;
  SnapshotConfirmer confirmer_;
  LookupSlicer slicer_;
  RequestScheduler refresh_scheduler_;  // One heartbeat may release any number of lookups.
  // The lookups of each mode that wait for the coordinator. Later ones must not overtake them.
  std::array<size_t, 3> waiting_counts_{};
};

}  // namespace snapknn::node
