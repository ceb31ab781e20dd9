#include "node/lookup/lookup_service.h"

#include "base/hash_slot.h"
#include "protocol/read_setting.h"

namespace snapknn::node {

LookupService::LookupService(Runtime& runtime, const ClusterConfig& config, engine::Engine& engine,
                             CoordinatorLink& link, metadata::MetadataStore& metadata, ListFetcher& fetcher)
    : k_(config.k),
      engine_(engine),
      link_(link),
      fetcher_(fetcher),
      confirmer_(runtime, config, engine, link, metadata),
      slicer_(runtime, std::bind_front(&LookupService::StartSmallLookup, this)),
      refresh_scheduler_(runtime) {}

std::optional<Error> LookupService::ValidateRequest(const LookupRequest& request) const {
  if (request.count > k_)
    return Error(ErrorCode::kInvalid, "COUNT is {}, but must be from 1 to k = {}", request.count, k_);
  if (request.user_ids.size() > kMaxLookupUsers) {
    return Error(ErrorCode::kInvalid, "USERS has {} IDs, but the limit is {}", request.user_ids.size(),
                 kMaxLookupUsers);
  }
  return std::nullopt;
}

bool LookupService::IsSnapshotKnown(const LookupRequest& request) const {
  const auto& snapshots = engine_.GetPublication().snapshots();
  return !snapshots.empty() && snapshots.rbegin()->snapshot() >= request.snapshot;
}

bool LookupService::StartLookup(const LookupRequest& request, Callback<LookupReply>&& callback) {
  if (std::optional<Error> error = ValidateRequest(request)) {
    callback(*std::move(error));
    return true;
  }
  if (!request.IsLarge()) return StartSmallLookup(request, std::move(callback));
  slicer_.StartLookup(request, std::move(callback));
  return false;
}

bool LookupService::StartSmallLookup(const LookupRequest& request, Callback<LookupReply>&& callback) {
  const bool is_latest = request.mode == LookupRequest::Mode::kLatest;
  WaitQueue& queue = queues_[static_cast<size_t>(request.mode)];
  const bool is_answerable =
      (!is_latest && IsSnapshotKnown(request)) || link_.IsPublicationCurrent(request.receive_time);
  if (is_answerable && queue.unanswered_count == 0) {
    AnswerRequest(request, std::move(callback));
    return true;
  }
  ++queue.unanswered_count;
  auto release = [this, &queue,
                  &lookup = queue.lookups.emplace_back(request, std::move(callback))](bool is_refreshed) {
    lookup.is_refreshed = is_refreshed;
    ReleaseLookups(queue);
  };
  // If an answerable lookup asked the coordinator too, the queue would never empty under a steady load
  // (journal/fixes/lookups/lease-convoy.md).
  if (is_answerable) {
    release(true);
  } else {
    is_latest ? confirmer_.ConfirmSnapshot(release) : link_.RefreshPublication(release);
  }
  return false;
}

void LookupService::ReleaseLookups(WaitQueue& queue) {
  while (!queue.lookups.empty() && queue.lookups.front().is_refreshed) {
    WaitingLookup lookup = std::move(queue.lookups.front());
    queue.lookups.pop_front();
    refresh_scheduler_.RunWork([this, &queue, lookup = std::move(lookup)]() mutable {
      --queue.unanswered_count;
      ResumeLookup(lookup.request, lookup.is_refreshed == true, std::move(lookup.callback));
    });
  }
}

void LookupService::ResumeLookup(const LookupRequest& request, bool is_refreshed,
                                 Callback<LookupReply>&& callback) {
  if (request.mode == LookupRequest::Mode::kLatest && !is_refreshed && !link_.IsPublicationCurrent())
    return callback(
        Error(ErrorCode::kTryAgain, "the newest snapshot is unknown: {}", link_.GetLastFailure()));
  AnswerRequest(request, std::move(callback));
}

void LookupService::AnswerRequest(const LookupRequest& request, Callback<LookupReply>&& callback) {
  if (const pb::ReadSetting& reads = engine_.GetPublication().reads();
      IsFenced(reads) && request.mode != LookupRequest::Mode::kExactSnapshot &&
      !request.ignores_read_setting) {
    return callback(
        FindReadRefusal(reads, request.user_ids.empty() ? 0 : GetIdSlot(request.user_ids[0])).value());
  }
  if (!IsSnapshotKnown(request)) {
    return callback(
        Error(ErrorCode::kTryAgain, "snapshot {} is not known to be published", request.snapshot));
  }
  const auto& snapshots = engine_.GetPublication().snapshots();
  if (request.mode != LookupRequest::Mode::kExactSnapshot) {
    return fetcher_.FetchLists(request, *snapshots.rbegin(), std::move(callback));
  }
  const auto snapshot = std::ranges::find(snapshots, request.snapshot, &pb::ReadableSnapshot::snapshot);
  if (snapshot == snapshots.end()) {
    return callback(Error(ErrorCode::kGone,
                          "snapshot {} is no longer retained; the oldest readable one is {}",
                          request.snapshot, snapshots[0].snapshot()));
  }
  fetcher_.FetchLists(request, *snapshot, std::move(callback));
}

}  // namespace snapknn::node
