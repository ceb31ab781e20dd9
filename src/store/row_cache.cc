#include "store/row_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "base/error.h"

namespace snapknn::store {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr float kAnyScore = std::numeric_limits<float>::infinity();

// With these constants, chunks that are read all the time displace idle chunks of high priority after 6 calls
// of RebalanceChunks, and yield to them again 11 calls after the reads end. A single scan displaces none.
constexpr float kDecayFactor = 0.8F;
constexpr float kMaxReadCountPerCall = 16;
constexpr float kMinReadCount = 0.01F;
// Every chunk is credited with this many reads, so that a few random reads do not swap chunks.
constexpr float kPriorReadCount = 8;
constexpr float kHighPriorityWeight = 4;
// A spilled chunk replaces only chunks whose scores are this many times smaller.
constexpr float kMinScoreRatio = 2;

// One pass over the chunks selects this fraction of the resident ones for eviction.
constexpr size_t kResidentChunksPerVictim = 32;
constexpr size_t kMaxLoadedChunksPerCall = 1024;
constexpr size_t kAgedChunksPerLock = 256;
constexpr uint64_t kBudgetRecoveryCallCount = 32;

constexpr size_t kMinErasuresPerCall = 16;
constexpr size_t kFileBytesPerFreeByte = 4;

ExtentAllocator::Contents GetContents(const Chunk& chunk) {
  return chunk.erases_freed_rows ? ExtentAllocator::kRowsToErase : ExtentAllocator::kHarmlessRows;
}

// Converts the reads of one interval to those of a chunk of `chunk_bytes`.
float WeighReads(const Chunk& chunk, uint32_t read_count, size_t chunk_bytes) {
  return std::min(kMaxReadCountPerCall, static_cast<float>(read_count) * chunk_bytes / chunk.GetBytes());
}

// Returns how much a byte of `chunk` is worth in memory. Scores of Priority::kLow are below 1.
float ComputeScore(const Chunk& chunk, size_t chunk_bytes) {
  const float read_count =
      chunk.decayed_read_count + WeighReads(chunk, chunk.latch.GetReadCount(), chunk_bytes);
  const float score = read_count + kPriorReadCount;
  if (chunk.priority == Priority::kLow) return read_count / score;
  return chunk.priority == Priority::kHigh ? kHighPriorityWeight * score : score;
}

}  // namespace

RowCache& GetUnlimitedRowCache() {
  // The cache is never destroyed, because stores may still exist when the process exits.
  static auto* const cache = new RowCache;
  return *cache;
}

RowCache::RowCache(std::unique_ptr<ScratchFile> file, size_t chunk_bytes)
    : file_(std::move(file)), chunk_bytes_(chunk_bytes), extents_(std::min(chunk_bytes, kPageBytes)) {
  SNAPKNN_CHECK(chunk_bytes > 0);
}

RowCache::~RowCache() { SNAPKNN_CHECK(chunks_.size() == unused_list_indices_.size()); }

CacheStatistics RowCache::GetStatistics() const {
  return {resident_bytes_,      spilled_bytes_,      file_read_row_count_,
          spilled_chunk_count_, loaded_chunk_count_, failure_count_};
}

void RowCache::SetBudget(uint64_t budget_bytes) {
  const MutexLock lock(mutex_);
  budget_bytes_ = budget_bytes;
  stable_budget_bytes_ = std::min(stable_budget_bytes_, budget_bytes);
  EvictChunks(0, budget_bytes_, kAnyScore);
}

void RowCache::SetErasurePeriod(size_t call_count) {
  const MutexLock lock(mutex_);
  erasure_call_count_ = std::max<size_t>(call_count, 1);
}

void RowCache::RebalanceChunks() {
  if (!file_) return;
  const MutexLock lock(mutex_);
  ChunkSurvey survey = AgeChunks();
  ++rebalance_count_;
  stable_budget_bytes_ += (budget_bytes_ - stable_budget_bytes_) / kBudgetRecoveryCallCount;
  has_spill_failed_ = false;
  victims_.clear();
  LoadHotChunks(std::move(survey.load_candidates));
  EvictChunks(0, budget_bytes_, kAnyScore);
  EraseStaleRows(survey.stale_list_indices);
  DiscardFreeExtents();
}

RowCache::ChunkSurvey RowCache::AgeChunks() {
  ChunkSurvey survey;
  for (uint32_t index = 0; index < chunks_.size(); ++index) {
    if (index % kAgedChunksPerLock == 0) {
      mutex_.unlock();
      mutex_.lock();
    }
    if (chunks_[index] == nullptr) continue;
    Chunk& chunk = *chunks_[index];
    chunk.decayed_read_count = kDecayFactor * chunk.decayed_read_count +
                               WeighReads(chunk, chunk.latch.TakeReadCount(), chunk_bytes_);
    if (chunk.decayed_read_count < kMinReadCount) chunk.decayed_read_count = 0;
    chunk.is_filling.store(false, std::memory_order_relaxed);
    if (resident_list_indices_[index]) continue;
    if (chunk.decayed_read_count > 0 || chunk.priority != Priority::kLow)
      survey.load_candidates.push_back({ComputeScore(chunk, chunk_bytes_), index});
    if (chunk.has_stale_rows) survey.stale_list_indices.push_back(index);
  }
  return survey;
}

void RowCache::LoadHotChunks(std::vector<Candidate> candidates) {
  const size_t count = std::min(candidates.size(), kMaxLoadedChunksPerCall);
  mutex_.unlock();
  std::ranges::nth_element(candidates, candidates.begin() + count, std::greater());
  candidates.resize(count);
  std::ranges::sort(candidates, std::greater());
  mutex_.lock();
  for (const Candidate& candidate : candidates) {
    const Chunk* chunk = FindSpilledChunk(candidate.list_index);
    if (chunk == nullptr) continue;
    const uint64_t limit_bytes = std::clamp<uint64_t>(resident_bytes_, stable_budget_bytes_, budget_bytes_);
    const float max_score = chunk->priority == Priority::kLow ? 0 : candidate.score / kMinScoreRatio;
    // A client waits for rows of high priority, so they may also use the memory that has just become free.
    const bool fits_budget =
        chunk->priority == Priority::kHigh && resident_bytes_ + chunk->GetBytes() <= budget_bytes_;
    if (!EvictChunks(chunk->GetBytes(), limit_bytes, max_score) && !fits_budget) break;
    LoadChunk(candidate.list_index);
  }
}

// Small writes are slow, and most free slots are soon overwritten anyway, so each chunk waits for its turn.
void RowCache::EraseStaleRows(std::span<const uint32_t> list_indices) {
  for (size_t position = 0; const uint32_t index : list_indices) {
    if (position++ >= kMinErasuresPerCall && (index + rebalance_count_) % erasure_call_count_ != 0) continue;
    Chunk* chunk = FindSpilledChunk(index);
    if (chunk == nullptr || !chunk->latch.TryLock()) continue;
    TryFileOperation([&] { chunk->EraseStaleRows(*file_); });
    chunk->latch.Unlock();
  }
}

// Punching a hole blocks the file's other writes, so free extents are reused instead, where that is allowed.
void RowCache::DiscardFreeExtents() {
  const size_t pending_count = extents_.GetFreeCount(ExtentAllocator::kRowsToErase);
  erased_run_quota_ =
      pending_count == 0 ? 0 : std::max(erased_run_quota_, pending_count / erasure_call_count_);
  for (size_t count = 0; count < kMinErasuresPerCall + erased_run_quota_; ++count) {
    auto contents = ExtentAllocator::kRowsToErase;
    if (extents_.GetFreeCount(contents) == 0) {
      contents = ExtentAllocator::kHarmlessRows;
      if (kFileBytesPerFreeByte * extents_.GetFreeBytes(contents) <= extents_.GetDiskBytes()) break;
    }
    const ExtentAllocator::ExtentRun run = extents_.TakeRun(contents);
    const bool is_discarded = TryFileOperation([&] { file_->DiscardRange(run.range); });
    extents_.FreeRun(run, is_discarded ? ExtentAllocator::kNothing : contents);
    spilled_bytes_ = extents_.GetDiskBytes();
    if (!is_discarded) break;
  }
}

void RowCache::RequestLoad(const Chunk& chunk) {
  const MutexLock lock(mutex_);
  EvictChunks(chunk.GetBytes(), budget_bytes_, kAnyScore);
  LoadChunk(chunk.list_index);
}

void RowCache::AllocateChunk(Chunk& chunk) {
  const MutexLock lock(mutex_);
  EvictChunks(chunk.GetBytes(), budget_bytes_, kAnyScore);
  chunk.AllocateRows();
  chunk.latch.TakeReadCount();
  chunk.decayed_read_count = 0;
  if (unused_list_indices_.empty()) {
    unused_list_indices_.push_back(chunks_.size());
    chunks_.push_back(nullptr);
    resident_list_indices_.push_back(false);
  }
  chunk.list_index = unused_list_indices_.back();
  unused_list_indices_.pop_back();
  chunks_[chunk.list_index] = &chunk;
  UpdateResidency(chunk);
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

Chunk* RowCache::FindSpilledChunk(uint32_t list_index) const {
  return resident_list_indices_[list_index] ? nullptr : chunks_[list_index];
}

void RowCache::UnregisterChunk(Chunk& chunk) {
  if (chunk.IsSpilled()) extents_.FreeExtent({chunk.file_offset, chunk.GetBytes()}, GetContents(chunk));
  chunk.checksums.reset();
  chunk.FreeRows();
  UpdateResidency(chunk);
  chunks_[chunk.list_index] = nullptr;
  unused_list_indices_.push_back(chunk.list_index);
}

void RowCache::UpdateResidency(const Chunk& chunk) {
  if (resident_list_indices_.test_set(chunk.list_index, chunk.IsResident()) == chunk.IsResident()) return;
  resident_bytes_ += chunk.IsResident() ? chunk.GetBytes() : -chunk.GetBytes();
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

void RowCache::SelectVictims() {
  for (size_t index = resident_list_indices_.find_first(); index < chunks_.size();
       index = resident_list_indices_.find_next(index)) {
    const Chunk& chunk = *chunks_[index];
    if (chunk.latch.IsPinnedOrLocked()) continue;
    victims_.push_back(
        {chunk.is_filling ? std::numeric_limits<float>::max() : ComputeScore(chunk, chunk_bytes_),
         chunk.list_index});
  }
  const size_t count = (victims_.size() + kResidentChunksPerVictim - 1) / kResidentChunksPerVictim;
  std::ranges::nth_element(victims_, victims_.begin() + count);
  victims_.resize(count);
  std::ranges::sort(victims_, std::greater());
}

bool RowCache::EvictChunks(uint64_t needed_bytes, uint64_t limit_bytes, float max_score) {
  while (resident_bytes_ + needed_bytes > limit_bytes) {
    if (!file_ || has_spill_failed_) return false;
    if (victims_.empty()) SelectVictims();
    if (victims_.empty() || victims_.back().score >= max_score) return false;
    const uint32_t index = victims_.back().list_index;
    victims_.pop_back();
    if (resident_list_indices_[index]) SpillChunk(*chunks_[index]);
  }
  return true;
}

void RowCache::SpillChunk(Chunk& chunk) {
  if (!chunk.latch.TryLock()) return;
  if (chunk.live_slots.none()) {
    UnregisterChunk(chunk);
  } else {
    const FileRange extent{extents_.AllocateExtent(chunk.GetBytes()), chunk.GetBytes()};
    spilled_bytes_ = extents_.GetDiskBytes();
    if (TryFileOperation([&] { chunk.SpillRows(*file_, extent.offset); })) {
      ++spilled_chunk_count_;
      UpdateResidency(chunk);
    } else {
      has_spill_failed_ = true;
      // The extent may still hold the rows of its previous chunk.
      extents_.FreeExtent(extent, ExtentAllocator::kRowsToErase);
    }
  }
  chunk.latch.Unlock();
}

void RowCache::LoadChunk(uint32_t list_index) {
  Chunk* chunk = FindSpilledChunk(list_index);
  if (chunk == nullptr || !chunk->latch.TryLock()) return;
  // A corrupt chunk stays in the file, where the reader of a damaged row detects it.
  if (TryFileOperation([&] { chunk->LoadRows(*file_); })) {
    ++loaded_chunk_count_;
    extents_.FreeExtent({chunk->file_offset, chunk->GetBytes()}, GetContents(*chunk));
    UpdateResidency(*chunk);
  }
  chunk->latch.Unlock();
}

}  // namespace snapknn::store
