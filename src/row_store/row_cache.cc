#include "row_store/row_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "base/scheduling.h"

namespace snapknn::row_store {
namespace {

constexpr size_t kPageBytes = 4096;

// With these constants, chunks that are read all the time displace idle chunks of high priority after 6 calls
// of RebalanceChunks, and yield to them again 11 calls after the reads end. A single scan displaces none.
constexpr float kDecayFactor = 0.8F;
constexpr float kMaxReadCountPerCall = 16;
constexpr float kMinReadCount = 0.01F;
// Every chunk is credited with this many reads, so that a few random reads do not swap chunks.
constexpr float kPriorReadCount = 8;
constexpr float kHighPriorityWeight = 4;

// A rank is the logarithm of a score, rounded up to an eighth of a doubling.
constexpr int kRanksPerDoubling = 8;
// Chunks that are pinned or filling have this rank, which no score reaches.
constexpr int kBusyRank = ChunkRanking::kMaxRank;
constexpr int kNoRankLimit = kBusyRank + 1;
static_assert(kHighPriorityWeight * (kPriorReadCount + kMaxReadCountPerCall * (1 + 1 / (1 - kDecayFactor))) <
              (1 << (kBusyRank / kRanksPerDoubling)) * 0.9F);

// These constants bound the time for which the mutex is held.
constexpr size_t kAgedChunksPerLock = 128;
constexpr size_t kMaxPromotionsPerVictim = 32;
constexpr size_t kMaxSkippedBusyChunks = 256;

constexpr uint64_t kBudgetRecoveryCallCount = 32;
// This many chunks may be allocated between two calls of RequireCapacity.
constexpr uint64_t kSlackChunkCount = 32;

constexpr size_t kMinErasuresPerCall = 16;
constexpr size_t kFileBytesPerFreeByte = 4;

ExtentAllocator::Contents GetContents(const Chunk& chunk) {
  return chunk.erases_freed_rows ? ExtentAllocator::kRowsToErase : ExtentAllocator::kObsoleteRows;
}

// Converts the reads of one interval to those of a chunk of `chunk_bytes`.
float WeighReads(const Chunk& chunk, uint32_t read_count, size_t chunk_bytes) {
  return std::min(kMaxReadCountPerCall, static_cast<float>(read_count) * chunk_bytes / chunk.GetBytes());
}

// The score is what a byte of the chunk is worth in memory. It is from 1 to 2 with Priority::kLow, and
// otherwise at least kPriorReadCount.
constexpr int ComputeRank(Priority priority, float read_count) {
  float score = read_count + kPriorReadCount;
  if (priority == Priority::kLow) score = 1 + read_count / score;
  if (priority == Priority::kHigh) score *= kHighPriorityWeight;
  // The bits of a positive float are a piecewise linear logarithm.
  constexpr int kBitsPerRank = (1 << 23) / kRanksPerDoubling;
  return (std::bit_cast<int32_t>(score) - std::bit_cast<int32_t>(1.0F) + kBitsPerRank - 1) / kBitsPerRank;
}

int ComputeRank(const CacheEntry& entry, size_t chunk_bytes) {
  const Chunk& chunk = *entry.chunk;
  if (entry.is_resident && chunk.is_filling) return kBusyRank;
  return ComputeRank(chunk.priority,
                     entry.decayed_read_count + WeighReads(chunk, chunk.latch.GetReadCount(), chunk_bytes));
}

int GetIdleRank(Priority priority) {
  static constexpr std::array kRanks{ComputeRank(Priority::kLow, 0), ComputeRank(Priority::kNormal, 0),
                                     ComputeRank(Priority::kHigh, 0)};
  return kRanks[static_cast<size_t>(priority)];
}

bool IsSpilled(const CacheEntry& entry) { return entry.chunk != nullptr && !entry.is_resident; }

}  // namespace

RowCache& GetUnlimitedRowCache() {
  // The cache is never destroyed, because stores may still exist when the process exits.
  static auto* const cache = new RowCache;
  return *cache;
}

RowCache::RowCache(std::unique_ptr<ScratchFile> file, size_t chunk_bytes, DiskQuota* quota)
    : file_(std::move(file)),
      chunk_bytes_(chunk_bytes),
      quota_(quota),
      extents_(std::min(chunk_bytes, kPageBytes)) {
  SNAPKNN_CHECK(chunk_bytes > 0);
}

RowCache::~RowCache() { SNAPKNN_CHECK(entries_.size() == unused_entry_indices_.size()); }

CacheStatistics RowCache::GetStatistics() const {
  return {resident_bytes_,      spilled_bytes_,      file_read_row_count_,
          spilled_chunk_count_, loaded_chunk_count_, failure_count_};
}

void RowCache::SetBudget(uint64_t budget_bytes, uint64_t max_resident_bytes) {
  const MutexLock lock(mutex_);
  max_resident_bytes_ = max_resident_bytes;
  budget_bytes_ = budget_bytes;
  stable_budget_bytes_ = std::min(stable_budget_bytes_, budget_bytes);
  EvictChunks(0, budget_bytes_, kNoRankLimit);
}

void RowCache::SetErasurePeriod(size_t call_count) {
  const MutexLock lock(mutex_);
  erasure_call_count_ = std::max<size_t>(call_count, 1);
}

void RowCache::RebalanceChunks() {
  ParallelRunner runner;
  RebalanceChunks(runner, [] { return true; });
}

void RowCache::RebalanceChunks(ParallelRunner& runner, absl::FunctionRef<bool()> has_time_left) {
  if (!file_) return;
  const std::vector<CacheEntry*> stale_entries = AgeChunks();
  {
    const MutexLock lock(mutex_);
    ++rebalance_count_;
    stable_budget_bytes_ += (budget_bytes_ - stable_budget_bytes_) / kBudgetRecoveryCallCount;
    has_spill_failed_ = false;
    EvictChunks(0, budget_bytes_, kNoRankLimit);
    EraseStaleRows(stale_entries);
    DiscardFreeExtents(has_time_left);
  }
  if (!LoadHottestChunk()) return;
  runner.RunTasks(runner.GetThreadCount(), [&](size_t) {
    while (has_time_left() && LoadHottestChunk()) YieldIfDue();
  });
}

// This is the cache's only pass over all chunks. Its cache misses happen while the mutex is free.
std::vector<CacheEntry*> RowCache::AgeChunks() {
  std::vector<CacheEntry*> stale_entries;
  for (size_t first = 0;; first += kAgedChunksPerLock) {
    std::array<const Chunk*, kAgedChunksPerLock> next_chunks{};
    {
      const MutexLock lock(mutex_);
      if (first >= entries_.size()) return stale_entries;
      const size_t end = std::min(first + kAgedChunksPerLock, entries_.size());
      for (size_t index = first; index < end; ++index) {
        if (index + kAgedChunksPerLock < entries_.size())
          next_chunks[index - first] = entries_[index + kAgedChunksPerLock].chunk;
        CacheEntry& entry = entries_[index];
        if (entry.chunk == nullptr || entry.chunk->latch.IsLocked()) continue;
        AgeEntry(entry);
        // Small writes are slow, and most free slots are soon overwritten, so a chunk is due once per period.
        if (entry.chunk->has_stale_rows && (stale_entries.size() < kMinErasuresPerCall ||
                                            (index + rebalance_count_) % erasure_call_count_ == 0))
          stale_entries.push_back(&entry);
      }
    }
    for (const Chunk* chunk : next_chunks) __builtin_prefetch(chunk);
    YieldIfDue();
  }
}

void RowCache::AgeEntry(CacheEntry& entry) {
  Chunk& chunk = *entry.chunk;
  const uint32_t read_count = chunk.latch.TakeReadCount();
  if (chunk.is_filling) chunk.is_filling = false;
  if (read_count == 0 && entry.decayed_read_count == 0 && entry.is_linked() &&
      entry.rank == GetIdleRank(chunk.priority))
    return;
  entry.decayed_read_count =
      kDecayFactor * entry.decayed_read_count + WeighReads(chunk, read_count, chunk_bytes_);
  if (entry.decayed_read_count < kMinReadCount) entry.decayed_read_count = 0;
  if (!entry.is_linked() || entry.rank != ComputeRank(entry, chunk_bytes_)) UpdateEntry(entry);
}

bool RowCache::LoadHottestChunk() {
  const MutexLock lock(mutex_);
  CacheEntry* const entry = spilled_chunks_.FindHottestEntry();
  // The chunks of rank 0 have low priority and no recent reads, so they are not even worth free memory.
  if (entry == nullptr || entry->rank == 0) return false;
  entry->unlink();
  const size_t chunk_bytes = entry->chunk->GetBytes();
  const uint64_t limit_bytes = std::clamp<uint64_t>(resident_bytes_, stable_budget_bytes_, budget_bytes_);
  // A client waits for rows of high priority, so they may also use the memory that has just become free.
  const bool fits_budget =
      entry->chunk->priority == Priority::kHigh && resident_bytes_ + chunk_bytes <= budget_bytes_;
  // A spilled chunk replaces only chunks with less than half its score.
  if (!EvictChunks(chunk_bytes, limit_bytes, entry->rank - kRanksPerDoubling) && !fits_budget) return false;
  LoadChunk(*entry);
  return true;
}

void RowCache::EraseStaleRows(std::span<CacheEntry* const> entries) {
  for (const CacheEntry* entry : entries) {
    Chunk* const chunk = entry->chunk;
    if (!IsSpilled(*entry) || !chunk->latch.TryLock()) continue;
    TryFileOperation([&] { chunk->EraseStaleRows(*file_); });
    chunk->latch.Unlock();
  }
}

// Punching a hole blocks the file's other writes, so free extents are reused instead, where that is allowed.
void RowCache::DiscardFreeExtents(absl::FunctionRef<bool()> has_time_left) {
  using enum ExtentAllocator::Contents;
  const size_t pending_count = extents_.GetFreeCount(kRowsToErase);
  erased_run_quota_ =
      pending_count == 0 ? 0 : std::max(erased_run_quota_, pending_count / erasure_call_count_);
  for (size_t count = 0;; ++count) {
    const auto contents = extents_.GetFreeCount(kRowsToErase) > 0 ? kRowsToErase : kObsoleteRows;
    const bool is_erasure_due = contents == kRowsToErase && count < kMinErasuresPerCall + erased_run_quota_;
    const uint64_t free_bytes = extents_.GetFreeBytes(kRowsToErase) + extents_.GetFreeBytes(kObsoleteRows);
    const bool is_oversized = kFileBytesPerFreeByte * free_bytes > extents_.GetDiskBytes();
    if (!is_erasure_due && !(is_oversized && has_time_left())) break;
    const ExtentAllocator::ExtentRun run = extents_.TakeRun(contents);
    const bool is_discarded = TryFileOperation([&] { file_->DiscardRange(run.range); });
    extents_.FreeRun(run, is_discarded ? kNothing : contents);
    spilled_bytes_ = extents_.GetDiskBytes();
    if (!is_discarded) break;
    if (quota_ != nullptr) quota_->ReleaseScratch(run.range.size);
  }
}

bool RowCache::TrySpillExcess(uint64_t slack_bytes) {
  const uint64_t limit_bytes = max_resident_bytes_ + slack_bytes;
  if (resident_bytes_ <= limit_bytes) return true;
  const MutexLock lock(mutex_);
  // Extents or disk space may have been freed since the last failure.
  has_spill_failed_ = false;
  return EvictChunks(0, limit_bytes, kNoRankLimit) || !has_spill_failed_;
}

Error RowCache::CreateCapacityError() {
  return {
      ErrorCode::kStorage,
      "the node's rows exceed its --memory-limit, and cannot be spilled to its disk. Free space there, or "
      "raise --disk-limit"};
}

void RowCache::RequestLoad(const Chunk& chunk) {
  if (!TrySpillExcess(0)) return;
  const MutexLock lock(mutex_);
  EvictChunks(chunk.GetBytes(), budget_bytes_, kNoRankLimit);
  LoadChunk(entries_[chunk.entry_index]);
}

bool RowCache::TryAllocateChunk(Chunk& chunk) {
  if (!TrySpillExcess(kSlackChunkCount * chunk_bytes_)) return false;
  const MutexLock lock(mutex_);
  EvictChunks(chunk.GetBytes(), budget_bytes_, kNoRankLimit);
  chunk.AllocateRows();
  chunk.latch.TakeReadCount();
  if (unused_entry_indices_.empty()) {
    unused_entry_indices_.push_back(entries_.size());
    entries_.emplace_back();
  }
  chunk.entry_index = unused_entry_indices_.back();
  unused_entry_indices_.pop_back();
  CacheEntry& entry = entries_[chunk.entry_index];
  entry.chunk = &chunk;
  entry.decayed_read_count = 0;
  UpdateEntry(entry);
  return true;
}

bool RowCache::ReleaseChunk(Chunk& chunk) {
  for (;; chunk.latch.WaitForUnlock()) {
    const MutexLock lock(mutex_);
    if (chunk.latch.IsLocked()) continue;
    if (!chunk.latch.TryLock()) return false;
    if (chunk.IsResident() || chunk.IsSpilled()) UnregisterChunk(chunk);
    chunk.latch.Unlock();
    return true;
  }
}

void RowCache::UnregisterChunk(Chunk& chunk) {
  if (chunk.IsSpilled()) extents_.FreeExtent({chunk.file_offset, chunk.GetBytes()}, GetContents(chunk));
  chunk.checksums.reset();
  chunk.FreeRows();
  CacheEntry& entry = entries_[chunk.entry_index];
  UpdateEntry(entry);
  entry.unlink();
  entry.chunk = nullptr;
  unused_entry_indices_.push_back(chunk.entry_index);
}

void RowCache::UpdateEntry(CacheEntry& entry) {
  const Chunk& chunk = *entry.chunk;
  if (std::exchange(entry.is_resident, chunk.IsResident()) != chunk.IsResident())
    resident_bytes_ += entry.is_resident ? chunk.GetBytes() : -chunk.GetBytes();
  const int rank = ComputeRank(entry, chunk_bytes_);
  (entry.is_resident ? resident_chunks_ : spilled_chunks_).EnqueueEntry(entry, rank);
}

bool RowCache::TryFileOperation(absl::FunctionRef<void()> operation) {
  bool has_succeeded = true;
  mutex_.unlock();
  try {
    operation();
  } catch (const Error& error) {
    // The log gets rarer as the failures go on.
    if (std::has_single_bit(++failure_count_)) spdlog::warn("row cache: {}", error.what());
    has_succeeded = false;
  }
  mutex_.lock();
  return has_succeeded;
}

// A queue has the ranks of the last AgeChunks, so a chunk that has been read since is promoted first.
CacheEntry* RowCache::SelectVictim(int rank_limit) {
  size_t promotion_count = 0;
  for (size_t skipped_count = 0; skipped_count < kMaxSkippedBusyChunks;) {
    CacheEntry* const entry = resident_chunks_.FindColdestEntry();
    if (entry == nullptr || entry->rank >= rank_limit) break;
    const int rank = ComputeRank(*entry, chunk_bytes_);
    if (entry->chunk->latch.IsPinnedOrLocked()) {
      if (entry->rank == kBusyRank) ++skipped_count;
      resident_chunks_.EnqueueEntry(*entry, kBusyRank);
    } else if (rank > entry->rank && promotion_count++ < kMaxPromotionsPerVictim) {
      resident_chunks_.EnqueueEntry(*entry, rank);
    } else {
      return rank < rank_limit ? entry : nullptr;
    }
  }
  return nullptr;
}

bool RowCache::EvictChunks(uint64_t needed_bytes, uint64_t limit_bytes, int rank_limit) {
  while (resident_bytes_ + needed_bytes > limit_bytes) {
    CacheEntry* const victim = file_ && !has_spill_failed_ ? SelectVictim(rank_limit) : nullptr;
    if (victim == nullptr) return false;
    SpillChunk(*victim);
  }
  return true;
}

void RowCache::SpillChunk(CacheEntry& entry) {
  Chunk& chunk = *entry.chunk;
  if (!chunk.latch.TryLock()) return;
  if (chunk.live_slots.none()) {
    UnregisterChunk(chunk);
  } else {
    entry.unlink();
    const uint64_t previous_bytes = extents_.GetDiskBytes();
    const FileRange extent{extents_.AllocateExtent(chunk.GetBytes()), chunk.GetBytes()};
    uint64_t uncharged_bytes = quota_ != nullptr ? extents_.GetDiskBytes() - previous_bytes : 0;
    const bool is_spilled = TryFileOperation([&] {
      if (uncharged_bytes > 0) quota_->ChargeScratch(uncharged_bytes);
      uncharged_bytes = 0;
      chunk.SpillRows(*file_, extent.offset);
    });
    if (is_spilled) {
      ++spilled_chunk_count_;
    } else {
      has_spill_failed_ = true;
      // The extent may still hold the rows of its previous chunk.
      extents_.FreeExtent(extent,
                          uncharged_bytes > 0 ? ExtentAllocator::kNothing : ExtentAllocator::kRowsToErase);
    }
    spilled_bytes_ = extents_.GetDiskBytes();
    UpdateEntry(entry);
  }
  chunk.latch.Unlock();
}

void RowCache::LoadChunk(CacheEntry& entry) {
  if (!IsSpilled(entry) || !entry.chunk->latch.TryLock()) return;
  Chunk& chunk = *entry.chunk;
  entry.unlink();
  // A corrupt chunk stays in the file, where the reader of a damaged row detects it.
  if (TryFileOperation([&] { chunk.LoadRows(*file_); })) {
    ++loaded_chunk_count_;
    extents_.FreeExtent({chunk.file_offset, chunk.GetBytes()}, GetContents(chunk));
    UpdateEntry(entry);
  }
  chunk.latch.Unlock();
}

}  // namespace snapknn::row_store
