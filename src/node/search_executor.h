// Runs the searches that nodes send to this node's partitions, in the time that rounds leave free.
//
// The engine cannot run a step while it searches, so a step waits for at most one call, and no call starts
// while a step waits. Calls are sized by their measured time: short inside a round, whose dozen steps may
// each wait for one, and longer between rounds. Requests of several nodes share a call, which then reads the
// index once for all of them.
#pragma once

#include <deque>

#include "base/async.h"
#include "protocol/search.pb.h"

namespace snapknn::node {

class SearchExecutor {
 public:
  struct Dependencies {
    Runtime& runtime;
    std::function<Task<pb::SearchItemsReply>(pb::SearchItemsRequest)> search_items;
    std::function<bool()> has_open_round;
  };

  static constexpr Duration kCallTimeInRound = 25ms;
  static constexpr Duration kCallTimeBetweenRounds = 200ms;
  static constexpr Duration kMaxQueueTime = 1s;

  explicit SearchExecutor(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), step_finished_(dependencies_.runtime) {}

  // Throws Error(kBusy) if the request cannot start within kMaxQueueTime.
  Task<pb::SearchItemsReply> SearchItems(pb::SearchItemsRequest request);

  // Awaits `step`, and starts no call until it has ended.
  template <typename Reply>
  Task<Reply> RunStep(Task<Reply> step) {
    ++running_step_count_;
    Result<Reply> result = co_await CatchError(std::move(step));
    --running_step_count_;
    step_finished_.NotifyAll();
    co_return std::move(result.GetValue());
  }

 private:
  struct Job {
    pb::SearchItemsRequest request;
    Duration deadline;  // The job fails unless its next query starts by this time.
    Callback<pb::SearchItemsReply> callback;
    pb::SearchItemsReply reply;  // Holds the results of the queries that have run.
  };

  Task<> RunJobs();
  void RefuseOverdueJobs();
  // Moves the next queries of the first jobs into a request for one call. It is empty if no call may start.
  pb::SearchItemsRequest TakeQueries();
  Task<> RunCall(pb::SearchItemsRequest request);
  void CompleteFirstJob(Result<pb::SearchItemsReply> result);

  const Dependencies dependencies_;
  Signal step_finished_;
  std::deque<Job> jobs_;
  bool is_running_ = false;
  size_t running_step_count_ = 0;
  // The last call's time, divided by the sum of EstimateQueryCost over its queries.
  std::chrono::duration<double> time_per_cost_ = kCallTimeInRound / 2;
};

}  // namespace snapknn::node
