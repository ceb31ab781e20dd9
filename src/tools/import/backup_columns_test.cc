#include "tools/import/backup_columns.h"

#include <gmock/gmock.h>

#include <numeric>

#include "tools/formats/npy_writer.h"
#include "tools/formats/temporary_directory.h"

namespace snapknn::transfer::backup_columns_test {
namespace {

using testing::ElementsAre;

// The IDs are small, so each row index that a pass stores is also an ID of another pass.
TEST(BackupColumnsTest, MatchesAlikeInAnyNumberOfPasses) {
  constexpr uint64_t kRowCount = 100;
  const formats::TemporaryDirectory directory;
  std::vector<uint64_t> ids(kRowCount);
  std::iota(ids.rbegin(), ids.rend(), 0);
  formats::NpyWriter<uint64_t> writer(directory.GetPath() / "ids.npy");
  writer.AppendRows(kRowCount, ids);
  writer.Commit();
  const BackupColumns columns(RowKind::kUser, {.ids = {directory.GetPath() / "ids.npy"}});
  for (const uint64_t rows_per_pass : {1, 7, 1000}) {
    std::vector<ChunkDigest> chunks = {{.ids = {5, 200, 0}, .is_superseded = {true, false, false}},
                                       {.ids = {99, 5, 98}, .is_superseded = {false, false, false}}};
    const BackupColumns::Match match = columns.MatchRows(chunks, rows_per_pass);
    EXPECT_EQ(match.unknown_row_count, 1);
    EXPECT_EQ(match.missing_id_count, kRowCount - 4);
    EXPECT_EQ(match.first_missing_id, 97);
    EXPECT_THAT(chunks[0].is_superseded, ElementsAre(true, true, false));
    EXPECT_EQ(chunks[0].ids[2], 99);
    EXPECT_THAT(chunks[1].ids, ElementsAre(0, 94, 1));
  }
}

}  // namespace
}  // namespace snapknn::transfer::backup_columns_test
