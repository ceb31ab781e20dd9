#include "node/search/search_executor.h"

#include "base/probe.h"
#include "protocol/records.h"

namespace snapknn::node {
namespace {

// Returns the query's time, relative to that of a query with few results and exclusions.
double EstimateQueryCost(const pb::SearchItemsRequest::Query& query) {
  return 1 + (query.limit() +
              static_cast<double>(query.excluded_ids().size() + query.filter().size()) / sizeof(uint64_t)) /
                 128;
}

bool IsSameView(const pb::SearchView& left, const pb::SearchView& right) {
  return left.epoch() == right.epoch() && left.round() == right.round();
}

}  // namespace

Task<pb::SearchItemsReply> SearchExecutor::SearchItems(pb::SearchItemsRequest request) {
  if (request.queries().empty()) co_return pb::SearchItemsReply();
  Runtime& runtime = dependencies_.runtime;
  co_return co_await AwaitCallback<pb::SearchItemsReply>(
      runtime, [&](Callback<pb::SearchItemsReply> callback) {
        jobs_.push_back({std::move(request), runtime.GetMonotonicTime(), std::move(callback)});
        if (!std::exchange(is_running_, true)) SpawnTask(runtime, [this] { return RunJobs(); });
      });
}

void SearchExecutor::ScheduleCallStop() {
  if (call_stop_)
    dependencies_.runtime.StartTimer(kMaxStepDelay, [stop = *call_stop_]() mutable { stop.request_stop(); });
}

Task<> SearchExecutor::RunJobs() {
  for (; !jobs_.empty(); RefuseOverdueJobs()) {
    pb::SearchItemsRequest request = CollectQueries();
    if (request.queries().empty()) {
      co_await step_finished_.Wait(kMaxQueueTime / 10);
    } else {
      co_await RunCall(std::move(request));
    }
  }
  is_running_ = false;
}

void SearchExecutor::RefuseOverdueJobs() {
  const Duration now = dependencies_.runtime.GetMonotonicTime();
  for (Job& job : std::exchange(jobs_, {})) {
    if (now - job.arrival_time <= (job.reply.neighbors().empty() ? kMaxQueueTime : kMaxRequestTime)) {
      jobs_.push_back(std::move(job));
    } else {
      job.callback(Error(ErrorCode::kBusy, "a snapshot or other searches have kept a node busy for {} ms",
                         kMaxQueueTime / 1ms));
    }
  }
}

pb::SearchItemsRequest SearchExecutor::CollectQueries() const {
  pb::SearchItemsRequest request;
  if (running_step_count_ > 0) return request;
  const bool is_in_round = dependencies_.has_open_round();
  double remaining_cost = (is_in_round ? kCallTimeInRound : call_time_between_rounds_) / time_per_cost_;
  *request.mutable_view() = jobs_.front().request.view();
  for (const Job& job : jobs_) {
    if (!IsSameView(job.request.view(), request.view())) break;
    for (int index = job.reply.neighbors_size(); index < job.request.queries_size(); ++index) {
      remaining_cost -= EstimateQueryCost(job.request.queries(index));
      // A query that is too slow by itself runs only between rounds.
      if (remaining_cost < 0 && (is_in_round || !request.queries().empty())) return request;
      *request.add_queries() = job.request.queries(index);
    }
  }
  return request;
}

Task<> SearchExecutor::RunCall(pb::SearchItemsRequest request) {
  const int query_count = request.queries_size();
  double cost = 0;
  for (const pb::SearchItemsRequest::Query& query : request.queries()) cost += EstimateQueryCost(query);
  const Duration start_time = dependencies_.runtime.GetMonotonicTime();
  const bool is_in_round = dependencies_.has_open_round();
  const std::stop_token stop = call_stop_.emplace().get_token();
  Result<pb::SearchItemsReply> result =
      co_await CatchError(dependencies_.search_items(std::move(request), stop));
  call_stop_.reset();
  const Duration elapsed_time = dependencies_.runtime.GetMonotonicTime() - start_time;
  if (stop.stop_requested()) {
    // The queries stay queued, and run again in smaller calls.
    CountProbe("cancelled_search_call");
    if (is_in_round) {
      time_per_cost_ *= 2;
    } else {
      call_time_between_rounds_ = std::max(call_time_between_rounds_ / 2, kCallTimeInRound);
    }
    co_return;
  }
  if (result.IsOk()) {
    time_per_cost_ = std::max<Seconds>(elapsed_time / cost, 10us);
    call_time_between_rounds_ = std::min(call_time_between_rounds_ + elapsed_time / 4, kMaxCallTime);
  }
  DeliverResults(query_count, std::move(result));
}

void SearchExecutor::DeliverResults(int query_count, Result<pb::SearchItemsReply> result) {
  for (int index = 0; index < query_count;) {
    Job& job = jobs_.front();
    if (!result.IsOk()) {
      index += job.request.queries_size() - job.reply.neighbors_size();
      CompleteFirstJob(result.GetError());
      continue;
    }
    job.reply.add_neighbors(std::move(*result.GetValue().mutable_neighbors(index++)));
    if (job.reply.neighbors_size() == job.request.queries_size()) CompleteFirstJob(std::move(job.reply));
  }
}

void SearchExecutor::CompleteFirstJob(Result<pb::SearchItemsReply> result) {
  const Callback<pb::SearchItemsReply> callback = std::move(jobs_.front().callback);
  jobs_.pop_front();
  callback(std::move(result));
}

}  // namespace snapknn::node
