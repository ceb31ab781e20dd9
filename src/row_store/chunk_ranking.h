// Orders chunks by a small integer rank, so that the cache finds its coldest or hottest chunk without a scan.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>

#include "row_store/chunk.h"

namespace snapknn::row_store {

// An entry is in at most one ChunkRanking, and leaves it with unlink().
struct CacheEntry
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Chunk* chunk = nullptr;  // This pointer is null in an unused entry.
  float decayed_read_count = 0;
  uint8_t rank = 0;
  bool is_resident = false;
};

// One FIFO queue per rank. The class is not thread-safe.
class ChunkRanking {
 public:
  static constexpr int kMaxRank = 72;

  // Moves `entry` to the end of the queue of `rank`.
  void EnqueueEntry(CacheEntry& entry, int rank) {
    entry.unlink();
    entry.rank = rank;
    queues_[rank].push_back(entry);
  }

  // These two methods return null if the ranking is empty.
  CacheEntry* FindColdestEntry() { return FindFirstEntry(queues_.begin(), queues_.end()); }
  CacheEntry* FindHottestEntry() { return FindFirstEntry(queues_.rbegin(), queues_.rend()); }

 private:
  using Queue = boost::intrusive::list<CacheEntry, boost::intrusive::constant_time_size<false>>;

  static CacheEntry* FindFirstEntry(auto begin, auto end) {
    const auto queue = std::find_if(begin, end, [](const Queue& other) { return !other.empty(); });
    return queue == end ? nullptr : &queue->front();
  }

  std::array<Queue, kMaxRank + 1> queues_;
};

}  // namespace snapknn::row_store
