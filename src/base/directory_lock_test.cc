#include "base/directory_lock.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace snapknn::directory_lock_test {
namespace {

TEST(DirectoryLockTest, TimesOutOnlyWhileAnotherInstanceExists) {
  std::string directory = testing::TempDir() + "lock-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const auto lock_directory = [&] { const DirectoryLock lock(directory, std::chrono::milliseconds(30)); };
  {
    const DirectoryLock first(directory);
    EXPECT_THAT(lock_directory, testing::ThrowsMessage<Error>(testing::HasSubstr("in use")));
  }
  EXPECT_NO_THROW(lock_directory());
  std::filesystem::remove(directory);
}

}  // namespace
}  // namespace snapknn::directory_lock_test
