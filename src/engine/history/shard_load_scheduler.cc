#include "engine/history/shard_load_scheduler.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "engine/shard/size_estimates.h"

namespace snapknn::engine {
namespace {

// A load holds the batch that it reads, the batch that it applies, and the decoded form of the latter.
constexpr size_t kBatchesPerLoad = 3;
// Loads also wait for the network and the disks, so a node with few threads runs this many.
constexpr size_t kMinLoadCount = 4;
// An epoch may wait for a copy whose last manifest took at most this long in the background.
constexpr Duration kMaxCatchUpDuration = 500ms;
// A load whose segments were replaced this often is slower than the compactions, which an epoch holds back.
constexpr int kMaxReplacementCount = 2;

// Returns how many loads fit into the buffers and `thread_count`. A batch has at least one delta.
size_t GetConcurrency(const Tuning& tuning, size_t thread_count) {
  return std::clamp<size_t>(tuning.load_buffer_bytes / (kBatchesPerLoad * tuning.delta_bytes), 1,
                            std::max(thread_count, kMinLoadCount));
}

}  // namespace

ShardLoadScheduler::ShardLoadScheduler(Runtime& runtime, segments::SegmentClient& segments,
                                       ManifestFetcher fetch_manifest, row_store::RowCache& row_cache,
                                       const ClusterConfig& config, const Tuning& tuning)
    : runtime_(runtime),
      segments_(segments),
      fetch_manifest_(std::move(fetch_manifest)),
      row_cache_(row_cache),
      config_(config),
      tuning_(tuning),
      changed_(runtime) {}

void ShardLoadScheduler::DiscardShard(Shard shard) {
  if (!shard.users && !shard.HasPrimaryState()) return;
  runtime_.StartJob(
      Pool::kBackground, [shard = std::make_shared<Shard>(std::move(shard))] { *shard = {}; }, [] {});
}

void ShardLoadScheduler::RestartLoad(Load& load) {
  DiscardShard(std::exchange(load.shard, {load.index}));
  if (load.parts.has_users) {
    load.shard.CreateUsers(row_cache_, config_, 0);
    load.shard.users->SetIsPrimary(load.parts.has_primary_state);
    // The rounds that wrote the deltas had at least this budget.
    load.shard.users->SetEntryBudget(GetMinListBudgets(config_).entry_budget);
  }
  if (load.parts.has_primary_state) load.shard.CreatePrimaryState(row_cache_, config_);
  load.manifest.reset();
  load.is_loaded = load.has_reverse_table = false;
}

std::shared_ptr<ShardLoadScheduler::Load> ShardLoadScheduler::FindOrAddLoad(uint32_t shard,
                                                                            ShardParts parts) {
  std::shared_ptr<Load>& load = loads_[shard];
  if (!load) RestartLoad(*(load = std::make_shared<Load>(Load{shard, parts})));
  SNAPKNN_CHECK(load->parts.Includes(parts));
  return load;
}

void ShardLoadScheduler::RetainLoads(const MissingParts& parts) {
  std::erase_if(loads_, [&](const auto& entry) {
    Load& load = *entry.second;
    if (parts.contains(load.index) && load.parts.Includes(parts.at(load.index))) return false;
    CountProbe("shard_load_discarded");
    load.background_stop.request_stop();
    if (!load.is_running) DiscardShard(std::move(load.shard));
    return true;
  });
  changed_.NotifyAll();
}

Task<> ShardLoadScheduler::RunLoadJob(Load& load, const ShardLoader& loader, std::function<void()> job) {
  const std::optional<Error> error = co_await CatchError(RunJob(runtime_, loader.pool, std::move(job)));
  if (!error) co_return;
  RestartLoad(load);
  throw Error(*error);
}

Task<> ShardLoadScheduler::ApplyManifest(Load& load, ShardLoader loader) {
  loader.read_byte_count = &read_byte_count_;
  if (!load.manifest || load.manifest->entries().empty()) {
    pb::ManifestRequest request;
    request.set_shard(load.index);
    if (load.manifest) request.set_after_round(load.manifest->last_round());
    Result<pb::RecoveryManifest> reply = co_await CatchError(fetch_manifest_(request, loader.stop));
    if (!reply.IsOk() && reply.GetError().GetCode() == ErrorCode::kGone) {
      CountProbe("shard_load_overtaken");
      co_return RestartLoad(load);
    }
    // With this code, a busy coordinator does not count against this node.
    if (!reply.IsOk())
      throw Error(ErrorCode::kBusy, "no manifest of shard {}: {}", load.index, reply.GetError().what());
    load.manifest = std::move(reply.GetValue());
    if (!request.has_after_round() && !load.manifest->entries().empty()) {
      const std::string id = load.manifest->entries(0).location().segment().id().SerializeAsString();
      const std::string previous_id = std::exchange(load.first_segment_id, id);
      load.replacement_count += !previous_id.empty() && previous_id != id;
    }
    // A snapshot may have been published without a delta of this shard.
    co_await RunLoadJob(load, loader, [&] {
      if (request.after_round() <= load.manifest->published_round()) load.shard.MarkPublished();
      load.shard.ReclaimVersions(load.manifest->oldest_round());
    });
  }
  loader.oldest_round = load.manifest->oldest_round();
  loader.published_round = load.manifest->published_round();
  int applied_count = 0;
  const std::optional<Error> error =
      co_await CatchError(loader.LoadShard(*load.manifest, load.shard, &applied_count));
  load.manifest->mutable_entries()->DeleteSubrange(0, applied_count);
  if (!error) co_return;
  // The segments may have been deleted, or the copy may have lost rows.
  if (!loader.stop.stop_requested() || error->GetCode() == ErrorCode::kStorage) RestartLoad(load);
  throw Error(*error);
}

Task<> ShardLoadScheduler::BuildReverseTable(Load& load, const ShardLoader& loader) {
  if (!load.parts.Includes({true, true}) || std::exchange(load.has_reverse_table, true)) co_return;
  ParallelRunner serial_runner;
  ParallelRunner& runner = loader.pool == Pool::kCompute ? runtime_.GetParallelRunner() : serial_runner;
  co_await RunLoadJob(load, loader, [&] { load.shard.users->BuildReverseTable(runner); });
}

Task<> ShardLoadScheduler::FinishLoad(Load& load, uint64_t round, const ShardLoader& loader) {
  if (load.manifest) CountProbe(load.is_loaded ? "loaded_shard_switched_in" : "shard_load_resumed");
  load.background_stop.request_stop();
  changed_.NotifyAll();
  co_await changed_.WaitUntil([&] { return !load.is_running; });
  if (round == 0) co_return co_await BuildReverseTable(load, loader);
  while (!load.HasReachedRound(round)) co_await ApplyManifest(load, loader);
  if (load.manifest->last_round() != round)
    throw Error(ErrorCode::kTryAgain, "round {} was committed during the load", load.manifest->last_round());
  co_await BuildReverseTable(load, loader);
  CountProbe("shard_loaded");
}

Task<> ShardLoadScheduler::LoadInForeground(const MissingParts& parts, uint64_t round, std::stop_token stop,
                                            std::function<void(Shard)> install) {
  std::vector<std::shared_ptr<Load>> loads;
  for (const auto& [shard, shard_parts] : parts) loads.push_back(FindOrAddLoad(shard, shard_parts));
  if (loads.empty()) co_return;
  const size_t thread_count = runtime_.GetParallelRunner().GetThreadCount();
  const size_t concurrency = std::min(loads.size(), GetConcurrency(tuning_, thread_count));
  const ShardLoader loader{.runtime = runtime_,
                           .client = segments_,
                           .stop = stop,
                           .batch_bytes = std::min(tuning_.load_buffer_bytes / kBatchesPerLoad / concurrency,
                                                   tuning_.delta_bytes * (thread_count / concurrency + 1))};
  std::optional<Error> failure;
  const auto finish_load = [&](size_t index) -> Task<> {
    Load& load = *loads[index];
    if (auto error = co_await CatchError(FinishLoad(load, round, loader))) {
      failure = std::move(error);
      co_return;
    }
    loads_.erase(load.index);
    install(std::move(load.shard));
  };
  co_await RunConcurrently(runtime_, loads.size(), finish_load, concurrency);
  if (failure) throw Error(*failure);
}

void ShardLoadScheduler::LoadInBackground(uint32_t shard, ShardParts parts) {
  const std::shared_ptr<Load> load = FindOrAddLoad(shard, parts);
  if (std::exchange(load->is_running, true)) return;
  load->background_stop = {};
  SpawnTask(runtime_, [this, load] { return RunBackgroundLoad(load); });
}

bool ShardLoadScheduler::HasLoaded(uint32_t shard, ShardParts parts) const {
  return IsLoading(shard, parts) && loads_.at(shard)->is_loaded;
}

MissingParts ShardLoadScheduler::ListCurrentStandbys() const {
  MissingParts parts;
  for (const auto& [shard, load] : loads_) {
    if (!load->parts.has_users && !load->is_in_pass && load->HasReachedRound(committed_round_))
      parts[shard] = load->parts;
  }
  return parts;
}

void ShardLoadScheduler::FollowRound(uint64_t round) {
  committed_round_ = round;
  changed_.NotifyAll();
}

Task<> ShardLoadScheduler::RunBackgroundLoad(std::shared_ptr<Load> load) {
  const std::stop_token stop = load->background_stop.get_token();
  const ShardLoader loader{.runtime = runtime_,
                           .client = segments_,
                           .stop = stop,
                           .batch_bytes = tuning_.delta_bytes,
                           .pool = Pool::kBackground,
                           .priority = segments::Priority::kBackground};
  const size_t max_bulk_load_count =
      GetConcurrency(tuning_, runtime_.GetParallelRunner().GetThreadCount() / 2);
  const auto run_pass = [&]() -> Task<> {
    co_await ApplyManifest(*load, loader);
    if (load->manifest && !stop.stop_requested()) co_await BuildReverseTable(*load, loader);
  };
  for (Duration previous_duration = Duration::max();;) {
    co_await changed_.WaitUntil([&] {
      if (stop.stop_requested()) return true;
      return load->manifest ? !load->HasReachedRound(committed_round_)
                            : bulk_load_count_ < max_bulk_load_count;
    });
    if (stop.stop_requested()) break;
    const bool is_bulk_load = !load->manifest;
    if (!is_bulk_load) CountProbe("shard_load_caught_up");
    const Duration start_time = runtime_.GetMonotonicTime();
    bulk_load_count_ += is_bulk_load;
    load->is_in_pass = true;
    const std::optional<Error> error = co_await CatchError(run_pass());
    load->is_in_pass = false;
    bulk_load_count_ -= is_bulk_load;
    if (is_bulk_load) changed_.NotifyAll();
    if (error && !stop.stop_requested()) {
      CountProbe("background_shard_load_failed");
      spdlog::warn("cannot load shard {} yet: {}", load->index, error->what());
      co_await SleepFor(runtime_, config_.failure_timeout / 3, stop);
    }
    if (error || !load->manifest) {
      previous_duration = Duration::max();
      continue;
    }
    // If the passes no longer get shorter, the rounds outrun the background threads, and waiting is futile.
    const Duration duration = runtime_.GetMonotonicTime() - start_time;
    load->is_loaded = load->HasReachedRound(committed_round_) || duration <= kMaxCatchUpDuration ||
                      duration >= previous_duration;
    previous_duration = duration;
  }
  load->is_running = false;
  const auto found = loads_.find(load->index);
  if (found == loads_.end() || found->second != load) DiscardShard(std::move(load->shard));
  changed_.NotifyAll();
}

std::vector<uint32_t> ShardLoadScheduler::ListLoadedShards() const {
  std::vector<uint32_t> shards;
  for (const auto& [shard, load] : loads_) {
    if (load->parts.has_users && (load->is_loaded || load->replacement_count >= kMaxReplacementCount))
      shards.push_back(shard);
  }
  return shards;
}

}  // namespace snapknn::engine
