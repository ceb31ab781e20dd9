// Loads the copies of shards that a node lacks, from their checkpoints and deltas.
#pragma once

#include "engine/history/shard_loader.h"
#include "protocol/tuning.h"

namespace snapknn::engine {

// The parts of a shard that a load creates.
struct ShardParts {
  bool Includes(ShardParts other) const {
    return has_users >= other.has_users && has_primary_state >= other.has_primary_state;
  }

  bool has_users = false;
  bool has_primary_state = false;
};

// The key is the index of the shard.
using MissingParts = std::map<uint32_t, ShardParts>;

// A load has a private copy, which no round reads or changes. A background load runs beside the rounds, and
// then follows them through their durable deltas. It outlasts epochs, and the epoch that needs its copy
// applies only the deltas that remain. The methods run on the event loop.
class ShardLoadScheduler {
 public:
  using ManifestFetcher = std::function<Task<pb::RecoveryManifest>(pb::ManifestRequest, std::stop_token)>;

  ShardLoadScheduler(Runtime& runtime, segments::SegmentClient& segments, ManifestFetcher fetch_manifest,
                     row_store::RowCache& row_cache, const ClusterConfig& config, const Tuning& tuning);

  // Loads `parts` as of `round`, which must be the newest committed one, on all compute threads. Passes each
  // copy to `install` once it is complete; it may have further parts. A shard whose data is unavailable does
  // not stop the others, and its Error is thrown last.
  Task<> LoadInForeground(const MissingParts& parts, uint64_t round, std::stop_token stop,
                          std::function<void(Shard)> install);

  // Discards the loads that do not serve `parts`.
  void RetainLoads(const MissingParts& parts);
  // Loads `parts` of `shard` in the background, unless a load does so already. Loads start in the order of
  // the calls.
  void LoadInBackground(uint32_t shard, ShardParts parts);
  bool IsLoading(uint32_t shard, ShardParts parts) const {
    return loads_.contains(shard) && loads_.at(shard)->parts.Includes(parts);
  }
  // Returns whether such a load has little left to apply.
  bool HasLoaded(uint32_t shard, ShardParts parts) const;
  // Returns the loads of only the primary state that LoadInForeground can finish without any wait.
  MissingParts ListCurrentStandbys() const;
  // Makes the background loads catch up with a committed round.
  void FollowRound(uint64_t round);
  // Returns the shards whose background loads of users have so little left to apply that an epoch may wait
  // for it, or that only an epoch can finish.
  std::vector<uint32_t> ListLoadedShards() const;

  uint64_t GetReadBytes() const { return read_byte_count_; }

  // Frees a large shard without blocking the caller.
  void DiscardShard(Shard shard);

 private:
  struct Load {
    bool HasReachedRound(uint64_t round) const {
      return manifest && manifest->entries().empty() && manifest->last_round() >= round;
    }

    uint32_t index;
    ShardParts parts;
    Shard shard = {};
    // The copy has reached manifest.last_round() once no entry is left. There is none before the first fetch.
    std::optional<pb::RecoveryManifest> manifest = {};
    bool is_loaded = false;  // See ListLoadedShards.
    bool has_reverse_table = false;
    bool is_running = false;
    bool is_in_pass = false;  // The background task is changing the copy or its manifest.
    // The first segment of the newest attempt, and how often an attempt has found that of the previous one
    // replaced.
    std::string first_segment_id = {};
    int replacement_count = 0;
    std::stop_source background_stop = {};
  };

  std::shared_ptr<Load> FindOrAddLoad(uint32_t shard, ShardParts parts);
  // Replaces the copy with an empty one.
  void RestartLoad(Load& load);
  // Runs `job` in the loader's pool. If it fails, the load is restarted.
  Task<> RunLoadJob(Load& load, const ShardLoader& loader, std::function<void()> job);
  // Applies the rest of the load's manifest, or else the next manifest. After `loader.stop`, it can be called
  // again. After any other failure to apply a manifest, the load has been restarted.
  Task<> ApplyManifest(Load& load, ShardLoader loader);
  // Does nothing unless the load is a whole primary without one.
  Task<> BuildReverseTable(Load& load, const ShardLoader& loader);
  Task<> FinishLoad(Load& load, uint64_t round, const ShardLoader& loader);
  Task<> RunBackgroundLoad(std::shared_ptr<Load> load);

  Runtime& runtime_;
  segments::SegmentClient& segments_;
  const ManifestFetcher fetch_manifest_;
  row_store::RowCache& row_cache_;
  const ClusterConfig config_;
  const Tuning tuning_;

  std::map<uint32_t, std::shared_ptr<Load>> loads_;
  uint64_t committed_round_ = 0;
  uint64_t read_byte_count_ = 0;
  size_t bulk_load_count_ = 0;  // These background loads apply their first manifest.
  Signal changed_;
};

}  // namespace snapknn::engine
