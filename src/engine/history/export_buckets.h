// Divides the stored edits of one shard by the hashes of their IDs, so that an export can replay a few of the
// IDs at a time.
#pragma once

#include "engine/history/shard_loader.h"
#include "engine/rows/buffer_store.h"
#include "protocol/api.pb.h"

namespace snapknn::engine {

// The edits are rows of the row cache, and are written and read sequentially. A cursor is the smallest hash
// of a page, so it is valid for any instance of the same snapshot, whatever its bucket count and its
// segments.
class ExportBuckets {
 public:
  // Keeps what `request` selects. The edits of all deltas have at most `total_bytes`. Until Finish, the heap
  // holds about `heap_bytes` of them.
  ExportBuckets(row_store::RowCache& cache, const ClusterConfig& config, pb::ExportRequest request,
                size_t total_bytes, size_t page_bytes, size_t heap_bytes);

  // These two methods may wait for the disk. The deltas must be added in order.
  void AddDelta(const LoadedDelta& delta);
  void Finish();

  // Appends to `reply` the rows from `cursor` on whose edits have about `page_bytes`, and sets its
  // next_cursor. This method is thread-safe, and may wait for the disk.
  void AppendPage(uint32_t cursor, pb::ExportReply& reply) const;

 private:
  // A sequence of edits. No edit spans two parts.
  struct Stream {
    std::vector<Buffer> parts;
    std::string open_part;
  };
  struct Bucket {
    Stream users;
    Stream exclusions;
    Stream items;
    size_t byte_count = 0;
    bool has_unstarted_window = false;
  };

  size_t GetBucketIndex(uint32_t hash) const { return uint64_t{hash} >> hash_shift_; }
  // Appends the concatenation of `pieces`, which form one edit.
  void AppendEdit(Bucket& bucket, Stream Bucket::* stream, std::initializer_list<std::string_view> pieces);
  void ClosePart(Stream& stream);
  void AddUserEdits(std::string_view section);
  void AddItemEdits(const pb::PrimaryDelta& delta);
  void AppendUsers(std::span<const Bucket> buckets, uint32_t cursor, pb::ExportReply& reply) const;
  void AppendItems(const Bucket& bucket, uint32_t cursor, pb::ExportReply& reply) const;

  row_store::RowCache& cache_;
  const ClusterConfig config_;
  const pb::ExportRequest request_;
  const size_t page_bytes_;
  // With this flag, an unreadable row fails only the export, and not the node's indexes.
  std::unique_ptr<std::atomic<bool>> has_lost_rows_ = std::make_unique<std::atomic<bool>>();
  std::vector<Bucket> buckets_;
  int hash_shift_;
  size_t part_bytes_;
};

}  // namespace snapknn::engine
