#include "tools/import/repeated_ids.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <optional>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "protocol/time_limits.h"

namespace snapknn::transfer {
namespace {

// Bounds the hash map of one pass to about 600 MB.
constexpr uint64_t kRowsPerDeduplicationPass = 28'000'000;

// The last row of an ID in the earliest file that a pass has visited.
struct LaterRow {
  uint32_t file_index;  // It is the index of the file's last chunk.
  uint32_t row_hash;
};

bool AreIdsIncreasing(std::span<const ChunkDigest> chunks) {
  std::optional<uint64_t> previous_id;
  for (const ChunkDigest& chunk : chunks) {
    for (const uint64_t id : chunk.ids) {
      if (std::exchange(previous_id, id) >= id) return false;
    }
  }
  return true;
}

void MarkRowsOfPass(std::span<ChunkDigest> chunks, uint32_t pass, uint32_t pass_count,
                    size_t row_count_hint) {
  absl::flat_hash_map<uint64_t, LaterRow> later_rows;
  later_rows.reserve(row_count_hint);
  uint32_t file_index = chunks.size() - 1;
  for (uint32_t index = chunks.size(); index-- > 0;) {
    ChunkDigest& chunk = chunks[index];
    if (chunk.path != chunks[file_index].path) file_index = index;
    for (size_t row = chunk.ids.size(); row-- > 0;) {
      if (GetHashBucket(chunk.ids[row], pass_count) != pass) continue;
      const LaterRow current{file_index, chunk.row_hashes.empty() ? 0 : chunk.row_hashes[row]};
      const auto [entry, is_new] = later_rows.try_emplace(chunk.ids[row], current);
      chunk.is_superseded[row] = !is_new;
      LaterRow& later = entry->second;
      if (later.file_index == file_index) continue;
      if (later.row_hash != current.row_hash) {
        throw Error(ErrorCode::kInvalid,
                    "{} and {} have different rows for ID {}; move the stale file out of the input, or pass "
                    "--last-file-wins to accept the rows of the latter",
                    chunk.path, chunks[later.file_index].path, chunk.ids[row]);
      }
      later = current;
    }
  }
}

}  // namespace

ChunkDigest ComputeChunkDigest(const RowBatch& rows, bool with_row_hashes) {
  const size_t row_count = rows.ids.size();
  ChunkDigest digest{.path = rows.path,
                     .ids = rows.ids,
                     .row_hashes = std::vector<uint32_t>(with_row_hashes ? row_count : 0),
                     .lacks_expire_time = rows.lacks_expire_time,
                     .is_superseded = std::vector<bool>(row_count)};
  for (size_t row = 0; row < digest.row_hashes.size(); ++row) {
    const size_t dimension = rows.vectors.size() / row_count;
    const std::string_view labels = rows.GetLabels().GetRow(row);
    digest.row_hashes[row] =
        static_cast<uint32_t>(XXH3_64bits(&rows.vectors[row * dimension], dimension * sizeof(float)) +
                              (labels.empty() ? 0 : MixBits(XXH3_64bits(labels.data(), labels.size()))) +
                              MixBits(rows.expire_times.empty() ? kNeverExpires : rows.expire_times[row]));
  }
  return digest;
}

void MarkSupersededRows(std::span<ChunkDigest> chunks) {
  if (AreIdsIncreasing(chunks)) return;
  uint64_t row_count = 0;
  for (const ChunkDigest& chunk : chunks) row_count += chunk.ids.size();
  const uint32_t pass_count = row_count / kRowsPerDeduplicationPass + 1;
  for (uint32_t pass = 0; pass < pass_count; ++pass)
    MarkRowsOfPass(chunks, pass, pass_count, row_count / pass_count);
}

}  // namespace snapknn::transfer
