// An image restores the partitions of its last committed round, or else is refused.
#include "engine/images/image_replayer.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/probe.h"
#include "testing/manual_runtime.h"

namespace snapknn::engine::image_replayer_test {
namespace {

using index::ItemVersion;

constexpr Space kSpace{2, Metric::kL2};
constexpr uint64_t kImageId = 7;
constexpr uint64_t kFingerprint = 1;
constexpr uint64_t kIdLimit = 60;
const std::vector<uint32_t> kShards = {0, 1, 2};

class MemoryFileSystem : public FileSystem {
 public:
  void WriteFile(const std::string& name, std::string_view contents) override { files[name] = contents; }
  std::string ReadFile(const std::string& name, uint64_t offset, uint64_t size) override {
    if (!files.contains(name)) throw Error(ErrorCode::kStorage, "'{}' is missing", name);
    return files[name].substr(std::min(offset, files[name].size()), size);
  }
  void RemoveFile(const std::string& name) override { files.erase(name); }
  std::vector<std::string> ListFiles() override {
    const auto names = std::views::keys(files);
    return {names.begin(), names.end()};
  }
  DiskUsage GetDiskUsage() const override { return usage; }

  std::map<std::string, std::string> files;
  DiskUsage usage;
};

class ImageReplayerTest : public testing::Test {
 protected:
  ImageReplayerTest() {
    spdlog::set_level(spdlog::level::off);
    owner_.SetRoles(std::vector(kShards.size(), RegionPartitions::Role::kOwner));
    image_.AddPartitions(kShards);
    image_.CompletePartitions(kShards);
  }

  template <typename Attribute>
  Rows<Attribute> DrawRows(Attribute attribute) {
    Rows<Attribute> rows;
    for (uint64_t id = 0; id < kIdLimit; ++id) {
      if (random_() % 8 != 0) continue;
      rows.AddRow(id, std::array{static_cast<float>(random_() % 5), static_cast<float>(random_() % 5)},
                  attribute);
      if (random_() % 4 == 0) rows.SetLastTag(index::Tag("\1a"));
    }
    return rows;
  }

  // Logs a round that replaces some rows and removes others, and applies it to the owner if it commits.
  void RunRound(bool commits = true) {
    const LoggedRound round{round_.number + 1, ++epoch_};
    const bool publishes = random_() % 3 == 0;
    const auto items = DrawRows(ItemVersion::kUnpublished);
    const auto balls = DrawRows(Neighbor{1, 0});
    std::vector<uint64_t> item_ids = items.ids;
    std::vector<uint64_t> ball_ids = balls.ids;
    for (std::vector<uint64_t>* ids : {&item_ids, &ball_ids}) {
      std::ranges::copy(DrawRows(0).ids, std::back_inserter(*ids));
      SortAndDeduplicate(*ids);
    }
    image_.BeginRound(round);
    image_.AddDigests(covered_shards_, [&](uint32_t shard) { return owner_.GetDigest(shard); });
    image_.AddRows<RemovedItems>({item_ids});
    image_.AddRows<RemovedBalls>({ball_ids});
    image_.AddRows<LoggedItems>(items.GetSpan());
    image_.AddRows<LoggedBalls>(balls.GetSpan());
    image_.EndRound(publishes);
    if (commits) {
      round_ = round;
      owner_.RemoveItems(item_ids);
      owner_.CommitRound();
      owner_.RemoveBalls(ball_ids);
      const RowBatch<ItemVersion> item_batch{items.GetSpan()};
      const RowBatch<Neighbor> ball_batch{balls.GetSpan()};
      owner_.InsertPage({&item_batch, 1}, {&ball_batch, 1}, 0, runner_);
      if (publishes) owner_.PublishItems(runner_);
    }
    ASSERT_TRUE(image_.SettleRound(round_));
    FlushQueue();
  }
  void RunRounds(size_t count) {
    for (size_t round = 0; round < count; ++round) RunRound(/*commits=*/round % 4 != 1);
  }
  void FlushQueue() {
    directory_.StartQueue();
    runtime_.RunUntilIdle();
  }

  // `round_count` rounds run between the start of the merge and its end.
  void MergeImage(size_t round_count, std::optional<Duration> outdated_time = {}) {
    ImageReplayer replayer(context_, image_.GetContents(), covered_shards_, kSpace, cache_, {});
    ImageBase base = image_.StartLog();
    RunRounds(round_count);
    while (!replayer.RunStep(/*finishes=*/false, runner_)) {
    }
    RegionPartitions& region = replayer.GetPartitions();
    region.StartImage(300);
    std::string& file = files_.files[image_.GetContents().GetFileName(base.sequence, /*is_base=*/true)];
    for (const std::string& bytes : region.GetImageWriter()->WriteSections(SIZE_MAX, true, runner_)) {
      base.AddSection(bytes, context_.GetChecksumSeed(kImageId));
      file += bytes;
    }
    for (const uint32_t shard : covered_shards_) base.digests[shard] = region.GetDigest(shard);
    image_.ReplaceBase(std::move(base), outdated_time);
    FlushQueue();
  }

  // Opens the files as a new process does. Returns false if they are refused or stale.
  bool RestorePartitions(const std::vector<uint32_t>& shards, uint64_t fingerprint = kFingerprint) try {
    ImageContext context = context_;
    context.fingerprint = fingerprint;
    PartitionImage image(context, directory_.ListFiles(), 0s, 0);
    if (!image.SettleRound(round_)) return false;
    ImageReplayer replayer(context, image.GetContents(), shards, kSpace, cache_, {});
    replayer.RunStep(/*finishes=*/true, runner_);
    for (const uint32_t shard : kShards) {
      EXPECT_EQ(replayer.GetPartitions().GetDigest(shard),
                std::ranges::count(shards, shard) > 0 ? owner_.GetDigest(shard) : RowDigest());
    }
    return true;
  } catch (const Error&) {
    return false;
  }

  node::ManualRuntime runtime_;
  MemoryFileSystem files_;
  ImageDirectory directory_{runtime_, files_};
  ImageContext context_{directory_, kFingerprint, 200, ShardMap(ShardHash::kSplitMix64, kShards.size())};
  row_store::RowCache cache_;
  ParallelRunner runner_;
  RegionPartitions owner_{kSpace, context_.shard_map, cache_, {}};
  LoggedRound round_;
  uint64_t epoch_ = 0;
  PartitionImage image_{context_, kImageId, {}, round_};
  std::vector<uint32_t> covered_shards_ = kShards;
  std::mt19937 random_{1};
};

TEST_F(ImageReplayerTest, RestoresEveryRoundBeforeAndAfterMerges) {
  for (size_t round = 0; round < 60; ++round) {
    RunRound(/*commits=*/round % 5 != 2);
    if (round % 20 == 10) MergeImage(round / 20);
    context_.frame_bytes = round % 2 == 0 ? 200 : 100'000;
    ASSERT_TRUE(RestorePartitions(kShards)) << round;
    ASSERT_TRUE(RestorePartitions({1})) << round;
  }
  EXPECT_EQ(files_.files.size(), 2);
}

TEST_F(ImageReplayerTest, PartitionThatIsAddedAgainOmitsItsOldRows) {
  RunRounds(6);
  MergeImage(2);
  image_.RemovePartitionsIf([](uint32_t shard, bool) { return shard == 1; });
  owner_.ClearPartitions(std::array{1U}, runner_);
  image_.AddPartitions(std::array{1U});
  image_.CompletePartitions(std::array{1U});
  RunRounds(3);
  EXPECT_TRUE(RestorePartitions(kShards));
}

TEST_F(ImageReplayerTest, NoDamagedByteGivesWrongRows) {
  RunRounds(3);
  MergeImage(1);
  RunRounds(3);
  const uint64_t mismatch_count = GetProbeCounts()["transfer_mismatch"];
  for (const auto& [name, contents] : std::map(files_.files)) {
    size_t refusal_count = 0;
    for (size_t offset = 0; offset < contents.size(); ++offset) {
      files_.files[name] = contents;
      files_.files[name][offset] ^= 1;
      refusal_count += RestorePartitions(kShards) ? 0 : 1;
      files_.files[name] = contents.substr(0, offset);
      ASSERT_FALSE(offset % 7 == 0 && RestorePartitions(kShards)) << name << " has " << offset << " bytes";
    }
    // The log also has an aborted round, which is not read.
    EXPECT_GE(refusal_count, name.ends_with(".base") ? contents.size() : contents.size() / 2);
    files_.files.erase(name);
    EXPECT_FALSE(RestorePartitions(kShards)) << name << " is missing";
    files_.files[name] = contents;
  }
  EXPECT_EQ(GetProbeCounts()["transfer_mismatch"], mismatch_count);
  EXPECT_TRUE(RestorePartitions(kShards));
  EXPECT_FALSE(RestorePartitions(kShards, kFingerprint + 1));
}

TEST_F(ImageReplayerTest, RefusesALogThatLacksAChange) {
  RunRounds(8);
  owner_.RemoveBalls(DrawRows(0).ids);
  RunRound();
  EXPECT_FALSE(RestorePartitions(kShards));
}

TEST_F(ImageReplayerTest, DataOfDeletedUsersCountsUntilTheNextMerge) {
  EXPECT_EQ(image_.GetOutdatedTime(), std::nullopt);
  for (const bool commits : {true, false}) {
    context_.time += 1s;
    RunRound(commits);
    EXPECT_EQ(image_.GetOutdatedTime(), context_.time);
    EXPECT_EQ(PartitionImage(context_, directory_.ListFiles(), 0s, 5000).GetOutdatedTime().value_or(-5s),
              -5s);
    MergeImage(0);
    EXPECT_EQ(image_.GetOutdatedTime(), std::nullopt);
  }
}

TEST_F(ImageReplayerTest, BaseWithAnOutdatedFitKeepsItsTimeThroughARestart) {
  context_.time += 10s;
  context_.unix_time_ms = 20'000;
  MergeImage(0, /*outdated_time=*/context_.time - 7s);
  EXPECT_EQ(image_.GetOutdatedTime(), context_.time - 7s);
  EXPECT_EQ(PartitionImage(context_, directory_.ListFiles(), 0s, 25'000).GetOutdatedTime(), -12s);
}

TEST_F(ImageReplayerTest, ImageYieldsItsSpace) {
  RunRounds(2);
  files_.usage = {.used_bytes = 70'000, .limit_bytes = 100'000};
  directory_.ReleaseSpace(10'000);
  EXPECT_FALSE(image_.IsLost());
  EXPECT_EQ(directory_.GetImageBytes(), files_.files.begin()->second.size());
  directory_.ReleaseSpace(20'000);
  EXPECT_TRUE(image_.IsLost());
  RunRound();
  EXPECT_TRUE(files_.files.empty());
  EXPECT_EQ(directory_.GetImageBytes(), 0);
}

}  // namespace
}  // namespace snapknn::engine::image_replayer_test
