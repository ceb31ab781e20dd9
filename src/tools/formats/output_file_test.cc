#include "tools/formats/output_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/error.h"
#include "tools/formats/mapped_file.h"
#include "tools/formats/temporary_directory.h"

namespace snapknn::formats::output_file_test {
namespace {

TEST(OutputFileTest, ReplacesOnCommitAndAppendsAfterIt) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.WriteFile("a", "old");
  OutputFile file(path);
  file.AppendBytes("new");
  EXPECT_EQ(MappedFile(path).GetBytes(), "old");
  file.Commit();
  file.AppendBytes(" line");
  EXPECT_EQ(MappedFile(path).GetBytes(), "new line");
}

TEST(OutputFileTest, CreatePrivateKeepsAFileThatAppearsBeforeTheCommit) {
  const TemporaryDirectory directory;
  OutputFile file(directory.GetPath() / "a", OutputFile::Mode::kCreatePrivate);
  const std::filesystem::path path = directory.WriteFile("a", "old");
  EXPECT_THROW(file.Commit(), Error);
  EXPECT_THROW(OutputFile(path, OutputFile::Mode::kCreatePrivate), Error);
  EXPECT_EQ(MappedFile(path).GetBytes(), "old");
}

TEST(OutputFileTest, DoesNotReplaceAPipe) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.WriteFile("a", "").replace_filename("pipe");
  ASSERT_EQ(mkfifo(path.c_str(), S_IRUSR | S_IWUSR), 0);
  EXPECT_THROW(OutputFile(path).Commit(), Error);
  EXPECT_TRUE(is_fifo(path));
}

}  // namespace
}  // namespace snapknn::formats::output_file_test
