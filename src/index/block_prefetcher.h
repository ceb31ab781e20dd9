// Loads the next block into the CPU's cache while the current one is filtered.
#pragma once

#include "index/tree_node.h"

namespace snapknn::index {

// A block has more cache lines than a core can have in flight, so the prefetches are issued a few at a time.
class BlockPrefetcher {
 public:
  // Records that a block's filters have read `word_count` words. Later blocks are expected to need about as
  // many.
  void RecordUse(size_t word_count) {
    constexpr size_t kMaxWordCount = 16;
    if (std::min(word_count, kMaxWordCount) > expected_word_count_) ++expected_word_count_;
    if (word_count < expected_word_count_) --expected_word_count_;
  }

  // Completes the prefetch of the previous block, and starts that of `block`.
  void SelectBlock(const CodeBlock& block) {
    PrefetchWords(remaining_word_count_);
    next_codes_ = block.codes.data();
    remaining_word_count_ = expected_word_count_;
    PrefetchFloats(&block, sizeof(block) / sizeof(float));
    PrefetchWords(4);
  }

  void PrefetchWords(size_t max_count) {
    const size_t count = std::min(max_count, remaining_word_count_);
    PrefetchFloats(next_codes_, count * kernel::kBlockRowCount);
    next_codes_ += count * kernel::kBlockRowCount;
    remaining_word_count_ -= count;
  }

 private:
  size_t expected_word_count_ = kernel::kBoxWordCount;
  const uint32_t* next_codes_ = nullptr;
  size_t remaining_word_count_ = 0;
};

}  // namespace snapknn::index
