#include "node/lookup_service.h"

namespace snapknn::node {
namespace {

// Absent users and short lists are smaller, so only the assembled reply's size is known.
Callback<LookupReply> LimitReplySize(Callback<LookupReply> callback) {
  return [callback = std::move(callback)](Result<LookupReply> result) {
    if (!result.IsOk()) return callback(std::move(result));
    size_t byte_count = 0;
    for (const LookupEntry& entry : result.GetValue().entries)
      byte_count += entry.ids.size() + entry.scores.size();
    if (byte_count <= kMaxLookupReplyBytes) return callback(std::move(result));
    callback(Error(ErrorCode::kInvalid, "the reply for {} USERS has {} bytes, but the limit is {}",
                   result.GetValue().entries.size(), byte_count, kMaxLookupReplyBytes));
  };
}

}  // namespace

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

void LookupService::StartLookup(const LookupRequest& request, Callback<LookupReply>&& callback) {
  if (std::optional<Error> error = ValidateRequest(request)) return callback(*std::move(error));
  if (request.user_ids.size() * request.GetCount(k_) * 2 * sizeof(uint64_t) > kMaxLookupReplyBytes)
    callback = LimitReplySize(std::move(callback));
  const bool is_latest = request.mode == LookupRequest::Mode::kLatest;
  size_t& waiting_count = waiting_counts_[static_cast<size_t>(request.mode)];
  if (waiting_count == 0 &&
      ((!is_latest && IsSnapshotKnown(request)) || link_.IsPublicationCurrent(request.receive_time))) {
    return AnswerRequest(request, std::move(callback));
  }
  ++waiting_count;
  link_.RefreshPublication(
      [this, is_latest, &waiting_count, request, callback = std::move(callback)](bool is_refreshed) mutable {
        --waiting_count;
        if (is_latest && !is_refreshed && !link_.IsPublicationCurrent()) {
          return callback(
              Error(ErrorCode::kTryAgain, "the newest snapshot is unknown: {}", link_.GetLastFailure()));
        }
        AnswerRequest(request, std::move(callback));
      });
}

void LookupService::AnswerRequest(const LookupRequest& request, Callback<LookupReply>&& callback) {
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
