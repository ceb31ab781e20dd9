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

// A read counts half after 10 calls of RebalanceChunks.
constexpr float kDecayFactor = 0.933F;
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

// Returns how much a byte of `chunk` is worth in memory. Scores of Priority::kLow are below 1.
float ComputeScore(const Chunk& chunk, size_t chunk_bytes) {
  const float read_count =
      (chunk.decayed_read_count + chunk.latch.GetReadCount()) * chunk_bytes / chunk.GetBytes();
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
  const std::lock_guard lock(mutex_);
  budget_bytes_ = budget_bytes;
  stable_budget_bytes_ = std::min(stable_budget_bytes_, budget_bytes);
  EvictChunks(0, budget_bytes_, kAnyScore);
}

void RowCache::RebalanceChunks() {
  if (!file_) return;
  for (const Candidate& candidate : AgeChunks()) {
    const std::lock_guard lock(mutex_);
    Chunk* chunk = chunks_[candidate.list_index];
    if (chunk == nullptr || !chunk->IsSpilled()) continue;
    const uint64_t limit_bytes = std::clamp<uint64_t>(resident_bytes_, stable_budget_bytes_, budget_bytes_);
    const float max_score = chunk->priority == Priority::kLow ? 0 : candidate.score / kMinScoreRatio;
    if (!EvictChunks(chunk->GetBytes(), limit_bytes, max_score)) break;
    LoadChunk(*chunk);
  }
  for (bool has_discarded = true; std::exchange(has_discarded, false);) {
    const std::lock_guard lock(mutex_);
    EvictChunks(0, budget_bytes_, kAnyScore);
    TryFileOperation([&] { has_discarded = extents_.DiscardFreeExtents(*file_); });
  }
}

std::vector<RowCache::Candidate> RowCache::AgeChunks() {
  std::vector<Candidate> candidates;
  std::unique_lock lock(mutex_);
  for (uint32_t index = 0; index < chunks_.size(); ++index) {
    if (index % kAgedChunksPerLock == 0) {
      lock.unlock();
      lock.lock();
    }
    if (chunks_[index] == nullptr) continue;
    Chunk& chunk = *chunks_[index];
    chunk.decayed_read_count = kDecayFactor * chunk.decayed_read_count + chunk.latch.TakeReadCount();
    if (chunk.decayed_read_count < 1 - kDecayFactor) chunk.decayed_read_count = 0;
    chunk.is_filling.store(false, std::memory_order_relaxed);
    if (!chunk.IsSpilled()) continue;
    if (chunk.decayed_read_count > 0 || chunk.priority != Priority::kLow)
      candidates.push_back({ComputeScore(chunk, chunk_bytes_), index});
    if (!chunk.has_stale_rows || !chunk.latch.TryLock()) continue;
    TryFileOperation([&] { chunk.EraseStaleRows(*file_); });
    chunk.latch.Unlock();
  }
  stable_budget_bytes_ += (budget_bytes_ - stable_budget_bytes_) / kBudgetRecoveryCallCount;
  has_spill_failed_ = false;
  victims_.clear();
  lock.unlock();
  const size_t count = std::min(candidates.size(), kMaxLoadedChunksPerCall);
  std::ranges::partial_sort(candidates, candidates.begin() + count, std::greater());
  candidates.resize(count);
  return candidates;
}

void RowCache::AllocateChunk(Chunk& chunk) {
  const std::lock_guard lock(mutex_);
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
  const std::lock_guard lock(mutex_);
  if (!chunk.latch.TryLock()) return false;
  if (chunk.IsResident() || chunk.IsSpilled()) UnregisterChunk(chunk);
  chunk.latch.Unlock();
  return true;
}

void RowCache::UnregisterChunk(Chunk& chunk) {
  if (chunk.IsSpilled()) extents_.FreeExtent({chunk.file_offset, chunk.GetBytes()});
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
  try {
    operation();
  } catch (const Error& error) {
    // The log gets rarer as the failures go on.
    if (std::has_single_bit(++failure_count_)) spdlog::warn("Row cache: {}", error.what());
    has_succeeded = false;
  }
  spilled_bytes_ = extents_.GetDiskBytes();
  return has_succeeded;
}

void RowCache::SelectVictims() {
  for (size_t index = resident_list_indices_.find_first(); index < chunks_.size();
       index = resident_list_indices_.find_next(index)) {
    const Chunk& chunk = *chunks_[index];
    if (chunk.latch.IsPinned()) continue;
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
    has_spill_failed_ = !TryFileOperation([&] {
      chunk.SpillRows(*file_, extent.offset);
      ++spilled_chunk_count_;
    });
    if (has_spill_failed_) extents_.FreeExtent(extent);
    UpdateResidency(chunk);
  }
  chunk.latch.Unlock();
}

void RowCache::LoadChunk(Chunk& chunk) {
  if (!chunk.latch.TryLock()) return;
  // A corrupt chunk stays in the file, where the reader of a damaged row detects it.
  TryFileOperation([&] {
    chunk.LoadRows(*file_);
    extents_.FreeExtent({chunk.file_offset, chunk.GetBytes()});
    ++loaded_chunk_count_;
  });
  UpdateResidency(chunk);
  chunk.latch.Unlock();
}

}  // namespace snapknn::store
