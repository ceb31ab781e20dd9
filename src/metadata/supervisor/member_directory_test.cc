#include "metadata/supervisor/member_directory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "metadata/supervisor/recovery_rules.h"

namespace snapknn::metadata::member_directory_test {
namespace {

class MemberDirectoryTest : public testing::Test {
 protected:
  ~MemberDirectoryTest() override { std::filesystem::remove_all(path_); }

  void CreateReplica(uint64_t replica_id, uint64_t generation_id, uint64_t entry_count, bool is_learner) {
    RaftLog log;
    log.set_current_term(kTermsPerGeneration);
    for (uint64_t index = 1; index <= entry_count; ++index) {
      etcd::Entry& entry = *log.add_entries();
      entry.set_term(kTermsPerGeneration);
      entry.set_index(index);
    }
    ReplicaFile file;
    file.set_began_as_learner(is_learner);
    directory_.BeginReplica(replica_id);
    directory_.CommitReplica(log, replica_id, generation_id, file);
  }

  const std::filesystem::path path_ =
      testing::TempDir() + "member_directory_test." + std::to_string(getpid());
  MemberDirectory directory_{path_};
};

TEST_F(MemberDirectoryTest, ReplicaThatHasServedStaysUntilItsSuccessorIsAccepted) {
  CreateReplica(1, 100, 5, false);
  directory_.AcceptReplica(1);
  CreateReplica(2, 100, 6, true);
  CreateReplica(3, 100, 7, true);
  EXPECT_EQ(directory_.InspectReplicas().replica_id(), 3);
  EXPECT_TRUE(std::filesystem::exists(directory_.GetReplicaPath(1)));
  EXPECT_FALSE(std::filesystem::exists(directory_.GetReplicaPath(2)));
  directory_.AcceptReplica(3);
  EXPECT_FALSE(std::filesystem::exists(directory_.GetReplicaPath(1)));
}

TEST_F(MemberDirectoryTest, LearnerThatEndsInAnEarlierGenerationIsNoCopyOfTheCluster) {
  ClusterView view{.member_count = 3};
  CreateReplica(1, 100, 5, false);
  *view.states.emplace_back().mutable_disk() = directory_.InspectReplicas();
  CreateReplica(2, 200, 6, true);
  *view.states.emplace_back().mutable_disk() = directory_.InspectReplicas();
  for (MemberState& state : view.states) state.set_cluster_id(7);
  EXPECT_EQ(FindRecoveryWaitReason(view), std::nullopt);
  EXPECT_EQ(view.states.back().disk().generation_id(), 200);

  CreateReplica(3, 200, 7, false);
  *view.states.back().mutable_disk() = directory_.InspectReplicas();
  EXPECT_NE(FindRecoveryWaitReason(view), std::nullopt);
}

}  // namespace
}  // namespace snapknn::metadata::member_directory_test
