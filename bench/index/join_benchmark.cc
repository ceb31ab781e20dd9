// Times one node's share of a snapshot and of the initial join, on one core. docs/kernel.md has the results.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <thread>

#include "base/allocator.h"
#include "base/hash.h"
#include "base/thread_pool.h"
#include "index/ball_index.h"
#include "index/versioned_item_index.h"
#include "node_workload.h"

namespace snapknn {
namespace {

struct RunOptions {
  std::vector<std::string> phases = {"match", "search", "initial", "update"};
  size_t batch_count = 1;
  size_t snapshot_count = 1;
  uint64_t cache_budget_bytes = UINT64_MAX;
};

// Returns CPU time, so that versions can be compared while they share one core and its noise.
double MeasureSeconds(absl::FunctionRef<void()> run) {
  const std::clock_t start = std::clock();
  run();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

class NodeBenchmark {
 public:
  NodeBenchmark(const NodeWorkload& workload, const RunOptions& options)
      : workload_(workload),
        shape_(workload.shape),
        options_(options),
        cache_(store::CreateScratchFile(std::filesystem::temp_directory_path())),
        balls_(shape_.space, cache_),
        items_(shape_.space, cache_) {
    cache_.SetBudget(options.cache_budget_bytes);
  }

  void RunPhases() {
    fmt::print("{} items, {} balls, {} new items, {} home queries, {} remote queries\n",
               workload_.items.ids.size(), workload_.balls.ids.size(), workload_.new_items.ids.size(),
               workload_.home_queries.ids.size(), workload_.remote_queries.ids.size());
    const double initial_bytes = MeasureIndexBytes();
    const double build_seconds = MeasureSeconds([&] {
      const RowSet& balls = workload_.balls;
      if (HasPhase("match")) balls_.InsertBalls({balls.ids, balls.vectors, balls.bounds}, runner_);
      if (HasPhase("search") || HasPhase("initial") || HasPhase("single"))
        items_.InsertItems({workload_.items.ids, workload_.items.vectors}, runner_);
      PublishItems();
    });
    fmt::print("build    {:7.3f} s\n", build_seconds);
    std::fflush(stdout);
    for (size_t snapshot = 0; snapshot < options_.snapshot_count; ++snapshot) MeasurePhases();
    fmt::print("{:.1f} resident bytes per row outside the cache\n",
               (MeasureIndexBytes() - initial_bytes) / (balls_.GetSize() + items_.GetSize()));
  }

 private:
  double MeasureIndexBytes() const {
    PurgeFreedMemory();
    return static_cast<double>(ReadResidentBytes() - cache_.GetResidentBytes());
  }

  void MeasurePhases() {
    if (HasPhase("match")) {
      MeasureJoin("match", shape_.match_pair_count, [&] {
        RunBatches(workload_.new_items, options_.batch_count, [&](index::BallSpan items) {
          return balls_.MatchItems({items.ids, items.vectors}, {2 * kBallItemCount, runner_});
        });
      });
    }
    // About what a member returns for a home query.
    const uint32_t home_limit = std::min(kBallItemCount, kBallItemCount / shape_.group_size + 17);
    if (HasPhase("search")) {
      MeasureJoin("search", shape_.search_pair_count, [&] {
        SearchBalls(workload_.home_queries, options_.batch_count, home_limit);
        SearchBalls(workload_.remote_queries, options_.batch_count, kBallItemCount);
      });
    }
    if (HasPhase("initial")) {
      MeasureJoin("initial", workload_.items.ids.size() * workload_.initial_queries.ids.size(),
                  [&] { SearchBalls(workload_.initial_queries, 1, home_limit); });
    }
    if (HasPhase("single")) {
      constexpr size_t kQueryCount = 100;
      MeasureJoin("single", workload_.items.ids.size() * kQueryCount, [&] {
        for (size_t query = 0; query < std::min(kQueryCount, workload_.initial_queries.ids.size()); ++query)
          results_.push_back(items_.SearchBalls(
              workload_.initial_queries.GetRows(query, 1, shape_.space.dimension), {home_limit, runner_}));
      });
    }
    if (HasPhase("update")) fmt::print("update   {:7.3f} s\n", MeasureSeconds([&] { ReplaceRows(); }));
  }

  void PublishItems() {
    items_.CommitRound();
    items_.PublishItems();
  }

  bool HasPhase(std::string_view phase) const { return std::ranges::count(options_.phases, phase) > 0; }

  // Removes one snapshot's share of the rows, and inserts those that the previous call removed.
  void ReplaceRows() {
    constexpr size_t kWindowSnapshotCount = 200;
    const auto get_share = [&](const RowSet& rows, size_t snapshot) {
      const size_t count = snapshot == 0 ? 0 : rows.ids.size() / kWindowSnapshotCount;
      return rows.GetRows(snapshot % kWindowSnapshotCount * count, count, shape_.space.dimension);
    };
    ++snapshot_;
    if (balls_.GetSize() > 0) {
      balls_.RemoveBalls(get_share(workload_.balls, snapshot_).ids);
      balls_.InsertBalls(get_share(workload_.balls, snapshot_ - 1), runner_);
    }
    if (items_.GetSize() > 0) {
      items_.RemoveItems(get_share(workload_.items, snapshot_).ids);
      const index::BallSpan items = get_share(workload_.items, snapshot_ - 1);
      items_.InsertItems({items.ids, items.vectors}, runner_);
      PublishItems();
    }
  }

  void RunBatches(const RowSet& rows, size_t batch_count,
                  absl::FunctionRef<index::JoinResult(index::BallSpan)> join) {
    for (size_t batch = 0; batch < batch_count; ++batch) {
      const size_t first = batch * rows.ids.size() / batch_count;
      const size_t end = (batch + 1) * rows.ids.size() / batch_count;
      results_.push_back(join(rows.GetRows(first, end - first, shape_.space.dimension)));
    }
  }

  void SearchBalls(const RowSet& queries, size_t batch_count, uint32_t limit) {
    RunBatches(queries, batch_count,
               [&](index::BallSpan balls) { return items_.SearchBalls(balls, {limit, runner_}); });
  }

  // The checksum covers every hit, so it is equal for all kernels and for all exact implementations.
  void MeasureJoin(std::string_view name, double pair_count, absl::FunctionRef<void()> run) {
    const double seconds = MeasureSeconds(run);
    uint64_t scanned_pair_count = 0;
    uint64_t read_vector_count = 0;
    uint64_t hit_count = 0;
    uint64_t checksum = 0;
    for (const index::JoinResult& result : std::exchange(results_, {})) {
      scanned_pair_count += result.scanned_pair_count;
      read_vector_count += result.read_vector_count;
      hit_count += result.hits.size();
      for (const index::Hit& hit : result.hits)
        checksum += MixBits(MixBits(hit.user_id) + hit.neighbor.item_id);
    }
    fmt::print("{:8} {:7.3f} s, {:7.2f} G pairs/s, {:6.2f}% scanned, {} reads, {} hits, checksum {:08x}\n",
               name, seconds, pair_count / seconds / 1e9, 100 * scanned_pair_count / pair_count,
               read_vector_count, hit_count, checksum >> 32);
  }

  const NodeWorkload& workload_;
  const NodeWorkload::Shape& shape_;
  const RunOptions& options_;
  ParallelRunner runner_;
  store::RowCache cache_;
  index::BallIndex balls_;
  index::VersionedItemIndex items_;
  size_t snapshot_ = 0;
  std::vector<index::JoinResult> results_;
};

int RunBenchmark(int argc, char** argv) {
  NodeWorkloadOptions workload_options;
  RunOptions options;
  std::string metric = "l2";
  std::string cache_path;
  CLI::App app("Times one node's joins on one core");
  app.option_defaults()->always_capture_default();
  app.add_option("data", workload_options.data,
                 "separated, overlapping, isotropic, uneven, or a directory of .npy files")
      ->required();
  app.add_option("--metric", metric, "l2, inner_product or cosine");
  app.add_option("--dimension", workload_options.space.dimension, "Of generated vectors");
  app.add_option("--slice", workload_options.slice, "Share of the full load")->check(CLI::Range(1e-4, 0.1));
  app.add_option("--nodes", workload_options.node_count, "Nodes of the cluster")->check(CLI::Range(1, 1000));
  app.add_option("--region-count", workload_options.region_count, "Regions of the plan (0: automatic)");
  app.add_option("--region", workload_options.region, "The node's region");
  app.add_option("--length-spread", workload_options.length_spread,
                 "Deviation of log(item length), for files");
  app.add_option("--cache", cache_path, "Read the workload from this file if it exists, and else write it");
  app.add_option("--phases", options.phases, "Any of match, search, initial, single and update")
      ->delimiter(',');
  app.add_option("--batches", options.batch_count, "Rounds per snapshot")->check(CLI::PositiveNumber);
  app.add_option("--snapshots", options.snapshot_count, "Runs of the phases");
  app.add_option("--cache-budget", options.cache_budget_bytes, "Bytes of vectors that stay in memory");
  CLI11_PARSE(app, argc, argv);
  workload_options.space.metric = ParseMetric(metric);
  SetAllocatorMode(options.cache_budget_bytes == UINT64_MAX ? AllocatorMode::kFast : AllocatorMode::kCompact);
  const bool is_cached = std::filesystem::exists(cache_path);
  ThreadPool pool(std::thread::hardware_concurrency());
  const NodeWorkload workload =
      is_cached ? ReadNodeWorkload(cache_path) : CreateNodeWorkload(workload_options, pool);
  if (!is_cached && !cache_path.empty()) WriteNodeWorkload(workload, cache_path);
  NodeBenchmark(workload, options).RunPhases();
  return 0;
}

}  // namespace
}  // namespace snapknn

int main(int argc, char** argv) {
  try {
    return snapknn::RunBenchmark(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
