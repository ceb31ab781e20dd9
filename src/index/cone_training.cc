#include "index/cone_training.h"

#include <numeric>

#include "base/hash.h"
#include "base/probe.h"
#include "base/scheduling.h"
#include "index/row_permutation.h"

namespace snapknn::index {
namespace {

// More cones prune little more, and each costs every inserted row a dot product.
constexpr size_t kMaxConeCount = 2048;
static_assert(kMaxConeCount <= kernel::kMaxAxisCount);
constexpr size_t kSampleRowsPerCone = 64;
constexpr size_t kConeTaskRowCount = 1024;

// Spherical k-means on the codes of directions. Its sums are exact, so the threads do not affect the result.
class AxisTrainer {
 public:
  // `codes` has results of ConeSet::EncodeAxis, at least one.
  AxisTrainer(size_t width, std::vector<uint32_t> codes, const kernel::FilterKernel& kernel,
              ParallelRunner& runner)
      : width_(width),
        codes_(std::move(codes)),
        kernel_(kernel),
        runner_(runner),
        cones_(codes_.size() * kernel::kCodesPerWord / width),
        cosines_(cones_.size()) {}

  const std::vector<float>& GetAxes() const { return axes_; }
  // Returns the mean cosine between a row and its axis before the last MoveAxes.
  double GetMeanCosine() const {
    return std::accumulate(cosines_.begin(), cosines_.end(), 0.0) / cosines_.size();
  }

  // Adds axes until there are `axis_count`. They start at rows that are far from all others, because random
  // rows would leave most small groups without an axis.
  void AddAxes(size_t axis_count) {
    constexpr size_t kRowsPerCandidate = 10;
    std::vector<uint32_t> rows(cones_.size());
    std::iota(rows.begin(), rows.end(), 0);
    const size_t count = std::min(axis_count - axes_.size() / width_, rows.size());
    if (!axes_.empty()) {
      const auto end = rows.begin() + std::max(count, rows.size() / kRowsPerCandidate);
      std::ranges::nth_element(rows, end, {}, [&](uint32_t row) { return std::pair(cosines_[row], row); });
      rows.erase(end, rows.end());
    }
    const uint64_t seed = uint64_t{axis_count} << 32;
    std::ranges::partial_sort(rows, rows.begin() + count, {},
                              [&](uint32_t row) { return MixBits(seed + row); });
    for (const uint32_t row : std::span(rows).first(count)) AppendAxis(GetCodes(row));
  }

  // Moves each axis to the mean of its rows, and drops those with fewer than `min_size`. The largest cones
  // come first, since a search lowers its tolerances soonest in them.
  void MoveAxes(size_t min_size) {
    const ConeSet cones(width_, std::exchange(axes_, {}));
    const size_t word_count = width_ / kernel::kCodesPerWord;
    runner_.VisitRanges(cones_.size(), kConeTaskRowCount, [&](size_t first, size_t end) {
      YieldIfDue();
      const auto codes = std::span(codes_).subspan(first * word_count, (end - first) * word_count);
      std::ranges::copy(cones.AssignRows(kernel_, codes), &cones_[first]);
      for (size_t row = first; row < end; ++row)
        cosines_[row] = cones.ProjectCodes(cones_[row], &codes_[row * word_count])[0] / kernel::kAxisLength;
    });
    std::vector<int32_t> sums(cones.GetAxes().size());
    std::vector<std::pair<uint32_t, uint32_t>> sizes(cones.GetCount());
    for (size_t row = 0; row < cones_.size(); ++row) {
      CountIterationAndYield();
      const uint32_t cone = cones_[row];
      sizes[cone] = {sizes[cone].first + 1, cone};
      int32_t* sum = &sums[cone * width_];
      std::transform(sum, sum + width_, GetCodes(row), sum, std::plus());
    }
    std::ranges::sort(sizes, std::greater());
    for (const auto [size, cone] : sizes) {
      if (size >= min_size || axes_.empty()) AppendAxis(&sums[cone * width_]);
    }
  }

 private:
  const int8_t* GetCodes(size_t row) const {
    return reinterpret_cast<const int8_t*>(codes_.data()) + row * width_;
  }
  void AppendAxis(const auto* direction) {
    axes_.insert(axes_.end(), direction, direction + width_);
    ConeSet::NormalizeAxis(std::span(axes_).last(width_));
  }

  const size_t width_;
  const std::vector<uint32_t> codes_;
  const kernel::FilterKernel& kernel_;
  ParallelRunner& runner_;
  std::vector<float> axes_;
  // These describe the rows.
  std::vector<uint32_t> cones_;
  std::vector<float> cosines_;
};

// Returns the codes of the directions from the background cell's center to those of `points` that it gets.
std::vector<uint32_t> EncodeBackgroundDirections(const CellSet& cells, std::span<const float> points) {
  const std::vector<float>& center = cells.GetCells().front().center;
  const size_t word_count = center.size() / kernel::kCodesPerWord;
  std::vector<uint32_t> codes;
  std::vector<float> direction(center.size());
  for (const uint32_t cell : cells.AssignRows(points)) {
    std::ranges::transform(points, center, direction.begin(), std::minus());
    points = points.subspan(center.size());
    if (cell != 0) continue;
    ConeSet::NormalizeAxis(direction);
    codes.resize(codes.size() + word_count);
    ConeSet::EncodeAxis(direction, &codes[codes.size() - word_count]);
  }
  return codes;
}

// Returns the fraction of the squares of `codes` that is in the coordinates of a bounding box.
double MeasureBoxFraction(std::span<const uint32_t> codes, size_t width) {
  double box_sum = 0;
  double sum = 1;
  for (size_t index = 0; const std::byte byte : std::as_bytes(codes)) {
    const int square = static_cast<int8_t>(byte) * static_cast<int8_t>(byte);
    box_sum += index++ % width < kernel::kBoxWidth ? square : 0;
    sum += square;
  }
  return box_sum / sum;
}

std::vector<uint32_t> SampleBackgroundDirections(const CodeGeneration& generation, const RowTable& table,
                                                 size_t row_count, ParallelRunner& runner) {
  const CoordinateTransform& transform = generation.GetTransform();
  const std::vector<RowId> rows = SampleLiveRows(table, std::min(row_count, table.GetStore().GetRowCount()));
  std::vector<std::vector<uint32_t>> parts((rows.size() + kConeTaskRowCount - 1) / kConeTaskRowCount);
  runner.RunTasks(parts.size(), [&](size_t task) {
    const auto remainder = std::span(rows).subspan(task * kConeTaskRowCount);
    const StoredRows stored_rows(table, remainder.first(std::min(kConeTaskRowCount, remainder.size())),
                                 transform.GetSpace(), transform.GetRowKind());
    parts[task] = EncodeBackgroundDirections(generation.GetCellSet(), stored_rows.MapRows(transform).points);
  });
  std::vector<uint32_t> codes;
  for (const std::vector<uint32_t>& part : parts) codes.insert(codes.end(), part.begin(), part.end());
  return codes;
}

}  // namespace

ConeTraining TrainCones(const CodeGeneration& generation, const IndexTuning& tuning, const RowTable& table,
                        const RowPoints& sample, size_t row_count, ParallelRunner& runner) {
  constexpr size_t kProbeCount = 512;
  constexpr size_t kStepCount = 6;
  // Doubling the number of axes raises the mean cosine by at most about this much.
  constexpr double kCosineGainPerDoubling = 0.07;
  const size_t width = generation.GetTransform().GetPointWidth();
  if (width > ConeSet::kMaxWidth || row_count < tuning.min_cone_count * tuning.rows_per_cone) return {};

  std::vector<float> probes;
  const size_t sample_size = sample.tolerances.size();
  for (size_t row = 0; row < sample_size; row += sample_size / kProbeCount + 1)
    std::ranges::copy(std::span(sample.points).subspan(row * width, width), std::back_inserter(probes));
  const std::vector<uint32_t> probe_codes = EncodeBackgroundDirections(generation.GetCellSet(), probes);
  if (probe_codes.empty() || MeasureBoxFraction(probe_codes, width) > tuning.max_box_fraction_for_cones)
    return {};
  const double background_fraction =
      static_cast<double>(probe_codes.size() * kernel::kCodesPerWord) / probes.size();
  const size_t cone_count =
      std::min<size_t>(background_fraction * row_count / tuning.rows_per_cone, kMaxConeCount);
  if (cone_count < tuning.min_cone_count) return {.suits_cones = 2 * background_fraction > 1};

  const size_t max_sample_size = tuning.max_buffer_bytes / (2 * width) + 1;
  std::vector<uint32_t> codes = SampleBackgroundDirections(
      generation, table,
      std::min<size_t>(kSampleRowsPerCone * cone_count / background_fraction, max_sample_size), runner);
  if (codes.empty()) return {};
  AxisTrainer trainer(width, std::move(codes), generation.GetKernel(), runner);
  const auto count_doublings = [](size_t axis_count) {
    return std::log2(static_cast<double>(kMaxConeCount) / axis_count);
  };
  for (size_t step = 1; step <= kStepCount; ++step) {
    const size_t axis_count = (cone_count * step + kStepCount - 1) / kStepCount;
    trainer.AddAxes(axis_count);
    trainer.MoveAxes(2);
    trainer.MoveAxes(4);
    // The first axes need more iterations to find the groups.
    if (step == 1) trainer.MoveAxes(4);
    if (trainer.GetMeanCosine() + kCosineGainPerDoubling * count_doublings(axis_count) <
        tuning.min_cone_cosine)
      return {};
  }
  trainer.MoveAxes(4);
  // A smaller index has larger balls, so its cones must be narrower.
  constexpr double kCosinePerHalving = 0.045;
  if (trainer.GetMeanCosine() < tuning.min_cone_cosine + kCosinePerHalving * count_doublings(cone_count))
    return {.suits_cones = true};
  CountProbe("cones_trained");
  return {std::make_shared<ConeSet>(width, trainer.GetAxes()), true};
}

bool HasOutgrownCones(const IndexTuning& tuning, size_t fitted_row_count, size_t row_count) {
  return fitted_row_count < kMaxConeCount * tuning.rows_per_cone && row_count >= 2 * fitted_row_count;
}

}  // namespace snapknn::index
