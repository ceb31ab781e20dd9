#include "node/garbage_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace snapknn::node {

GarbageCollector::GarbageCollector(Runtime& runtime, const ClusterConfig& config,
                                   segments::SegmentStore& store)
    : runtime_(runtime),
      store_(store),
      listing_period_(std::clamp<Duration>(config.erase_timeout / 16, 500ms, 1min)),
      retry_delay_(std::min<Duration>(listing_period_, config.failure_timeout)) {}

void GarbageCollector::FillHeartbeat(pb::HeartbeatRequest& request) const {
  constexpr size_t kMaxIdCount = 1024;
  for (const segments::SegmentId id : unreported_ids_ | std::views::take(kMaxIdCount))
    *request.add_stored_ids() = id.ToMessage();
  const Duration now = runtime_.GetMonotonicTime();
  request.mutable_load()->set_collection_delay_ms(
      (now - std::min(listing_start_time_.value_or(now), removal_start_time_.value_or(now))) / 1ms);
}

void GarbageCollector::HandleReply(const pb::HeartbeatRequest& request, const pb::HeartbeatReply& reply) {
  if (reply.term() < term_) return;
  pb::Fence fence;
  fence.set_term(term_ = reply.term());
  store_.ObserveFence(fence);
  for (const pb::SegmentId& id : request.stored_ids())
    unreported_ids_.erase(segments::SegmentId::FromMessage(id));
  for (const pb::SegmentId& id : reply.garbage_ids())
    garbage_ids_.insert(segments::SegmentId::FromMessage(id));
  const Duration now = runtime_.GetMonotonicTime();
  if (!garbage_ids_.empty() && !removal_start_time_) {
    removal_start_time_ = now;
    SpawnTask(runtime_, [this] { return RemoveGarbage(); });
  }
  if (reply.is_excluded() && unreported_ids_.empty() && !listing_start_time_ && now >= next_listing_time_) {
    listing_start_time_ = now;
    SpawnTask(runtime_, [this] { return ListSegments(); });
  }
}

Task<> GarbageCollector::ListSegments() {
  Result<std::vector<segments::SegmentId>> ids = co_await CatchError(store_.ListSegments());
  while (!ids.IsOk()) {
    co_await SleepFor(runtime_, retry_delay_);
    ids = co_await CatchError(store_.ListSegments());
  }
  unreported_ids_ = {ids.GetValue().begin(), ids.GetValue().end()};
  next_listing_time_ = runtime_.GetMonotonicTime() + listing_period_;
  listing_start_time_.reset();
}

Task<> GarbageCollector::RemoveGarbage() {
  for (bool has_failed = false; !garbage_ids_.empty();) {
    std::set<segments::SegmentId> ids = std::exchange(garbage_ids_, {});
    pb::RemoveSegmentsRequest request;
    for (const segments::SegmentId id : ids) *request.add_ids() = id.ToMessage();
    // Garbage is never referenced again, so no inventory of the same term outdates its removal.
    request.mutable_fence()->set_term(term_);
    request.mutable_fence()->set_request_number(UINT64_MAX);
    const std::optional<Error> error = co_await CatchError(store_.RemoveSegments(std::move(request)));
    if (!error) {
      removal_start_time_ = runtime_.GetMonotonicTime();
      continue;
    }
    if (!std::exchange(has_failed, true)) spdlog::warn("cannot remove obsolete segments: {}", error->what());
    garbage_ids_.merge(ids);
    co_await SleepFor(runtime_, retry_delay_);
  }
  removal_start_time_.reset();
}

}  // namespace snapknn::node
