// The first pass of an import: validates every row and decides which rows to send, before anything is sent.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/parallel.h"
#include "protocol/api.pb.h"
#include "tools/transfer/row_source.h"

namespace snapknn::transfer {

struct ImportInput {
  InputFiles items;
  InputFiles users;
};

// One future write request.
struct PlannedBatch {
  RowKind kind;
  std::shared_ptr<const RowSource> source;
  size_t batch_index;  // Within `source`.
  std::optional<RowBatch> cached_rows;
  uint64_t content_hash = 0;
  std::vector<bool> is_superseded;  // Per row: a later row has the same ID.
  uint64_t row_count = 0;           // Of the other rows.
  uint64_t key = 0;                 // Identifies the contents of the request.
};

// Every ID occurs in one request, so the requests give the same result in any order.
struct ImportPlan {
  // Items precede users, so that each user is searched once, against all items.
  std::vector<PlannedBatch> batches;
  uint64_t item_count = 0;
  uint64_t user_count = 0;
  uint64_t superseded_row_count = 0;
  uint64_t expired_row_count = 0;  // Rows whose expire time has passed on this machine's clock.
  std::set<std::string> ignored_fields;
  std::vector<std::string> empty_files;
};

// Of several rows with one ID, the last one is kept, in the order of the files and then of the rows. Needs 8
// bytes of memory per row, and keeps up to `cache_bytes` of rows that were parsed from text. Throws
// Error(kInvalid) for the first invalid row.
ImportPlan PlanImport(const ImportInput& input, size_t batch_bytes, size_t cache_bytes,
                      const pb::ClusterStatus& cluster, ParallelRunner& runner);

// Reads the batch again unless it is cached. Throws Error(kInvalid) if its file has changed since PlanImport.
pb::WriteRequest BuildWriteRequest(const PlannedBatch& batch);

}  // namespace snapknn::transfer
