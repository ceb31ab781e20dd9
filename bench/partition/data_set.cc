#include "data_set.h"

#include <Eigen/Core>
#include <filesystem>
#include <numeric>
#include <queue>

#include "base/error.h"
#include "base/thread_pool.h"
#include "kernel/linear_map.h"
#include "tools/formats/array_file.h"
#include "tools/workload/storm_source.h"

namespace snapknn {
namespace {

std::span<const float> GetSlice(std::span<const float> values, size_t offset, size_t max_size) {
  return values.subspan(offset, std::min(max_size, values.size() - offset));
}

Eigen::VectorXf ComputeHalfNorms(uint32_t dimension, std::span<const float> vectors) {
  return Eigen::MatrixXf::Map(vectors.data(), dimension, vectors.size() / dimension).colwise().squaredNorm() /
         2;
}

// A brute force in float32 that ranks the items by user . item - |item|^2 / 2, the largest first.
std::vector<Neighbor> ScanItems(uint32_t dimension, std::span<const float> users,
                                std::span<const float> items, uint32_t neighbor_count) {
  const size_t block_size = 128 * dimension;
  const Eigen::VectorXf user_norms = ComputeHalfNorms(dimension, users);
  const std::vector<float> no_scores(neighbor_count, -std::numeric_limits<float>::infinity());
  using Heap = std::priority_queue<float, std::vector<float>, std::greater<>>;
  std::vector<Heap> best_scores(user_norms.size(), Heap(no_scores.begin(), no_scores.end()));
  Eigen::MatrixXf scores;
  for (size_t offset = 0; offset < items.size(); offset += block_size) {
    const std::span<const float> block = GetSlice(items, offset, block_size);
    const Eigen::VectorXf bias = -ComputeHalfNorms(dimension, block);
    const kernel::LinearMap map(dimension, block, {bias.data(), block.size() / dimension}, no_scores.front());
    scores.resize(map.GetOutputStride(), best_scores.size());
    map.MapRows(users.data(), best_scores.size(), scores.data());
    for (size_t user = 0; user < best_scores.size(); ++user) {
      Heap& heap = best_scores[user];
      if (scores.col(user).maxCoeff() <= heap.top()) continue;
      for (const float score : scores.col(user)) {
        if (score <= heap.top()) continue;
        heap.pop();
        heap.push(score);
      }
    }
  }
  std::vector<Neighbor> bounds(best_scores.size(), kUnbounded);
  for (size_t user = 0; user < bounds.size(); ++user) {
    bounds[user].distance = std::max(2.0 * (user_norms[user] - best_scores[user].top()), 0.0);
  }
  return bounds;
}

void ReadFiles(const DataSetOptions& options, DataSet& data) {
  const formats::ArrayFile items(std::filesystem::path(options.name) / "items.npy");
  const formats::ArrayFile users(std::filesystem::path(options.name) / "users.npy");
  if (users.GetColumnCount() != items.GetColumnCount()) {
    throw Error(ErrorCode::kInvalid, "users.npy has dimension {}, but items.npy has {}",
                users.GetColumnCount(), items.GetColumnCount());
  }
  data.space.dimension = items.GetColumnCount();
  data.items = items.ReadVectors(0, items.GetRowCount());
  data.balls.vectors = users.ReadVectors(0, std::min(options.ball_count, users.GetRowCount()));
}

void GenerateRows(DataSetOptions options, DataSet& data) {
  options.synthetic.distribution = workload::ParseDistribution(options.name);
  const workload::StormSource source(workload::CreateSyntheticSource(options.synthetic),
                                     {.sparse_share = options.sparse_share});
  const size_t dimension = source.GetDimension();
  data.space.dimension = dimension;
  data.items.resize(options.synthetic.window_item_count * dimension);
  for (size_t row = 0; row < data.GetItemCount(); ++row) {
    source.ReadItem(row, {&data.items[row * dimension], dimension});
  }
  data.balls.vectors.resize(options.ball_count * dimension);
  for (size_t row = 0; row < options.ball_count; ++row) {
    source.ReadUser(row, 0, {&data.balls.vectors[row * dimension], dimension});
  }
}

DataSet LoadDataSet(const DataSetOptions& options, ParallelRunner& runner) {
  DataSet data{.neighbor_count = options.neighbor_count};
  if (std::filesystem::is_directory(options.name)) {
    ReadFiles(options, data);
  } else {
    GenerateRows(options, data);
  }
  data.balls.bounds = FindBounds(data.space, data.balls.vectors, data.items, data.neighbor_count, runner);
  data.balls.ids.resize(data.balls.bounds.size());
  std::iota(data.balls.ids.begin(), data.balls.ids.end(), 0);
  return data;
}

}  // namespace

index::BallSpan Balls::GetRows(size_t first, size_t count) const {
  const size_t dimension = ids.empty() ? 0 : vectors.size() / ids.size();
  return {std::span(ids).subspan(first, count),
          std::span(vectors).subspan(first * dimension, count * dimension),
          std::span(bounds).subspan(first, count)};
}

std::vector<float> DataSet::SampleItems(size_t count) const {
  count = std::min(count, GetItemCount());
  std::vector<float> sample;
  for (size_t index = 0; index < count; ++index) {
    const float* item = &items[index * GetItemCount() / count * space.dimension];
    sample.insert(sample.end(), item, item + space.dimension);
  }
  return sample;
}

std::vector<Neighbor> FindBounds(Space space, std::span<const float> users, std::span<const float> items,
                                 uint32_t neighbor_count, ParallelRunner& runner) {
  constexpr size_t kTaskUserCount = 192;
  const size_t task_size = kTaskUserCount * space.dimension;
  std::vector<Neighbor> bounds(users.size() / space.dimension);
  runner.RunTasks((users.size() + task_size - 1) / task_size, [&](size_t task) {
    std::ranges::copy(
        ScanItems(space.dimension, GetSlice(users, task * task_size, task_size), items, neighbor_count),
        bounds.begin() + task * kTaskUserCount);
  });
  return bounds;
}

int RunTool(CLI::App& app, int argc, char** argv, DataSetOptions options,
            const std::function<void(const DataSet&, ParallelRunner&)>& tool) {
  size_t thread_count = 7;
  app.option_defaults()->always_capture_default();
  app.add_option("data", options.name, "A workload of `snapknn bench`, or a directory of .npy files")
      ->required();
  app.add_option("--items", options.synthetic.window_item_count, "Synthetic items")
      ->check(CLI::Range(1, 100'000'000));
  app.add_option("--seed", options.synthetic.seed, "Seed of the synthetic data");
  app.add_option("--topic-exponent", options.synthetic.topic_exponent, "Zipf exponent of the topic sizes");
  app.add_option("--sparse-share", options.sparse_share, "Share of sparse synthetic users");
  app.add_option("--balls", options.ball_count, "Sampled users")->check(CLI::Range(2, 1'000'000));
  app.add_option("--neighbors", options.neighbor_count, "Items inside a ball")->check(CLI::Range(1, 1024));
  app.add_option("--threads", thread_count, "Worker threads")->check(CLI::Range(1, 1024));
  CLI11_PARSE(app, argc, argv);
  try {
    ThreadPool pool(thread_count);
    tool(LoadDataSet(options, pool), pool);
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace snapknn
