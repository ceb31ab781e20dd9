#include "coordinator/log/load_runs.h"

#include <algorithm>
#include <ranges>

namespace snapknn::coordinator {
namespace {

[[noreturn]] void ThrowSuperseded() {
  throw Error(ErrorCode::kConflict,
              "another run of the same import or restore has superseded this one, which can write no more");
}

[[noreturn]] void ThrowForgotten() {
  throw Error(ErrorCode::kConflict,
              "the cluster keeps only the newest {} runs of import and restore, so it cannot tell whether "
              "another run has superseded this one",
              kRetainedLoadRunCount);
}

bool HaveCommonKey(const pb::LoadRun& run, const google::protobuf::RepeatedField<uint64_t>& keys) {
  return std::ranges::find_first_of(run.keys(), keys) != run.keys().end();
}

// A run in progress is usually among the newest.
auto FindLoadRun(const ClusterState& state, uint64_t run_id) {
  const auto& rows = state.load_runs.rows;
  return std::find_if(rows.rbegin(), rows.rend(), [&](const auto& row) { return row.second.id() == run_id; });
}

}  // namespace

uint64_t CountLoadRuns(const ClusterState& state) {
  return state.load_runs.rows.empty() ? 0 : state.load_runs.rows.rbegin()->first;
}

void StartLoadRun(const ClusterState& state, const pb::AdminRequest::StartLoad& request,
                  Transaction& transaction) {
  const auto& rows = state.load_runs.rows;
  if (FindLoadRun(state, request.run_id()) != rows.rend())
    return RequireCurrentLoadRun(state, request.run_id());
  const uint64_t number = CountLoadRuns(state) + 1;
  if (request.known_run_count() >= number) {
    throw Error(ErrorCode::kInvalid, "known_run_count is {}, but the cluster's load_run_count is {}",
                request.known_run_count(), number - 1);
  }
  if (!rows.empty() && request.known_run_count() + 1 < rows.begin()->first) ThrowForgotten();
  for (auto row = rows.upper_bound(request.known_run_count()); row != rows.end(); ++row) {
    if (HaveCommonKey(row->second, request.keys())) ThrowSuperseded();
  }
  pb::LoadRun run;
  run.set_id(request.run_id());
  *run.mutable_keys() = request.keys();
  transaction.PutRow(state.load_runs, number, std::move(run));
  if (number > kRetainedLoadRunCount)
    transaction.DeleteRows(state.load_runs, 0, number + 1 - kRetainedLoadRunCount);
}

void RequireCurrentLoadRun(const ClusterState& state, uint64_t run_id) {
  const auto run = FindLoadRun(state, run_id);
  if (run == state.load_runs.rows.rend()) ThrowForgotten();
  for (auto later = state.load_runs.rows.rbegin(); later != run; ++later) {
    if (HaveCommonKey(later->second, run->second.keys())) ThrowSuperseded();
  }
}

}  // namespace snapknn::coordinator
