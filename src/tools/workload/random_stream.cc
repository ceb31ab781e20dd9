#include "tools/workload/random_stream.h"

#include <boost/math/distributions/normal.hpp>
#include <vector>

namespace snapknn::workload {
namespace {

std::vector<float> ComputeNormalQuantiles() {
  std::vector<float> quantiles(1 << 16);
  for (size_t index = 0; index < quantiles.size(); ++index) {
    quantiles[index] = quantile(boost::math::normal(), (index + 0.5) / quantiles.size());
  }
  return quantiles;
}

}  // namespace

void RandomStream::DrawNormals(std::span<float> values) {
  static const std::vector<float> kQuantiles = ComputeNormalQuantiles();
  size_t index = 0;
  for (; index + 4 <= values.size(); index += 4) {
    const uint64_t bits = DrawBits();
    for (size_t lane = 0; lane < 4; ++lane) values[index + lane] = kQuantiles[(bits >> (16 * lane)) & 0xffff];
  }
  for (; index < values.size(); ++index) values[index] = kQuantiles[DrawBits() & 0xffff];
}

void RandomStream::DrawDirection(std::span<float> vector) {
  DrawNormals(vector);
  ScaleToLength(1, vector);
}

void RandomStream::AddNoise(float distance, std::span<float> vector) {
  ScratchVector direction(vector.size());
  DrawDirection({direction.data(), vector.size()});
  MapVector(vector) += distance * direction;
}

void ScaleToLength(float length, std::span<float> vector) {
  // Eigen sums a Map without declared alignment in the same order at every address.
  const float norm = MapVector(vector).norm();
  if (norm > 0) {
    MapVector(vector) *= length / norm;
  } else {
    vector[0] = length;
  }
}

}  // namespace snapknn::workload
