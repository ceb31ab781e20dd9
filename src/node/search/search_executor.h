// Runs the searches that nodes send to this node's partitions, in the time that rounds leave free.
//
// The engine cannot run a step while it searches. So no call into the engine starts while a step waits, and a
// step cancels a call that holds it up. Calls are sized by their measured time: short inside a round, where
// the next step is near, and long between rounds. Requests of several nodes share a call, which then reads
// the index once for all of them.
#pragma once

#include <deque>

#include "base/async.h"
#include "protocol/search.pb.h"

namespace snapknn::node {

class SearchExecutor {
 public:
  struct Dependencies {
    Runtime& runtime;
    // After a stop, this function soon returns an incomplete reply.
    std::function<Task<pb::SearchItemsReply>(pb::SearchItemsRequest, std::stop_token)> search_items;
    std::function<bool()> has_open_round;
  };

  // Each of a round's 14 or so steps waits at most this long for a call.
  static constexpr Duration kMaxStepDelay = 30ms;
  static constexpr Duration kCallTimeInRound = kMaxStepDelay / 2;
  static constexpr Duration kMaxCallTime = 1s;
  static constexpr Duration kMaxQueueTime = 3s;
  static constexpr Duration kMaxRequestTime = 2 * kMaxQueueTime;

  explicit SearchExecutor(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), step_finished_(dependencies_.runtime) {}

  // Throws Error(kBusy) if the request cannot start within kMaxQueueTime, or its last call within
  // kMaxRequestTime.
  Task<pb::SearchItemsReply> SearchItems(pb::SearchItemsRequest request);

  // Awaits `step`, and starts no call until it has ended.
  template <typename Reply>
  Task<Reply> RunStep(Task<Reply> step) {
    ++running_step_count_;
    ScheduleCallStop();
    Result<Reply> result = co_await CatchError(std::move(step));
    --running_step_count_;
    step_finished_.NotifyAll();
    co_return std::move(result.GetValue());
  }

 private:
  using Seconds = std::chrono::duration<double>;

  struct Job {
    pb::SearchItemsRequest request;
    Duration arrival_time;
    Callback<pb::SearchItemsReply> callback;
    pb::SearchItemsReply reply;  // Holds the results of the queries that have run.
  };

  void ScheduleCallStop();
  Task<> RunJobs();
  void RefuseOverdueJobs();
  // Copies the next queries of the first jobs into a request for one call. It is empty if no call may start.
  pb::SearchItemsRequest CollectQueries() const;
  Task<> RunCall(pb::SearchItemsRequest request);
  // Passes the outcome of a call to the jobs whose queries it had.
  void DeliverResults(int query_count, Result<pb::SearchItemsReply> result);
  void CompleteFirstJob(Result<pb::SearchItemsReply> result);

  const Dependencies dependencies_;
  Signal step_finished_;
  std::deque<Job> jobs_;
  bool is_running_ = false;
  size_t running_step_count_ = 0;
  std::optional<std::stop_source> call_stop_;  // It is set while a call runs.
  // This halves when a round cancels a call, and grows slowly, so that frequent rounds waste little work.
  Duration call_time_between_rounds_ = kMaxCallTime;
  // This estimates a call's time, divided by the sum of EstimateQueryCost over its queries.
  Seconds time_per_cost_ = kCallTimeInRound / 2;
};

}  // namespace snapknn::node
