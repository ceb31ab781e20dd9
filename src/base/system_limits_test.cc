#include "base/system_limits.h"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>
#include <map>

namespace snapknn::system_limits_test {
namespace {

// `files` maps paths below /sys/fs/cgroup to their contents.
CgroupLimits ReadMockLimits(const std::string& memberships, std::map<std::string, std::string> files) {
  std::string name = testing::TempDir() + "cgroup-XXXXXX";
  const std::filesystem::path root = mkdtemp(name.data());
  files["../../../proc/self/cgroup"] = memberships;
  for (const auto& [file, contents] : files) {
    const std::filesystem::path path = (root / "sys/fs/cgroup" / file).lexically_normal();
    create_directories(path.parent_path());
    std::ofstream(path) << contents << '\n';
  }
  const CgroupLimits limits = ReadCgroupLimits(root);
  remove_all(root);
  return limits;
}

TEST(SystemLimitsTest, AncestorLimitsApplyInVersion2) {
  const CgroupLimits limits = ReadMockLimits("0::/pod/node", {{"pod/memory.max", "1000"},
                                                              {"pod/cpu.max", "max 100000"},
                                                              {"pod/node/memory.max", "max"},
                                                              {"pod/node/cpu.max", "250000 100000"},
                                                              {"other/memory.max", "1"}});
  EXPECT_EQ(limits.memory_bytes, 1000);
  EXPECT_EQ(limits.core_count, 2.5);
}

TEST(SystemLimitsTest, ContainerMountsItsOwnCgroupInVersion1) {
  const CgroupLimits limits = ReadMockLimits("4:memory:/docker/1\n2:cpu,cpuacct:/docker/1",
                                             {{"memory/memory.limit_in_bytes", "2000"},
                                              {"cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                                              {"cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(limits.memory_bytes, 2000);
  EXPECT_EQ(limits.core_count, 0.5);
}

TEST(SystemLimitsTest, MountPointMayNameTheControllersDifferently) {
  for (const std::string controllers : {"cpuacct,cpu", "cpu,cpuacct", "cpuset,cpu,cpuacct"}) {
    for (const std::string mount_point : {"cpu,cpuacct", "cpuacct,cpu", "cpu"}) {
      const CgroupLimits limits =
          ReadMockLimits("2:" + controllers + ":/pod", {{mount_point + "/pod/cpu.cfs_quota_us", "200000"},
                                                        {mount_point + "/pod/cpu.cfs_period_us", "100000"},
                                                        {"memory/pod/memory.limit_in_bytes", "1"}});
      EXPECT_EQ(limits.core_count, 2) << controllers << " at " << mount_point;
      EXPECT_TRUE(std::isinf(limits.memory_bytes));
    }
  }
}

TEST(SystemLimitsTest, NegativeQuotaMeansNoLimit) {
  const CgroupLimits limits =
      ReadMockLimits("1:cpu:/", {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}});
  EXPECT_TRUE(std::isinf(limits.core_count));
}

}  // namespace
}  // namespace snapknn::system_limits_test
