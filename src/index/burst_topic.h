// The 8-bit codes of one topic of a burst, and the bounds on their errors.
// journal/design/burst-search.md has the proof.
#pragma once

#include "index/aligned_vector.h"
#include "index/ball_matcher.h"
#include "kernel/quantize.h"

namespace snapknn::index {

// The indices of a burst's vectors, each list in a pseudorandom order.
struct BurstDivision {
  // These are groups of near-identical vectors, followed by at most one group of all others.
  std::vector<std::vector<uint32_t>> topics;
  // These vectors form so many small topics that a general index searches them faster.
  std::vector<uint32_t> clustered_indices;
};

// The division affects only the time of a search.
BurstDivision DivideBurst(Space space, std::span<const float* const> vectors);

// A user in the coordinates of one topic. The key of a pair is bias(item) - 2 dot(user offset, item offset),
// and is an increasing linear function of its distance under every metric.
struct TopicQuery {
  // No item whose canonical distance is at most `distance` has a larger key.
  double GetMaxKey(double distance) const { return key_factor * distance + key_offset; }

  double key_factor;
  double key_offset;
  double min_key;        // No item of the topic has a smaller key.
  double offset_length;  // This is the length of the user's offset.
  // This would be the standard deviation of the user's keys if the topic were isotropic.
  double key_deviation;
};

// One distinct vector of a topic.
struct BurstRow {
  const float* vector;
  uint64_t first_id;
  uint32_t index;  // This is an index into the DistinctItems.
  bool has_copies;
};

// The terms of the kernel's biases for a block of rows.
struct BurstBlock {
  using Values = std::array<float, kernel::kBlockRowCount>;

  // Each is -bias / BurstTopic::max_bias_magnitude. The rows that pad the last block have minus infinity.
  Values tolerances;
  // A row's codes are at most this much longer, and this much farther from the row, than the topic's means.
  Values excess_lengths;
  Values excess_errors;
};

// The codes are the offsets of the rows' vectors from their mean.
struct BurstTopic {
  // The rows are the vectors of `items` at `indices`, which must not be empty.
  BurstTopic(Space vector_space, kernel::CodeLimits limits, const DistinctItems& items,
             std::span<const uint32_t> indices);

  size_t GetBlockCount() const { return blocks.size(); }
  // Writes the user's offset, which has space.dimension components.
  TopicQuery MapUser(const float* user, std::span<double> offset) const;

  Space space;
  kernel::PointShape shape;
  std::vector<BurstRow> rows;
  size_t item_count = 0;  // This count includes the copies.
  std::vector<double> center;
  double center_length = 0;
  double radius = 0;  // No row is longer.
  double min_bias = 0;
  double max_bias_magnitude = 0;
  double mean_bias = 0;
  double bias_variance = 0;
  double axis_variance = 0;  // This is the mean square of the rows' components.
  double row_scale = 0;
  // These two means are in units of row_scale.
  double mean_code_length = 0;
  double mean_code_error = 0;
  AlignedVector<uint32_t> codes;  // The layout is [block][word][row].
  std::vector<BurstBlock> blocks;
};

// Returns the smallest scale that keeps the codes of `offset` within `limits`. `length` is that of `offset`.
double FindMinScale(kernel::PointShape shape, std::span<const double> offset, double length,
                    kernel::CodeLimits limits);

// An offset in units of a scale, as the input of the kernel's quantization with a scale of 1. Dividing in
// double precision keeps vectors of any magnitude within the range of float.
class ScaledOffset {
 public:
  ScaledOffset(kernel::PointShape shape, std::span<const double> offset, double scale);

  kernel::Residual GetResidual() const;

 private:
  kernel::PointShape shape_;
  std::array<float, kernel::kMaxPointWidth> values_;
};

}  // namespace snapknn::index
