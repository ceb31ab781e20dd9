// Runs large lookups as a sequence of small ones. Few slices run at a time, so large lookups occupy neither
// the event loop nor the connections between nodes for long, and small lookups pass them.
#pragma once

#include <deque>

#include "node/service.h"

namespace snapknn::node {

class LookupSlicer {
 public:
  // Starts a lookup of at most kMaxSmallLookupUsers users.
  using StartSlice = std::function<void(const LookupRequest&, Callback<LookupReply>)>;

  static constexpr size_t kMaxRunningLookups = 4;
  static constexpr size_t kMaxRunningSlicesPerLookup = 4;

  LookupSlicer(Runtime& runtime, StartSlice start_slice)
      : runtime_(runtime), start_slice_(std::move(start_slice)) {}

  // The snapshot is chosen when the lookup leaves the queue, so waiting cannot make it unreadable.
  void StartLookup(LookupRequest request, Callback<LookupReply> callback);

 private:
  struct QueuedLookup {
    LookupRequest request;
    Callback<LookupReply> callback;
  };

  Task<> RunQueuedLookups();
  Task<LookupReply> ReadSlices(const LookupRequest& request);
  Task<LookupReply> ReadSlice(LookupRequest slice);

  Runtime& runtime_;
  const StartSlice start_slice_;
  std::deque<QueuedLookup> queue_;
  size_t running_count_ = 0;
};

}  // namespace snapknn::node
