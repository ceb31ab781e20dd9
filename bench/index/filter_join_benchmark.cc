// Times one node's search and match under the workloads of `snapknn bench --filters`.
// journal/design/labels-and-filters.md has the results.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <numeric>
#include <thread>

#include "base/allocator.h"
#include "base/hash.h"
#include "base/thread_pool.h"
#include "engine/rows/rows.h"
#include "index/categorized_ball_index.h"
#include "tools/benchmarking/label_workload.h"
#include "tools/sizing/vector_supply.h"

namespace snapknn {
namespace {

using engine::BallRows;

struct Options {
  std::string data = "overlapping";
  std::vector<std::string> filters = {"none",     "pass-50",   "pass-10", "pass-1",
                                      "mistyped", "languages", "creators"};
  size_t item_count = 2'000'000;
  size_t user_count = 100'000;
  size_t new_item_count = 30'000;
  size_t query_count = 4096;
  size_t run_count = 3;
  bool omits_filters = false;
  IndexTuning tuning;
};

constexpr uint32_t kListLength = 82;

BallRows ReadRows(const workload::VectorSource& source, benchmarking::LabelSource labels, bool are_users,
                  size_t first, size_t count) {
  const size_t dimension = source.GetDimension();
  BallRows rows{std::vector<uint64_t>(count), std::vector<float>(count * dimension),
                std::vector(count, kUnbounded)};
  std::iota(rows.ids.begin(), rows.ids.end(), first);
  for (size_t row = 0; row < count; ++row) {
    const std::span vector(&rows.vectors[row * dimension], dimension);
    are_users ? source.ReadUser(first + row, 0, vector) : source.ReadItem(first + row, vector);
  }
  if (are_users) {
    for (const std::string& filter : labels.CreateFilters(rows.ids)) rows.tags.emplace_back(filter);
    return rows;
  }
  const benchmarking::ItemLabels column = labels.CreateLabels(rows.ids);
  for (size_t row = 0; row < column.GetColumn().GetRowCount(); ++row)
    rows.tags.emplace_back(column.GetColumn().GetRow(row));
  return rows;
}

// Prints the CPU time of each run, and a checksum of the hits.
void MeasureJoin(std::string_view name, size_t run_count, absl::FunctionRef<index::JoinResult()> join) {
  fmt::print(" {}", name);
  uint64_t checksum = 0;
  for (size_t run = 0; run < run_count; ++run) {
    const std::clock_t start = std::clock();
    const index::JoinResult result = join();
    fmt::print(" {:.3f}", static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    checksum = 0;
    for (const index::Hit& hit : result.hits)
      checksum += MixBits(MixBits(hit.user_id) + hit.neighbor.item_id);
  }
  fmt::print(" core-s, checksum {:08x};", checksum >> 32);
}

index::JoinResult SearchUsers(const index::CategorizedItemIndex& items, const BallRows& users,
                              ParallelRunner& runner) {
  std::vector<index::ItemQuery> queries;
  for (size_t row = 0; row < users.GetSize(); ++row)
    queries.push_back(
        {.vector = users.GetVector(row).data(), .limit = kListLength, .filter = users.GetTag(row)});
  index::JoinResult result;
  for (uint64_t user = 0; const std::vector<Neighbor>& hits : items.SearchCurrent(queries, runner, {}).hits) {
    for (const Neighbor& hit : hits) result.hits.push_back({user, hit});
    ++user;
  }
  return result;
}

void InsertItems(index::CategorizedItemIndex& items, const BallRows& rows, ParallelRunner& runner) {
  std::vector<index::NewEntry> entries;
  for (size_t row = 0; row < rows.GetSize(); ++row)
    entries.push_back(CreateItemEntry(rows.ids[row], rows.GetVector(row).data(), index::ItemVersion::kStaged,
                                      rows.GetTag(row)));
  items.AppendItems(entries, runner);
  items.IndexItems(runner);
}

void MeasureWorkload(const Options& options, const std::string& name) {
  const Space space{64, Metric::kL2};
  const auto source = sizing::VectorSupply(workload::ParseDistribution(options.data), space, 1)
                          .CreateSource(options.item_count);
  const benchmarking::LabelSource labels{benchmarking::ParseFilterWorkload(name), 1};
  ThreadPool pool(std::thread::hardware_concurrency());
  index::CategorizedItemIndex items(space, row_store::GetUnlimitedRowCache(), options.tuning);
  InsertItems(items, ReadRows(*source, labels, false, 0, options.item_count), pool);
  const benchmarking::LabelSource filters = options.omits_filters ? benchmarking::LabelSource() : labels;
  BallRows users = ReadRows(*source, filters, true, 0, options.user_count);
  const index::JoinResult lists = SearchUsers(items, users, pool);
  std::vector<uint32_t> lengths(options.user_count);
  for (const index::Hit& hit : lists.hits) {
    if (++lengths[hit.user_id] == kListLength) users.attributes[hit.user_id] = hit.neighbor;
  }
  index::CategorizedBallIndex balls(space, row_store::GetUnlimitedRowCache(), options.tuning, items);
  const index::BallSpan batch = ViewBalls(users);
  balls.AppendBalls({&batch, 1}, pool);
  balls.IndexBalls(pool);

  ParallelRunner runner;
  const BallRows queries = ReadRows(*source, filters, true, 0, options.query_count);
  const BallRows new_items = ReadRows(*source, labels, false, options.item_count, options.new_item_count);
  fmt::print("{:10}", name);
  MeasureJoin("search", options.run_count, [&] { return SearchUsers(items, queries, runner); });
  MeasureJoin("match", options.run_count, [&] {
    index::JoinResult result;
    const auto add_hits = [&](std::span<const index::Hit> hits) {
      result.hits.insert(result.hits.end(), hits.begin(), hits.end());
    };
    add_hits(balls.MatchItems(ViewItems(new_items), {2 * kListLength, runner}, SIZE_MAX, add_hits).hits);
    return result;
  });
  fmt::print("\n");
}

int RunBenchmark(int argc, char** argv) {
  Options options;
  CLI::App app("Times one node's joins with labels and filters");
  app.option_defaults()->always_capture_default();
  app.add_option("data", options.data, "A workload of `snapknn bench`");
  app.add_option("--filters", options.filters, "Workloads of `snapknn bench --filters`")->delimiter(',');
  app.add_option("--items", options.item_count, "Resident items");
  app.add_option("--users", options.user_count, "Resident balls");
  app.add_option("--new-items", options.new_item_count, "Items of the match");
  app.add_option("--queries", options.query_count, "Users of the search");
  app.add_option("--runs", options.run_count, "Runs of each join");
  app.add_option("--category-prefix", options.tuning.category_prefix, "As for `snapknn node`");
  app.add_flag("--omit-filters", options.omits_filters, "The items have labels, but no user has a filter");
  CLI11_PARSE(app, argc, argv);
  SetAllocatorMode(AllocatorMode::kFast);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const std::string& name : options.filters) MeasureWorkload(options, name);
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
