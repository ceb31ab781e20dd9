#include <benchmark/benchmark.h>

#include <vector>

#include "tools/workload/synthetic_source.h"

namespace snapknn::workload {
namespace {

void MeasureReadItem(benchmark::State& state) {
  const auto distribution = static_cast<Distribution>(state.range(0));
  const auto source = CreateSyntheticSource({.distribution = distribution});
  std::vector<float> vector(source->GetDimension());
  uint64_t row = 0;
  while (state.KeepRunning()) source->ReadItem(row++, vector);
  state.SetLabel(std::string(GetDistributionName(distribution)));
}
BENCHMARK(MeasureReadItem)->DenseRange(0, 2);

}  // namespace
}  // namespace snapknn::workload
