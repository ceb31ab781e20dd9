#include "node/search/search_service.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/hash_slot.h"
#include "protocol/read_setting.h"
#include "protocol/write_request.h"

namespace snapknn::node {

std::optional<Error> SearchService::ValidateRequest(const SearchRequest& request) const {
  if (request.count > kMaxSearchCount)
    return Error(ErrorCode::kInvalid, "COUNT is {}, but must be from 1 to {}", request.count,
                 kMaxSearchCount);
  const size_t excluded_bytes = request.excluded_ids.size();
  if (excluded_bytes % sizeof(uint64_t) != 0)
    return Error(ErrorCode::kInvalid, "EXCLUDE ids has {} bytes, which is not a multiple of 8",
                 excluded_bytes);
  if (excluded_bytes / sizeof(uint64_t) > kMaxSearchExclusions) {
    return Error(ErrorCode::kInvalid, "EXCLUDE has {} IDs, but the limit is {}",
                 excluded_bytes / sizeof(uint64_t), kMaxSearchExclusions);
  }
  if (request.model || request.subject == SearchRequest::Subject::kVector) {
    if (auto error = FindModelError("MODEL", request.model, config_.model)) return error;
  }
  if (request.subject != SearchRequest::Subject::kVector) return std::nullopt;
  const Space space = config_.space;
  if (request.vector.size() != space.dimension * sizeof(float)) {
    return Error(ErrorCode::kInvalid, "VECTOR has {} bytes as float32 values, but dimension {} needs {}",
                 request.vector.size(), space.dimension, space.dimension * sizeof(float));
  }
  if (const char* problem = FindVectorProblem(space, request.vector))
    return Error(ErrorCode::kInvalid, "VECTOR: {}", problem);
  return std::nullopt;
}

std::optional<Error> SearchService::FindRefusal(const SearchRequest& request) const {
  const bool has_id = request.subject != SearchRequest::Subject::kVector;
  return FindReadRefusal(cluster_.GetReadSetting(), has_id ? GetIdSlot(request.subject_id) : 0);
}

// A user's exclusions are unknown until they are read. They count once at their limit, since few users reach
// it.
size_t SearchService::EstimateTransferBytes(const SearchRequest& request) const {
  const size_t bytes_per_node = config_.space.dimension * sizeof(float) + request.excluded_ids.size() +
                                request.filter.size() + request.GetCount(config_.k) * sizeof(Neighbor);
  const bool is_user = request.subject == SearchRequest::Subject::kUser;
  return cluster_.CountLiveNodes() * bytes_per_node +
         (is_user ? config_.exclusion_limit * sizeof(uint64_t) : 0);
}

void SearchService::StartSearch(SearchRequest request, Callback<LookupReply> callback) {
  // After a switch, a request may be meant for the other cluster's model and dimension.
  if (std::optional<Error> error = ValidateRequest(request))
    return callback(FindRefusal(request).value_or(*std::move(error)));
  queue_.push_back({std::move(request), std::move(callback), runtime_.GetMonotonicTime()});
  if (!std::exchange(is_running_, true)) SpawnTask(runtime_, [this] { return RunBatches(); });
}

Task<> SearchService::RunBatches() {
  while (!queue_.empty()) {
    // The searches that have already arrived, on any connection, get to join the batch.
    co_await boost::asio::post(runtime_.GetExecutor(), boost::asio::use_awaitable);
    RefuseOverdueSearches();
    std::vector<QueuedSearch> batch = TakeBatch();
    co_await RemoveUnanswerableSearches(batch);
    if (!batch.empty()) co_await AnswerBatch(std::move(batch));
    runtime_.CancelTimer(refusal_timer_);
  }
  is_running_ = false;
}

void SearchService::RefuseOverdueSearches() {
  while (!queue_.empty() && runtime_.GetMonotonicTime() - queue_.front().arrival_time > kMaxQueueTime) {
    const QueuedSearch search = std::move(queue_.front());
    queue_.pop_front();
    search.callback(Error(ErrorCode::kBusy, "the search has waited over {} ms behind other searches",
                          kMaxQueueTime / 1ms));
  }
  refusal_timer_ = runtime_.StartTimer(kMaxQueueTime / 20, [this] { RefuseOverdueSearches(); });
}

std::vector<SearchService::QueuedSearch> SearchService::TakeBatch() {
  std::vector<QueuedSearch> batch;
  size_t byte_count = 0;
  while (!queue_.empty() && batch.size() < batch_size_limit_ && byte_count <= max_batch_bytes_) {
    QueuedSearch search = std::move(queue_.front());
    queue_.pop_front();
    byte_count += EstimateTransferBytes(search.request);
    batch.push_back(std::move(search));
  }
  return batch;
}

Task<> SearchService::RemoveUnanswerableSearches(std::vector<QueuedSearch>& batch) {
  const auto accepts_known_snapshot = [&](const QueuedSearch& search) {
    return search.request.min_snapshot && cluster_.GetKnownSnapshot() >= search.request.min_snapshot;
  };
  if (std::ranges::all_of(batch, accepts_known_snapshot)) co_return;
  const std::optional<Error> failure = co_await CatchError(cluster_.ObserveNewestSnapshot());
  std::erase_if(batch, [&](const QueuedSearch& search) {
    const std::optional<uint64_t> min_snapshot = search.request.min_snapshot;
    if (min_snapshot ? accepts_known_snapshot(search) : !failure) return false;
    search.callback(min_snapshot
                        ? FindRefusal(search.request)
                              .value_or(Error(ErrorCode::kTryAgain,
                                              "snapshot {} is not known to be published", *min_snapshot))
                        : *failure);
    return true;
  });
}

Task<> SearchService::AnswerBatch(std::vector<QueuedSearch> batch) {
  std::vector<SearchRequest> requests;
  for (QueuedSearch& search : batch) requests.push_back(std::move(search.request));
  const Duration start_time = runtime_.GetMonotonicTime();
  std::vector<LookupReply> replies;
  const std::optional<Error> failure = co_await CatchError(SearchWithRetries(requests, replies));
  // All nodes shrink their batches under overload, so the excess is refused here, before any node works on
  // it.
  const Duration elapsed_time = runtime_.GetMonotonicTime() - start_time;
  if (elapsed_time > kBatchTime) {
    batch_size_limit_ = (batch_size_limit_ + 1) / 2;
  } else if (elapsed_time < kBatchTime / 2 && batch.size() == batch_size_limit_) {
    batch_size_limit_ = std::min(2 * batch_size_limit_, kMaxBatchSize);
  }
  for (size_t index = 0; index < batch.size(); ++index) {
    index < replies.size() ? batch[index].callback(std::move(replies[index]))
                           : batch[index].callback(FindRefusal(requests[index]).value_or(*failure));
  }
}

// Nodes observe a new snapshot or epoch at slightly different times, and refuse a search of any other.
// A retry skips the requests that have `replies`. Those are a prefix, so snapshots follow the order of the
// calls.
Task<> SearchService::SearchWithRetries(std::span<const SearchRequest> requests,
                                        std::vector<LookupReply>& replies) {
  Duration deadline = runtime_.GetMonotonicTime() + config_.failure_timeout;
  for (Duration delay = 1ms;; delay = std::min<Duration>(2 * delay, 100ms)) {
    // Each attempt reads the newest snapshot, which may have been published behind a fence.
    if (IsFenced(cluster_.GetReadSetting())) throw Error(ErrorCode::kTryAgain, "the reads are not ON");
    const size_t previous_reply_count = replies.size();
    const std::optional<Error> failure = co_await CatchError(cluster_.SearchKnownSnapshot(requests, replies));
    if (!failure) co_return;
    if (failure->GetCode() == ErrorCode::kBusy) throw *failure;
    if (replies.size() > previous_reply_count) {
      deadline = runtime_.GetMonotonicTime() + config_.failure_timeout;
      delay = 1ms;
    }
    if (runtime_.GetMonotonicTime() + delay >= deadline)
      throw Error(ErrorCode::kTryAgain, "{}", failure->what());
    co_await SleepFor(runtime_, delay);
  }
}

}  // namespace snapknn::node
