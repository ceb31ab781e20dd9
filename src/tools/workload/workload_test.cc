#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <Eigen/Eigenvalues>
#include <map>
#include <set>

#include "base/error.h"
#include "tools/workload/random_stream.h"
#include "tools/workload/storm_source.h"
#include "tools/workload/synthetic_source.h"

namespace snapknn::workload::workload_test {
namespace {

using Vector = std::vector<float>;

Vector GetItem(const VectorSource& source, uint64_t row) {
  Vector vector(source.GetDimension());
  source.ReadItem(row, vector);
  return vector;
}

Vector GetUser(const VectorSource& source, uint64_t row, uint64_t version = 0) {
  Vector vector(source.GetDimension());
  source.ReadUser(row, version, vector);
  return vector;
}

Vector GetViralItem(const StormSource& source, uint64_t row) {
  Vector vector(source.GetDimension());
  source.ReadViralItem(row, vector);
  return vector;
}

float MeasureDistance(Vector left, Vector right) { return (MapVector(left) - MapVector(right)).norm(); }

class DistributionTest : public testing::TestWithParam<Distribution> {};
INSTANTIATE_TEST_SUITE_P(All, DistributionTest,
                         testing::Values(Distribution::kSeparated, Distribution::kOverlapping,
                                         Distribution::kIsotropic, Distribution::kFlat));

TEST_P(DistributionTest, RowsHaveUnitLengthAndDoNotDependOnAlignment) {
  for (const uint32_t dimension : {1, 2, 3, 13, 64, 1023}) {
    const SyntheticOptions options{.distribution = GetParam(), .dimension = dimension};
    const auto source = CreateSyntheticSource(options);
    const auto other_source = CreateSyntheticSource(options);
    Vector buffer(dimension + 8);
    for (uint64_t row = 0; row < 100; ++row) {
      const std::span<float> vector = std::span(buffer).subspan(row % 8, dimension);
      source->ReadItem(row, vector);
      EXPECT_THAT(GetItem(*other_source, row), testing::ElementsAreArray(vector));
      EXPECT_NEAR(MapVector(vector).norm(), 1, 1e-5);
      source->ReadUser(row, row % 3, vector);
      EXPECT_THAT(GetUser(*other_source, row, row % 3), testing::ElementsAreArray(vector));
      EXPECT_NEAR(MapVector(vector).norm(), 1, 1e-5);
    }
  }
}

TEST_P(DistributionTest, SeedAndVersionChangeTheVector) {
  const auto source = CreateSyntheticSource({.distribution = GetParam()});
  EXPECT_NE(GetItem(*source, 5), GetItem(*CreateSyntheticSource({.distribution = GetParam(), .seed = 2}), 5));
  EXPECT_NE(GetUser(*source, 5, 1), GetUser(*source, 5, 2));
  EXPECT_LT(MeasureDistance(GetUser(*source, 5, 1), GetUser(*source, 5, 2)), 0.6);
}

TEST_P(DistributionTest, ViralItemsAreNearerToFansThanOrdinaryItems) {
  const StormSource source(CreateSyntheticSource({.distribution = GetParam()}), {.fan_share = 1.0 / 15});
  std::vector<Vector> fans;
  for (uint64_t row = 0; row < 15'000; ++row) {
    if (source.IsFan(row)) fans.push_back(GetUser(source, row));
  }
  EXPECT_NEAR(fans.size(), 1000, 100);
  for (uint64_t row = 1; row < 20'000; ++row) {
    const Vector& fan = fans[row % fans.size()];
    ASSERT_LT(MeasureDistance(fan, GetViralItem(source, row)), MeasureDistance(fan, GetItem(source, row)));
  }
}

TEST(SyntheticSourceTest, SeparatedTopicsAreCompactAndZipfSized) {
  const auto source = CreateSyntheticSource({.distribution = Distribution::kSeparated, .topic_exponent = 1});
  std::map<uint32_t, std::vector<uint64_t>> rows_by_topic;
  for (uint64_t row = 0; row < 100'000; ++row) rows_by_topic[source->GetItemTopic(row)].push_back(row);
  EXPECT_EQ(rows_by_topic.size(), 1000);
  EXPECT_NEAR(static_cast<double>(rows_by_topic[0].size()) / rows_by_topic[9].size(), 10, 1);
  const Vector item = GetItem(*source, rows_by_topic[0][0]);
  EXPECT_LT(MeasureDistance(item, GetItem(*source, rows_by_topic[0][1])), 0.8);
  EXPECT_GT(MeasureDistance(item, GetItem(*source, rows_by_topic[1][0])), 1);
}

TEST(SyntheticSourceTest, OverlappingHasDuplicateItemsAndIdenticalNewUsers) {
  const auto source = CreateSyntheticSource({});
  std::set<Vector> items;
  std::set<Vector> users;
  for (uint64_t row = 0; row < 20'000; ++row) {
    items.insert(GetItem(*source, row));
    users.insert(GetUser(*source, row));
  }
  EXPECT_NEAR(items.size(), 19'600, 80);
  EXPECT_NEAR(users.size(), 19'800, 60);
}

// Returns the share of the items' variance in the first 8 principal components.
float MeasureLeadingVarianceFraction(std::string_view distribution) {
  const auto source = CreateSyntheticSource({.distribution = ParseDistribution(distribution)});
  Eigen::MatrixXf items(source->GetDimension(), 20'000);
  for (Eigen::Index row = 0; row < items.cols(); ++row)
    source->ReadItem(row, {items.col(row).data(), source->GetDimension()});
  const Eigen::MatrixXf centered = items.colwise() - items.rowwise().mean().eval();
  const Eigen::VectorXf variances =
      Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf>(centered * centered.transpose()).eigenvalues();
  return variances.tail(8).sum() / variances.sum();
}

TEST(SyntheticSourceTest, FlatHasTheSpectrumOfTrainedEmbeddings) {
  EXPECT_NEAR(MeasureLeadingVarianceFraction("flat"), 0.22, 0.02);
  EXPECT_GT(MeasureLeadingVarianceFraction("overlapping"), 0.6);
}

TEST(SyntheticSourceTest, UnevenScalesTheOverlappingVectors) {
  const auto directions = CreateSyntheticSource({});
  const auto source = CreateSyntheticSource({.distribution = ParseDistribution("uneven")});
  std::set<float> lengths;
  for (uint64_t row = 0; row < 1000; ++row) {
    Vector item = GetItem(*source, row);
    lengths.insert(MapVector(item).norm());
    ScaleToLength(1, item);
    EXPECT_LT(MeasureDistance(item, GetItem(*directions, row)), 1e-6);
  }
  EXPECT_GT(*lengths.rbegin(), 4 * *lengths.begin());
  const Vector origin(source->GetDimension());
  EXPECT_NEAR(MeasureDistance(GetUser(*source, 5), origin), MeasureDistance(GetUser(*source, 5, 1), origin),
              1e-5);
}

TEST(SyntheticSourceTest, DriftDependsOnTheRowOverTheWindow) {
  const auto get_item = [](uint64_t window_item_count) {
    return GetItem(*CreateSyntheticSource({.window_item_count = window_item_count, .drift = 1}), 1000);
  };
  EXPECT_GT(MeasureDistance(get_item(1'000'000), get_item(1000)), 0.3);
  EXPECT_LT(MeasureDistance(get_item(1'000'000), get_item(2'000'000)), 0.01);
}

TEST(StormSourceTest, ReplacesOnlySparseUsersAndDuplicatesViralItems) {
  const auto base = CreateSyntheticSource({});
  const StormSource source(CreateSyntheticSource({}), {.viral_duplicate_share = 0.5, .sparse_share = 0.1});
  size_t sparse_count = 0;
  std::set<Vector> viral_items;
  for (uint64_t row = 0; row < 10'000; ++row) {
    EXPECT_EQ(GetUser(source, row) != GetUser(*base, row), source.IsSparseUser(row));
    sparse_count += source.IsSparseUser(row) ? 1 : 0;
    viral_items.insert(GetViralItem(source, row));
  }
  EXPECT_NEAR(sparse_count, 1000, 100);
  EXPECT_NEAR(viral_items.size(), 5000, 200);
}

TEST(OptionsTest, ErrorsNameTheParameterAndTheLimit) {
  EXPECT_THAT([] { CreateSyntheticSource({.dimension = 1025}); },
              testing::ThrowsMessage<Error>("dimension 1025 is not between 1 and 1024"));
  EXPECT_THROW(StormSource(CreateSyntheticSource({}), {.fan_share = 0.6, .sparse_share = 0.6}), Error);
  EXPECT_THROW(ParseDistribution("uniform"), Error);
  EXPECT_EQ(ParseDistribution("isotropic"), Distribution::kIsotropic);
}

}  // namespace
}  // namespace snapknn::workload::workload_test
