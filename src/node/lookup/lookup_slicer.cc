#include "node/lookup/lookup_slicer.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <span>

namespace snapknn::node {
namespace {

LookupRequest CreateSlice(const LookupRequest& request, size_t slice_index) {
  const std::span rest = std::span(request.user_ids).subspan(slice_index * kMaxSmallLookupUsers);
  const std::span user_ids = rest.first(std::min(rest.size(), kMaxSmallLookupUsers));
  return {.mode = request.mode,
          .snapshot = request.snapshot,
          .count = request.count,
          .with_scores = request.with_scores,
          .user_ids = {user_ids.begin(), user_ids.end()}};
}

}  // namespace

void LookupSlicer::StartLookup(LookupRequest request, Callback<LookupReply> callback) {
  queue_.push_back({std::move(request), std::move(callback)});
  if (running_count_ == kMaxRunningLookups) return;
  ++running_count_;
  SpawnTask(runtime_, [this] { return RunQueuedLookups(); });
}

Task<> LookupSlicer::RunQueuedLookups() {
  while (!queue_.empty()) {
    const QueuedLookup lookup = std::move(queue_.front());
    queue_.pop_front();
    Result<LookupReply> result = co_await CatchError(ReadSlices(lookup.request));
    // Only a caller that named the snapshot can be told that it is gone.
    if (!result.IsOk() && result.GetError().GetCode() == ErrorCode::kGone &&
        lookup.request.mode != LookupRequest::Mode::kExactSnapshot) {
      result = Error(ErrorCode::kTryAgain, "{}", result.GetError().what());
    }
    lookup.callback(std::move(result));
  }
  --running_count_;
}

Task<LookupReply> LookupSlicer::ReadSlices(const LookupRequest& request) {
  std::vector<LookupEntry> entries(request.user_ids.size());
  size_t byte_count = 0;
  const auto store_entries = [&](size_t slice_index, LookupReply& slice_reply) {
    for (const LookupEntry& entry : slice_reply.entries) byte_count += entry.ids.size() + entry.scores.size();
    if (byte_count > kMaxLookupReplyBytes) {
      throw Error(ErrorCode::kInvalid, "the reply for {} USERS has at least {} bytes, but the limit is {}",
                  entries.size(), byte_count, kMaxLookupReplyBytes);
    }
    std::ranges::move(slice_reply.entries, &entries[slice_index * kMaxSmallLookupUsers]);
  };

  // The first slice chooses the snapshot, and the others read exactly that one.
  LookupReply reply = co_await ReadSlice(CreateSlice(request, 0));
  store_entries(0, reply);
  const auto read_later_slice = [&](size_t later_index) -> Task<> {
    LookupRequest slice = CreateSlice(request, 1 + later_index);
    slice.mode = LookupRequest::Mode::kExactSnapshot;
    slice.snapshot = reply.snapshot;
    LookupReply slice_reply = co_await ReadSlice(std::move(slice));
    store_entries(1 + later_index, slice_reply);
  };
  const size_t later_count = (entries.size() - 1) / kMaxSmallLookupUsers;
  co_await RunConcurrently(runtime_, later_count, read_later_slice, kMaxRunningSlicesPerLookup);
  reply.entries = std::move(entries);
  co_return reply;
}

Task<LookupReply> LookupSlicer::ReadSlice(LookupRequest slice) {
  // A slice of local users completes inside its call, so the event loop needs a turn between slices.
  co_await boost::asio::post(runtime_.GetExecutor(), boost::asio::use_awaitable);
  co_return co_await AwaitCallback<LookupReply>(
      runtime_, [&](Callback<LookupReply> callback) { start_slice_(slice, std::move(callback)); });
}

}  // namespace snapknn::node
