#include "cli/status_text.h"

#include <gmock/gmock.h>

namespace snapknn::cli::status_text_test {
namespace {

TEST(StatusTextTest, ShowsProgressAndProblems) {
  pb::ClusterStatus status;
  pb::ClusterStatus::Progress& progress = *status.add_progress();
  progress.set_task("join");
  progress.set_completed_count(250);
  progress.set_total_count(1000);
  progress.set_remaining_ms(3'724'001);
  status.add_problems("the clock of node-1 is wrong");
  const std::string text = FormatStatus(status);
  EXPECT_THAT(text, testing::HasSubstr("join 25%, 250 of 1000 users, about 1:02:05 left\n"));
  EXPECT_THAT(text, testing::ContainsRegex("Problem: +the clock of node-1 is wrong"));
}

TEST(StatusTextTest, CallsNoSnapshotOverdueDuringAnInitialLoad) {
  pb::ClusterStatus status;
  status.set_snapshot_interval_ms(1000);
  status.set_snapshot_age_ms(60'000);
  EXPECT_THAT(FormatStatus(status), testing::HasSubstr("overdue by at least 59.0 s"));
  status.set_has_items(true);
  EXPECT_THAT(FormatStatus(status), testing::Not(testing::HasSubstr("overdue")));
  status.mutable_snapshot()->set_item_count(1);
  EXPECT_THAT(FormatStatus(status), testing::HasSubstr("overdue"));
  status.set_has_users(true);
  EXPECT_THAT(FormatStatus(status), testing::ContainsRegex("Initial load: +the first users"));
}

TEST(StatusTextTest, ShowsUnpublishedWritesWithoutABacklog) {
  pb::ClusterStatus status;
  status.set_last_position(9);
  status.mutable_snapshot()->set_cutoff_position(4);
  EXPECT_THAT(FormatStatus(status), testing::ContainsRegex("Unpublished: +the writes at positions 5 to 9"));
  status.mutable_snapshot()->set_cutoff_position(9);
  EXPECT_THAT(FormatStatus(status), testing::Not(testing::HasSubstr("Unpublished")));
}

TEST(StatusTextTest, NamesTheFinalizationOnceEveryNodeSupportsIt) {
  pb::ClusterStatus status;
  status.set_cluster_version(7);
  status.add_nodes()->set_max_cluster_version(7);
  EXPECT_THAT(FormatStatus(status), testing::ContainsRegex("Cluster version: +7\n"));
  status.add_nodes()->set_max_cluster_version(8);
  EXPECT_THAT(FormatStatus(status), testing::HasSubstr("7; 1 of 2 nodes support the next one\n"));
  status.mutable_nodes(0)->set_max_cluster_version(8);
  EXPECT_THAT(FormatStatus(status), testing::HasSubstr("`snapknn upgrade finalize` can raise it"));
}

TEST(StatusTextTest, ShowsVersionsSpilledBytesAndMetadataMembers) {
  pb::ClusterStatus status;
  pb::NodeStatus& node = *status.add_nodes();
  node.set_version("1.2.3");
  node.set_spilled_bytes(777);
  pb::MetadataMemberStatus& member = *status.add_metadata_members();
  member.set_endpoint("host-a:7379");
  member.set_state("down");
  const std::string text = FormatStatus(status);
  EXPECT_THAT(text, testing::ContainsRegex("1\\.2\\.3 .* 777 B"));
  EXPECT_THAT(text, testing::ContainsRegex("host-a:7379 +down"));
}

}  // namespace
}  // namespace snapknn::cli::status_text_test
