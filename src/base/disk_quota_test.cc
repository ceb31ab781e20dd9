#include "base/disk_quota.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.h"
#include "base/posix_file_system.h"

namespace snapknn::disk_quota_test {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

class DiskQuotaTest : public testing::Test {
 protected:
  DiskQuotaTest() { mkdtemp(directory_.data()); }
  ~DiskQuotaTest() override { std::filesystem::remove_all(directory_); }

  std::string directory_ = testing::TempDir() + "quota-XXXXXX";
  const std::string contents_ = std::string(kMebibyte, 'x');
};

TEST_F(DiskQuotaTest, FilesAndScratchBytesShareTheLimit) {
  PosixFileSystem file_system(directory_, 3 * kMebibyte);
  file_system.WriteFile("a", contents_);
  file_system.WriteFile("a", contents_);
  file_system.GetQuota().ChargeScratch(2 * kMebibyte);
  EXPECT_EQ(file_system.GetDiskUsage().used_bytes, 3 * kMebibyte);
  EXPECT_THAT([&] { file_system.WriteFile("b", "x"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("--disk-limit")));
  file_system.RemoveFile("a");
  file_system.WriteFile("b", contents_);
  EXPECT_THAT(file_system.ListFiles(), testing::ElementsAre("b"));
}

TEST_F(DiskQuotaTest, LimitLeavesRoomForTheExtentBlocksOfTheFileSystem) {
  DiskQuota quota(directory_, 256 * kMebibyte);
  quota.ChargeScratch(255 * kMebibyte);
  EXPECT_THROW(quota.ChargeScratch(4096), Error);
}

TEST_F(DiskQuotaTest, ExistingFilesAreKeptAndCounted) {
  std::ofstream(directory_ + "/.temporary-notes") << contents_;
  EXPECT_EQ(PosixFileSystem(directory_).GetDiskUsage().used_bytes, kMebibyte);
}

}  // namespace
}  // namespace snapknn::disk_quota_test
