// Times one node's share of a snapshot and of the initial join.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <filesystem>
#include <thread>

#include "base/allocator.h"
#include "base/hash.h"
#include "base/thread_pool.h"
#include "index/ball_index.h"
#include "index/versioned_item_index.h"
#include "protocol/tuning.h"
#include "tools/sizing/node_workload.h"
#include "tools/sizing/vector_supply.h"
#include "tools/workload/random_stream.h"

namespace snapknn {
namespace {

using sizing::NodeWorkload;
using sizing::RowSet;
using QueryKind = NodeWorkload::QueryKind;

// Multiplies the items of another source by log-normal lengths.
class LengthSpreadSource : public workload::VectorSource {
 public:
  LengthSpreadSource(std::shared_ptr<const VectorSource> source, float spread)
      : source_(std::move(source)), spread_(spread) {}

  uint32_t GetDimension() const override { return source_->GetDimension(); }
  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override {
    source_->ReadUser(row, version, vector);
  }
  void ReadItem(uint64_t row, std::span<float> vector) const override {
    source_->ReadItem(row, vector);
    float normal = 0;
    workload::RandomStream(0, workload::StreamKind::kItem, row).DrawNormals({&normal, 1});
    workload::MapVector(vector) *= std::exp(spread_ * normal);
  }

 private:
  std::shared_ptr<const VectorSource> source_;
  float spread_;
};

struct RunOptions {
  uint32_t region = 0;
  // These are the changes of the whole cluster in one snapshot.
  size_t new_item_count = 100'000;
  size_t query_count = 15'000;
  std::vector<std::string> phases = {"match", "home", "remote", "update"};
  std::vector<size_t> thread_counts = {1};
  std::vector<size_t> batch_counts = {1};
  size_t snapshot_count = 1;
  size_t initial_user_count = 0;
  uint64_t cache_budget_bytes = UINT64_MAX;
  IndexTuning tuning;
};

// Returns the CPU time of all threads and the elapsed time, as the start of a line.
std::string MeasureTimes(std::string_view name, absl::FunctionRef<void()> run) {
  const std::clock_t cpu_start = std::clock();
  const auto start = std::chrono::steady_clock::now();
  run();
  return fmt::format("{:8} {:8.3f} core-s {:7.3f} s", name,
                     static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC,
                     std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
}

class NodeBenchmark {
 public:
  NodeBenchmark(const NodeWorkload& workload, const RunOptions& options)
      : workload_(workload),
        options_(options),
        region_(options.region % workload.GetPlan().group_sizes.size()),
        group_size_(workload.GetPlan().group_sizes[region_]),
        new_items_(workload.ReadNewItems(region_, options.new_item_count)),
        bounded_home_queries_(workload.ReadQueries(region_, options.query_count, QueryKind::kHome)),
        home_queries_(sizing::RemoveBounds(bounded_home_queries_)),
        remote_queries_(workload.ReadQueries(region_, options.query_count, QueryKind::kRemote)),
        initial_queries_(
            sizing::RemoveBounds(workload.ReadQueries(region_, CountInitialUsers(), QueryKind::kHome))),
        cache_(row_store::CreateScratchFile(std::filesystem::temp_directory_path())),
        balls_(workload.GetOptions().space, cache_, kernel::GetDefaultFilterKernel(), options.tuning),
        items_(workload.GetOptions().space, cache_, kernel::GetDefaultFilterKernel(), options.tuning) {
    cache_.SetBudget(options.cache_budget_bytes);
  }

  // Builds the indexes that the phases need. The times include the generation of the rows.
  void BuildIndexes(ParallelRunner& runner) {
    initial_bytes_ = MeasureIndexBytes();
    const std::string times = MeasureTimes("build", [&] {
      if (HasPhase("match"))
        workload_.VisitBalls(region_,
                             [&](const RowSet& rows) { balls_.InsertBalls(rows.GetRows(), runner); });
      if (std::ranges::all_of(options_.phases,
                              [](auto& phase) { return phase == "match" || phase == "update"; }))
        return;
      workload_.VisitItems(region_, [&](const RowSet& rows) {
        items_.InsertItems({rows.ids, rows.vectors}, runner);
        PublishItems(runner);
      });
    });
    fmt::print("{}, {:.1f} resident bytes per row outside the cache\n", times, MeasureBytesPerRow());
    fmt::print("{} items, {} balls, {} new items, {} home queries, {} remote queries\n", items_.GetSize(),
               balls_.GetSize(), new_items_.ids.size(), home_queries_.ids.size(), remote_queries_.ids.size());
  }

  void MeasurePhases(ParallelRunner& runner, size_t batch_count) {
    const sizing::NodeWorkloadOptions& size = workload_.GetOptions();
    const auto match_items = [&](index::BallSpan items) {
      return balls_.MatchItems({items.ids, items.vectors}, {2 * size.ball_item_count, runner});
    };
    const auto create_search = [&](uint32_t limit) {
      return [&, limit](index::BallSpan balls) { return items_.SearchBalls(balls, {limit, runner}); };
    };
    // This is about what a member returns for a home query.
    const auto search_home =
        create_search(std::min(size.ball_item_count, size.ball_item_count / group_size_ + 17));
    const double item_count = items_.GetSize();
    // These are the node's equal shares of the cluster's unpruned pairs.
    const double match_pair_count =
        static_cast<double>(options_.new_item_count * size.user_count) / size.node_count;
    const double search_pair_count =
        static_cast<double>(options_.query_count * size.item_count) / size.node_count;
    const index::BallSpan single_queries =
        initial_queries_.GetRows(0, std::min<size_t>(100, initial_queries_.ids.size()));
    MeasureJoin("match", match_pair_count, new_items_.GetRows(), batch_count, match_items);
    MeasureJoin("home", search_pair_count, home_queries_.GetRows(), batch_count, search_home);
    MeasureJoin("bounded", search_pair_count, bounded_home_queries_.GetRows(), batch_count, search_home);
    MeasureJoin("remote", search_pair_count, remote_queries_.GetRows(), batch_count,
                create_search(size.ball_item_count));
    MeasureJoin("initial", item_count * initial_queries_.ids.size(), initial_queries_.GetRows(), 1,
                search_home);
    MeasureJoin("single", item_count * single_queries.ids.size(), single_queries, single_queries.ids.size(),
                search_home);
    if (!HasPhase("update")) return;
    const std::string times = MeasureTimes("update", [&] { ReplaceRows(runner); });
    fmt::print("{}, {:.1f} resident bytes per row outside the cache\n", times, MeasureBytesPerRow());
  }

 private:
  using Join = absl::FunctionRef<index::JoinResult(index::BallSpan)>;

  // Returns the users of one round of the initial join.
  size_t CountInitialUsers() const {
    if (options_.initial_user_count > 0) return options_.initial_user_count;
    const sizing::NodeWorkloadOptions& size = workload_.GetOptions();
    return std::min(size.user_count, size_t{Tuning().searches_per_round} * std::max(size.node_count, 4U));
  }

  bool HasPhase(std::string_view phase) const { return std::ranges::count(options_.phases, phase) > 0; }

  double MeasureIndexBytes() const {
    PurgeFreedMemory();
    return static_cast<double>(ReadResidentBytes() - cache_.GetResidentBytes());
  }

  double MeasureBytesPerRow() const {
    return (MeasureIndexBytes() - initial_bytes_) / (balls_.GetSize() + items_.GetSize());
  }

  void PublishItems(ParallelRunner& runner) {
    items_.CommitRound();
    items_.PublishItems(runner);
  }

  // Replaces as many rows as one snapshot does. Each call takes the next IDs, and gives them the vectors of
  // the node's share of the changes.
  void ReplaceRows(ParallelRunner& runner) {
    const auto take_share = [&](const RowSet& rows, size_t row_count, std::vector<uint64_t>& ids) {
      ids.resize(std::min(row_count, rows.ids.size() / group_size_));
      for (size_t index = 0; index < ids.size(); ++index)
        ids[index] = (update_count_ * ids.size() + index) % row_count;
      index::BallSpan share = rows.GetRows(0, ids.size());
      share.ids = ids;
      return share;
    };
    std::vector<uint64_t> ids;
    const index::BallSpan balls = take_share(bounded_home_queries_, balls_.GetSize(), ids);
    balls_.RemoveBalls(ids);
    balls_.InsertBalls(balls, runner);
    const index::BallSpan items = take_share(new_items_, items_.GetSize(), ids);
    items_.RemoveItems(ids);
    items_.InsertItems({ids, items.vectors}, runner);
    PublishItems(runner);
    ++update_count_;
  }

  // Joins `rows` in `batch_count` batches. The checksum covers every hit, so it is equal for all kernels and
  // for all exact implementations.
  void MeasureJoin(std::string_view phase, double pair_count, index::BallSpan rows, size_t batch_count,
                   Join join) {
    if (!HasPhase(phase) || rows.ids.empty()) return;
    const size_t dimension = workload_.GetOptions().space.dimension;
    std::vector<index::JoinResult> results;
    const std::string times = MeasureTimes(phase, [&] {
      for (size_t batch = 0; batch < batch_count; ++batch) {
        const size_t first = batch * rows.ids.size() / batch_count;
        const size_t count = (batch + 1) * rows.ids.size() / batch_count - first;
        results.push_back(
            join({rows.ids.subspan(first, count), rows.vectors.subspan(first * dimension, count * dimension),
                  rows.bounds.subspan(first, count)}));
      }
    });
    uint64_t scanned_pair_count = 0;
    uint64_t read_vector_count = 0;
    uint64_t hit_count = 0;
    uint64_t checksum = 0;
    for (const index::JoinResult& result : results) {
      scanned_pair_count += result.scanned_pair_count;
      read_vector_count += result.read_vector_count;
      hit_count += result.hits.size();
      for (const index::Hit& hit : result.hits)
        checksum += MixBits(MixBits(hit.user_id) + hit.neighbor.item_id);
    }
    fmt::print("{}, {:6.2f}% of {:.2e} pairs scanned, {} reads, {} hits, checksum {:08x}\n", times,
               100 * scanned_pair_count / pair_count, pair_count, read_vector_count, hit_count,
               checksum >> 32);
  }

  const NodeWorkload& workload_;
  const RunOptions& options_;
  const uint32_t region_;
  const uint32_t group_size_;
  const RowSet new_items_;
  const RowSet bounded_home_queries_;
  const RowSet home_queries_;
  const RowSet remote_queries_;
  const RowSet initial_queries_;
  row_store::RowCache cache_;
  index::BallIndex balls_;
  index::VersionedItemIndex items_;
  double initial_bytes_ = 0;
  size_t update_count_ = 0;
};

int RunBenchmark(int argc, char** argv) {
  sizing::NodeWorkloadOptions workload_options;
  std::filesystem::path data;
  double slice = 0.01;
  float length_spread = 0;
  RunOptions options;
  std::string metric = "l2";
  CLI::App app("Times one node's joins");
  app.option_defaults()->always_capture_default();
  app.add_option("data", data, "A workload of `snapknn bench`, or a directory of .npy files")->required();
  app.add_option("--metric", metric, "l2, inner_product or cosine");
  app.add_option("--dimension", workload_options.space.dimension, "Of generated vectors");
  app.add_option("--slice", slice, "Share of the full load; files are used whole")
      ->check(CLI::Range(1e-4, 1.0));
  app.add_option("--nodes", workload_options.node_count, "Nodes of the cluster")->check(CLI::Range(1, 1000));
  app.add_option("--region-count", workload_options.region_count, "Regions of the plan (0: automatic)");
  app.add_option("--region", options.region, "The node's region");
  app.add_option("--length-spread", length_spread, "Deviation of log(item length), for files");
  app.add_option("--phases", options.phases, "The phases to time")
      ->check(CLI::IsMember({"match", "home", "bounded", "remote", "initial", "single", "update"}))
      ->delimiter(',');
  app.add_option("--threads", options.thread_counts, "Threads of the node; each value gets its own runs")
      ->check(CLI::PositiveNumber)
      ->delimiter(',');
  app.add_option("--batches", options.batch_counts, "Rounds per snapshot; each value gets its own runs")
      ->check(CLI::PositiveNumber)
      ->delimiter(',');
  app.add_option("--snapshots", options.snapshot_count, "Runs of the phases");
  app.add_option("--initial-users", options.initial_user_count,
                 "Users of the cluster in the phase `initial` (0: one round)");
  app.add_option("--cache-budget", options.cache_budget_bytes, "Bytes of vectors that stay in memory");
  app.add_option("--refit-turnover", options.tuning.max_turnover,
                 "Insertions per row after which an index is refitted");
  app.add_option("--rows-per-component", options.tuning.min_rows_per_component,
                 "Rows per principal component from which a cluster is rotated");
  CLI11_PARSE(app, argc, argv);
  workload_options.space.metric = ParseMetric(metric);
  const bool has_files = std::filesystem::is_directory(data);
  const sizing::VectorSupply supply =
      has_files ? sizing::VectorSupply(data / "users.npy", data / "items.npy", workload_options.space.metric)
                : sizing::VectorSupply(workload::ParseDistribution(data.string()), workload_options.space, 1);
  workload_options.space = supply.GetSpace();
  workload_options.user_count = has_files ? supply.GetUserCount() : static_cast<size_t>(3e8 * slice);
  workload_options.item_count = has_files ? supply.GetResidentItemCount() : static_cast<size_t>(2e9 * slice);
  workload_options.source = supply.CreateSource(workload_options.item_count);
  if (length_spread > 0)
    workload_options.source = std::make_shared<LengthSpreadSource>(workload_options.source, length_spread);
  if (has_files) {
    options.new_item_count = supply.GetNewItemCount();
    options.query_count = supply.GetUserCount() / 10;
  }
  SetAllocatorMode(options.cache_budget_bytes == UINT64_MAX ? AllocatorMode::kFast : AllocatorMode::kCompact);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  ThreadPool build_pool(std::thread::hardware_concurrency());
  const NodeWorkload workload(workload_options, build_pool);
  NodeBenchmark benchmark(workload, options);
  benchmark.BuildIndexes(build_pool);
  for (const size_t thread_count : options.thread_counts) {
    ThreadPool pool(thread_count);
    for (const size_t batch_count : options.batch_counts) {
      fmt::print("{} threads, {} batches, kernel {}\n", thread_count, batch_count,
                 kernel::GetDefaultFilterKernel().name);
      for (size_t snapshot = 0; snapshot < options.snapshot_count; ++snapshot)
        benchmark.MeasurePhases(pool, batch_count);
    }
  }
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
