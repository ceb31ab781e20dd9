// Finds the rows of an import whose IDs occur again in later rows.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "tools/import/row_batch.h"

namespace snapknn::transfer {

// What an import keeps of every row of a chunk until all rows are read.
struct ChunkDigest {
  std::string path;
  std::vector<uint64_t> ids;
  std::vector<uint32_t> row_hashes;  // If it is empty, the rows of different files are not compared.
  std::vector<bool> lacks_expire_time;
  std::vector<bool> is_superseded;
};

ChunkDigest ComputeChunkDigest(const RowBatch& rows, bool with_row_hashes);

// Sets `is_superseded` for all rows of an ID but the last. Throws Error(kInvalid) if the last rows of an ID
// in two files have different hashes.
void MarkSupersededRows(std::span<ChunkDigest> chunks);

}  // namespace snapknn::transfer
