#include "tools/workload/synthetic_source.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/random/discrete_distribution.hpp>
#include <cmath>
#include <numbers>
#include <vector>

#include "base/error.h"
#include "tools/workload/random_stream.h"

namespace snapknn::workload {
namespace {

constexpr std::array<std::string_view, 5> kDistributionNames = {"separated", "overlapping", "isotropic",
                                                                "uneven", "flat"};
constexpr uint32_t kTopicCount = 1000;
// The distance of an updated user from its version 0, as a multiple of the topic's radius.
constexpr float kUpdateDistance = 0.2F;

// Returns a matrix whose columns are random directions.
Eigen::MatrixXf DrawDirections(RandomStream& random, uint32_t dimension, uint32_t count) {
  Eigen::MatrixXf directions(dimension, count);
  for (auto column : directions.colwise()) random.DrawDirection({column.data(), dimension});
  return directions;
}

// The sizes, the centers and the drift of the topics.
class Topics {
 public:
  Topics(const SyntheticOptions& options, RandomStream& random, float drift_distance)
      : centers_(DrawDirections(random, options.dimension, kTopicCount)),
        drift_axes_(drift_distance * DrawDirections(random, options.dimension, 2 * kTopicCount)),
        radians_per_row_(std::numbers::pi / 2 / options.window_item_count) {
    std::vector<double> weights(kTopicCount);
    for (uint32_t topic = 0; topic < kTopicCount; ++topic) {
      weights[topic] = std::pow(topic + 1, -options.topic_exponent);
    }
    distribution_ = boost::random::discrete_distribution<uint32_t>(weights);
  }

  uint32_t DrawTopic(RandomStream& random) const { return distribution_(random); }

  auto GetCenter(uint32_t topic) const { return centers_.col(topic); }

  void AddDrift(uint32_t topic, uint64_t item_row, std::span<float> vector) const {
    const double angle = radians_per_row_ * item_row;
    MapVector(vector) += static_cast<float>(std::cos(angle)) * drift_axes_.col(2 * topic) +
                         static_cast<float>(std::sin(angle)) * drift_axes_.col(2 * topic + 1);
  }

 private:
  Eigen::MatrixXf centers_;
  Eigen::MatrixXf drift_axes_;
  double radians_per_row_;
  boost::random::discrete_distribution<uint32_t> distribution_;
};

// A dense orthogonal transform in O(d log d): Givens rotations separated by perfect shuffles.
class Rotation {
 public:
  Rotation(RandomStream& random, uint32_t dimension)
      : angles_(DrawDirections(random, 2, dimension / 2 * std::bit_width(dimension)).transpose()) {}

  void RotateVector(std::span<float> vector) const {
    const Eigen::Index half = vector.size() / 2;
    ScratchVector input(vector.size());
    for (Eigen::Index first = 0; first < angles_.rows(); first += half) {
      input = MapVector(vector);
      const float* __restrict cosines = &angles_(first, 0);
      const float* __restrict sines = &angles_(first, 1);
      // With an odd dimension, the last component moves to the front and takes part in the next stage.
      if (vector.size() % 2 == 1) vector.front() = vector.back();
      float* __restrict output = vector.data() + vector.size() % 2;
      for (Eigen::Index pair = 0; pair < half; ++pair) {
        output[2 * pair] = cosines[pair] * input[pair] + sines[pair] * input[half + pair];
        output[2 * pair + 1] = cosines[pair] * input[half + pair] - sines[pair] * input[pair];
      }
    }
  }

 private:
  Eigen::MatrixX2f angles_;  // A cosine and a sine per row.
};

void ApplyUserUpdate(uint64_t seed, uint64_t row, uint64_t version, float radius, std::span<float> vector) {
  if (version == 0) return;
  RandomStream(seed, StreamKind::kUserVersion, row, version).AddNoise(kUpdateDistance * radius, vector);
}

class IsotropicSource : public VectorSource {
 public:
  explicit IsotropicSource(const SyntheticOptions& options) : options_(options) {}

  uint32_t GetDimension() const override { return options_.dimension; }

  void ReadItem(uint64_t row, std::span<float> vector) const override {
    RandomStream(options_.seed, StreamKind::kItem, row).DrawDirection(vector);
  }

  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override {
    RandomStream(options_.seed, StreamKind::kUser, row).DrawDirection(vector);
    ApplyUserUpdate(options_.seed, row, version, 1, vector);
    ScaleToLength(1, vector);
  }

 private:
  SyntheticOptions options_;
};

class SeparatedSource : public VectorSource {
 public:
  SeparatedSource(const SyntheticOptions& options, RandomStream random)
      : options_(options),
        topics_(options, random, kRadius * options.drift.value_or(0)),
        axes_(kRadius / std::sqrt(float{kAxisCount}) *
              DrawDirections(random, options.dimension, kAxisCount * kTopicCount)) {}

  uint32_t GetDimension() const override { return options_.dimension; }

  void ReadItem(uint64_t row, std::span<float> vector) const override {
    const uint32_t topic = DrawMember({options_.seed, StreamKind::kItem, row}, vector);
    if (options_.drift) topics_.AddDrift(topic, row, vector);
    ScaleToLength(1, vector);
  }

  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override {
    DrawMember({options_.seed, StreamKind::kUser, row}, vector);
    ApplyUserUpdate(options_.seed, row, version, kRadius, vector);
    ScaleToLength(1, vector);
  }

  uint32_t GetItemTopic(uint64_t row) const override {
    RandomStream random(options_.seed, StreamKind::kItem, row);
    return topics_.DrawTopic(random);
  }

 private:
  static constexpr uint32_t kAxisCount = 12;
  static constexpr float kRadius = 0.35F;
  static constexpr float kNoiseDistance = 0.05F;  // Outside the topic's axes.

  // Returns the member's topic.
  uint32_t DrawMember(RandomStream random, std::span<float> vector) const {
    const uint32_t topic = topics_.DrawTopic(random);
    Eigen::Vector<float, kAxisCount> coordinates;
    random.DrawNormals({coordinates.data(), kAxisCount});
    ScratchVector member = topics_.GetCenter(topic);
    member.noalias() += axes_.middleCols<kAxisCount>(kAxisCount * topic) * coordinates;
    MapVector(vector) = member;
    random.AddNoise(kNoiseDistance, vector);
    return topic;
  }

  SyntheticOptions options_;
  Topics topics_;
  Eigen::MatrixXf axes_;
};

struct TopicShape {
  float radius;             // A member's distance from its topic's center, which is a unit vector.
  float spectrum_exponent;  // Component i is multiplied by (i + 1)^-spectrum_exponent.
};

constexpr TopicShape kOverlappingShape{.radius = 0.8F, .spectrum_exponent = 0.6F};
constexpr TopicShape kFlatShape{.radius = 0.9F, .spectrum_exponent = 0.05F};

class OverlappingSource : public VectorSource {
 public:
  OverlappingSource(const SyntheticOptions& options, RandomStream random, TopicShape shape)
      : options_(options),
        radius_(shape.radius),
        topics_(options, random, radius_ * options.drift.value_or(0.2)),
        rotation_(random, options.dimension),
        spectrum_(Eigen::ArrayXf::LinSpaced(options.dimension, 1, options.dimension)
                      .pow(-shape.spectrum_exponent)) {}

  uint32_t GetDimension() const override { return options_.dimension; }

  void ReadItem(uint64_t row, std::span<float> vector) const override {
    row = FindOriginalRow(row);
    RandomStream random(options_.seed, StreamKind::kItem, row);
    const uint32_t topic = topics_.DrawTopic(random);
    MapVector(vector) = topics_.GetCenter(topic);
    topics_.AddDrift(topic, row, vector);
    // In many dimensions, an item near its topic's center is a neighbor of many users.
    random.AddNoise(random.DrawUniform() < kHubFraction ? kHubRadiusRatio * radius_ : radius_, vector);
    ApplySpectrum(vector);
  }

  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override {
    RandomStream random(options_.seed, StreamKind::kUser, row);
    if (random.DrawUniform() < kNewUserFraction && version == 0)
      random = {options_.seed, StreamKind::kNewUser};
    MapVector(vector) = topics_.GetCenter(topics_.DrawTopic(random));
    for (uint64_t interest_count = random.DrawBits() % 3; interest_count > 0; --interest_count) {
      const float weight = random.DrawUniform();
      MapVector(vector) += weight * topics_.GetCenter(topics_.DrawTopic(random));
    }
    ScaleToLength(1, vector);
    random.AddNoise(radius_, vector);
    ApplyUserUpdate(options_.seed, row, version, radius_, vector);
    ApplySpectrum(vector);
  }

  uint32_t GetItemTopic(uint64_t row) const override {
    RandomStream random(options_.seed, StreamKind::kItem, FindOriginalRow(row));
    return topics_.DrawTopic(random);
  }

 private:
  static constexpr double kHubFraction = 0.001;
  static constexpr float kHubRadiusRatio = 0.5F;
  static constexpr double kDuplicateFraction = 0.02;
  static constexpr uint64_t kMaxDuplicateAge = 1000;  // In rows.
  static constexpr double kNewUserFraction = 0.01;

  uint64_t FindOriginalRow(uint64_t row) const {
    for (;;) {
      RandomStream random(options_.seed, StreamKind::kDuplicate, row);
      if (row == 0 || random.DrawUniform() >= kDuplicateFraction) return row;
      row -= 1 + random.DrawBits() % std::min(row, kMaxDuplicateAge);
    }
  }

  // The rotation keeps the principal components off the coordinate axes, as in trained embeddings.
  void ApplySpectrum(std::span<float> vector) const {
    MapVector(vector).array() *= spectrum_;
    rotation_.RotateVector(vector);
    ScaleToLength(1, vector);
  }

  SyntheticOptions options_;
  float radius_;
  Topics topics_;
  Rotation rotation_;
  Eigen::ArrayXf spectrum_;
};

// Identical vectors stay identical, and an update keeps a user's length.
class UnevenSource : public OverlappingSource {
 public:
  UnevenSource(const SyntheticOptions& options, RandomStream random)
      : OverlappingSource(options, random, kOverlappingShape), seed_(options.seed) {}

  void ReadItem(uint64_t row, std::span<float> vector) const override {
    OverlappingSource::ReadItem(row, vector);
    MapVector(vector) *= DrawLength(vector);
  }

  void ReadUser(uint64_t row, uint64_t version, std::span<float> vector) const override {
    OverlappingSource::ReadUser(row, 0, vector);
    const float length = DrawLength(vector);
    if (version > 0) OverlappingSource::ReadUser(row, version, vector);
    MapVector(vector) *= length;
  }

 private:
  static constexpr float kLogLengthDeviation = 0.3F;

  float DrawLength(std::span<const float> direction) const {
    float normal = 0;
    RandomStream(seed_, StreamKind::kModel, std::bit_cast<uint32_t>(direction.front()),
                 std::bit_cast<uint32_t>(direction.back()))
        .DrawNormals({&normal, 1});
    return std::exp(kLogLengthDeviation * normal);
  }

  uint64_t seed_;
};

}  // namespace

std::string_view GetDistributionName(Distribution distribution) {
  return kDistributionNames.at(static_cast<size_t>(distribution));
}

Distribution ParseDistribution(std::string_view name) {
  const auto* found = std::ranges::find(kDistributionNames, name);
  if (found == kDistributionNames.end()) {
    throw Error(ErrorCode::kInvalid, "distribution '{}' is not one of {}", name,
                fmt::join(kDistributionNames, ", "));
  }
  return static_cast<Distribution>(found - kDistributionNames.begin());
}

std::unique_ptr<VectorSource> CreateSyntheticSource(const SyntheticOptions& options) {
  CheckOptionRange("dimension", options.dimension, 1, kMaxWorkloadDimension);
  CheckOptionRange("window_item_count", options.window_item_count, 1, 1e15);
  CheckOptionRange("drift", options.drift.value_or(0), 0, 100);
  CheckOptionRange("topic_exponent", options.topic_exponent, 0, 10);
  const RandomStream random(options.seed, StreamKind::kModel);
  switch (options.distribution) {
    case Distribution::kSeparated:
      return std::make_unique<SeparatedSource>(options, random);
    case Distribution::kOverlapping:
      return std::make_unique<OverlappingSource>(options, random, kOverlappingShape);
    case Distribution::kFlat:
      return std::make_unique<OverlappingSource>(options, random, kFlatShape);
    case Distribution::kUneven:
      return std::make_unique<UnevenSource>(options, random);
    case Distribution::kIsotropic:
      break;
  }
  return std::make_unique<IsotropicSource>(options);
}

}  // namespace snapknn::workload
