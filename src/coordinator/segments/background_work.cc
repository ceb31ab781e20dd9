#include "coordinator/segments/background_work.h"

#include <algorithm>

#include "base/probe.h"
#include "segments/copy_rule.h"

namespace snapknn::coordinator {

void BackgroundWork::RecordLoadedEpoch() {
  const std::shared_ptr<const rpc::Topology> previous = std::exchange(loaded_topology_, state_.topology);
  const auto has_left = [&](rpc::NodeId node) {
    return previous->GetMember(node).incarnation() != state_.topology->GetMember(node).incarnation();
  };
  if (previous && std::ranges::any_of(previous->GetLiveNodes(), has_left)) CancelWork();
  if (stop_.stop_requested() && !term_.IsStopped()) stop_ = {};
  term_.GetChangeSignal().NotifyAll();
}

void BackgroundWork::CancelWork() {
  if (stop_.request_stop()) term_.GetChangeSignal().NotifyAll();
}

bool BackgroundWork::CanStartWork() const {
  return loaded_topology_ && IsEpochLoaded() && !stop_.stop_requested() &&
         segments::CopyRule(*state_.topology).CanCommit(state_.topology->GetLiveNodes());
}

bool BackgroundWork::HasAllCopies(const pb::StoredSegment& stored) const {
  return segments::CopyRule(*state_.topology).CanCommit(stored);
}

Task<> BackgroundWork::CommitOutputs(std::vector<Output> outputs) {
  const std::stop_token stop = GetStopToken();
  size_t dropped_count = 0;
  for (auto output = outputs.begin(); output != outputs.end();) {
    const auto can_commit = [&] { return !output->replaces_segments || IsEpochLoaded(); };
    co_await term_.GetChangeSignal().WaitUntil(
        [&] { return !is_committing_ && (can_commit() || stop.stop_requested()); });
    if (!can_commit()) throw Error(ErrorCode::kTryAgain, "the epoch has failed");
    const auto add_outputs = [&](Transaction& transaction) {
      for (; output != outputs.end() && can_commit() && !transaction.IsFull(); ++output) {
        if (!std::ranges::all_of(output->segments, std::bind_front(&BackgroundWork::HasAllCopies, this))) {
          CountProbe("output_without_copies_dropped");
          ++dropped_count;
          continue;
        }
        for (const pb::StoredSegment& stored : output->segments) transaction.AdoptSegment(stored);
        output->put_row(transaction);
      }
    };
    is_committing_ = true;
    const std::optional<Error> error = co_await CatchError(term_.CommitTransaction(add_outputs));
    is_committing_ = false;
    term_.GetChangeSignal().NotifyAll();
    if (error) throw Error(*error);
  }
  if (dropped_count > 0)
    throw Error(ErrorCode::kTryAgain, "a node with new segments of {} shards has left", dropped_count);
}

}  // namespace snapknn::coordinator
