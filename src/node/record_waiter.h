// Lets any number of clients wait for snapshots on this node, while one call waits at the coordinator.
#pragma once

#include <list>

#include "base/async.h"
#include "protocol/api.pb.h"

namespace snapknn::node {

class RecordWaiter {
 public:
  // Calls the coordinator with the given timeout. The coordinator waits for RecordRequest::timeout_ms, and
  // not at all if that is 0. Error(kTryAgain) means that the call may succeed later.
  using FetchFunction = std::function<Task<pb::SnapshotRecord>(pb::RecordRequest, Duration)>;

  RecordWaiter(Runtime& runtime, Duration failure_timeout, FetchFunction fetch_record)
      : runtime_(runtime), failure_timeout_(failure_timeout), fetch_record_(std::move(fetch_record)) {}

  // Returns the record of the request's snapshot, or of the first snapshot that contains its position. The
  // wait continues through a failover. Throws Error(kTryAgain) after `deadline` or `stop`.
  Task<pb::SnapshotRecord> WaitForRecord(pb::RecordRequest request, Duration deadline, std::stop_token stop);

 private:
  struct Waiter {
    const pb::RecordRequest& request;
    Signal changed;  // The timeout of a shared signal would wake all waiters.
    bool is_published = false;
    std::optional<pb::SnapshotRecord> record;  // The result, if a poll has returned it.
  };

  bool IsPublished(const pb::RecordRequest& request) const;
  // Returns the result if the polls have provided it.
  Task<std::optional<pb::SnapshotRecord>> WaitForPublication(const pb::RecordRequest& request,
                                                             Duration deadline, std::stop_token stop);
  // Follows the publications for as long as any client waits.
  Task<> RunPolls();
  // `follows_newest` says that no snapshot lies between newest_record_ and `record`.
  void ObserveRecord(pb::SnapshotRecord record, bool follows_newest);

  Runtime& runtime_;
  const Duration failure_timeout_;
  const FetchFunction fetch_record_;
  std::list<Waiter> waiters_;
  std::optional<pb::SnapshotRecord> newest_record_;  // Of the last successful poll.
  bool is_polling_ = false;
};

}  // namespace snapknn::node
