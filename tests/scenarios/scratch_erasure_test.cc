// Checks that work which ends early does not keep a deleted user's vector in a scratch file.
#include "scenarios/cluster_fixture.h"

namespace snapknn::node::scratch_erasure_test {
namespace {

// Every row is spilled.
class ScratchErasureTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kFirstUserId = 1000;
  static constexpr uint64_t kUserCount = 200;

  ScratchErasureTest() {
    erase_timeout_ = 30s;
    scenario_.max_cache_bytes = 0;
    scenario_.tuning.delta_bytes = 1;
    scenario_.tuning.round_buffer_bytes = 64;
  }

  static float GetUserVector(uint64_t index) { return 0.7310586F + 0.0013717F * index; }

  static pb::WriteRequest CreateUsers() {
    pb::WriteRequest request;
    for (uint64_t index = 0; index < kUserCount; ++index) {
      AppendValue(*request.mutable_user_ids(), kFirstUserId + index);
      AppendValue(*request.mutable_user_vectors(), GetUserVector(index));
    }
    return request;
  }

  void Publish(const pb::WriteRequest& request) {
    ASSERT_LT(MeasureTimeUntil([&] {
                return RunCall(SendWrite(GetPeer(1), request)).IsOk() && TakeSnapshot(GetPeer(1)).IsOk();
              }),
              1min);
  }

  std::set<std::string> ListFilesWithUsers() {
    std::set<std::string> paths;
    for (uint64_t index = 0; index < kUserCount; ++index) {
      std::string bytes;
      AppendValue(bytes, GetUserVector(index));
      for (std::string& path : cluster_->FindBytes(bytes)) paths.insert(std::move(path));
    }
    return paths;
  }

  void DeleteUsersAndExpectErasure() {
    ASSERT_THAT(ListFilesWithUsers(), testing::Contains(testing::EndsWith("/scratch")));
    pb::WriteRequest deletion;
    deletion.set_deleted_user_ids(CreateUsers().user_ids());
    // After the second snapshot, no readable one contains the users.
    for (int count = 0; count < 2; ++count) Publish(deletion);
    AdvanceTime(erase_timeout_);
    EXPECT_THAT(ListFilesWithUsers(), testing::IsEmpty());
  }

  void RestartNode(size_t machine) {
    cluster_->KillProcess(machine);
    cluster_->StartProcess(machine);
    AdvanceTime(10s);
  }
};

TEST_P(ScratchErasureTest, ErasesTheCacheOfAnUnfinishedExport) {
  Publish(CreateUsers());
  pb::ExportRequest request;
  request.set_snapshot(TakeSnapshot(0).GetValue().snapshot());
  request.set_with_users(true);
  request.set_cursor(0);
  request.set_lease("export");
  pb::PinRequest release;
  release.set_snapshot(request.snapshot());
  release.set_lease(request.lease());
  release.set_releases(true);
  const auto export_first_page = [&](Node& node) -> Task<uint64_t> {
    const pb::ExportReply page = co_await node.ExportShard(request);
    co_await node.PinSnapshot(release);
    co_return page.next_cursor();
  };
  ASSERT_NE(RunCall(cluster_->CallNode<uint64_t>(0, export_first_page)).GetValue(), 0);
  DeleteUsersAndExpectErasure();
}

TEST_P(ScratchErasureTest, ErasesTheCacheOfAnExportInProgress) {
  Publish(CreateUsers());
  pb::WriteRequest deletion;
  deletion.set_deleted_user_ids(CreateUsers().user_ids());
  for (int count = 0; count < 2; ++count) Publish(deletion);
  pb::ExportRequest request;
  request.set_snapshot(TakeSnapshot(0).GetValue().snapshot());
  request.set_with_users(true);
  request.set_cursor(0);
  const auto export_first_page = [&](Node& node) { return node.ExportShard(request); };
  for (const Duration end_time = scheduler_.GetTime() + erase_timeout_ - 1s;
       scheduler_.GetTime() < end_time;) {
    ASSERT_TRUE(RunCall(cluster_->CallNode<pb::ExportReply>(0, export_first_page)).IsOk());
    AdvanceTime(1s);
  }
  EXPECT_THAT(ListFilesWithUsers(), testing::IsEmpty());
}

// The next checkpoint on that node would free the readers, so only the first coordinator requests any.
class CheckpointErasureTest : public ScratchErasureTest {
 protected:
  CheckpointErasureTest() { scenario_.tuning.max_checkpoint_age = 1; }
};

TEST_P(CheckpointErasureTest, ErasesTheVersionsOfACheckpointThatALostRowEnds) {
  scenario_.tuning.max_checkpoint_age = Tuning().max_checkpoint_age;
  for (size_t index = 0; index < kNodeCount - 1; ++index) RestartNode(GetPeer(index));
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(TakeSnapshot(0).IsOk());
  AdvanceTime(2s);
  const size_t machine = GetPeer(0);
  cluster_->GetConditions(machine).storage_job_delay = 20ms;
  Publish(CreateUsers());
  simulation::DiskConditions& disk = cluster_->GetDisk(machine).GetConditions();
  AdvanceTime(scheduler_.GetRandom().DrawDuration(10ms, 100ms));
  disk.failing_scratch_read_count = 1;
  for (int count = 0; count < 1000 && disk.failing_scratch_read_count > 0; ++count) LookUpUsers(machine);
  AdvanceTime(1s);
  cluster_->GetConditions(machine).storage_job_delay = 0s;
  RestartNode(coordinator_);
  DeleteUsersAndExpectErasure();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScratchErasureTest, testing::Range(0, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointErasureTest, testing::Range(0, 8));

}  // namespace
}  // namespace snapknn::node::scratch_erasure_test
