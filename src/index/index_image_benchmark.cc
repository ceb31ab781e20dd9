// Compares the build of an item index with the writing and the loading of its image, on one thread. The
// sections stay in memory, and are copied and hashed as a file's are.
#include <benchmark/benchmark.h>
#include <xxhash.h>

#include "index/index_image.h"
#include "testing/test_vectors.h"

namespace snapknn::index::index_image_benchmark {
namespace {

constexpr Space kSpace{64, Metric::kL2};
constexpr size_t kSectionBytes = 1 << 20;

struct Indexes {
  CategorizedItemIndex items{kSpace, row_store::GetUnlimitedRowCache(), {}};
  CategorizedBallIndex balls{kSpace, row_store::GetUnlimitedRowCache(), {}, items};
};

void MeasureImage(benchmark::State& state) {
  const size_t row_count = state.range(0);
  const std::vector<float> vectors = VectorGenerator(kClusters, kSpace.dimension, 1).DrawVectors(row_count);
  std::vector<NewEntry> entries;
  for (size_t row = 0; row < row_count; ++row)
    entries.push_back(CreateItemEntry(row, &vectors[row * kSpace.dimension], ItemVersion::kPublished));
  const auto time_phase = [&](const char* name, const auto& run_phase) {
    const std::clock_t start_clock = std::clock();
    run_phase();
    state.counters[name] = 1e6 * static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC / row_count;
  };
  ParallelRunner runner;
  for ([[maybe_unused]] const auto iteration : state) {
    Indexes saved;
    time_phase("build_us_per_row", [&] {
      saved.items.AppendItems(entries, runner);
      saved.items.IndexItems(runner);
    });
    std::vector<std::string> sections;
    time_phase("write_us_per_row", [&] {
      IndexImageWriter writer(saved.items, saved.balls, kSectionBytes);
      while (!writer.IsFinished())
        std::ranges::move(writer.WriteSections(SIZE_MAX, true, runner), std::back_inserter(sections));
    });
    state.counters["bytes_per_row"] = 0;
    for (const std::string& section : sections)
      state.counters["bytes_per_row"] += 1.0 * section.size() / row_count;
    const auto read_section = [&](uint32_t index) {
      std::string section = sections[index];
      benchmark::DoNotOptimize(XXH3_64bits(section.data(), section.size()));
      return section;
    };
    // The second load reuses the pages of the first, if the allocator keeps them.
    for (const char* name : {"load_us_per_row", "reload_us_per_row"}) {
      Indexes loaded;
      time_phase(name, [&] {
        IndexImageLoader(loaded.items, loaded.balls, sections.size(), read_section)
            .LoadSections(SIZE_MAX, runner);
        loaded.items.IndexItems(runner);
      });
    }
  }
}
BENCHMARK(MeasureImage)->Arg(300'000)->Arg(4'000'000)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace snapknn::index::index_image_benchmark
