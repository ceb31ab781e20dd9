#include "tools/import/input_files.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/error.h"

namespace snapknn::transfer::input_files_test {
namespace {

using testing::ElementsAre;

TEST(PairFilesTest, PairsSortedGlobsByTheirNumbers) {
  const std::vector<std::pair<const char*, const char*>> patterns = {
      {"items/{}.npy", "ids/{}_ids.npy"},
      {"v2/d64-{}.fvecs", "2027/ids-{:05}-of-00012.npy"},
      {"day{0}/part{0}.npy", "day{0}_ids/{0}.npy"}};
  for (const auto& [vector_pattern, id_pattern] : patterns) {
    PathList vector_files;
    PathList expected;
    for (int shard = 0; shard < 12; ++shard) {
      vector_files.emplace_back(fmt::format(fmt::runtime(vector_pattern), shard));
      expected.emplace_back(fmt::format(fmt::runtime(id_pattern), shard));
    }
    PathList id_files = expected;
    std::ranges::sort(id_files);
    EXPECT_EQ(PairFiles(vector_files, id_files, "--item-ids"), expected);
  }
}

TEST(PairFilesTest, RefusesNumbersThatMayBeSwapped) {
  const auto list_files = [](const char* pattern, int shard_count = 2) {
    PathList files;
    for (int day = 1; day <= 2; ++day) {
      for (int shard = 1; shard <= shard_count; ++shard)
        files.emplace_back(fmt::format(fmt::runtime(pattern), day, shard));
    }
    return files;
  };
  const PathList vector_files = list_files("day{}_shard{}.npy");
  for (const char* pattern : {"ids_s{1}_d{0}.npy", "ids_{1}_{0}.npy", "part{1}/date{0}.npy"})
    EXPECT_THROW(PairFiles(vector_files, list_files(pattern), "--item-ids"), Error) << pattern;
  for (const char* pattern : {"ids_d{}_s{}.npy", "day{}/ids_{}.npy"})
    EXPECT_EQ(PairFiles(vector_files, list_files(pattern), "--item-ids"), list_files(pattern));
  for (const char* pattern : {"ids/shard={1}/{0}.npy", "ids_shard{1}_{0}_of_2.npy"})
    EXPECT_THROW(PairFiles(list_files("emb/day={}/{}.npy"), list_files(pattern), "--item-ids"), Error)
        << pattern;
  EXPECT_EQ(PairFiles(list_files("part_{}_{}.npy"), list_files("ids_{}_{}.npy"), "--item-ids"),
            list_files("ids_{}_{}.npy"));
  EXPECT_EQ(PairFiles(list_files("rank{}/latents_{}.npy"), list_files("rank{}/pks_{}.npy"), "--item-ids"),
            list_files("rank{}/pks_{}.npy"));
  const PathList id_files = list_files("ids_{}_{}.npy", 3);
  EXPECT_EQ(PairFiles(list_files("day{}_shard{}.npy", 3), id_files, "--item-ids"), id_files);
}

TEST(PairFilesTest, PairsNamesWithoutNumbers) {
  EXPECT_THAT(PairFiles({"eu.npy", "eu_east.npy"}, {"eu_east_ids.npy", "eu_ids.npy"}, "--item-ids"),
              ElementsAre("eu_ids.npy", "eu_east_ids.npy"));
}

TEST(PairFilesTest, KeepsTheOrderOfUnrelatedNames) {
  EXPECT_THAT(PairFiles({"old.npy", "new.npy"}, {"b.npy", "a.npy"}, "--item-ids"),
              ElementsAre("b.npy", "a.npy"));
  EXPECT_THAT(PairFiles({"d64.npy"}, {"2027.npy"}, "--item-ids"), ElementsAre("2027.npy"));
}

TEST(PairFilesTest, RefusesNamesThatMatchInPart) {
  EXPECT_THROW(PairFiles({"0.npy", "1.npy"}, {"1_ids.npy", "2_ids.npy"}, "--item-ids"), Error);
  EXPECT_THROW(PairFiles({"a.npy", "b.npy"}, {"b_ids.npy", "c_ids.npy"}, "--item-ids"), Error);
  EXPECT_THROW(PairFiles({"a.npy", "b.npy"}, {"10.npy", "9.npy"}, "--item-ids"), Error);
}

}  // namespace
}  // namespace snapknn::transfer::input_files_test
