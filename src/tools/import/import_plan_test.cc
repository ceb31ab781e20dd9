#include "tools/import/import_plan.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "base/bytes.h"
#include "tools/formats/temporary_directory.h"
#include "tools/import/import_progress.h"

namespace snapknn::transfer::import_plan_test {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

using Rows = std::vector<std::pair<uint8_t, int16_t>>;  // An ID and its one-dimensional vector.

std::string StartFirstRequest(ImportProgress& progress, const ImportPlan& plan) {
  return progress.StartRequest(plan.batches[0], {0, plan.batches[0].row_count});
}

bool IsAcknowledged(const ImportProgress& progress, const PlannedBatch& batch) {
  return progress.GetPendingRange(batch).begin == batch.row_count;
}

pb::WriteRequest RereadBatch(const ImportPlan& plan, const PlannedBatch& batch) {
  const auto reader = plan.sources[batch.source_index].open_reader();
  for (size_t index = 0; index < batch.chunk_index; ++index) reader->ReadChunk();
  return BuildWriteRequest(plan, batch, reader->ReadChunk());
}

class ImportTest : public ::testing::Test {
 protected:
  // Every row is its own batch, unless `batch_bytes` is larger than a line.
  ImportPlan PlanItems(const std::vector<Rows>& files, size_t batch_bytes = 1, size_t cache_bytes = 0) {
    ImportInput input{.may_files_conflict = true};
    for (const Rows& rows : files) input.items.vectors.push_back(WriteRows(input.items.vectors.size(), rows));
    pb::ClusterStatus cluster;
    cluster.set_dimension(1);
    cluster.set_metric("l2");
    ParallelRunner runner;
    return PlanImport(input, batch_bytes, cache_bytes, cluster, runner);
  }

  std::filesystem::path WriteRows(size_t file_index, const Rows& rows) {
    std::string text;
    for (const auto& [id, value] : rows) text += fmt::format("{{\"id\": {}, \"vector\": [{}]}}\n", id, value);
    return directory.WriteFile(fmt::format("{}.jsonl", file_index), text);
  }

  // Acknowledges every batch, and returns the first one's token.
  std::string RecordRun(const ImportPlan& plan) {
    ImportProgress progress(progress_file, "cluster", plan);
    progress.StartRecording();
    const std::string token = StartFirstRequest(progress, plan);
    for (const PlannedBatch& batch : plan.batches)
      progress.RecordAcknowledgment(batch, {0, batch.row_count}, ++last_position);
    return token;
  }

  formats::TemporaryDirectory directory;
  std::filesystem::path progress_file = directory.GetPath() / "progress";
  uint64_t last_position = 0;
};

RC_GTEST_FIXTURE_PROP(ImportTest, SendsOnlyTheLastRowOfEachId,
                      (const std::vector<Rows>& files, uint8_t batch_bytes, uint8_t cache_bytes)) {
  std::map<uint64_t, float> expected;
  for (const Rows& rows : files) {
    for (const auto& [id, value] : rows) expected[id] = value;
  }
  std::map<uint64_t, float> sent;
  const ImportPlan plan = PlanItems(files, batch_bytes, cache_bytes);
  for (const PlannedBatch& batch : plan.batches) {
    const pb::WriteRequest request = RereadBatch(plan, batch);
    RC_ASSERT(request.expire_times().size() == request.item_ids().size());
    for (size_t row = 0; row < batch.row_count; ++row) {
      RC_ASSERT(sent.emplace(LoadValue<uint64_t>(request.item_ids(), row),
                             LoadValue<float>(request.item_vectors(), row))
                    .second);
    }
  }
  RC_ASSERT(sent == expected);
}

TEST_F(ImportTest, RefusesAFileThatChangesAfterItsValidation) {
  const ImportPlan plan = PlanItems({{{1, 1}}});
  WriteRows(0, {{1, 2}});
  EXPECT_THAT([&] { RereadBatch(plan, plan.batches[0]); },
              ThrowsMessage<Error>(HasSubstr("0.jsonl: the rows changed during the import")));
}

TEST_F(ImportTest, ResumesWithTheSameTokens) {
  const ImportPlan plan = PlanItems({{{1, 1}, {2, 2}}});
  const std::string token = RecordRun(plan);
  resize_file(progress_file, file_size(progress_file) - 1);  // The last append was interrupted.

  ImportProgress progress(progress_file, "cluster", plan);
  EXPECT_TRUE(progress.IsResumed());
  EXPECT_TRUE(IsAcknowledged(progress, plan.batches[0]));
  EXPECT_FALSE(IsAcknowledged(progress, plan.batches[1]));
  EXPECT_EQ(progress.GetLastPosition(), 1);
  EXPECT_EQ(StartFirstRequest(progress, plan), token);
}

TEST_F(ImportTest, ResumesADividedBatchWithItsPendingRequest) {
  const ImportPlan plan = PlanItems({{{1, 1}, {2, 2}, {3, 3}, {4, 4}}}, /*batch_bytes=*/1000);
  ImportProgress progress(progress_file, "cluster", plan);
  progress.StartRecording();
  progress.RecordAcknowledgment(plan.batches[0], {0, 1}, 7);
  const std::string token = progress.StartRequest(plan.batches[0], {1, 3});
  ImportProgress(progress_file, "cluster", plan).StartRecording();  // This run is interrupted at once.

  ImportProgress resumed(progress_file, "cluster", plan);
  EXPECT_THAT(resumed.GetPendingRange(plan.batches[0]), ::testing::FieldsAre(1, 3));
  EXPECT_EQ(resumed.StartRequest(plan.batches[0], {1, 3}), token);
  EXPECT_EQ(resumed.GetLastPosition(), 7);
}

TEST_F(ImportTest, ReadsProgressOfVersions1And2) {
  const ImportPlan plan = PlanItems({{{1, 1}, {2, 2}}});
  for (const auto& [version, end_row] : {std::pair(1, ""), std::pair(2, " 1")}) {
    directory.WriteFile("progress", fmt::format("snapknn-progress {} cluster hash prefix\n{} 5{}\n", version,
                                                plan.batches[0].key, end_row));
    const ImportProgress progress(progress_file, "cluster", plan);
    EXPECT_TRUE(IsAcknowledged(progress, plan.batches[0]));
    EXPECT_FALSE(IsAcknowledged(progress, plan.batches[1]));
  }
}

TEST_F(ImportTest, ResumesIfOnlyUnsentRowsChanged) {
  const std::string token = RecordRun(PlanItems({{{1, 1}}}));
  const ImportPlan plan = PlanItems({{{1, 1}, {2, 3}}});
  ImportProgress progress(progress_file, "cluster", plan);
  EXPECT_TRUE(IsAcknowledged(progress, plan.batches[0]));
  EXPECT_FALSE(IsAcknowledged(progress, plan.batches[1]));
  EXPECT_EQ(StartFirstRequest(progress, plan), token);
}

TEST_F(ImportTest, RefusesToResumeWithoutAnAcknowledgedBatch) {
  RecordRun(PlanItems({{{1, 1}, {2, 2}}}, /*batch_bytes=*/1000));
  for (const Rows& rows : {Rows{{1, 1}, {2, 3}}, Rows{{0, 0}, {1, 1}, {2, 2}}, Rows{{1, 1}}}) {
    EXPECT_THAT([&] { ImportProgress(progress_file, "cluster", PlanItems({rows}, /*batch_bytes=*/1000)); },
                ThrowsMessage<Error>(HasSubstr("no longer has the batches that were acknowledged")));
  }
  EXPECT_THAT([&] { ImportProgress(progress_file, "cluster", PlanItems({{{1, 1}, {2, 2}}})); },
              ThrowsMessage<Error>(HasSubstr("pass --batch-size 1000")));
}

TEST_F(ImportTest, ChangesTheTokenOfARequestThatAnotherRunMayHaveOverwritten) {
  std::vector<std::string> tokens;
  for (const int16_t value : {1, 2, 1}) {
    const ImportPlan plan = PlanItems({{{1, value}}});
    if (!tokens.empty()) {
      EXPECT_THAT([&] { ImportProgress(progress_file, "cluster", plan); },
                  ThrowsMessage<Error>(HasSubstr("--resend-unacknowledged")));
    }
    ImportProgress progress(progress_file, "cluster", plan, /*may_resend=*/true);
    progress.StartRecording();
    tokens.push_back(StartFirstRequest(progress, plan));
  }
  EXPECT_NE(tokens[0], tokens[2]);
}

TEST_F(ImportTest, ResumesWithAFileThatSupersedesSentRows) {
  const Rows rows = {{1, 1}, {2, 2}, {3, 3}, {4, 4}, {5, 5}};
  const ImportPlan plan = PlanItems({rows}, /*batch_bytes=*/1000);
  ImportProgress progress(progress_file, "cluster", plan);
  progress.StartRecording();
  progress.RecordAcknowledgment(plan.batches[0], {0, 2}, 7);
  const std::string token = progress.StartRequest(plan.batches[0], {2, 4});

  const ImportPlan extended_plan = PlanItems({rows, {{1, 9}, {5, 9}}}, /*batch_bytes=*/1000);
  ImportProgress(progress_file, "cluster", extended_plan).StartRecording();
  ImportProgress resumed(progress_file, "cluster", extended_plan);
  EXPECT_THAT(resumed.GetPendingRange(extended_plan.batches[0]), ::testing::FieldsAre(1, 3));
  EXPECT_EQ(resumed.StartRequest(extended_plan.batches[0], {1, 3}), token);
  EXPECT_THAT([&] { ImportProgress(progress_file, "cluster", plan); },
              ThrowsMessage<Error>(HasSubstr("no longer has the batches that were acknowledged")));
}

TEST_F(ImportTest, ChangesTheTokenOfAPendingRequestWithSupersededRows) {
  const Rows rows = {{1, 1}, {2, 2}, {3, 3}, {4, 4}, {5, 5}};
  const ImportPlan plan = PlanItems({rows}, /*batch_bytes=*/1000);
  ImportProgress progress(progress_file, "cluster", plan);
  progress.StartRecording();
  progress.StartRequest(plan.batches[0], {0, 2});
  progress.RecordAcknowledgment(plan.batches[0], {0, 2}, 7);
  const std::string token = progress.StartRequest(plan.batches[0], {2, 4});
  EXPECT_NO_THROW(ImportProgress(progress_file, "cluster",
                                 PlanItems({rows, {{1, 9}, {3, 9}, {4, 9}}}, /*batch_bytes=*/1000)));

  const ImportPlan extended_plan = PlanItems({rows, {{1, 9}, {3, 9}}}, /*batch_bytes=*/1000);
  EXPECT_THAT([&] { ImportProgress(progress_file, "cluster", extended_plan); },
              ThrowsMessage<Error>(HasSubstr("--resend-unacknowledged")));
  ImportProgress resumed(progress_file, "cluster", extended_plan, /*may_resend=*/true);
  EXPECT_THAT(resumed.GetPendingRange(extended_plan.batches[0]), ::testing::FieldsAre(1, 1));
  EXPECT_NE(resumed.StartRequest(extended_plan.batches[0], {1, 2}), token);
}

TEST_F(ImportTest, RefusesAPendingRequestWithoutASendTime) {
  const ImportPlan plan = PlanItems({{{1, 1}}});
  directory.WriteFile("progress",
                      fmt::format("snapknn-progress 3 cluster hash prefix 1\n{} 0 1\n", plan.batches[0].key));
  EXPECT_THAT([&] { ImportProgress(progress_file, "cluster", plan); },
              ThrowsMessage<Error>(HasSubstr("--resend-unacknowledged")));
  ImportProgress progress(progress_file, "cluster", plan, /*may_resend=*/true);
  EXPECT_EQ(StartFirstRequest(progress, plan), fmt::format("prefix-{:016x}", plan.batches[0].key));
}

TEST_F(ImportTest, BoundsTheDecodedSizeOfAChunkOfShortText) {
  constexpr size_t kRowCount = 5000;
  std::vector<std::string> objects;
  std::string csv_text = "id,vector\n";
  const std::string zeros = fmt::to_string(fmt::join(std::vector<int>(1024), " "));
  for (size_t id = 0; id < kRowCount; ++id) {
    objects.push_back(fmt::format(R"({{"id":{},"vector":{{"size":1024,"indices":[3],"values":[1]}}}})", id));
    csv_text += fmt::format("{},{}\n", id, zeros);
  }
  pb::ClusterStatus cluster;
  cluster.set_dimension(1024);
  cluster.set_metric("l2");
  ParallelRunner runner;
  for (const auto& path : {directory.WriteFile("a.jsonl", fmt::to_string(fmt::join(objects, "\n"))),
                           directory.WriteFile("a.json", fmt::format("[{}]", fmt::join(objects, ","))),
                           directory.WriteFile("a.csv", csv_text)}) {
    const ImportPlan plan = PlanImport({.items = {{path}}}, 4 << 20, /*cache_bytes=*/0, cluster, runner);
    EXPECT_EQ(plan.item_count, kRowCount) << path;
    for (const PlannedBatch& batch : plan.batches)
      EXPECT_LE(batch.row_count * ComputeRowBytes(1024), 8 << 20) << path;
  }
}

TEST_F(ImportTest, RefusesAnotherClustersProgressAndOtherFiles) {
  const ImportPlan plan = PlanItems({{{1, 1}}});
  RecordRun(plan);
  EXPECT_THAT([&] { ImportProgress(progress_file, "other", plan); },
              ThrowsMessage<Error>(HasSubstr("belongs to cluster cluster, but this is cluster other")));
  EXPECT_THAT([&] { ImportProgress(directory.GetPath() / "0.jsonl", "cluster", plan); },
              ThrowsMessage<Error>(HasSubstr("0.jsonl exists and does not start with")));
}

}  // namespace
}  // namespace snapknn::transfer::import_plan_test
