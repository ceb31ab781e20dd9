#include "coordinator/retention.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace snapknn::coordinator {
namespace {

constexpr Duration kExportLifetime = 10min;
constexpr size_t kMaxRowsPerTransaction = 64;
// What a checkpoint costs beyond its bytes, in syncs and metadata.
constexpr double kCheckpointOverheadBytes = 256 << 10;
// A recovery reads a delta of a few bytes in about the time of this many bytes of a checkpoint.
constexpr double kDeltaOverheadBytes = 64 << 10;
// Bounds the metadata of large shards: every round adds about one delta per node.
constexpr double kMaxDeltaCount = 1 << 20;

}  // namespace

const pb::Checkpoint* Retention::FindCheckpoint(uint32_t shard, uint64_t round) const {
  const auto& rows = context_.state.checkpoints.rows;
  const auto next = rows.upper_bound(GetCheckpointKey(shard, round));
  return next != rows.begin() && std::prev(next)->second.shard() == shard ? &std::prev(next)->second
                                                                          : nullptr;
}

uint64_t Retention::GetCheckpointRound(uint32_t shard, uint64_t round) const {
  const pb::Checkpoint* checkpoint = FindCheckpoint(shard, round);
  return checkpoint == nullptr ? 0 : checkpoint->round();
}

void Retention::InheritExports() {
  const pb::Head& head = context_.state.head;
  if (head.has_export_round()) export_deadlines_[head.export_round()] = context_.GetTime() + kExportLifetime;
}

Task<pb::Chain> Retention::GetChain(pb::ChainRequest request) {
  if (!request.has_snapshot()) co_return BuildChain(request);
  pb::Chain chain;
  // In a transaction, so that no trim is in flight and the next coordinator knows of the export.
  co_await context_.CommitTransaction([&](Transaction& transaction) {
    chain = BuildChain(request);
    export_deadlines_[chain.last_round()] = context_.GetTime() + kExportLifetime;
    transaction.head.set_export_round(export_deadlines_.begin()->first);
  });
  co_return chain;
}

pb::Chain Retention::BuildChain(const pb::ChainRequest& request) const {
  const ClusterState& state = context_.state;
  if (request.shard() >= context_.GetTopology().GetShardCount()) {
    throw Error(ErrorCode::kInvalid, "SHARD is {}, but there are {} shards", request.shard(),
                context_.GetTopology().GetShardCount());
  }
  pb::Chain chain;
  chain.set_last_round(state.head.round().number());
  uint64_t oldest_round = state.GetPublication().snapshots(0).round().number();
  if (request.has_snapshot()) {
    if (request.snapshot() > state.head.published_snapshot()) {
      throw Error(ErrorCode::kTryAgain, "snapshot {} is not published", request.snapshot());
    }
    const auto row = state.snapshots.rows.find(request.snapshot());
    if (row == state.snapshots.rows.end() || row->second.round().number() < state.head.retained_round()) {
      throw Error(ErrorCode::kGone, "snapshot {} is no longer retained", request.snapshot());
    }
    oldest_round = row->second.round().number();
    chain.set_last_round(oldest_round);
  }

  const auto add_link = [&](uint64_t round, const pb::Segment& segment) {
    pb::Chain::Link* link = chain.add_links();
    link->set_round(round);
    *link->mutable_location() = state.segments.LocateSegment(segment);
  };
  if (const pb::Checkpoint* checkpoint = FindCheckpoint(request.shard(), oldest_round)) {
    for (const pb::Segment& segment : checkpoint->segments()) add_link(checkpoint->round(), segment);
  }
  const auto end = state.rounds.rows.upper_bound(chain.last_round());
  for (auto row = state.rounds.rows.upper_bound(GetCheckpointRound(request.shard(), oldest_round));
       row != end; ++row) {
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      if (std::ranges::binary_search(deltas.shards(), request.shard()))
        add_link(row->first, deltas.segment());
    }
  }
  return chain;
}

std::vector<uint32_t> Retention::ChooseCheckpoints(double garbage_bytes) {
  const ClusterState& state = context_.state;
  const double shard_count = context_.GetTopology().GetShardCount();
  const double shard_bytes = context_.EstimateLiveBytes() / shard_count + kCheckpointOverheadBytes;
  const double max_age =
      std::max<double>(context_.tuning.max_checkpoint_age,
                       std::min(context_.EstimateLiveBytes() / shard_count / kDeltaOverheadBytes,
                                kMaxDeltaCount / context_.GetTopology().GetLiveNodes().size()));
  checkpoint_credit_ += std::max(garbage_bytes / shard_bytes, shard_count / max_age);
  checkpoint_credit_ = std::min(checkpoint_credit_, shard_count);
  if (is_storing_) return {};

  // The shards that keep the oldest deltas alive go first.
  const size_t limit = std::min<size_t>(kMaxRowsPerTransaction, checkpoint_credit_);
  std::vector<uint32_t> shards;
  for (auto row = state.rounds.rows.begin(); row != state.rounds.rows.end() && shards.size() < limit; ++row) {
    for (const pb::RoundRecord::Deltas& deltas : row->second.deltas()) {
      for (const uint32_t shard : deltas.shards()) {
        const uint64_t last_round = GetCheckpointRound(shard, state.head.round().number());
        const bool is_useful = last_round < row->first && last_round <= state.head.retained_round();
        if (is_useful && shards.size() < limit && std::ranges::count(shards, shard) == 0)
          shards.push_back(shard);
      }
    }
  }
  checkpoint_credit_ -= static_cast<double>(shards.size());
  return shards;
}

Task<> Retention::StoreCheckpoints(std::vector<uint32_t> shards) {
  is_storing_ = true;
  std::map<uint32_t, pb::Checkpoint> checkpoints;
  std::vector<std::string> addresses;
  for (const uint32_t shard : shards) {
    checkpoints[shard].set_shard(shard);
    checkpoints[shard].set_round(context_.state.head.round().number());
    const std::string& address = context_.GetTopology().GetAddress(context_.GetTopology().GetPrimary(shard));
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  pb::StepRequest request;
  request.mutable_store_checkpoints();
  steps_.AddHeader(request);
  const rpc::CallOptions options{.stop = steps_.GetStopToken()};

  std::vector<pb::StepReply> replies(addresses.size());
  std::optional<Error> error =
      co_await CatchError(RunConcurrently(context_.runtime, addresses.size(), [&](size_t index) -> Task<> {
        replies[index] = co_await context_.rpc.Call<pb::StepReply>(addresses[index], rpc::Method::kRunStep,
                                                                   request, options);
      }));
  if (!error) {
    error = co_await CatchError(context_.CommitTransaction([&](Transaction& transaction) {
      for (const pb::StepReply& reply : replies) {
        for (const pb::StepReply::Deltas& deltas : reply.deltas()) {
          *checkpoints.at(deltas.shards(0)).add_segments() = transaction.AdoptSegment(deltas.stored());
        }
      }
      for (const auto& [shard, checkpoint] : checkpoints) {
        transaction.PutRow(context_.state.checkpoints, GetCheckpointKey(shard, checkpoint.round()),
                           checkpoint);
      }
    }));
  }
  if (error) spdlog::warn("abandoned {} checkpoints: {}", shards.size(), error->what());
  CountProbe(error ? "checkpoint_abandoned" : "checkpoint");
  is_storing_ = false;
}

void Retention::TrimChains(Transaction& transaction) {
  ClusterState& state = context_.state;
  std::erase_if(export_deadlines_, [&](const auto& entry) { return entry.second < context_.GetTime(); });
  uint64_t retained_round = state.GetPublication().snapshots(0).round().number();
  transaction.head.clear_export_round();
  if (!export_deadlines_.empty()) {
    transaction.head.set_export_round(export_deadlines_.begin()->first);
    retained_round = std::min(retained_round, export_deadlines_.begin()->first);
  }
  retained_round = std::max(retained_round, state.head.retained_round());
  transaction.head.set_retained_round(retained_round);

  uint64_t obsolete_end = 0;
  for (const auto& [round, record] : state.rounds.rows) {
    const auto is_obsolete = [&](const pb::RoundRecord::Deltas& deltas) {
      return std::ranges::all_of(deltas.shards(), [&](uint32_t shard) {
        return GetCheckpointRound(shard, retained_round) >= round;
      });
    };
    if (!std::ranges::all_of(record.deltas(), is_obsolete)) break;
    obsolete_end = round + 1;
  }
  transaction.DeleteRows(state.rounds, 0, obsolete_end);

  const pb::Checkpoint* previous = nullptr;
  for (const auto& [key, checkpoint] : state.checkpoints.rows) {
    if (transaction.GetOperationCount() >= kMaxRowsPerTransaction) break;
    if (previous != nullptr && previous->shard() == checkpoint.shard() &&
        checkpoint.round() <= retained_round) {
      transaction.DeleteRows(state.checkpoints, GetCheckpointKey(previous->shard(), previous->round()), key);
    }
    previous = &checkpoint;
  }
}

}  // namespace snapknn::coordinator
