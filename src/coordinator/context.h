// What the parts of one coordinator term share.
#pragma once

#include "coordinator/metadata_session.h"
#include "protocol/cluster_config.h"
#include "protocol/tuning.h"
#include "storage/segment_client.h"

namespace snapknn::coordinator {

struct CoordinatorDependencies {
  Runtime& runtime;
  rpc::Rpc& rpc;
  storage::SegmentClient& segment_client;
  metadata::MetadataStore& metadata;
  ClusterConfig config;
  Tuning tuning;
  storage::RevisionFile& revision_file;
};

struct CoordinatorContext : CoordinatorDependencies {
  CoordinatorContext(const CoordinatorDependencies& dependencies, std::string head)
      : CoordinatorDependencies(dependencies),
        session(runtime, metadata, revision_file, state, std::move(head)),
        changed(runtime) {}

  Duration GetTime() const { return runtime.GetMonotonicTime(); }
  bool IsStopped() const { return stop.stop_requested(); }
  const rpc::Topology& GetTopology() const { return *state.topology; }

  // Estimates the size of all shards' checkpoints.
  double EstimateLiveBytes() const {
    const pb::SnapshotRecord& totals = state.head.totals();
    const double vector_bytes = sizeof(float) * config.space.dimension;
    const double list_bytes = sizeof(Neighbor) * std::min<double>(GetListLength(config), totals.item_count());
    return totals.item_count() * (vector_bytes + 17) + totals.user_count() * (vector_bytes + 45) +
           (totals.user_count() - state.head.pending_search_count()) * list_bytes;
  }

  Task<> CommitTransaction(std::function<void(Transaction&)> build) {
    if (IsStopped()) throw Error(ErrorCode::kTryAgain, "the coordinator has changed");
    co_await session.CommitTransaction(std::move(build));
    changed.NotifyAll();
  }

  // Reports the current work in the status.
  void SetPhase(std::string name, std::string reason = {}) {
    phase_seconds[phase] +=
        std::chrono::duration<double>(GetTime() - std::exchange(phase_start, GetTime())).count();
    phase = std::move(name);
    waiting_for = std::move(reason);
  }

  ClusterState state;
  MetadataSession session;
  std::stop_source stop;  // Ends all work of the term.
  Signal changed;         // After a commit, a stop, or anything else that may give the driver work.

  std::string phase = "recover";
  std::string waiting_for;
  Duration phase_start = GetTime();
  std::map<std::string, double> phase_seconds;
};

}  // namespace snapknn::coordinator
