// Checks that images replace the rebuild of partitions, and that unusable ones only cost that rebuild.
#include <numeric>

#include "scenarios/cluster_fixture.h"

namespace snapknn::node::index_image_test {
namespace {

class IndexImageTest : public ClusterFixture {
 protected:
  IndexImageTest() {
    scenario_.tuning.min_image_row_count = 1;
    scenario_.tuning.image_section_bytes = 200;
    scenario_.tuning.min_image_lifetime = 0s;
  }

  void SetUp() override {
    ClusterFixture::SetUp();
    WaitForImages();
  }

  pb::ClusterStatus RequireStatus() { return GetStatus(coordinator_).GetValue(); }
  uint64_t CountNewProbes(const std::string& name) { return GetProbeCounts()[name] - initial_counts_[name]; }

  void PublishRows() {
    ASSERT_LT(MeasureTimeUntil([&, previous_id = last_id_] {
                last_id_ = previous_id;
                return WriteRows(coordinator_).IsOk() && TakeSnapshot(coordinator_).IsOk();
              }),
              1min);
  }

  // The last round leaves changes in the logs.
  void WaitForImages() {
    ASSERT_LT(MeasureTimeUntil([&] {
                PublishRows();
                AdvanceTime(5s);
                const pb::ClusterStatus status = RequireStatus();
                return status.phase() == "idle" && status.missing_backup_count() == 0;
              }),
              1min);
    PublishRows();
    AdvanceTime(50ms);
    initial_counts_ = GetProbeCounts();
  }

  // Calls `change` for the contents of each image file. It removes the file by returning false.
  void ChangeImageFiles(const std::function<bool(const std::string& name, std::string& contents)>& change) {
    for (const size_t machine : cluster_->GetMachines()) {
      simulation::Disk& disk = cluster_->GetDisk(machine);
      for (const auto& [name, old_contents] : simulation::Disk::Image(disk.GetImage())) {
        std::string contents = *old_contents;
        if (name.starts_with("image-"))
          change(name, contents) ? disk.WriteFile(name, contents) : disk.RemoveFile(name);
      }
    }
  }
  size_t CountImageBytes() {
    size_t byte_count = 0;
    ChangeImageFiles([&](const std::string&, const std::string& contents) {
      byte_count += contents.size();
      return true;
    });
    return byte_count;
  }

  void SetDiskFill(double fill) {
    for (const size_t machine : cluster_->GetMachines()) {
      simulation::Disk& disk = cluster_->GetDisk(machine);
      disk.GetConditions().limit_bytes = 10'000'000;
      disk.RemoveFile("other");
      disk.WriteFile("other", std::string(fill * disk.GetConditions().limit_bytes, 'x'));
    }
    AdvanceTime(5s);
  }

  // Item i has the vector (i). User i is moved next to it and searched again, and a new item enters its ball.
  void ExpectExactJoins() {
    PublishRows();
    const float offset = 0.25F / ++move_count_;
    LookupRequest lookup{.user_ids = std::vector<uint64_t>(last_id_ - 1)};
    std::iota(lookup.user_ids.begin(), lookup.user_ids.end(), 1);
    const auto write_and_look_up = [&](const pb::WriteRequest& write) {
      EXPECT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, write))), "OK");
      EXPECT_EQ(DescribeResult(TakeSnapshot(coordinator_)), "OK");
      const auto start = [&](Node& node, Callback<LookupReply> callback) {
        node.StartLookup(lookup, std::move(callback));
      };
      return RunCall(cluster_->CallWithCallback<LookupReply>(coordinator_, start)).GetValue().entries;
    };
    pb::WriteRequest insertion;
    for (const uint64_t id : lookup.user_ids) {
      AppendValue(*insertion.mutable_item_ids(), 1000 + id);
      AppendValue(*insertion.mutable_item_vectors(), id + 0.3F);
    }
    for (uint64_t id = 1; const LookupEntry& entry : write_and_look_up(insertion))
      EXPECT_THAT(CopyArray<uint64_t>(entry.ids), testing::Contains(1000 + id++));
    pb::WriteRequest move;
    move.set_expired_item_ids(insertion.item_ids());
    move.mutable_user_ids()->assign(ViewBytes(lookup.user_ids));
    for (const uint64_t id : lookup.user_ids) AppendValue(*move.mutable_user_vectors(), id + offset);
    for (uint64_t id = 1; const LookupEntry& entry : write_and_look_up(move)) {
      EXPECT_THAT(CopyArray<uint64_t>(entry.ids), testing::ElementsAre(id, id + 1));
      ++id;
    }
  }

  void RestartAllNodes() {
    KillAllNodes();
    StartAllNodes();
    ExpectExactJoins();
  }

  decltype(GetProbeCounts()) initial_counts_;
  int move_count_ = 0;
};

TEST_P(IndexImageTest, LossOfANodeRebuildsNoPartition) {
  for (const size_t machine : {GetPeer(0), GetPeer(1)}) {
    cluster_->KillProcess(machine);
    ExpectExactJoins();
    EXPECT_GT(CountNewProbes("image_promoted"), 0);
    EXPECT_EQ(CountNewProbes("partition_rebuilt"), 0);
    WaitForImages();
    ExpectExactJoins();
    WaitForImages();
  }
}

TEST_P(IndexImageTest, LossOfAReturnedNodeLoadsOnlyItsOwnRows) {
  cluster_->KillProcess(GetPeer(0));
  ExpectExactJoins();
  WaitForImages();
  cluster_->StartProcess(GetPeer(0));
  AdvanceTime(20s);
  WaitForImages();
  cluster_->KillProcess(GetPeer(0));
  ExpectExactJoins();
  EXPECT_GT(CountNewProbes("image_promoted"), 0);
  EXPECT_EQ(CountNewProbes("image_partly_restored") + CountNewProbes("partition_rebuilt"), 0);
}

TEST_P(IndexImageTest, BasesAreLoadedWhileANodeIsSilent) {
  AdvanceTime(5s);
  cluster_->SetPaused(GetPeer(0), true);
  ExpectExactJoins();
  EXPECT_GT(CountNewProbes("image_preloaded"), 0);
  EXPECT_EQ(CountNewProbes("partition_rebuilt"), 0);
}

TEST_P(IndexImageTest, RestartOfAllNodesRebuildsNoPartitionAndKeepsTheStandbyImages) {
  for (int restart = 0; restart < 2; ++restart) RestartAllNodes();
  EXPECT_GE(CountNewProbes("own_image_restored"), kNodeCount);
  EXPECT_EQ(CountNewProbes("partition_rebuilt") + CountNewProbes("standby_fill"), 0);
}

TEST_P(IndexImageTest, CorruptImagesAreReplacedByARebuild) {
  ChangeImageFiles([](const std::string& name, std::string& contents) {
    if (name.ends_with(".base")) contents[contents.size() / 2] ^= 1;
    return true;
  });
  cluster_->KillProcess(GetPeer(0));
  ExpectExactJoins();
  EXPECT_GT(CountNewProbes("image_fallback"), 0);
  EXPECT_GT(CountNewProbes("partition_rebuilt"), 0);
}

TEST_P(IndexImageTest, MissingAndTruncatedImagesAreReplacedByARebuild) {
  for (const std::string suffix : {".base", ".log"}) {
    for (const bool is_missing : {false, true}) {
      KillAllNodes();
      ChangeImageFiles([&](const std::string& name, std::string& contents) {
        if (name.ends_with(suffix)) contents.resize(contents.size() / 2);
        return !is_missing || !name.ends_with(suffix);
      });
      RestartAllNodes();
      EXPECT_EQ(CountNewProbes("own_image_restored"), 0);
      WaitForImages();
    }
  }
  RestartAllNodes();
  EXPECT_EQ(CountNewProbes("partition_rebuilt"), 0);
}

TEST_P(IndexImageTest, ReturningNodeDiscardsItsStaleImages) {
  simulation::Disk& disk = cluster_->GetDisk(GetPeer(0));
  cluster_->KillProcess(GetPeer(0));
  const simulation::Disk::Image old_files = disk.GetImage();
  ExpectExactJoins();
  cluster_->StartProcess(GetPeer(0));
  AdvanceTime(10s);
  EXPECT_GT(CountNewProbes("image_stale"), 0);
  EXPECT_EQ(CountNewProbes("own_image_restored"), 0);
  for (const auto& [name, contents] : old_files)
    EXPECT_FALSE(name.starts_with("image-") && disk.GetImage().contains(name)) << name;
  ExpectExactJoins();
}

TEST_P(IndexImageTest, StandbyImagesAreBuiltWhileTheirCapacityIsNotUsedUp) {
  // The coordinator ignores the usage of a node without a memory limit.
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).memory_limit_bytes = 1'000'000'000;
  SetDiskFill(0.81);
  SetDiskFill(0.76);
  EXPECT_GT(RequireStatus().image_capacity_used(), 1);
  EXPECT_EQ(CountImageBytes(), 0);
  SetDiskFill(0.74);
  AdvanceTime(10s);
  EXPECT_NEAR(RequireStatus().image_capacity_used(), 0.99, 0.01);
  cluster_->KillProcess(GetPeer(0));
  ASSERT_EQ(DescribeResult(TakeSnapshot(coordinator_)), "OK");
  EXPECT_GT(CountNewProbes("image_promoted"), 0);
  EXPECT_EQ(CountNewProbes("partition_rebuilt"), 0);
}

TEST_P(IndexImageTest, ImagesYieldToSegmentsAndReturnWithTheSpace) {
  SetDiskFill(0.81);
  EXPECT_EQ(CountImageBytes(), 0);
  EXPECT_THAT(RequireStatus().problems(), testing::Contains(testing::HasSubstr("standby images")));
  SetDiskFill(0);
  AdvanceTime(10s);
  WaitForImages();
  EXPECT_THAT(RequireStatus().problems(), testing::IsEmpty());
  cluster_->KillProcess(GetPeer(0));
  ExpectExactJoins();
  EXPECT_EQ(CountNewProbes("partition_rebuilt"), 0);
}

class ImageErasureTest : public IndexImageTest {
 protected:
  ImageErasureTest() {
    erase_timeout_ = 60s;
    scenario_.tuning.min_image_row_count = 8;
  }

  template <typename Value = uint64_t>
  size_t CountTraces(Value value = kUserId) {
    const std::vector<std::string> paths = cluster_->FindBytes(ViewBytes(std::array{value}));
    return std::ranges::count_if(
        paths, [](const std::string& path) { return path.find("/image-") != std::string::npos; });
  }
  void WriteAndDeleteUser() {
    pb::WriteRequest request;
    AppendValue(*request.mutable_user_ids(), kUserId);
    AppendValue(*request.mutable_user_vectors(), 1.5F);
    ASSERT_TRUE(RunCall(SendWrite(coordinator_, request)).IsOk());
    WaitForImages();
    ASSERT_GT(CountTraces(), 0);
    pb::WriteRequest deletion;
    deletion.set_deleted_user_ids(request.user_ids());
    ASSERT_TRUE(RunCall(SendWrite(coordinator_, deletion)).IsOk());
    ASSERT_TRUE(TakeSnapshot(coordinator_).IsOk());
  }

  static constexpr uint64_t kUserId = 0x1234'5678'9abc'def1;
};

TEST_P(ImageErasureTest, RewritesEraseADeletedUser) {
  WriteAndDeleteUser();
  AdvanceTime(erase_timeout_ / 2);
  EXPECT_EQ(CountTraces(), 0);
  AdvanceTime(erase_timeout_);
  cluster_->KillProcess(GetPeer(0));
  ExpectExactJoins();
  EXPECT_EQ(CountNewProbes("image_dropped_for_erasure") + CountNewProbes("partition_rebuilt"), 0);
}

// In one dimension, the origin of an index is the coordinate of its median user, as a float64.
TEST_P(ImageErasureTest, RewritesEraseTheFitOfADeletedUser) {
  std::map<uint64_t, double> coordinates;
  pb::WriteRequest request;
  for (uint64_t id = 1000; id < 1400; ++id) {
    AppendValue(*request.mutable_user_ids(), id);
    AppendValue(*request.mutable_user_vectors(), static_cast<float>(coordinates[id] = std::sqrt(id + 0.5F)));
  }
  ASSERT_TRUE(RunCall(SendWrite(coordinator_, request)).IsOk());
  WaitForImages();
  for (const bool restarts : {false, true}) {
    std::vector<uint64_t> deleted_ids;
    for (const auto& [id, coordinate] : coordinates) {
      if (CountTraces(coordinate) > 0) deleted_ids.push_back(id);
    }
    ASSERT_GE(deleted_ids.size(), kNodeCount);
    pb::WriteRequest deletion;
    deletion.mutable_deleted_user_ids()->assign(ViewBytes(deleted_ids));
    ASSERT_TRUE(RunCall(SendWrite(coordinator_, deletion)).IsOk());
    ASSERT_TRUE(TakeSnapshot(coordinator_).IsOk());
    if (restarts) RestartAllNodes();
    AdvanceTime(erase_timeout_ / 2);
    for (const uint64_t id : deleted_ids) EXPECT_EQ(CountTraces(coordinates.at(id)), 0) << "user " << id;
  }
  EXPECT_EQ(CountNewProbes("image_dropped_for_erasure") + CountNewProbes("partition_rebuilt"), 0);
}

TEST_P(ImageErasureTest, ImagesThatCannotBeMergedAreDroppedInTimeDespiteRestarts) {
  WriteAndDeleteUser();
  for (const size_t machine : cluster_->GetMachines())
    cluster_->GetConditions(machine).background_job_delay = Duration::max();
  for (int restart = 0; restart < 3; ++restart) {
    KillAllNodes();
    StartAllNodes();
    AdvanceTime(erase_timeout_ / 3);
  }
  EXPECT_EQ(CountTraces(), 0);
  EXPECT_GT(CountNewProbes("image_dropped_for_erasure"), 0);
}

class BulkLoadImageTest : public IndexImageTest {
 protected:
  BulkLoadImageTest() { scenario_.tuning.min_image_lifetime = 1h; }
};

TEST_P(BulkLoadImageTest, LoadWithLongRoundsWritesOwnImagesOnlyAtItsEnd) {
  const auto load_items = [&](int round_count) {
    for (int round = 0; round < round_count; ++round, AdvanceTime(8s)) {
      pb::WriteRequest request;
      for (int count = 0; count < 200; ++count) {
        AppendValue(*request.mutable_item_ids(), ++last_id_);
        AppendValue(*request.mutable_item_vectors(), static_cast<float>(last_id_));
      }
      ASSERT_EQ(DescribeResult(RunCall(SendWrite(coordinator_, request))), "OK");
    }
  };
  load_items(3);
  initial_counts_ = GetProbeCounts();
  load_items(10);
  EXPECT_EQ(CountNewProbes("own_image_written"), 0);
  AdvanceTime(30s);
  EXPECT_GE(CountNewProbes("own_image_written"), kNodeCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexImageTest, testing::Range(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, ImageErasureTest, testing::Range(0, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, BulkLoadImageTest, testing::Range(0, 3));

}  // namespace
}  // namespace snapknn::node::index_image_test
