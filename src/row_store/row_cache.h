// Decides which chunks of a node's row stores stay in memory. docs/internals/row-store.md describes the
// design.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "base/disk_quota.h"
#include "base/error.h"
#include "base/mutex.h"
#include "base/parallel.h"
#include "row_store/chunk_ranking.h"
#include "row_store/extent_allocator.h"

namespace snapknn::row_store {

struct CacheStatistics {
  uint64_t resident_bytes;
  uint64_t spilled_bytes;  // This is the disk space of the scratch file.
  // The remaining fields are totals since the cache was created.
  uint64_t file_read_row_count;
  uint64_t spilled_chunk_count;
  uint64_t loaded_chunk_count;
  uint64_t failure_count;  // These are failed file operations of the cache itself, which throw nothing.
};

// All methods are thread-safe. The cache has no thread and no clock, and its decisions depend only on the
// order of the calls. It must outlive its stores.
class RowCache {
 public:
  static constexpr size_t kDefaultErasureCallCount = 30;
  static constexpr size_t kDefaultChunkBytes = 64 << 10;

  // A cache without a file keeps every row in memory, whatever its budget.
  RowCache() : RowCache(nullptr) {}
  // The budget is unlimited until SetBudget. A chunk has at most `chunk_bytes`, but at least one row.
  // The file grows only as far as `quota` allows, which must outlive the cache. A refusal is a failed write.
  explicit RowCache(std::unique_ptr<ScratchFile> file, size_t chunk_bytes = kDefaultChunkBytes,
                    DiskQuota* quota = nullptr);
  ~RowCache();

  // These three methods never block.
  uint64_t GetResidentBytes() const { return resident_bytes_; }
  uint64_t GetSpilledBytes() const { return spilled_bytes_; }
  CacheStatistics GetStatistics() const;

  // Spills chunks on the calling thread until the resident bytes are at most `budget_bytes`. A thread that
  // allocates a chunk does the same. Pinned chunks stay in memory. After a failed write, all chunks stay in
  // memory until the next RebalanceChunks, or until they exceed `max_resident_bytes`.
  void SetBudget(uint64_t budget_bytes, uint64_t max_resident_bytes = INT64_MAX);
  // Throws Error(kStorage) if the resident bytes exceed `max_resident_bytes` and cannot be spilled. Writers
  // call it where their state is consistent, because a store that allocates 32 further chunks loses its rows.
  void RequireCapacity() {
    if (resident_bytes_ > max_resident_bytes_ && !TrySpillExcess(0)) [[unlikely]]
      throw CreateCapacityError();
  }

  // Decays the read counts, erases freed rows from the file, and replaces cold resident chunks with hot
  // spilled ones. Call it once per second, from one thread, which may wait for the disk. Each thread of
  // `runner` moves one chunk at a time, until no move is worthwhile or `has_time_left` returns false.
  void RebalanceChunks(ParallelRunner& runner, absl::FunctionRef<bool()> has_time_left);
  // Does the same on the calling thread, without a deadline.
  void RebalanceChunks();
  // Each RebalanceChunks erases a few freed rows, and as many more as it takes to erase any row within about
  // `call_count` calls. The default is 30. A longer period saves writes, since most free slots are reused in
  // time.
  void SetErasurePeriod(size_t call_count);

  // The stores that have no loss flag of their own set this one.
  std::atomic<bool>& GetSharedLossFlag() { return shared_loss_flag_; }
  // Returns how often a store has set a loss flag that was clear.
  uint64_t GetLossCount() const { return loss_count_; }

 private:
  friend class RowStore;

  // Tries to load the spilled `chunk`, so that its free slots can be filled in memory.
  void RequestLoad(const Chunk& chunk);
  // The caller must hold a pin of the unallocated `chunk`. See RequireCapacity for when it returns false.
  bool TryAllocateChunk(Chunk& chunk);
  // Returns false if a failed write leaves over `slack_bytes` more than max_resident_bytes_ in memory.
  bool TrySpillExcess(uint64_t slack_bytes) ABSL_LOCKS_EXCLUDED(mutex_);
  static Error CreateCapacityError();
  // Frees the memory or the extent of `chunk`. Returns false if the chunk is pinned.
  bool ReleaseChunk(Chunk& chunk);

  // These are the steps of RebalanceChunks. AgeChunks returns the entries with stale rows to erase now.
  std::vector<CacheEntry*> AgeChunks() ABSL_LOCKS_EXCLUDED(mutex_);
  void AgeEntry(CacheEntry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EraseStaleRows(std::span<CacheEntry* const> entries) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DiscardFreeExtents(absl::FunctionRef<bool()> has_time_left) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if no spilled chunk is worth loading.
  bool LoadHottestChunk() ABSL_LOCKS_EXCLUDED(mutex_);

  // Records whether the chunk of `entry` is resident, and moves the entry to the queue of its current rank.
  void UpdateEntry(CacheEntry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UnregisterChunk(Chunk& chunk) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Releases the mutex while `operation` runs, as do all the methods that call this one. Returns false if it
  // throws.
  bool TryFileOperation(absl::FunctionRef<void()> operation) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns the coldest resident chunk without a pin if its rank is below `rank_limit`, and otherwise null.
  CacheEntry* SelectVictim(int rank_limit) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Spills chunks with ranks below `rank_limit` until `needed_bytes` more fit into `limit_bytes`. Returns
  // whether they fit.
  bool EvictChunks(uint64_t needed_bytes, uint64_t limit_bytes, int rank_limit)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // These two methods do nothing if the chunk is pinned or locked, and LoadChunk also if it is not spilled.
  void SpillChunk(CacheEntry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void LoadChunk(CacheEntry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::unique_ptr<ScratchFile> file_;
  const size_t chunk_bytes_;
  DiskQuota* const quota_;
  std::atomic<uint64_t> resident_bytes_ = 0;
  std::atomic<uint64_t> max_resident_bytes_ = INT64_MAX;
  std::atomic<uint64_t> spilled_bytes_ = 0;
  std::atomic<uint64_t> file_read_row_count_ = 0;
  std::atomic<uint64_t> spilled_chunk_count_ = 0;
  std::atomic<uint64_t> loaded_chunk_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::atomic<uint64_t> loss_count_ = 0;
  std::atomic<bool> shared_loss_flag_ = false;

  // A chunk's latch is locked and unlocked only under this mutex. The mutex is never held during I/O.
  Mutex mutex_;
  uint64_t budget_bytes_ ABSL_GUARDED_BY(mutex_) = UINT64_MAX;
  // This value follows the budget down at once and up slowly. Only it is filled with loaded chunks, so that
  // the transient memory of each round does not evict the same chunks again.
  uint64_t stable_budget_bytes_ ABSL_GUARDED_BY(mutex_) = UINT64_MAX;
  size_t erasure_call_count_ ABSL_GUARDED_BY(mutex_) = kDefaultErasureCallCount;
  uint64_t rebalance_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t erased_run_quota_ ABSL_GUARDED_BY(mutex_) = 0;  // This follows the largest backlog of erasures.
  bool has_spill_failed_ ABSL_GUARDED_BY(mutex_) = false;
  ExtentAllocator extents_ ABSL_GUARDED_BY(mutex_);
  // Chunk::entry_index is the index in this list. Its entries never move.
  std::deque<CacheEntry> entries_ ABSL_GUARDED_BY(mutex_);
  std::vector<uint32_t> unused_entry_indices_ ABSL_GUARDED_BY(mutex_);
  // A chunk that is being moved is in neither ranking. A spilled chunk also leaves its ranking after an
  // attempt to load it, until the next AgeChunks.
  ChunkRanking resident_chunks_ ABSL_GUARDED_BY(mutex_);
  ChunkRanking spilled_chunks_ ABSL_GUARDED_BY(mutex_);
};

// Returns a process-wide cache without a file, for stores that are small or short-lived.
RowCache& GetUnlimitedRowCache();

}  // namespace snapknn::row_store
