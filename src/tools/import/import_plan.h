// The first pass of an import: validates every row and decides which rows to send, before anything is sent.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/parallel.h"
#include "protocol/api.pb.h"
#include "tools/import/backup_columns.h"
#include "tools/import/row_batch.h"
#include "tools/import/row_source.h"

namespace snapknn::transfer {

// A backup that supplies all but the vectors. The rows whose IDs it lacks are skipped.
struct JoinedBackup {
  const BackupColumns& GetColumns(RowKind kind) const { return kind == RowKind::kItem ? items : users; }

  BackupColumns items;
  BackupColumns users;
  uint64_t content_hash = 0;
};

struct ImportInput {
  InputFiles items;
  InputFiles users;
  formats::TableOptions table;
  bool requires_expire_column = false;  // The user has named the column, so each file must have it.
  bool may_files_conflict = false;      // Two files may have different rows for one ID.
  NameSet ignored_columns;
  bool is_restore = false;
  std::shared_ptr<const JoinedBackup> joined_backup;
  std::string dimension_origin = "the cluster";  // The error for another dimension names it.
  std::filesystem::path progress_file;           // It is no input, even if a directory or a glob includes it.
};

// The rows of one chunk. They form one write request, unless they exceed the batch size or the cluster paces
// writes.
struct PlannedBatch {
  size_t source_index = 0;
  size_t chunk_index = 0;
  std::optional<RowBatch> cached_rows;
  uint64_t content_hash = 0;
  std::vector<bool> is_superseded;    // Each entry says whether a later row has that row's ID.
  uint64_t row_count = 0;             // It counts the rows that are not superseded, and may be 0.
  double mean_label_bytes = 0;        // Of the encoded labels or filter of one row.
  std::vector<uint64_t> backup_rows;  // With a JoinedBackup, its index of each row that is not superseded.
  uint64_t key = 0;                   // It identifies the contents of those rows.
};

// Every ID occurs in one batch, so the batches give the same result in any order.
struct ImportPlan {
  bool IsExpired(int64_t expire_time_ms) const { return expire_time_ms >= 0 && expire_time_ms <= now_ms; }

  RowRules rules;
  int64_t now_ms = 0;  // It is the time of the cluster when the plan was made.
  size_t batch_bytes = 0;
  // Items precede users, so that each user is searched once, against all items.
  std::vector<RowSource> sources;
  std::vector<PlannedBatch> batches;            // They are ordered by source and chunk.
  std::vector<PlannedBatch> exclusion_batches;  // Only a restore has them.
  std::shared_ptr<const JoinedBackup> joined_backup;
  BackupColumns::Match item_match;
  BackupColumns::Match user_match;
  uint64_t item_count = 0;
  uint64_t user_count = 0;
  uint64_t item_count_without_time = 0;
  std::string first_path_without_time;
  uint64_t superseded_row_count = 0;
  uint64_t expired_row_count = 0;       // The next snapshot removes these items.
  SummariesByPath item_time_summaries;  // It has an entry for each file with items.
  ExpireTimeSummary user_time_summary;
  NameSet unread_columns;
  // For each kind and file that should have labels or filters, this says whether a row has their column.
  std::map<std::pair<RowKind, std::string>, bool> has_label_column;
  std::vector<std::string> empty_sources;
  PathList skipped_files;  // They describe a data set, and have no rows.
};

// Of several rows with one ID, the last one is kept, in the order of the files and then of the rows. Needs 12
// bytes of memory per row, and keeps up to `cache_bytes` of the rows that were not read from arrays. Throws
// Error(kInvalid) for the first invalid row, or if files conflict.
ImportPlan PlanImport(const ImportInput& input, size_t batch_bytes, size_t cache_bytes,
                      const pb::ClusterStatus& cluster, ParallelRunner& runner);

// Joins the escaped names of `plan.unread_columns` with commas. An empty name is shown as "".
std::string FormatUnreadColumns(const ImportPlan& plan);

// Returns the dimension of the first item, or else of the first user. Throws Error(kInvalid) if there is no
// row, or if it exceeds kMaxDimension.
uint32_t ReadFirstDimension(const ImportInput& input);

// Reads the chunks of a plan's batches again, in ascending order.
class ChunkCursor {
 public:
  // Returns an empty chunk, without opening the source, if the rows of `batch` are cached.
  formats::TableChunk ReadChunk(const ImportPlan& plan, const PlannedBatch& batch);

 private:
  std::unique_ptr<formats::TableReader> reader_;
  size_t source_index_ = 0;
  size_t next_chunk_index_ = 0;
};

// `chunk` comes from a ChunkCursor. Throws Error(kInvalid) if the rows have changed since PlanImport.
RowBatch RereadRows(const ImportPlan& plan, const PlannedBatch& batch, const formats::TableChunk& chunk);

// Returns the request with all rows of the batch. Calls RereadRows unless they are cached.
pb::WriteRequest BuildWriteRequest(const ImportPlan& plan, const PlannedBatch& batch,
                                   const formats::TableChunk& chunk);

}  // namespace snapknn::transfer
