#include "engine/images/image_directory.h"

#include <gmock/gmock.h>

#include "base/posix_file_system.h"
#include "testing/manual_runtime.h"

namespace snapknn::engine::image_directory_test {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

class ImageDirectoryTest : public testing::Test {
 protected:
  ImageDirectoryTest() { mkdtemp(directory_.data()); }
  ~ImageDirectoryTest() override { std::filesystem::remove_all(directory_); }

  std::string directory_ = testing::TempDir() + "images-XXXXXX";
  node::ManualRuntime runtime_;
};

TEST_F(ImageDirectoryTest, ImagesYieldTheirSpaceToTheScratchFile) {
  PosixFileSystem files(directory_, 20 * kMebibyte);
  {
    ImageDirectory images(runtime_, files);
    images.AppendToFile("image-1", 0, std::string(10 * kMebibyte, 'x'), /*syncs=*/false);
    files.GetQuota().ChargeScratch(5 * kMebibyte);
    EXPECT_FALSE(images.IsLost("image-1"));
    EXPECT_NO_THROW(files.GetQuota().ChargeScratch(10 * kMebibyte));
    EXPECT_TRUE(images.IsLost("image-1"));
    EXPECT_THAT(files.ListFiles(), testing::IsEmpty());
  }
  // The row cache outlives the images.
  files.GetQuota().ChargeScratch(4 * kMebibyte);
  EXPECT_EQ(files.GetDiskUsage().used_bytes, 19 * kMebibyte);
}

}  // namespace
}  // namespace snapknn::engine::image_directory_test
