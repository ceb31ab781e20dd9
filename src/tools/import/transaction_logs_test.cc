#include "tools/import/transaction_logs.h"

#include <gmock/gmock.h>

#include "tools/formats/temporary_directory.h"
#include "tools/import/input_files.h"

namespace snapknn::transfer::transaction_logs_test {
namespace {

PathList ExpandPath(const std::filesystem::path& path) {
  PathList skipped_paths;
  return ExpandDirectories({path}, skipped_paths);
}

using testing::HasSubstr;
using testing::ThrowsMessage;

class TransactionLogsTest : public testing::Test {
 protected:
  std::filesystem::path CreateFile(const std::string& name, std::string_view contents = "") {
    create_directories((directory.GetPath() / name).parent_path());
    return directory.WriteFile(name, contents);
  }

  static void ExpectRefusal(const std::filesystem::path& path, const std::string& message) {
    EXPECT_THAT([&] { ExpandPath(path); }, ThrowsMessage<Error>(HasSubstr(message))) << path;
  }

  formats::TemporaryDirectory directory;
};

TEST_F(TransactionLogsTest, RefusesEveryPathToATablesFiles) {
  int table_index = 0;
  for (const std::string log : {"_delta_log/0.json", ".hoodie/hoodie.properties", "_spark_metadata/0",
                                "metadata/v1.metadata.json", "metadata/00001-9c12.gz.metadata.json"}) {
    const std::string table = std::to_string(++table_index);
    const auto file = CreateFile(table + "/data/day=1/part-0.parquet");
    const auto link = directory.GetPath() / (table + ".parquet");
    create_symlink(file, link);
    EXPECT_EQ(ExpandPath(link), PathList{link});
    CreateFile(fmt::format("{}/{}", table, log));
    for (const auto& path : {file, relative(file), link, file.parent_path(), directory.GetPath() / table})
      ExpectRefusal(path, "is a transaction log");
  }
}

TEST_F(TransactionLogsTest, AcceptsFilesBesideATable) {
  CreateFile("table/_delta_log/0.json");
  CreateFile("metadata/model.metadata.json");
  CreateFile("_temporary/0/part-0.parquet");
  CreateFile("plain/day=1/part-0.parquet");
  EXPECT_EQ(ExpandPath(directory.GetPath() / "table/../plain/day=1").size(), 1);
}

TEST_F(TransactionLogsTest, RefusesTheFilesOfAnUnfinishedSparkJob) {
  const auto file = CreateFile("day=1/part-0.parquet");
  const auto temporary_file = CreateFile("_temporary/0/day=1/part-1.parquet");
  ExpectRefusal(file, "_temporary exists");
  CreateFile("_SUCCESS");
  ExpectRefusal(directory.GetPath(), "_temporary exists");
  ExpectRefusal(temporary_file, "is uncommitted output");
}

TEST_F(TransactionLogsTest, AcceptsOnlyTheCommittedFilesOfDatabricks) {
  const auto first = CreateFile("part-0-tid-1-a.parquet");
  CreateFile("_started_1");
  ExpectRefusal(directory.GetPath(), "_started_1 has no _committed_1");
  CreateFile("_committed_1", R"({"added":["part-0-tid-1-a.parquet")");
  ExpectRefusal(first, "_committed_1 does not list it");
  CreateFile("_committed_1", R"({"added":["part-0-tid-1-a.parquet"],"removed":[]})");
  CreateFile("_started_2");
  EXPECT_EQ(ExpandPath(directory.GetPath()), PathList{first});

  const auto second = CreateFile("part-0-tid-2-a.parquet");
  ExpectRefusal(second, "_started_2 has no _committed_2");
  CreateFile("_committed_2", R"({"added":["part-0-tid-2-a.parquet"],"removed":["part-0-tid-1-a.parquet"]})");
  ExpectRefusal(directory.GetPath(), "_committed_2 removed it");
  ExpectRefusal(CreateFile("part-0-tid-2-b.parquet"), "_committed_2 does not list it");
  EXPECT_EQ(ExpandPath(second), PathList{second});
}

}  // namespace
}  // namespace snapknn::transfer::transaction_logs_test
