#include "base/posix_file_system.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdarg>
#include <fstream>

#include "base/error.h"

namespace {
bool fails_directory_syncs = false;
std::vector<std::filesystem::path>* synced_paths = nullptr;

// The system call `failing_call` fails with `code` until a file is truncated to a smaller size.
struct FullDisk {
  std::string_view failing_call;
  int code = 0;
  bool is_permanent = false;  // Another program takes the space that a truncation frees.
} full_disk;

bool InjectFailure(std::string_view call) {
  if (call != full_disk.failing_call) return false;
  errno = full_disk.code;
  return true;
}
}  // namespace

// NOLINTBEGIN(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int open(const char* path, int flags, ...) {
  if ((flags & O_CREAT) == 0) return openat(AT_FDCWD, path, flags);
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = va_arg(arguments, mode_t);
  va_end(arguments);
  return InjectFailure("open") ? -1 : openat(AT_FDCWD, path, flags, mode);
}

extern "C" int rename(const char* source, const char* target) noexcept {
  return InjectFailure("rename") ? -1 : renameat(AT_FDCWD, source, AT_FDCWD, target);
}

extern "C" int unlink(const char* path) noexcept {
  return InjectFailure("unlink") ? -1 : unlinkat(AT_FDCWD, path, 0);
}

extern "C" int ftruncate(int descriptor, off_t size) noexcept {
  if (struct stat status{};
      fstat(descriptor, &status) == 0 && size < status.st_size && !full_disk.is_permanent)
    full_disk = {};
  return static_cast<int>(syscall(SYS_ftruncate, descriptor, size));
}

extern "C" int fsync(int descriptor) {
  if (InjectFailure("fsync")) return -1;
  if (struct stat status{};
      fails_directory_syncs && fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
    errno = EIO;
    return -1;
  }
  if (synced_paths != nullptr)
    synced_paths->push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
// NOLINTEND(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)

namespace snapknn::posix_file_system_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PosixFileSystemTest : public testing::Test {
 protected:
  ~PosixFileSystemTest() override { std::filesystem::remove_all(root); }

  auto CountEntries() const {
    return std::distance(std::filesystem::directory_iterator(directory), {}) - exists(directory / ".spare");
  }

  const std::filesystem::path root = testing::TempDir() + fmt::format("posix_file_system_test.{}", getpid());
  const std::filesystem::path directory = root / "nested" / "data";
};

TEST_F(PosixFileSystemTest, ReplacesReadsListsAndRemoves) {
  PosixFileSystem file_system(directory);
  file_system.WriteFile("b", "first");
  file_system.WriteFile("b", "0123456789");
  file_system.WriteFile("a", "");
  EXPECT_THAT(file_system.ListFiles(), ElementsAre("a", "b"));
  EXPECT_EQ(file_system.ReadFile("b", 2, 3), "234");
  EXPECT_EQ(file_system.ReadFile("b", 8, UINT64_MAX), "89");
  EXPECT_EQ(file_system.ReadFile("b", 11, 1), "");
  file_system.RemoveFile("b");
  file_system.RemoveFile("b");
  EXPECT_THROW(file_system.ReadFile("b", 0, 1), Error);
  EXPECT_THROW(file_system.WriteFile("../escaped", ""), Error);
}

TEST_F(PosixFileSystemTest, WriterLeavesNothingUnlessItCommits) {
  PosixFileSystem file_system(directory);
  const auto entry_count = CountEntries();
  file_system.CreateWriter("a", 4)->AppendBytes("01");
  EXPECT_EQ(CountEntries(), entry_count);
  EXPECT_EQ(file_system.GetDiskUsage().used_bytes, 0);

  const std::unique_ptr<FileWriter> writer = file_system.CreateWriter("a", 4);
  writer->AppendBytes("01");
  writer->AppendBytes("23");
  EXPECT_THAT(file_system.ListFiles(), testing::IsEmpty());
  writer->CommitFile();
  EXPECT_EQ(file_system.ReadFile("a", 0, UINT64_MAX), "0123");
}

TEST_F(PosixFileSystemTest, SyncsAncestorsThatAnotherProgramHasCreated) {
  std::filesystem::create_directories(directory);
  std::vector<std::filesystem::path> paths;
  synced_paths = &paths;
  const PosixFileSystem file_system(directory / "");
  synced_paths = nullptr;
  EXPECT_THAT(paths, testing::IsSupersetOf({canonical(directory), canonical(root / "nested"), canonical(root),
                                            canonical(root.parent_path())}));
}

TEST_F(PosixFileSystemTest, LocksTheDirectory) {
  {
    const PosixFileSystem first(directory);
    EXPECT_THAT([&] { DirectoryLock second(directory, {}); }, ThrowsMessage<Error>(HasSubstr("in use")));
  }
  EXPECT_NO_THROW(PosixFileSystem{directory});
}

TEST_F(PosixFileSystemTest, EveryCallThatFindsNoSpaceReleasesTheReserve) {
  for (const int code : {ENOSPC, EDQUOT}) {
    for (const std::string_view call : {"open", "fsync", "rename", "unlink"}) {
      SCOPED_TRACE(call);
      PosixFileSystem file_system(directory);
      file_system.WriteFile("removed", "contents");
      full_disk = {call, code};
      EXPECT_NO_THROW(file_system.WriteFile("written", call));
      EXPECT_NO_THROW(file_system.RemoveFile("removed"));
      EXPECT_EQ(std::exchange(full_disk, {}).failing_call, "");
      EXPECT_EQ(file_system.ReadFile("written", 0, 100), call);
      EXPECT_EQ(CountEntries(), 1);
      EXPECT_EQ(file_system.GetDiskUsage().used_bytes, 4096);
    }
  }
}

TEST_F(PosixFileSystemTest, ReserveServesSeveralWritesWhileAnotherProgramTakesTheFreeSpace) {
  PosixFileSystem file_system(directory);
  file_system.GetQuota().EnableSpareFiles();
  file_system.GetQuota().GetSpareFiles().RemoveFiles();
  const auto write_to_full_disk = [&] {
    full_disk = {"open", ENOSPC};
    file_system.WriteFile("a", "contents");
  };
  // The reserve has 1 MiB. The first write frees half of it, and each later one frees 68 KiB.
  for (int index = 0; index < 9; ++index) EXPECT_NO_THROW(write_to_full_disk());
  EXPECT_THAT(write_to_full_disk, ThrowsMessage<Error>(HasSubstr("No space left")));
  full_disk = {};
}

TEST_F(PosixFileSystemTest, SpareFilesAreReusedIfNoFileCanBeCreated) {
  PosixFileSystem(directory).WriteFile("replaced", "");
  PosixFileSystem file_system(directory);
  full_disk = {"open", ENOSPC, /*is_permanent=*/true};
  const absl::Cleanup end_failures = [] { full_disk = {}; };
  // This exceeds the number of spare files of each size.
  for (size_t index = 0; index < 140; ++index) {
    const std::string contents((index % 16 == 0 ? 32'000 : 200) - index, 'x');
    for (const char* name : {"replaced", "removed"}) {
      ASSERT_NO_THROW(file_system.WriteFile(name, contents)) << index;
      ASSERT_EQ(file_system.ReadFile(name, 0, UINT64_MAX), contents);
    }
    file_system.RemoveFile("removed");
  }
  EXPECT_THAT(file_system.ListFiles(), ElementsAre("replaced"));
  EXPECT_EQ(file_system.GetDiskUsage().used_bytes, 4096);
  for (const auto& entry : std::filesystem::directory_iterator(directory / ".spare")) {
    std::ifstream file(entry.path());
    EXPECT_EQ(std::count(std::istreambuf_iterator(file), {}, 'x'), 0) << entry;
  }
}

TEST_F(PosixFileSystemTest, RemovesTemporaryFilesAndOmitsSubdirectories) {
  std::filesystem::create_directories(directory / "lost+found");
  std::ofstream(directory / ".temporary-7") << "partial";
  std::ofstream(directory / ".snapknn-unlinked-a1B2c3").close();
  PosixFileSystem file_system(directory);
  EXPECT_THAT(file_system.ListFiles(), ElementsAre());
  EXPECT_EQ(CountEntries(), 1);
}

TEST_F(PosixFileSystemTest, FailedDirectorySyncFailsOnlyItsOwnWrite) {
  PosixFileSystem file_system(directory);
  file_system.WriteFile("existing", "previous");
  fails_directory_syncs = true;
  EXPECT_THROW(file_system.WriteFile("existing", "next"), Error);
  EXPECT_THROW(file_system.WriteFile("failed", ""), Error);
  fails_directory_syncs = false;
  file_system.WriteFile("later", "");
  EXPECT_THAT(file_system.ListFiles(), ElementsAre("existing", "later"));
}

TEST_F(PosixFileSystemTest, FailedWriteKeepsThePreviousContents) {
  PosixFileSystem file_system(directory);
  file_system.WriteFile("a", "previous");
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit small{1 << 20, original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  EXPECT_THROW(file_system.WriteFile("a", std::string(2 << 20, 'x')), Error);
  setrlimit(RLIMIT_FSIZE, &original);

  EXPECT_EQ(file_system.ReadFile("a", 0, 100), "previous");
  EXPECT_EQ(CountEntries(), 1);
  file_system.WriteFile("a", "next");
  EXPECT_EQ(file_system.ReadFile("a", 0, 100), "next");
}

}  // namespace
}  // namespace snapknn::posix_file_system_test
