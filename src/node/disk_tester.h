// Times a small durable write and a read on the node's disk about once per second, for its heartbeats.
#pragma once

#include "base/async.h"
#include "node/data_directory.h"
#include "protocol/peer.pb.h"

namespace snapknn::node {

class DiskTester {
 public:
  DiskTester(Runtime& runtime, DataDirectory& directory) : runtime_(runtime), directory_(directory) {}

  // Never returns. A test queues for the storage pool, as every other file access does.
  Task<> RunTests();

  // Returns the last result, or the age of the running test if that is longer.
  pb::DiskTest GetResult() const;

  // Returns the result of `call`. Throws Error(kTryAgain) and leaves it running once both it and a test have
  // lasted `timeout`, because no access to a hung disk can be cancelled.
  template <typename T>
  Task<T> RunUnlessDiskHangs(Task<T> call, Duration timeout);

 private:
  Runtime& runtime_;
  DataDirectory& directory_;
  std::optional<Duration> start_time_;  // Set while a test runs.
  pb::DiskTest last_result_;
};

template <typename T>
Task<T> DiskTester::RunUnlessDiskHangs(Task<T> call, Duration timeout) {
  struct State {
    Task<T> call;
    Signal completed;
    std::optional<Result<T>> result;
  };
  const auto state = std::make_shared<State>(State{std::move(call), Signal(runtime_), std::nullopt});
  SpawnTask(runtime_, [state]() -> Task<> {
    state->result.emplace(co_await CatchError(std::move(state->call)));
    state->completed.NotifyAll();
  });
  const auto has_result = [&] { return state->result.has_value(); };
  for (Duration delay = timeout; !co_await state->completed.WaitUntil(has_result, delay);
       delay = timeout / 4) {
    if (start_time_ && runtime_.GetMonotonicTime() - *start_time_ > timeout) {
      throw Error(ErrorCode::kTryAgain, "the disk of this node has not answered for {} ms: use another node",
                  (runtime_.GetMonotonicTime() - *start_time_) / 1ms);
    }
  }
  co_return std::move(state->result->GetValue());
}

}  // namespace snapknn::node
