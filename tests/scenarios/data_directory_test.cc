#include "node/data_directory.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "segments/segment_format.h"
#include "simulation/disk.h"

namespace snapknn::node::data_directory_test {
namespace {

using testing::ElementsAre;

class DataDirectoryTest : public testing::Test {
 protected:
  simulation::Scheduler scheduler_{0};
  simulation::Disk disk_{scheduler_, 0};
  const std::string segment_name_ = segments::SegmentId{1, 2}.GetFileName();
};

TEST_F(DataDirectoryTest, NamesItsClusterBeforeItsFirstFile) {
  disk_.WriteFile("notes.txt", "");
  DataDirectory directory(disk_);
  EXPECT_THROW(directory.WriteFile(segment_name_, ""), Error);
  directory.BindToCluster(0xab, {});
  directory.WriteFile(segment_name_, "");
  EXPECT_THAT(disk_.ListFiles(), ElementsAre(segment_name_, "cluster-00000000000000ab", "notes.txt"));
  EXPECT_THROW(directory.BindToCluster(0xcd, {}), Error);
  EXPECT_NO_THROW(DataDirectory(disk_).BindToCluster(0xab, {}));
}

TEST_F(DataDirectoryTest, RefusesEveryChangeByAnotherCluster) {
  disk_.WriteFile("cluster-00000000000000ab", "corrupt contents");
  disk_.WriteFile(segment_name_, "");
  DataDirectory directory(disk_);
  EXPECT_THROW(directory.BindToCluster(0xcd, {}), Error);
  EXPECT_THROW(directory.RemoveFile(segment_name_), Error);
  EXPECT_THROW(directory.WriteFile("revision", ""), Error);
  EXPECT_THAT(disk_.ListFiles(), ElementsAre(segment_name_, "cluster-00000000000000ab"));
}

TEST_F(DataDirectoryTest, NeedsTheRevisionToIdentifyDataWithoutAMarker) {
  disk_.WriteFile(segment_name_, "");
  pb::Revision revision;
  revision.set_cluster_id(0xab);
  revision.set_sequence(5);
  EXPECT_NO_THROW(DataDirectory(disk_).BindToCluster(0xab, revision));
  EXPECT_THROW(DataDirectory(disk_).BindToCluster(0xcd, revision), Error);
  EXPECT_THROW(DataDirectory(disk_).BindToCluster(0xab, {}), Error);
}

}  // namespace
}  // namespace snapknn::node::data_directory_test
