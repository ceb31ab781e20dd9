#include "index/query_cover.h"

#include <numeric>

#include "base/probe.h"
#include "base/scheduling.h"

namespace snapknn::index {
namespace {

// A sphere also reaches some balls that contain none of its members, so it must be small beside the balls.
constexpr double kMaxRadiusRatio = 0.3;
// Each attempt reads all uncovered queries.
constexpr size_t kMaxAttemptCount = 16;

struct Sphere {
  std::vector<float> center;
  double squared_radius = 0;
  float max_tolerance = -kInfinity;
};

class SphereFinder {
 public:
  SphereFinder(const CodeGeneration& codes, const QueryPoints& queries)
      : cells_(codes.GetCellSet()), queries_(queries), width_(codes.GetTransform().GetPointWidth()) {}

  std::span<const float> GetPoint(size_t query) const { return {&queries_.points[query * width_], width_}; }

  double ComputeSquaredDistance(std::span<const float> point, size_t query) const {
    CountIterationAndYield();
    return ComputeDistance({width_, Metric::kL2}, point.data(), GetPoint(query).data());
  }

  // Returns the squared radius of a typical ball near the query.
  double EstimateSquaredBallRadius(size_t query) const {
    const Cell& cell = cells_.GetCells()[cells_.FindNearestCells(GetPoint(query)).front()];
    return queries_.tolerances[query] + double{queries_.row_tolerance_factor} * cell.reference_tolerance;
  }

  Sphere CreateSphere(std::span<const uint32_t> members) const {
    std::vector<double> sums(width_);
    for (const uint32_t query : members)
      std::ranges::transform(sums, GetPoint(query), sums.begin(), std::plus());
    Sphere sphere;
    for (const double sum : sums) sphere.center.push_back(static_cast<float>(sum / members.size()));
    for (const uint32_t query : members) {
      sphere.squared_radius = std::max(sphere.squared_radius, ComputeSquaredDistance(sphere.center, query));
      sphere.max_tolerance = std::max(sphere.max_tolerance, queries_.tolerances[query]);
    }
    return sphere;
  }

 private:
  const CellSet& cells_;
  const QueryPoints& queries_;
  const uint32_t width_;
};

}  // namespace

QueryCover CoverQueries(const CodeGeneration& codes, const QueryPoints& queries, size_t min_member_count) {
  const SphereFinder finder(codes, queries);
  QueryCover cover;
  std::vector<uint32_t>& uncovered = cover.uncovered_indices;
  uncovered.resize(queries.tolerances.size());
  std::iota(uncovered.begin(), uncovered.end(), 0);
  std::vector<Sphere> spheres;
  double radius_ratio = 0x1p-10;
  for (size_t attempt = 0; attempt < kMaxAttemptCount && uncovered.size() >= min_member_count; ++attempt) {
    const uint32_t seed = uncovered[attempt * uncovered.size() / kMaxAttemptCount];
    const double squared_ball_radius = finder.EstimateSquaredBallRadius(seed);
    std::vector<uint32_t> members;
    std::vector<uint32_t> others;
    for (const uint32_t query : uncovered) {
      const bool is_near = finder.ComputeSquaredDistance(finder.GetPoint(seed), query) <
                           kMaxRadiusRatio * kMaxRadiusRatio * squared_ball_radius;
      (is_near ? members : others).push_back(query);
    }
    if (members.size() < min_member_count) continue;
    CountProbe("query_sphere");
    uncovered = std::move(others);
    spheres.push_back(finder.CreateSphere(members));
    radius_ratio = std::max(radius_ratio, std::sqrt(spheres.back().squared_radius / squared_ball_radius));
  }

  // For any factor f > 1, (R + r)^2 <= f R^2 + f / (f - 1) r^2. Both sides are equal at f = 1 + r / R.
  QueryPoints& points = cover.queries;
  points.row_tolerance_factor = static_cast<float>(queries.row_tolerance_factor * (1 + radius_ratio));
  const double factor = double{points.row_tolerance_factor} / queries.row_tolerance_factor;
  const auto add_query = [&](std::span<const float> point, double tolerance, double squared_radius) {
    points.points.insert(points.points.end(), point.begin(), point.end());
    points.tolerances.push_back(codes.GetTransform().ComputeTolerance(
        {factor * tolerance + 1.001 * factor / (factor - 1) * squared_radius, 0}, 0));
  };
  for (const Sphere& sphere : spheres) add_query(sphere.center, sphere.max_tolerance, sphere.squared_radius);
  cover.sphere_count = spheres.size();
  for (const uint32_t query : uncovered) add_query(finder.GetPoint(query), queries.tolerances[query], 0);
  return cover;
}

}  // namespace snapknn::index
